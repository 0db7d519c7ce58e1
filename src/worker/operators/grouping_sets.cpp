#include "worker/operators/grouping_sets.hpp"

#include <duckdb/planner/expression/bound_reference_expression.hpp>

namespace splitplan {

bool HasGroupingSets(const duckdb::PhysicalHashAggregate& aggregate) {
    const duckdb::GroupedAggregateData& data = aggregate.grouped_aggregate_data;
    return aggregate.grouping_sets.size() != 1 || aggregate.grouping_sets[0].size() != data.groups.size() ||
           !data.grouping_functions.empty();
}

duckdb::vector<duckdb::LogicalType> GetExpandedTypes(const duckdb::PhysicalHashAggregate& aggregate) {
    auto types = aggregate.children[0].get().types;
    if (HasGroupingSets(aggregate)) {
        types.emplace_back(duckdb::LogicalTypeId::UINTEGER);
    }
    return types;
}

duckdb::vector<duckdb::idx_t> GetExpandedKeyColumns(const duckdb::PhysicalHashAggregate& aggregate) {
    duckdb::vector<duckdb::idx_t> columns;
    for (const auto& group : aggregate.grouped_aggregate_data.groups) {
        columns.push_back(group->Cast<duckdb::BoundReferenceExpression>().index);
    }
    if (HasGroupingSets(aggregate)) {
        columns.push_back(aggregate.children[0].get().types.size());
    }
    return columns;
}

void ExpandGroupingSets(const duckdb::PhysicalHashAggregate& aggregate, duckdb::DataChunk& input,
                        const std::function<void(const duckdb::GroupingSet&, duckdb::DataChunk&)>& visit) {
    if (!HasGroupingSets(aggregate)) {
        return visit(aggregate.grouping_sets[0], input);
    }
    // DuckDB projects each group to a column of its own, which no argument refers to.
    const auto key_columns = GetExpandedKeyColumns(aggregate);
    for (uint32_t set_index = 0; const duckdb::GroupingSet& set : aggregate.grouping_sets) {
        duckdb::DataChunk rows;
        for (duckdb::Vector& column : input.data) {
            rows.data.emplace_back(column);
        }
        for (size_t group_index = 0; group_index + 1 < key_columns.size(); ++group_index) {
            if (duckdb::Vector& keys = rows.data[key_columns[group_index]]; !set.contains(group_index)) {
                keys.Reference(duckdb::Vector(duckdb::Value(keys.GetType())));
            }
        }
        rows.data.emplace_back(duckdb::Value::UINTEGER(set_index++));
        rows.SetCardinality(input.size());
        visit(set, rows);
    }
}

void WriteGroupingValues(const duckdb::PhysicalHashAggregate& aggregate, const duckdb::Vector& set_indexes,
                         duckdb::DataChunk& output) {
    for (size_t row = 0; row < output.size(); ++row) {
        const uint32_t set_index = duckdb::FlatVector::GetData<uint32_t>(set_indexes)[row];
        const auto& values = aggregate.groupings[set_index].table_data.grouping_values;
        for (size_t index = 0; index < values.size(); ++index) {
            duckdb::FlatVector::GetData<int64_t>(output.data[output.ColumnCount() - values.size() + index])[row] =
                duckdb::BigIntValue::Get(values[index]);
        }
    }
}

}  // namespace splitplan
