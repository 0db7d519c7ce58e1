#include "views/matching/key_set.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"
#include "views/matching/scan_use.hpp"

namespace splitplan::views {
namespace {

using duckdb::Expression;

bool IsConstantInPeriods(const Expression& expression, const Expression& column, TimeGrain grain,
                         MatchingRules& rules) {
    if (IsNullTest(expression)) {
        return AreIdentical(*expression.Cast<duckdb::BoundOperatorExpression>().children[0], column);
    }
    if (const auto function = MatchPeriodFunction(expression)) {
        return AreIdentical(*function->column, column) && rules.IsConstantInPeriods(*function, grain);
    }
    const Expression* operand = MatchAlignedComparison(expression, grain);
    return operand != nullptr && AreIdentical(*operand, column);
}

}  // namespace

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
    for (const Key& key : keys_) {
        if ((!is_padded || PropagatesNull(*key.expression)) &&
            (key.grain ? IsConstantInPeriods(expression, *key.expression, *key.grain, *rules_)
                       : AreIdentical(*key.expression, expression))) {
            return &key;
        }
    }
    for (const Key& key : keys_) {
        if (const auto bucket = MatchTimeBucket(*key.expression);
            bucket && IsConstantInBuckets(expression, *bucket) && rules_->TryUseRule("view_time_buckets")) {
            return &key;
        }
    }
    return nullptr;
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
        } else if (AreIdentical(*key->expression, *node)) {
            node = read_key(*key->expression);
        } else {
            node = ReplaceReferences(*node, [&](const auto& /*column*/) { return read_key(*key->expression); });
        }
    };
    auto result = expression.Copy();
    replace_keys(result);
    return result;
}

}  // namespace splitplan::views
