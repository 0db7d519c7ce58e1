#include "placement/distinct_estimates.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>
#include <limits>
#include <utility>

#include "plan/column_references.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

struct SourceColumns {
    double distinct_count = 1;  ///< The product over the columns.
    bool has_unique_column = false;
};

/// Follows the columns that `values` read through the projections of `input` to its remote tables.
SourceColumns TraceSourceColumns(duckdb::LogicalOperator& input, const ExpressionList& values) {
    duckdb::column_binding_map_t<bool> is_unchanged;  // For each unresolved column: one of `values` is a cast of it.
    const auto add_columns = [&](const duckdb::Expression& value, bool is_output_unchanged) {
        const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value);
        for (const auto& column : ListReferences(value)) {
            is_unchanged[column] |= is_output_unchanged && GetReferencedBinding(cast != nullptr ? *cast->child : value);
        }
    };
    for (const auto& value : values) {
        add_columns(*value, true);
    }
    SourceColumns sources;
    VisitOperators(input, [&](duckdb::LogicalOperator& node) {
        const auto* table = FindRemoteTable(node);
        if (table == nullptr && node.type != duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
            return;
        }
        for (const auto& column : node.GetColumnBindings()) {
            const auto entry = is_unchanged.extract(column);
            if (entry && table == nullptr) {
                add_columns(*node.expressions[column.column_index], entry.mapped());
            } else if (entry) {
                const auto& counts = table->description.distinct_counts();
                const auto index =
                    node.Cast<duckdb::LogicalGet>().GetColumnIds()[column.column_index].GetPrimaryIndex();
                const uint64_t row_count = table->description.row_count();
                const uint64_t count = std::cmp_less(index, counts.size()) ? counts[static_cast<int>(index)] : 0;
                sources.distinct_count *= static_cast<double>(count > 0 ? count : std::max<uint64_t>(row_count, 1));
                sources.has_unique_column |= entry.mapped() && 2 * count > row_count;
            }
        }
    });
    if (!is_unchanged.empty()) {
        sources.distinct_count = std::numeric_limits<double>::infinity();
    }
    return sources;
}

}  // namespace

double EstimateDistinctRows(duckdb::LogicalOperator& input, const ExpressionList& values) {
    return TraceSourceColumns(input, values).distinct_count;
}

bool HasUniqueColumn(duckdb::LogicalOperator& input, const ExpressionList& values) {
    return TraceSourceColumns(input, values).has_unique_column;
}

}  // namespace splitplan
