// Applies the workarounds for DuckDB 1.4.3 to a plan. Every executor calls it: the client, workers and writers.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// A plan goes through each phase once, in this order.
enum class PlanPhase : uint8_t {
    kBound,       ///< Before DuckDB's optimizer, in the process that bound the statement.
    kOptimized,   ///< After DuckDB's optimizer and before placement. The result must be serializable.
    kExecutable,  ///< In the process that executes the plan, after its last deserialization.
    kFinal,       ///< After a worker has replaced operators by its own, and before DuckDB's physical planner.
};

/// Runs the passes of `phase`. They keep the types and order of the output columns of `plan`.
void PreparePlan(PlanPhase phase, const PassContext& context, OperatorPointer& plan);

/// Returns the result of DeserializePlan after PlanPhase::kExecutable.
OperatorPointer DeserializeExecutablePlan(duckdb::ClientContext& context, std::string_view bytes);

}  // namespace splitplan
