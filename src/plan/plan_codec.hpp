// The wire format of logical plans, and the DuckDB instances that accept them.
#pragma once

#include <google/protobuf/map.h>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <string>
#include <string_view>

namespace splitplan {

inline constexpr size_t kMaxPlanBytes = 16 << 20;
/// Counts operators, expressions and types together.
inline constexpr size_t kMaxPlanNestingDepth = 1000;

using PlanSettings = google::protobuf::Map<std::string, std::string>;

const duckdb::SerializationOptions& GetPlanSerializationOptions();

/// Serializes an optimized plan whose expressions still refer to column bindings.
std::string SerializePlan(duckdb::LogicalOperator& plan);

/// Validates the untrusted `bytes` and returns the plan with its types resolved. Requires an active transaction.
/// Throws INVALID_PLAN or LIMIT_EXCEEDED.
duckdb::unique_ptr<duckdb::LogicalOperator> DeserializeClientPlan(duckdb::ClientContext& context,
                                                                  std::string_view bytes);

/// Like DeserializeClientPlan, without validation, for a stage's plan from a coordinator. Call
/// DeserializeExecutablePlan to run that plan.
duckdb::unique_ptr<duckdb::LogicalOperator> DeserializePlan(duckdb::ClientContext& context, std::string_view bytes);

std::string SerializeTypes(const duckdb::vector<duckdb::LogicalType>& types);
duckdb::vector<duckdb::LogicalType> DeserializeTypes(std::string_view bytes);

/// Returns the client's settings that affect a plan's result, such as TimeZone.
PlanSettings CapturePlanSettings(duckdb::ClientContext& context);

/// Returns `bound_settings` with the current values of the settings that DuckDB reads during execution.
PlanSettings RefreshExecutionSettings(duckdb::ClientContext& context, PlanSettings bound_settings);

/// Applies the output of CapturePlanSettings to the session `context`. Throws INVALID_PLAN for any other setting.
void ApplyPlanSettings(duckdb::ClientContext& context, const PlanSettings& settings);

/// Creates an in-memory instance for untrusted plans: no background threads, optimizer, external access or extension
/// loading, and with the plan leaves registered. An empty `spill_directory` disables spilling.
/// If `load_icu` is set, it replaces the icu extension of libduckdb.
std::unique_ptr<duckdb::DuckDB> CreatePlanDatabase(uint64_t memory_limit_bytes, const std::string& spill_directory,
                                                   void (*load_icu)(duckdb::DuckDB&) = nullptr);

}  // namespace splitplan
