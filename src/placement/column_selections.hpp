// Lets a rewrite add columns anywhere in a plan, although some operators read their children's columns by position.
#pragma once

#include <map>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Records which columns each operator reads from each child. No operator can be added or removed while it exists.
class ColumnSelections {
public:
    /// Removes the projection maps of `plan`, so that its joins, filters and sorts pass every column.
    explicit ColumnSelections(OperatorPointer& plan);

    /// Append a new column to make `node` pass it, or read it at the next position.
    BindingList& GetColumns(const duckdb::LogicalOperator& node, size_t child_index);
    /// Drops the columns that were not appended wherever they would shift a position. Call it once.
    void ApplySelections();

private:
    struct Selection {
        BindingList columns;
        bool has_map = false;
    };

    void ApplySelections(duckdb::LogicalOperator& node);

    OperatorPointer& plan_;
    BindingList output_columns_;
    std::map<const duckdb::LogicalOperator*, std::vector<Selection>> selections_;  ///< One for each child.
};

}  // namespace splitplan
