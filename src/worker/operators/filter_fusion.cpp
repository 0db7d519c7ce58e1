#include "worker/operators/filter_fusion.hpp"

#include <absl/strings/str_split.h>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <set>

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;

/// The predicate `slot BETWEEN minimum AND maximum`.
struct IntegerRange {
    Slot slot = 0;
    int64_t minimum = INT64_MIN;
    int64_t maximum = INT64_MAX;
};

/// Returns nullopt unless `expression` is an integer-ordered constant that has a predecessor and a successor.
std::optional<int64_t> MatchConstant(const Expression& expression) {
    const auto value = MatchConstantWord(expression);
    return IsIntegerOrdered(expression.return_type) && value != INT64_MIN && value != INT64_MAX ? value : std::nullopt;
}

std::optional<IntegerRange> MatchNotNull(const Expression& expression) {
    const Expression& operand = SkipWideningCasts(expression);
    if (operand.GetExpressionClass() != ExpressionClass::BOUND_REF || !IsIntegerOrdered(operand.return_type)) {
        return std::nullopt;
    }
    return IntegerRange{.slot = operand.Cast<duckdb::BoundReferenceExpression>().index};
}

std::optional<IntegerRange> MatchRangeComparison(const Expression& left, duckdb::ExpressionType comparison,
                                                 const Expression& right) {
    const auto range = MatchNotNull(left);
    const auto constant = MatchConstant(right);
    if (!range || !constant) {
        return std::nullopt;
    }
    switch (comparison) {
        case duckdb::ExpressionType::COMPARE_EQUAL:
            return IntegerRange{.slot = range->slot, .minimum = *constant, .maximum = *constant};
        case duckdb::ExpressionType::COMPARE_LESSTHAN:
            return IntegerRange{.slot = range->slot, .maximum = *constant - 1};
        case duckdb::ExpressionType::COMPARE_LESSTHANOREQUALTO:
            return IntegerRange{.slot = range->slot, .maximum = *constant};
        case duckdb::ExpressionType::COMPARE_GREATERTHAN:
            return IntegerRange{.slot = range->slot, .minimum = *constant + 1};
        case duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO:
            return IntegerRange{.slot = range->slot, .minimum = *constant};
        default:
            return std::nullopt;
    }
}

std::optional<IntegerRange> MatchRange(const Expression& predicate) {
    const auto type = predicate.GetExpressionType();
    if (type == duckdb::ExpressionType::OPERATOR_IS_NOT_NULL) {
        return MatchNotNull(*predicate.Cast<duckdb::BoundOperatorExpression>().children[0]);
    }
    if (predicate.GetExpressionClass() == ExpressionClass::BOUND_COMPARISON) {
        const auto& comparison = predicate.Cast<duckdb::BoundComparisonExpression>();
        const auto range = MatchRangeComparison(*comparison.left, type, *comparison.right);
        return range
                   ? range
                   : MatchRangeComparison(*comparison.right, duckdb::FlipComparisonExpression(type), *comparison.left);
    }
    if (predicate.GetExpressionClass() == ExpressionClass::BOUND_BETWEEN) {
        const auto& between = predicate.Cast<duckdb::BoundBetweenExpression>();
        const auto range = MatchNotNull(*between.input);
        const auto lower = MatchConstant(*between.lower);
        const auto upper = MatchConstant(*between.upper);
        if (range && lower && upper) {
            return IntegerRange{.slot = range->slot,
                                .minimum = *lower + (between.lower_inclusive ? 0 : 1),
                                .maximum = *upper - (between.upper_inclusive ? 0 : 1)};
        }
    }
    return std::nullopt;
}

/// Appends the pairs of operands of `predicate` if it is a disjunction of equalities.
bool TryCollectEqualities(const Expression& predicate,
                          std::vector<std::pair<const Expression*, const Expression*>>& equalities) {
    if (predicate.GetExpressionType() == duckdb::ExpressionType::COMPARE_EQUAL) {
        const auto& comparison = predicate.Cast<duckdb::BoundComparisonExpression>();
        equalities.emplace_back(comparison.left.get(), comparison.right.get());
        return true;
    }
    return predicate.GetExpressionType() == duckdb::ExpressionType::CONJUNCTION_OR &&
           std::ranges::all_of(predicate.Cast<duckdb::BoundConjunctionExpression>().children,
                               [&](const auto& operand) { return TryCollectEqualities(*operand, equalities); });
}

