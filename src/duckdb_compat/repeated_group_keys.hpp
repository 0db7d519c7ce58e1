// Detects the constant 42 that DuckDB 1.4.3 binds for the second GROUP BY reference to one select item.
#pragma once

#include <set>

#include "base/error.hpp"
#include "plan/pass_context.hpp"

namespace splitplan {

/// Byte offsets of grouping keys in the SQL text.
using KeyLocations = std::set<duckdb::idx_t>;

class RepeatedGroupKeyError final : public Error {
public:
    explicit RepeatedGroupKeyError(KeyLocations key_locations);

    KeyLocations locations;
};

/// Returns the keys of the bound `plan` that can be this constant and can affect the result.
KeyLocations FindRepeatedGroupKeys(duckdb::LogicalOperator& plan);

/// Throws RepeatedGroupKeyError for such keys. Their readers are bound as INTEGER, so only a rebind can correct them:
/// see duckdb_compat/group_key_merging.hpp.
void RejectRepeatedGroupKeys(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
