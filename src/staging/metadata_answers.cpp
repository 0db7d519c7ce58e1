#include "staging/metadata_answers.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_dummy_scan.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>
#include <cmath>

#include "bridge/column_bounds.hpp"
#include "plan/column_lineage.hpp"
#include "plan/monotonic_calls.hpp"
#include "pruning/scan_constraints.hpp"
#include "pruning/scan_ranges.hpp"

namespace splitplan::staging {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalTypeId;
using duckdb::Value;
using enum duckdb::LogicalOperatorType;

/// kSubtrees takes a bounded time, but lacks the NULL counts of a large scan.
enum class Granularity : uint8_t { kSubtrees, kSegments };

/// One column of one segment or subtree. An infinite bound is unknown. The counts and bounds include deleted rows.
struct ColumnSummary {
    uint64_t row_count = 0;
    uint64_t deleted_row_count = 0;
    std::optional<uint64_t> null_count;
    pruning::Point minimum = pruning::NegativeInfinity();
    pruning::Point maximum = pruning::PositiveInfinity();
};

/// Returns the scan of which `plan` outputs every row, or null.
LogicalRemoteScan* FindUnfilteredScan(LogicalOperator& plan) {
    return plan.type == LOGICAL_PROJECTION ? FindUnfilteredScan(*plan.children[0])
                                           : dynamic_cast<LogicalRemoteScan*>(&plan);
}

/// Returns the id of the column of `scan` that `expression`, over the output of `plan`, equals.
std::optional<uint32_t> FindColumnId(LogicalOperator& plan, const LogicalRemoteScan& scan,
                                     const duckdb::Expression& expression) {
    const auto binding = GetReferencedBinding(expression);
    const auto column = binding ? FindLeafColumn(plan, *binding) : std::nullopt;
    const bool is_stored = column && scan.column_types[column->column_index] == expression.return_type &&
                           scan.column_ids[column->column_index] != LogicalRemoteScan::kPlaceholderColumnId;
    return is_stored ? std::optional(scan.column_ids[column->column_index]) : std::nullopt;
}

std::vector<ColumnSummary> SummarizeColumn(const StagePlannerOptions& options, const LogicalRemoteScan& scan,
                                           uint32_t column_id, Granularity granularity) {
    std::vector<ColumnSummary> summaries;
    const auto add_summary = [&](uint64_t row_count, uint64_t deleted_row_count, const auto& ranges) {
        ColumnSummary& summary = summaries.emplace_back(row_count, deleted_row_count);
        const auto range = std::ranges::find(ranges, column_id, &proto::ColumnRange::column_id);
        if (range != ranges.end()) {
            summary.null_count = range->has_null_count() ? std::optional(range->null_count()) : std::nullopt;
            summary.minimum = pruning::DecodeBound(range->minimum()).value_or(summary.minimum);
            summary.maximum = pruning::DecodeBound(range->maximum()).value_or(summary.maximum);
        }
    };
    const auto add_segment = [&](const proto::Segment& segment) {
        add_summary(segment.row_count(), segment.deletion_vector().row_count(), segment.column_ranges());
        if (std::ranges::count(segment.column_ids(), column_id) == 0) {
            summaries.back().null_count = segment.row_count();
        }
    };
    const auto add_subtree = [&](const proto::NodeReference& subtree) {
        add_summary(subtree.row_count() + subtree.deleted_row_count(), subtree.deleted_row_count(),
                    subtree.column_ranges());
        summaries.back().null_count.reset();  // Version 0.1.0 copies that of the first segment.
    };
    if (granularity == Granularity::kSubtrees) {
        options.visit_subtrees(pruning::DescribeScan(scan), add_subtree, add_segment);
    } else {
        options.visit_segments(pruning::DescribeScan(scan), add_segment);
    }
    return summaries;
}

/// Returns the stored value that the segment bound `point` stands for, if it identifies one.
std::optional<Value> DecodeExactBound(const pruning::Point& point, const duckdb::LogicalType& type) {
    if (const auto* text = std::get_if<std::string>(&point)) {
        return type == duckdb::LogicalType::VARCHAR && text->size() < kMaxTextBoundBytes ? std::optional(Value(*text))
                                                                                         : std::nullopt;
    }
    const auto* integer = std::get_if<int64_t>(&point);
    // A bound does not hold the sign of a zero or a NaN.
    if (integer == nullptr || (type.IsFloating() && (*integer == 0 || *integer == INT64_MAX)) ||
        (!type.IsNumeric() && GetUnitsPerDay(type) == 0 && type.id() != LogicalTypeId::BOOLEAN)) {
        return std::nullopt;
    }
    return MapFromInteger(*integer, type);
}

std::optional<Value> AnswerAggregate(const StagePlannerOptions& options, LogicalOperator& input,
                                     const LogicalRemoteScan& scan, const duckdb::BoundAggregateExpression& call,
                                     Granularity granularity) {
    const std::string& name = call.function.name;
    if (call.filter || call.IsDistinct() || call.children.size() > 1) {
        return std::nullopt;
    }
    if (name == "count_star") {
        return Value::BIGINT(static_cast<int64_t>(options.count_scan_rows(pruning::DescribeScan(scan))));
    }
    const auto column_id = call.children.empty() ? std::nullopt : FindColumnId(input, scan, *call.children[0]);
    if (!column_id || (name != "count" && name != "min" && name != "max")) {
        return std::nullopt;
    }
    auto summaries = SummarizeColumn(options, scan, *column_id, granularity);
    std::erase_if(summaries, [](const ColumnSummary& summary) { return summary.null_count == summary.row_count; });
    if (name == "count") {
        int64_t value_count = 0;
        for (const ColumnSummary& summary : summaries) {
            if (!summary.null_count || (summary.null_count != 0 && summary.deleted_row_count > 0)) {
                return std::nullopt;
            }
            value_count += static_cast<int64_t>(summary.row_count - *summary.null_count - summary.deleted_row_count);
        }
        return Value::BIGINT(value_count);
    }
    if (summaries.empty()) {
        return Value(call.return_type);
    }
    const auto bound = name == "min" ? &ColumnSummary::minimum : &ColumnSummary::maximum;
    const auto [least, greatest] = std::ranges::minmax_element(summaries, {}, bound);
    const pruning::Point& extremum = *(name == "min" ? least : greatest).*bound;
    const bool is_live = std::ranges::any_of(summaries, [&](const ColumnSummary& summary) {
        return summary.deleted_row_count == 0 && summary.*bound == extremum;
    });
    return is_live ? DecodeExactBound(extremum, call.return_type) : std::nullopt;
}

/// Returns the values that contain the first `row_limit` rows in `order`, if those are known to have no NULL.
pruning::ValueSet FindLeadingValues(const std::vector<ColumnSummary>& summaries, const duckdb::BoundOrderByNode& order,
                                    uint64_t row_limit) {
    const bool is_descending = order.type == duckdb::OrderType::DESCENDING;
    // Each entry counts further rows that are not sorted after its point.
    std::vector<std::pair<pruning::Point, uint64_t>> entries;
    for (const ColumnSummary& summary : summaries) {
        if (order.null_order != duckdb::OrderByNullType::NULLS_LAST && summary.null_count != 0) {
            return {};
        }
        const pruning::Point& first = is_descending ? summary.maximum : summary.minimum;
        // A string can be truncated, and the first row can be deleted.
        const uint64_t first_count = std::holds_alternative<int64_t>(first) && summary.deleted_row_count == 0 ? 1 : 0;
        const uint64_t value_count = summary.row_count - summary.null_count.value_or(summary.row_count);
        entries.emplace_back(first, first_count);
        entries.emplace_back(is_descending ? summary.minimum : summary.maximum,
                             value_count - std::min(value_count, first_count + summary.deleted_row_count));
    }
    std::ranges::sort(entries);
    if (is_descending) {
        std::ranges::reverse(entries);
    }
    uint64_t row_count = 0;
    for (const auto& [point, count] : entries) {
        row_count += count;
        const bool is_finite = std::holds_alternative<int64_t>(point) || std::holds_alternative<std::string>(point);
        if (row_count >= row_limit && is_finite) {
            return pruning::ValueSet(
                {is_descending ? pruning::Interval{.begin = point} : pruning::Interval{.end = GetSuccessor(point)}});
        }
    }
    return {};
}

}  // namespace