/// Matches the two forms that DuckDB's optimizer gives to `column IN (...)`: a mark, and equalities with constants.
std::optional<KeyCondition> MatchKeyCondition(ScanPipeline& pipeline, const Expression& predicate) {
    if (predicate.GetExpressionClass() == ExpressionClass::BOUND_REF) {
        const auto mark = pipeline.GetMarkConditions().find(predicate.Cast<duckdb::BoundReferenceExpression>().index);
        return mark != pipeline.GetMarkConditions().end() ? std::optional(mark->second) : std::nullopt;
    }
    std::vector<std::pair<const Expression*, const Expression*>> equalities;
    if (!TryCollectEqualities(predicate, equalities)) {
        return std::nullopt;
    }
    const Expression& key = *equalities.at(0).first;
    const Expression& column = SkipWideningCasts(key);
    const auto compares_key_with_constant = [&](const auto& equality) {
        return equality.first->Equals(key) && equality.second->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
    };
    if (column.GetExpressionClass() != ExpressionClass::BOUND_REF || !KeyIndex::SupportsType(key.return_type) ||
        equalities.size() > kVectorSize || !std::ranges::all_of(equalities, compares_key_with_constant)) {
        return std::nullopt;
    }
    duckdb::ColumnDataCollection constants(duckdb::Allocator::DefaultAllocator(), {key.return_type});
    duckdb::DataChunk chunk;
    constants.InitializeScanChunk(chunk);
    chunk.SetCardinality(equalities.size());
    for (size_t index = 0; index < equalities.size(); ++index) {
        chunk.SetValue(0, index, equalities[index].second->Cast<duckdb::BoundConstantExpression>().value);
    }
    constants.Append(chunk);
    return KeyCondition{.slot = column.Cast<duckdb::BoundReferenceExpression>().index,
                        .index = &pipeline.GetKeyIndex(pipeline.AddConstantInput(constants), {0})};
}

/// An expression with the executor that refers to it.
struct PredicateExecutor {
    PredicateExecutor(duckdb::ClientContext& context, duckdb::unique_ptr<Expression> predicate)
        : expression(std::move(predicate)), executor(context, *expression) {}

    size_t SelectRows(duckdb::DataChunk& arguments, uint32_t* indexes) {
        duckdb::SelectionVector selection(indexes);
        const size_t count = executor.SelectExpression(arguments, selection);
        if (!std::is_sorted(indexes, indexes + count)) {
            std::sort(indexes, indexes + count);  // A disjunction can yield the matches of each operand in turn.
        }
        return count;
    }

    duckdb::unique_ptr<Expression> expression;
    duckdb::ExpressionExecutor executor;
};

/// Returns nullopt unless `expression` refers to exactly one column.
std::optional<Slot> FindOnlySlot(const Expression& expression) {
    std::set<Slot> slots;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(
        expression, [&](const auto& reference) { slots.insert(reference.index); });
    return slots.size() == 1 ? std::optional(*slots.begin()) : std::nullopt;
}

/// Matches `column [NOT] LIKE pattern`, also in the forms that DuckDB's optimizer gives it.
std::optional<RequiredSubstring> MatchSubstring(const Expression& predicate) {
    constexpr size_t kMinSubstringBytes = 3;  // A shorter one occurs in too many strings.
    if (predicate.GetExpressionType() == duckdb::ExpressionType::OPERATOR_NOT) {
        auto substring = MatchSubstring(*predicate.Cast<duckdb::BoundOperatorExpression>().children[0]);
        if (substring) {
            substring->passes_other_strings = !substring->passes_other_strings;
        }
        return substring;
    }
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&predicate);
    if (call == nullptr || call->children.size() != 2 ||
        call->children[0]->GetExpressionClass() != ExpressionClass::BOUND_REF ||
        call->children[0]->return_type != duckdb::LogicalType::VARCHAR ||
        call->children[1]->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
        return std::nullopt;
    }
    const duckdb::Value& constant = call->children[1]->Cast<duckdb::BoundConstantExpression>().value;
    const std::string pattern = constant.IsNull() ? "" : constant.ToString();
    const std::string& name = call->function.name;
    RequiredSubstring substring{.passes_other_strings = name == "!~~"};
    if (name == "contains" || name == "suffix") {
        substring.text = pattern;
    } else if (name == "~~" || name == "!~~") {
        for (const std::string_view literal : absl::StrSplit(pattern, absl::ByAnyChar("%_"))) {
            substring.text = literal.size() > substring.text.size() ? literal : substring.text;
        }
    }
    return substring.text.size() >= kMinSubstringBytes ? std::optional(substring) : std::nullopt;
}

void TestBooleans(duckdb::DataChunk& booleans, uint32_t* results) {
    duckdb::Vector& values = booleans.data[0];
    for (size_t index = 0; index < booleans.size(); ++index) {
        const bool is_true =
            !duckdb::FlatVector::IsNull(values, index) && duckdb::FlatVector::GetData<bool>(values)[index];
        results[index] = is_true ? 0 : kNoMatch;
    }
}

