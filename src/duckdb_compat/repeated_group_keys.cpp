#include "duckdb_compat/repeated_group_keys.hpp"

#include <absl/strings/ascii.h>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

namespace splitplan {
namespace {

using duckdb::idx_t;

bool IsPlaceholderConstant(const duckdb::Expression& key) {
    constexpr int32_t kPlaceholderValue = 42;
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&key);
    return constant != nullptr && key.alias.empty() && key.GetQueryLocation().IsValid() &&
           constant->value.type() == duckdb::LogicalType::INTEGER && !constant->value.IsNull() &&
           constant->value.GetValue<int32_t>() == kPlaceholderValue;
}

struct ColumnUses {
    explicit ColumnUses(duckdb::LogicalOperator& plan) {
        VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
            VisitExpressions(node, [&](duckdb::Expression& expression) {
                if (const auto column = GetReferencedBinding(expression)) {
                    referenced_columns.insert(*column);
                }
            });
            if (node.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
                std::ranges::for_each(node.expressions, [&](const auto& item) { AddSelectItem(*item); });
            }
        });
    }

    /// The binder replaces an item that GROUP BY names by a reference that has no location, and its index as the name.
    void AddSelectItem(const duckdb::Expression& item) {
        if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&item)) {
            AddSelectItem(*cast->child);
        } else if (const auto column = GetReferencedBinding(item);
                   column && !item.GetQueryLocation().IsValid() && !item.alias.empty() &&
                   std::ranges::all_of(item.alias, absl::ascii_isdigit)) {
            select_item_keys.insert(*column);
        }
    }

    duckdb::column_binding_set_t referenced_columns;
    duckdb::column_binding_set_t select_item_keys;
};

/// The plan does not say which earlier key the constant at `key_index` repeats, so this tests each possible one.
bool CanAffectResult(const duckdb::LogicalAggregate& aggregate, idx_t key_index, const ColumnUses& uses) {
    if (uses.select_item_keys.contains({aggregate.group_index, key_index})) {
        return false;  // The select item itself is 42.
    }
    // The select item of a collated key reads an aggregate instead of the key.
    const bool has_collated_key =
        std::ranges::any_of(aggregate.expressions, [](const auto& call) { return call->alias == "__collated_group"; });
    const bool is_read = uses.referenced_columns.contains({aggregate.group_index, key_index}) ||
                         std::ranges::any_of(aggregate.grouping_functions, [&](const auto& arguments) {
                             return std::ranges::find(arguments, key_index) != arguments.end();
                         });
    for (idx_t earlier_index = 0; earlier_index < key_index; ++earlier_index) {
        const auto omits_earlier_key = [&](const duckdb::GroupingSet& keys) {
            return keys.contains(key_index) && !keys.contains(earlier_index);
        };
        if ((has_collated_key || uses.select_item_keys.contains({aggregate.group_index, earlier_index})) &&
            (is_read || std::ranges::any_of(aggregate.grouping_sets, omits_earlier_key))) {
            return true;
        }
    }
    return false;
}

}  // namespace

RepeatedGroupKeyError::RepeatedGroupKeyError(KeyLocations key_locations)
    : Error(ErrorCode::kUnsupported,
            "GROUP BY names one select item by both its position and its alias; use only one of them"),
      locations(std::move(key_locations)) {}

KeyLocations FindRepeatedGroupKeys(duckdb::LogicalOperator& plan) {
    KeyLocations locations;
    std::optional<ColumnUses> uses;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node);
        for (idx_t index = 1; aggregate != nullptr && index < aggregate->groups.size(); ++index) {
            if (const duckdb::Expression& key = *aggregate->groups[index];
                IsPlaceholderConstant(key) && CanAffectResult(*aggregate, index, uses ? *uses : uses.emplace(plan))) {
                locations.insert(key.GetQueryLocation().GetIndex());
            }
        }
    });
    return locations;
}

void RejectRepeatedGroupKeys(const PassContext& /*context*/, OperatorPointer& plan) {
    if (auto locations = FindRepeatedGroupKeys(*plan); !locations.empty()) {
        throw RepeatedGroupKeyError(std::move(locations));
    }
}

}  // namespace splitplan