void AnswerAggregatesFromMetadata(StageBuilder& builder, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        AnswerAggregatesFromMetadata(builder, child);
    }
    const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(plan.get());
    const auto* scan = aggregate != nullptr ? FindUnfilteredScan(*plan->children[0]) : nullptr;
    if (scan == nullptr || !builder.GetOptions().visit_segments || !aggregate->groups.empty() ||
        aggregate->grouping_sets.size() > 1 || !aggregate->grouping_functions.empty() || plan->expressions.empty()) {
        return;
    }
    ExpressionList answers;
    for (const auto& expression : plan->expressions) {
        const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
        auto answer = AnswerAggregate(builder.GetOptions(), *plan->children[0], *scan, call, Granularity::kSubtrees);
        if (!answer) {
            answer = AnswerAggregate(builder.GetOptions(), *plan->children[0], *scan, call, Granularity::kSegments);
        }
        if (!answer) {
            return;
        }
        answers.push_back(MakeConstant(*answer));
    }
    plan = MakeProjection(aggregate->aggregate_index, std::move(answers),
                          duckdb::make_uniq<duckdb::LogicalDummyScan>(builder.AllocateTableIndex()));
    plan->ResolveOperatorTypes();
}

void RestrictTopNScans(StageBuilder& builder, OperatorPointer& plan) {
    VisitOperators(*plan, [&](LogicalOperator& node) {
        const auto* top_n = dynamic_cast<duckdb::LogicalTopN*>(&node);
        auto* scan = top_n != nullptr ? FindUnfilteredScan(*node.children[0]) : nullptr;
        if (scan == nullptr || !builder.GetOptions().visit_segments || top_n->orders.empty()) {
            return;
        }
        const duckdb::BoundOrderByNode& order = top_n->orders[0];
        if (const auto column_id = FindColumnId(*node.children[0], *scan, *order.expression)) {
            // The second pass reads only the subtrees that the first one leaves.
            for (const Granularity granularity : {Granularity::kSubtrees, Granularity::kSegments}) {
                const auto summaries = SummarizeColumn(builder.GetOptions(), *scan, *column_id, granularity);
                pruning::RestrictColumn(*scan, *column_id,
                                        FindLeadingValues(summaries, order, top_n->limit + top_n->offset));
            }
        }
    });
}

}  // namespace splitplan::staging
