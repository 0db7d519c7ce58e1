#include "views/matching/uploaded_lists.hpp"

#include <duckdb/common/types/value_map.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>

#include <algorithm>
#include <ranges>

#include "plan/expression_identity.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan::views {
namespace {

using duckdb::BoundOperatorExpression;
using enum duckdb::ExpressionType;

/// Returns the IN and NOT IN expressions on `operand` in the filters of `views`.
std::vector<const BoundOperatorExpression*> ListMemberships(const std::vector<AvailableView>& views,
                                                            const duckdb::Expression& operand) {
    std::vector<const BoundOperatorExpression*> lists;
    const auto inspect_node = [&](const duckdb::Expression& node) {
        if ((node.type == COMPARE_IN || node.type == COMPARE_NOT_IN) &&
            AreIdentical(*node.Cast<BoundOperatorExpression>().children[0], operand)) {
            lists.push_back(&node.Cast<BoundOperatorExpression>());
        }
    };
    for (const AvailableView& view : views) {
        for (size_t index = 0; view.definition && index < view.definition->predicates.size(); ++index) {
            ForEachSubexpression(*view.definition->predicates[index], inspect_node);
        }
    }
    return lists;
}

bool HasSameValues(const BoundOperatorExpression& list, const duckdb::value_set_t& values) {
    duckdb::value_set_t list_values;
    for (const auto& element : list.children | std::views::drop(1)) {
        const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(element.get());
        if (constant == nullptr || !values.contains(constant->value)) {
            return false;
        }
        list_values.insert(constant->value);
    }
    return list_values.size() == values.size();
}

}  // namespace

ExpressionPointer UploadedLists::FindList(const duckdb::Expression& operand, const LogicalInput& input) {
    auto lists = ListMemberships(views_, operand);
    if (lists.empty() || input.column_types.size() != 1 || input.column_types[0] != operand.return_type) {
        return nullptr;
    }
    if (options_.read_upload) {
        duckdb::DataChunk rows;
        rows.Initialize(context_, input.column_types);
        if (!options_.read_upload(input, rows)) {
            return nullptr;
        }
        duckdb::value_set_t values;
        for (duckdb::idx_t row = 0; row < rows.size(); ++row) {
            values.insert(rows.GetValue(0, row));
        }
        std::erase_if(lists, [&](const auto* list) { return !HasSameValues(*list, values); });
    } else {
        has_assumed_values_ = true;
    }
    if (lists.empty()) {
        return nullptr;
    }
    auto membership = lists[0]->Copy();
    membership->type = COMPARE_IN;
    return membership;
}

}  // namespace splitplan::views
