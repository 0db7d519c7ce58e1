#include "placement/folded_labels.hpp"

#include <absl/strings/match.h>
#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/type_catalog_entry.hpp>
#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/database_manager.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_column_data_get.hpp>
#include <duckdb/planner/operator/logical_pivot.hpp>

#include <algorithm>

#include "placement/enum_labels.hpp"
#include "plan/client_definitions.hpp"
#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

void AddValueStrings(const duckdb::Value& value, std::set<std::string>& strings) {
    if (value.IsNull()) {
        return;
    }
    const auto add_child = [&](const duckdb::Value& child) { AddValueStrings(child, strings); };
    const auto physical_type = value.type().InternalType();
    if (physical_type == duckdb::PhysicalType::STRUCT) {
        std::ranges::for_each(duckdb::StructValue::GetChildren(value), add_child);
    } else if (physical_type == duckdb::PhysicalType::LIST) {
        std::ranges::for_each(duckdb::ListValue::GetChildren(value), add_child);
    } else if (physical_type == duckdb::PhysicalType::ARRAY) {
        std::ranges::for_each(duckdb::ArrayValue::GetChildren(value), add_child);
    } else if (physical_type == duckdb::PhysicalType::VARCHAR || value.type().id() == duckdb::LogicalTypeId::ENUM) {
        strings.insert(value.ToString());
    }
}

bool HasEnumCall(duckdb::LogicalOperator& node) {
    bool has_call = false;
    ForEachSubexpression(node, [&](duckdb::Expression& expression) {
        const auto* function = FindCalledFunction(expression);
        // Filter pushdown can make the argument of any call a constant.
        has_call = has_call || (function != nullptr && function->name.starts_with("enum_"));
    });
    return has_call;
}

/// Returns true if `strings` has every label of an ENUM in a local database.
bool ContainsNamedEnum(duckdb::ClientContext& context, const std::set<std::string>& strings) {
    bool is_contained = false;
    const auto visit_type = [&](duckdb::CatalogEntry& entry) {
        const auto& type = entry.Cast<duckdb::TypeCatalogEntry>().user_type;
        // The temporary ENUM of a PIVOT without IN holds the pivoted values, not the labels of a user's type.
        is_contained |= type.id() == duckdb::LogicalTypeId::ENUM && !entry.internal &&
                        !entry.name.starts_with("__pivot_enum_") &&
                        std::ranges::all_of(GetLabels(type),
                                            [&](const auto& label) { return strings.contains(label.GetString()); });
    };
    for (const auto& database : duckdb::DatabaseManager::Get(context).GetDatabases(context)) {
        if (!database->IsSystem() && database->GetCatalog().IsDuckCatalog()) {
            database->GetCatalog().ScanSchemas(context, [&](duckdb::SchemaCatalogEntry& schema) {
                schema.Scan(context, duckdb::CatalogType::TYPE_ENTRY, visit_type);
            });
        }
    }
    return is_contained;
}

}  // namespace

std::set<std::string> CollectConstantStrings(duckdb::LogicalOperator& plan) {
    std::set<std::string> strings;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, [&](duckdb::Expression& expression) {
            if (expression.type == duckdb::ExpressionType::VALUE_CONSTANT) {
                AddValueStrings(expression.Cast<duckdb::BoundConstantExpression>().value, strings);
            }
        });
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_PIVOT) {
            const auto& values = node.Cast<duckdb::LogicalPivot>().bound_pivot.pivot_values;
            strings.insert(values.begin(), values.end());
        } else if (node.type == duckdb::LogicalOperatorType::LOGICAL_CHUNK_GET) {
            const auto& collection = *node.Cast<duckdb::LogicalColumnDataGet>().collection;
            for (const auto& row : collection.GetRows()) {
                for (size_t index = 0; index < collection.ColumnCount(); ++index) {
                    AddValueStrings(row.GetValue(index), strings);
                }
            }
        }
    });
    return strings;
}

bool CanFoldEnumLabels(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    // The binder has already replaced typeof and PIVOT by constants.
    const auto strings = CollectConstantStrings(plan);
    return ContainsOperator(plan, HasEnumCall) ||
           std::ranges::any_of(strings, [](const auto& text) { return absl::StrContains(text, "ENUM('"); }) ||
           (!strings.empty() && ContainsNamedEnum(context, strings));
}

bool IsLabelConstant(const duckdb::Expression& expression, const std::set<std::string>& possible_labels) {
    std::set<std::string> strings;
    if (!possible_labels.empty() && expression.type == duckdb::ExpressionType::VALUE_CONSTANT) {
        AddValueStrings(expression.Cast<duckdb::BoundConstantExpression>().value, strings);
    }
    return std::ranges::any_of(strings, [&](const auto& text) { return possible_labels.contains(text); });
}

std::set<std::string> ListFoldedLabels(duckdb::LogicalOperator& plan, const std::set<std::string>& possible_labels) {
    auto strings = possible_labels.empty() ? std::set<std::string>() : CollectConstantStrings(plan);
    std::erase_if(strings, [&](const auto& text) { return !possible_labels.contains(text); });
    return strings;
}

}  // namespace splitplan
