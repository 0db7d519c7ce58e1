// The two ways in which validation refuses a plan.
#pragma once

#include <string_view>

#include "base/error.hpp"

namespace splitplan {

/// Throws INVALID_PLAN with the message `violation` unless `condition` holds.
inline void RequirePlan(bool condition, std::string_view violation) {
    if (!condition) {
        throw Error(ErrorCode::kInvalidPlan, "{}; use the splitplan extension of the cluster's version", violation);
    }
}

/// Throws LIMIT_EXCEEDED if the plan has more than `limit` of `unit`, a plural noun.
inline void CheckPlanLimit(std::string_view unit, size_t count, size_t limit) {
    if (count > limit) {
        throw Error(ErrorCode::kLimitExceeded,
                    "the remote plan has more than {} {}; divide the query, or move long lists of values to a file",
                    limit, unit);
    }
}

}  // namespace splitplan