/// Returns the filter's outcome for the current row group, or nullptr if `predicate` has no encoded form.
const FilterOutcome* TryAddEncodedFilter(ScanPipeline& pipeline, const Expression& predicate) {
    if (!pipeline.GetTask().options.use_encoded_filters) {
        return nullptr;
    }
    if (const auto range = MatchRange(predicate); range && pipeline.IsScannedColumn(range->slot)) {
        return &pipeline.GetSelector().AddRangeFilter(range->slot,
                                                      {.minimum = range->minimum, .maximum = range->maximum});
    }
    if (const auto keys = MatchKeyCondition(pipeline, predicate); keys && pipeline.IsScannedColumn(keys->slot)) {
        return pipeline.GetSelector().AddKeyFilter(keys->slot, *keys->index);
    }
    return TryAddDictionaryFilter(pipeline, predicate.Copy(), TestBooleans, MatchSubstring(predicate));
}

void FuseConjunct(ScanPipeline& pipeline, duckdb::unique_ptr<Expression> predicate) {
    const FilterOutcome* outcome = TryAddEncodedFilter(pipeline, *predicate);
    const auto is_applied = [outcome] { return outcome != nullptr && *outcome != FilterOutcome::kNotApplicable; };
    std::vector<Slot> slots = ListReferencedSlots(*predicate);
    const Slot next_slot = pipeline.GetBatch().GetColumnCount();
    const auto select_rows = CreateRowPredicate(pipeline, std::move(predicate));
    if (pipeline.GetBatch().GetColumnCount() > next_slot) {
        slots = {next_slot};  // The predicate's own column, whose operands can be constants of the row group.
    }
    const auto is_uniform_in_runs = [is_applied, &pipeline, slots] {
        return is_applied() || pipeline.GetSelector().AreConstantInRuns(slots);
    };
    const auto select_unless_applied = [select_rows, is_applied, &batch = pipeline.GetBatch()](uint32_t* indexes) {
        return is_applied() ? batch.GetRowCount() : select_rows(indexes);
    };
    pipeline.AddPredicate(select_unless_applied, is_uniform_in_runs);
}

}  // namespace

ScanPipeline::RowPredicate CreateRowPredicate(ScanPipeline& pipeline, duckdb::unique_ptr<Expression> predicate) {
    ScanBatch& batch = pipeline.GetBatch();
    // The expression cache can evaluate a function once per value. In a conjunction, one operand can guard another.
    bool calls_function = false;
    duckdb::ExpressionIterator::VisitExpressionClass(*predicate, duckdb::ExpressionClass::BOUND_FUNCTION,
                                                     [&](const Expression&) { calls_function = true; });
    if (!MatchOperation(*predicate) &&
        (!calls_function || predicate->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONJUNCTION)) {
        const auto executor = std::make_shared<PredicateExecutor>(pipeline.GetContext(), std::move(predicate));
        return [&batch, executor](uint32_t* indexes) {
            return executor->SelectRows(batch.GetArguments(*executor->expression), indexes);
        };
    }
    return [&batch, slot = pipeline.AddResolvedExpression(std::move(predicate))](uint32_t* indexes) {
        const IntegerVector& results = batch.GetIntegers(slot);
        size_t row_count = 0;
        for (size_t index = 0; index < batch.GetRowCount(); ++index) {
            indexes[row_count] = index;
            row_count += static_cast<size_t>(results.values[index] != 0);
        }
        return row_count;
    };
}

const FilterOutcome* TryAddDictionaryFilter(ScanPipeline& pipeline, duckdb::unique_ptr<Expression> expression,
                                            const ValuePredicate& test_results,
                                            std::optional<RequiredSubstring> substring) {
    const auto slot = FindOnlySlot(*expression);
    if (!slot || !pipeline.IsScannedColumn(*slot)) {
        return nullptr;
    }
    duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundReferenceExpression>(
        expression, [](auto& reference, auto& /*owner*/) { reference.index = 0; });
    const auto evaluator = std::make_shared<PredicateExecutor>(pipeline.GetContext(), std::move(expression));
    const auto test_values = [evaluator, test_results](duckdb::DataChunk& values, uint32_t* results) {
        duckdb::DataChunk computed;
        evaluator->executor.ExecuteExpression(values, computed.data.emplace_back(evaluator->expression->return_type));
        computed.SetCardinality(values);
        computed.Flatten();
        test_results(computed, results);
    };
    return &pipeline.GetSelector().AddFilter(*slot, CreateDictionaryFilter(test_values, std::move(substring)));
}

void FusePredicates(ScanPipeline& pipeline, const duckdb::vector<duckdb::unique_ptr<Expression>>& predicates) {
    duckdb::vector<duckdb::unique_ptr<Expression>> conjuncts;
    for (const auto& predicate : predicates) {
        conjuncts.push_back(pipeline.ResolveExpression(*predicate));
    }
    duckdb::LogicalFilter::SplitPredicates(conjuncts);
    // DuckDB's own table scan applies these first, so queries rely on them to guard the predicates that can fail.
    std::ranges::stable_partition(
        conjuncts, [](const auto& conjunct) { return !conjunct->CanThrow() && FindOnlySlot(*conjunct); });
    for (auto& conjunct : conjuncts) {
        FuseConjunct(pipeline, std::move(conjunct));
    }
}

}  // namespace splitplan
