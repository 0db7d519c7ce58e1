#include "pruning/input_ranges.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>
#include <map>

#include "plan/column_lineage.hpp"
#include "plan/monotonic_calls.hpp"

namespace splitplan::pruning {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::Expression;
using duckdb::ExpressionIterator;

/// Returns true if `expression` takes little time and memory, and is NULL if one of its columns is. The latter makes a
/// row that an outer join or a grouping set has padded with NULLs satisfy no more comparisons than the original.
bool IsSafeToEvaluate(const Expression& expression) {
    constexpr std::array kFunctionNames{"+", "-", "*", "to_months", "to_days", "to_hours", "to_minutes", "to_seconds"};
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    const auto& type = expression.return_type;
    bool is_safe =
        GetReferencedBinding(expression) || expression.type == duckdb::ExpressionType::VALUE_CONSTANT ||
        MatchMonotonicCall(expression) ||
        (call != nullptr && std::ranges::count(kFunctionNames, call->function.name) > 0) ||
        (expression.type == duckdb::ExpressionType::OPERATOR_CAST && (type.IsNumeric() || type.IsTemporal()));
    ExpressionIterator::EnumerateChildren(expression, [&](const Expression& child) {
        is_safe = is_safe && !child.return_type.IsNested() && IsSafeToEvaluate(child);
    });
    return is_safe;
}

/// Skips the CASE with which a scalar subquery fails if it has several rows.
const Expression& SkipErrorChecks(const Expression& expression) {
    const auto* choice = dynamic_cast<const duckdb::BoundCaseExpression*>(&expression);
    const auto raises_error = [](const duckdb::BoundCaseCheck& check) {
        const Expression* result = check.then_expr.get();
        if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(result)) {
            result = cast->child.get();
        }
        const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(result);
        return call != nullptr && call->function.name == "error";
    };
    return choice != nullptr && std::ranges::all_of(choice->case_checks, raises_error) ? *choice->else_expr
                                                                                       : expression;
}

/// Finds the operands that are the same in all rows in which they are not NULL, such as a scalar subquery over a
/// maximum that the segment statistics have supplied.
class ConstantFinder {
public:
    explicit ConstantFinder(duckdb::ClientContext& context) : context_(context) {}

    std::optional<KnownValues> FindValues(duckdb::LogicalOperator& node, const Expression& bound) {
        const auto [entry, is_new] = values_.try_emplace(&bound);
        if (is_new) {
            const auto value = EvaluateExpression(node, bound);
            if (const auto point = value ? MapToPoint(*value) : std::nullopt) {
                entry->second = {.minimum = *point, .maximum = *point};
            }
        }
        return entry->second;
    }

private:
    /// `expression` reads the children of `node`.
    std::optional<duckdb::Value> EvaluateExpression(duckdb::LogicalOperator& node, const Expression& expression) {
        constexpr size_t kMaxEvaluationCount = 1000;  // Projections can repeat a column at each level.
        if (const auto binding = GetReferencedBinding(expression)) {
            return ++evaluation_count_ <= kMaxEvaluationCount ? EvaluateColumn(node, *binding) : std::nullopt;
        }
        bool is_known = IsSafeToEvaluate(expression);
        auto copy = is_known ? expression.Copy() : MakeConstant(duckdb::Value());
        ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
            copy, [&](const BoundColumnRefExpression& reference, ExpressionPointer& owner) {
                const auto value = is_known ? EvaluateExpression(node, reference) : std::nullopt;
                is_known = value && value->type() == reference.return_type;
                if (value && is_known) {
                    owner = MakeConstant(*value);
                }
            });
        duckdb::Value result;
        return is_known && duckdb::ExpressionExecutor::TryEvaluateScalar(context_, *copy, result)
                   ? std::optional(result)
                   : std::nullopt;
    }

    std::optional<duckdb::Value> EvaluateColumn(duckdb::LogicalOperator& node, duckdb::ColumnBinding binding) {
        const auto side = FindChildWithBinding(node, binding);
        if (!side) {
            return std::nullopt;
        }
        duckdb::LogicalOperator& child = *node.children[*side];
        if (const auto* definition = FindDefinition(child, binding)) {
            return EvaluateExpression(child, SkipErrorChecks(*definition));
        }
        const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&child);
        if (aggregate == nullptr || binding.table_index != aggregate->aggregate_index) {
            return EvaluateColumn(child, binding);
        }
        const auto& call = child.expressions[binding.column_index]->Cast<duckdb::BoundAggregateExpression>();
        return call.function.name == "first" ? EvaluateExpression(child, *call.children[0]) : std::nullopt;
    }

    duckdb::ClientContext& context_;
    size_t evaluation_count_ = 0;
    std::map<const Expression*, std::optional<KnownValues>> values_;
};

/// Evaluates operands on the rows of one input.
class InputEvaluator {
public:
    InputEvaluator(duckdb::ClientContext& context, const KnownInputs& inputs, const LogicalInput& input)
        : context_(context), inputs_(inputs), input_(input) {}

