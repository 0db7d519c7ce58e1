// What a pass of PreparePlan can use besides the plan.
#pragma once

#include <duckdb/optimizer/optimizer.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

struct PassContext {
    duckdb::ClientContext& client;           ///< Has an active transaction.
    duckdb::Optimizer* optimizer = nullptr;  ///< Required in PlanPhase::kBound only.
};

}  // namespace splitplan
