// Tracks whether the values of a column come from the client's data, from the cluster's, or from both.
#pragma once

#include <duckdb/planner/column_binding_map.hpp>

#include <map>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Neither field is set for a constant.
struct ColumnOrigin {
    bool is_local = false;
    bool is_remote = false;

    void Merge(ColumnOrigin other) {
        is_local |= other.is_local;
        is_remote |= other.is_remote;
    }
};

/// Describes a plan before it is cut. A reader of a CTE that the plan does not define counts as local.
class ColumnOrigins {
public:
    /// With `client`, the result of one of its client-only functions counts as local too.
    explicit ColumnOrigins(duckdb::LogicalOperator& plan, duckdb::ClientContext* client = nullptr) : client_(client) {
        AddOperator(plan);
    }

    /// Returns the combined origin of the columns that `expression` reads.
    [[nodiscard]] ColumnOrigin GetOrigin(const duckdb::Expression& expression) const;

private:
    /// Returns true if the subtree of `node` has remote rows.
    bool AddOperator(duckdb::LogicalOperator& node);
    void AddDefinitions(duckdb::idx_t table_index, const ExpressionList& definitions, ColumnOrigin row_origin);
    void AddDerivedColumns(duckdb::LogicalOperator& node);

    duckdb::ClientContext* client_;
    duckdb::column_binding_map_t<ColumnOrigin> origins_;
    /// The output columns of each CTE with remote rows, by index. They are unknown in a recursive CTE.
    std::map<duckdb::idx_t, BindingList> remote_ctes_;
};

}  // namespace splitplan