    void AddColumn(duckdb::ColumnBinding binding, size_t column_index) { column_indexes_[binding] = column_index; }

    RangeList ExtractRanges(const Expression& predicate) {
        const auto extract_ranges = [&](std::optional<size_t> row) {
            return pruning::ExtractRanges(predicate, [&](const Expression& bound) { return FindValues(bound, row); });
        };
        if (inputs_.max_separate_row_count == 0 || !TryReadRows() || rows_.size() == 0 ||
            rows_.size() > inputs_.max_separate_row_count) {
            return extract_ranges(std::nullopt);
        }
        std::vector<RangeList> alternatives(rows_.size());
        for (size_t row = 0; row < rows_.size(); ++row) {
            alternatives[row] = extract_ranges(row);
        }
        return UniteRanges(alternatives);
    }

private:
    bool TryReadRows() {
        if (!has_rows_) {
            rows_.Initialize(context_, input_.column_types);
            has_rows_ = inputs_.read_rows && inputs_.read_rows(input_, rows_);
        }
        return *has_rows_;
    }

    /// Returns the value of `bound` in `row`, or its bounds over all rows.
    std::optional<KnownValues> FindValues(const Expression& bound, std::optional<size_t> row) {
        const auto binding = GetEqualColumn(bound);
        if (!row && binding && inputs_.find_bounds && column_indexes_.contains(*binding)) {
            return inputs_.find_bounds(input_, column_indexes_.at(*binding));
        }
        const auto [entry, is_new] = values_.try_emplace(&bound);
        if (is_new) {
            entry->second = EvaluateRows(bound);
        }
        if (!entry->second || row) {
            return entry->second ? std::optional(entry->second->at(*row)) : std::nullopt;
        }
        KnownValues bounds;
        for (const KnownValues& value : *entry->second) {
            bounds.minimum = std::min(bounds.minimum, value.minimum);
            bounds.maximum = std::max(bounds.maximum, value.maximum);
        }
        return bounds;
    }

    std::optional<std::vector<KnownValues>> EvaluateRows(const Expression& bound) try {
        bool reads_only_input = true;
        ExpressionIterator::VisitExpression<BoundColumnRefExpression>(
            bound, [&](const auto& reference) { reads_only_input &= column_indexes_.contains(reference.binding); });
        if (!reads_only_input || !IsSafeToEvaluate(bound) || !TryReadRows()) {
            return std::nullopt;
        }
        auto expression = bound.Copy();
        ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
            expression, [&](BoundColumnRefExpression& reference, ExpressionPointer& owner) {
                const size_t index = column_indexes_.at(reference.binding);
                auto column = duckdb::make_uniq<duckdb::BoundReferenceExpression>(input_.column_types[index], index);
                owner = duckdb::BoundCastExpression::AddCastToType(context_, std::move(column), reference.return_type);
            });
        duckdb::Vector results(bound.return_type);
        duckdb::ExpressionExecutor(context_, *expression).ExecuteExpression(rows_, results);
        std::vector<KnownValues> values(rows_.size());
        for (size_t row = 0; row < values.size(); ++row) {
            const duckdb::Value value = results.GetValue(row);
            if (const auto point = MapToPoint(value)) {
                values[row] = {.minimum = *point, .maximum = *point};
            } else if (!value.IsNull()) {
                return std::nullopt;
            }
        }
        return values;
    } catch (const duckdb::Exception&) {
        return std::nullopt;
    }

    duckdb::ClientContext& context_;
    const KnownInputs& inputs_;
    const LogicalInput& input_;
    duckdb::column_binding_map_t<size_t> column_indexes_;
    std::optional<bool> has_rows_;  ///< Unset until the first read.
    duckdb::DataChunk rows_;
    std::map<const Expression*, std::optional<std::vector<KnownValues>>> values_;
};

}  // namespace

RangeList ExtractRangesWithInputs(duckdb::ClientContext& context, duckdb::LogicalOperator& node,
                                  const Expression& predicate, const KnownInputs& inputs) {
    std::map<const LogicalInput*, InputEvaluator> evaluators;
    ExpressionIterator::VisitExpression<BoundColumnRefExpression>(predicate, [&](const auto& reference) {
        const auto side = FindChildWithBinding(node, reference.binding);
        const auto column = side ? FindLeafColumn(*node.children[*side], reference.binding) : std::nullopt;
        if (const auto* input = column ? dynamic_cast<const LogicalInput*>(column->leaf) : nullptr) {
            evaluators.try_emplace(input, context, inputs, *input)
                .first->second.AddColumn(reference.binding, column->column_index);
        }
    });
    ConstantFinder constants(context);
    RangeList ranges =
        ExtractRanges(predicate, std::bind_front(&ConstantFinder::FindValues, &constants, std::ref(node)));
    for (auto& [input, evaluator] : evaluators) {
        std::ranges::move(evaluator.ExtractRanges(predicate), std::back_inserter(ranges));
    }
    return ranges;
}

}  // namespace splitplan::pruning
