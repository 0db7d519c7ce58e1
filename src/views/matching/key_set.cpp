#include "views/matching/key_set.hpp"

#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"
#include "plan/plan_codec.hpp"
#include "views/matching/scan_use.hpp"

namespace splitplan::views {
namespace {

using duckdb::Expression;

const Expression* FindPeriodColumn(const Expression& expression, TimeGrain grain, bool uses_utc_calendar) {
    if (IsNullTest(expression)) {
        return expression.Cast<duckdb::BoundOperatorExpression>().children[0].get();
    }
    if (const auto function = MatchPeriodFunction(expression)) {
        const bool follows_periods =
            uses_utc_calendar || function->column->return_type.id() != duckdb::LogicalTypeId::TIMESTAMP_TZ;
        return follows_periods && IsNestedGrain(grain, function->grain) ? function->column : nullptr;
    }
    return MatchAlignedComparison(expression, grain);
}

}  // namespace

bool UsesUtcCalendar(duckdb::ClientContext& context) {
    const PlanSettings settings = CapturePlanSettings(context);
    const auto has_value = [&](const char* name, const char* value) {
        return settings.contains(name) && duckdb::StringUtil::CIEquals(settings.at(name), value);
    };
    return (has_value("TimeZone", "UTC") || has_value("TimeZone", "Etc/UTC")) && has_value("Calendar", "gregorian");
}

const duckdb::BoundComparisonExpression* MatchFixedColumn(const Expression& predicate) {
    const auto* equality = dynamic_cast<const duckdb::BoundComparisonExpression*>(&predicate);
    return equality != nullptr && predicate.type == duckdb::ExpressionType::COMPARE_EQUAL &&
                   GetReferencedBinding(*equality->left) &&
                   equality->right->type == duckdb::ExpressionType::VALUE_CONSTANT &&
                   equality->left->return_type == equality->right->return_type &&
                   HasBinaryEquality(equality->left->return_type)
               ? equality
               : nullptr;
}

const Expression* FindFixedValue(const ViewDefinition& view, const Expression& column) {
    for (const auto& predicate : view.predicates) {
        if (const auto* equality = MatchFixedColumn(*predicate);
            equality != nullptr && equality->left->Equals(column)) {
            return equality->right.get();
        }
    }
    return nullptr;
}

void KeySet::AddKey(const Expression& key, std::optional<TimeGrain> grain) {
    keys_.push_back({.expression = &key, .grain = grain});
}

void KeySet::AddFixedColumns(const ViewDefinition& view) {
    for (const auto& predicate : view.predicates) {
        if (const auto* equality = MatchFixedColumn(*predicate)) {
            AddKey(*equality->left);
        }
    }
}

const KeySet::Key* KeySet::FindKey(const Expression& expression, bool is_padded) const {
    const auto key = std::ranges::find_if(keys_, [&](const Key& candidate) {
        const Expression* operand =
            candidate.grain ? FindPeriodColumn(expression, *candidate.grain, uses_utc_calendar_) : &expression;
        return operand != nullptr && AreIdentical(*candidate.expression, *operand) &&
               (!is_padded || PropagatesNull(*operand));
    });
    return key != keys_.end() ? &*key : nullptr;
}

std::optional<uint32_t> KeySet::FindMissingColumn(const Expression& expression, bool is_padded) const {
    if (FindKey(expression, is_padded) != nullptr) {
        return std::nullopt;
    }
    if (const auto column = GetReferencedBinding(expression); column && column->table_index == kBaseTableIndex) {
        return column->column_index;
    }
    std::optional<uint32_t> column_id;
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
        column_id = column_id ? column_id : FindMissingColumn(child, is_padded);
    });
    return column_id;
}

ExpressionPointer KeySet::RewriteExpression(const Expression& expression, bool is_padded,
                                            const KeyReader& read_key) const {
    if (FindMissingColumn(expression, is_padded)) {
        return nullptr;
    }
    const std::function<void(ExpressionPointer&)> replace_keys = [&](ExpressionPointer& node) {
        const Key* key = FindKey(*node, is_padded);
        if (key == nullptr) {
            duckdb::ExpressionIterator::EnumerateChildren(*node, replace_keys);
        } else if (key->grain) {
            node = ReplaceReferences(*node, read_key);
        } else {
            node = read_key(*key->expression);
        }
    };
    auto result = expression.Copy();
    replace_keys(result);
    return result;
}

}  // namespace splitplan::views
