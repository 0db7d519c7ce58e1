// Runs the named passes of every planner: the workarounds, placement, staging and a worker's choice of operators.
// Settings of the connection, which travel with a remote plan, turn passes off, trace them and verify their results.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>
#include <vector>

#include "plan/plan_builder.hpp"
#include "proto/profile.pb.h"

namespace splitplan {

/// A comma-separated list of names that CheckOptionalPassNames accepts.
inline constexpr const char* kDisabledPassesSettingName = "splitplan_disabled_passes";
inline constexpr const char* kTracePassesSettingName = "splitplan_trace_passes";
inline constexpr const char* kVerifyPassesSettingName = "splitplan_verify_passes";

template <typename Context>
struct Pass {
    std::string_view name;
    void (*run)(Context& context, OperatorPointer& plan);
};

/// Throws INVALID_ARGUMENT unless each name in the comma-separated `names` is that of an optional pass or fast path.
void CheckOptionalPassNames(std::string_view names);

/// Discards the trace of `client`, and starts a new one if kTracePassesSettingName is set.
void RestartPassTrace(duckdb::ClientContext& client);
/// Returns one record for each pass that has run on `client` since RestartPassTrace started a trace.
std::vector<proto::PassRecord> GetPassTrace(duckdb::ClientContext& client);

struct PassTrace;

/// Applies the settings that `client` has at construction. Not thread-safe.
class PassRunner {
public:
    explicit PassRunner(duckdb::ClientContext& client);

    /// Also for an optional fast path that is not a pass of its own.
    [[nodiscard]] bool IsDisabled(std::string_view name) const;

    /// Calls `run`, which rewrites `plan`, unless `name` is disabled. With kVerifyPassesSettingName, throws INTERNAL if
    /// `run` changes the number of output columns or leaves a column reference that no child supplies.
    void RunPass(std::string_view name, OperatorPointer& plan, absl::FunctionRef<void()> run) const;

private:
    std::vector<std::string> disabled_names_;
    bool verifies_plans_;
    duckdb::shared_ptr<PassTrace> trace_;
};

/// Runs `passes`, a range of Pass<Context>, in order.
template <typename Passes, typename Context>
void RunPasses(duckdb::ClientContext& client, const Passes& passes, Context& context, OperatorPointer& plan) {
    const PassRunner runner(client);
    for (const auto& pass : passes) {
        runner.RunPass(pass.name, plan, [&] { pass.run(context, plan); });
    }
}

}  // namespace splitplan
