// Names of a plan's columns, for EXPLAIN and error messages.
#pragma once

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <string>

namespace splitplan {

/// Names each column after the table column or the expression that produces it, so an alias cannot hide its source.
class ColumnNames {
public:
    explicit ColumnNames(duckdb::LogicalOperator& plan);

    [[nodiscard]] std::string GetName(duckdb::ColumnBinding binding) const;

private:
    [[nodiscard]] std::string DescribeExpression(const duckdb::Expression& expression) const;
    void AddOperator(duckdb::LogicalOperator& node);
    void AddExpressions(duckdb::idx_t table_index,
                        const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& expressions);

    duckdb::column_binding_map_t<std::string> names_;
};

}  // namespace splitplan
