#include "views/matching/relation_sources.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>

#include "bridge/column_bounds.hpp"
#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"
#include "pruning/scan_constraints.hpp"
#include "pruning/scan_ranges.hpp"
#include "staging/infallible_expressions.hpp"
#include "views/matching/key_set.hpp"

namespace splitplan::views {
namespace {

using duckdb::Expression;
using duckdb::LogicalTypeId;
using pruning::Interval;
using pruning::ValueSet;

/// Returns the id of the part column that holds `expression`.
std::optional<uint32_t> FindPartColumn(const ViewDefinition& view, const Expression& expression) {
    const size_t key_count = view.kind == ViewKind::kAggregate ? view.keys.size() : 0;
    for (size_t index = 0; index < key_count + view.values.size(); ++index) {
        if (AreIdentical(expression,
                         index < key_count ? *view.keys[index].expression : *view.values[index - key_count])) {
            return index + 1;
        }
    }
    return std::nullopt;
}

/// Returns a scan of the source's segments that has ranges but no columns.
duckdb::unique_ptr<LogicalRemoteScan> MakeSourceScan(const LogicalRemoteScan& base, const RelationSource& source) {
    auto scan = duckdb::make_uniq<LogicalRemoteScan>();
    scan->table = source.reads_parts ? source.view->view->schema : base.table;
    scan->at_snapshot_id = base.at_snapshot_id;
    scan->view_id = source.view != nullptr ? std::optional(source.view->view->schema.table_id()) : std::nullopt;
    scan->ranges = base.ranges;
    if (source.slice) {
        pruning::RestrictColumn(*scan, source.slice->column_id, ValueSet({source.slice->times}));
    }
    if (!source.reads_parts) {
        return scan;
    }
    const ViewDefinition& view = *source.view->view->definition;
    for (const proto::ColumnRange& range : std::exchange(scan->ranges, {})) {
        const auto index = std::ranges::find(base.column_ids, range.column_id()) - base.column_ids.begin();
        const duckdb::LogicalType& type = base.column_types[index];
        const auto column_id = FindPartColumn(view, *MakeColumnReference(type, {kBaseTableIndex, range.column_id()}));
        if (!column_id) {
            continue;
        }
        std::vector<Interval> intervals = ValueSet(range).GetIntervals();
        const auto grain = view.kind == ViewKind::kAggregate ? view.keys[*column_id - 1].grain : std::nullopt;
        for (Interval& interval : intervals) {
            if (const auto* begin = std::get_if<int64_t>(&interval.begin); begin != nullptr && grain) {
                const auto start = RoundTimeDown(*begin, type, *grain);
                interval.begin = start ? pruning::Point(*start) : pruning::NegativeInfinity();
            }
        }
        pruning::RestrictColumn(*scan, *column_id, ValueSet(std::move(intervals)));
    }
    return scan;
}

/// Returns the value of the relation's column `column` for a group of one base row.
ExpressionPointer ComputeForOneRow(duckdb::ClientContext& context, const Expression& column) {
    const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&column);
    if (call == nullptr) {
        return column.Copy();
    }
    auto value = call->children.empty() ? MakeConstant(duckdb::Value::BIGINT(1)) : call->children[0]->Copy();
    if (call->function.name == "count" && !call->children.empty()) {
        value = MakeIsNotNull(std::move(value));
    }
    value = duckdb::BoundCastExpression::AddCastToType(context, std::move(value), GetStateType(column));
    return call->filter ? MakeValueOrNull(call->filter->Copy(), std::move(value)) : std::move(value);
}

OperatorPointer BuildSource(staging::StageBuilder& builder, const MatchedView& primary, const RelationSource& source,
                            duckdb::idx_t output_index) {
    duckdb::ClientContext& context = builder.GetContext();
    const LogicalRemoteScan& base = *primary.use->scan;
    auto scan = MakeSourceScan(base, source);
    const auto scan_index = builder.AllocateTableIndex();
    const auto read_column = [&](uint32_t column_id, const duckdb::LogicalType& type) {
        const size_t index = std::ranges::find(scan->column_ids, column_id) - scan->column_ids.begin();
        if (index == scan->column_ids.size()) {
            scan->column_ids.push_back(column_id);
            scan->column_types.push_back(type);
            scan->bindings.emplace_back(scan_index, index);
        }
        return MakeColumnReference(type, scan->bindings[index]);
    };
    const auto read_expression = [&](const Expression& expression) {
        if (!source.reads_parts) {
            return ReplaceReferences(*ComputeForOneRow(context, expression), [&](const auto& column) {
                return read_column(column.binding.column_index, column.return_type);
            });
        }
        const ViewDefinition& view = *source.view->view->definition;
        const auto column_id = FindPartColumn(view, expression);
        return column_id ? read_column(*column_id,
                                       expression.IsAggregate() ? GetStateType(expression) : expression.return_type)
                         : FindFixedValue(view, expression)->Copy();
    };

    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>();
    for (const auto& predicate : source.reads_parts ? source.view->match.predicates : primary.use->predicates) {
        const auto read_key = [&](const duckdb::BoundColumnRefExpression& key) {
            return read_expression(*source.view->match.predicate_columns[key.binding.column_index]);
        };
        filter->expressions.push_back(source.reads_parts ? ReplaceReferences(*predicate, read_key)
                                                         : read_expression(*predicate));
    }
    if (source.slice) {
        const auto time = read_expression(*MakeBaseColumn(base, source.slice->column_id));
        const auto add_bound = [&](duckdb::ExpressionType comparison, const pruning::Point& bound) {
            if (const auto* integer = std::get_if<int64_t>(&bound)) {
                filter->expressions.push_back(MakeComparison(
                    comparison, time->Copy(), MakeConstant(MapFromInteger(*integer, time->return_type))));
            }
        };
        add_bound(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, source.slice->times.begin);
        add_bound(duckdb::ExpressionType::COMPARE_LESSTHAN, source.slice->times.end);
        if (source.slice->times == Interval()) {
            filter->expressions.push_back(MakeIsNotNull(time->Copy()));
        }
    }
    ExpressionList outputs;
    for (const auto& column : primary.match.columns) {
        outputs.push_back(read_expression(*column));
    }
    if (outputs.empty()) {
        outputs.push_back(MakeConstant(duckdb::Value::BOOLEAN(true)));
    }
    if (scan->column_ids.empty()) {
        read_column(LogicalRemoteScan::kPlaceholderColumnId, LogicalTypeId::BOOLEAN);
    }
    scan->SetEstimatedCardinality(builder.GetOptions().count_scan_rows(pruning::DescribeScan(*scan)));
    OperatorPointer rows = std::move(scan);
    if (!filter->expressions.empty()) {
        filter->AddChild(std::move(rows));
        rows = std::move(filter);
    }
    return MakeProjection(output_index, std::move(outputs), std::move(rows));
}

class SourceChooser {
public:
    SourceChooser(staging::StageBuilder& builder, const MatchedView& primary, const std::vector<MatchedView>& views)
        : options_(builder.GetOptions()), primary_(primary), base_(*primary.use->scan), views_(views) {}

    /// Covers the rows in `slice`, or all rows.
    SourceChoice CoverWithView(const MatchedView& view, std::optional<TimeSlice> slice) {
        std::vector<TimeSlice> edges;
        if (const auto& periods = view.match.slice) {
            const Interval times = slice ? slice->times : Interval();
            const Interval inner{.begin = std::max(times.begin, periods->times.begin),
                                 .end = std::min(times.end, periods->times.end)};
            if (inner.begin >= inner.end) {
                return {.cost = INFINITY};
            }
            slice = {.column_id = periods->column_id, .times = inner};
            edges = {{.column_id = periods->column_id, .times = {.begin = times.begin, .end = inner.begin}},
                     {.column_id = periods->column_id, .times = {.begin = inner.end, .end = times.end}}};
        }
        SourceChoice choice = MeasureSource({.view = &view, .reads_parts = true, .slice = slice});
        AppendChoice(choice, MeasureSource({.view = &view, .slice = slice}));
        for (const TimeSlice& edge : edges) {
            AppendChoice(choice, CoverEdge(edge));
        }
        return choice;
    }

private:
    static void AppendChoice(SourceChoice& choice, const SourceChoice& other) {
        std::ranges::copy(other.sources, std::back_inserter(choice.sources));
        choice.cost += other.cost;
    }

    /// Returns true if `view` can restrict its rows to exactly those of `slice`.
    [[nodiscard]] bool CanSupplySlice(const MatchedView& view, const TimeSlice& slice) const {
        if (view.use != primary_.use || !view.match.IsCompatibleWith(primary_.match) ||
            (view.match.slice && view.match.slice->column_id != slice.column_id)) {
            return false;
        }
        return std::ranges::any_of(view.view->definition->keys, [&](const ViewKey& key) {
            const auto is_aligned = [&](const pruning::Point& bound) {
                const auto* time = std::get_if<int64_t>(&bound);
                return time == nullptr || !key.grain ||
                       RoundTimeDown(*time, key.expression->return_type, *key.grain) == *time;
            };
            // The view's own periods replace the bounds that lie outside them.
            const Interval periods = view.match.slice ? view.match.slice->times : Interval();
            return GetReferencedBinding(*key.expression) == duckdb::ColumnBinding(kBaseTableIndex, slice.column_id) &&
                   is_aligned(std::max(slice.times.begin, periods.begin)) &&
                   is_aligned(std::min(slice.times.end, periods.end));
        });
    }

    SourceChoice CoverEdge(const TimeSlice& edge) {
        const auto range = std::ranges::find(base_.ranges, edge.column_id, &proto::ColumnRange::column_id);
        const ValueSet times = range != base_.ranges.end() ? ValueSet(*range) : ValueSet();
        if (times.IntersectWith(ValueSet({edge.times})).GetIntervals().empty()) {
            return {};
        }
        SourceChoice best = MeasureSource({.slice = edge});
        for (const MatchedView& view : views_) {
            if (best.cost > 0 && CanSupplySlice(view, edge) && --remaining_attempt_count_ > 0) {
                best = std::ranges::min(best, CoverWithView(view, edge), {}, &SourceChoice::cost);
            }
        }
        return best;
    }

    [[nodiscard]] bool CanEvaluateBaseRows() const {
        return std::ranges::all_of(primary_.match.columns, [&](const auto& column) {
            const auto expression = ReplaceReferences(*column, [&](const duckdb::BoundColumnRefExpression& reference) {
                const auto id = std::ranges::find(base_.column_ids, reference.binding.column_index);
                return MakeColumnReference(reference.return_type, base_.bindings[id - base_.column_ids.begin()]);
            });
            return staging::IsInfallible(options_, base_, *expression);
        });
    }

    /// Returns true if the base scan looks up keys in the index of its first cluster column, which `view` lacks.
    [[nodiscard]] bool LosesKeyIndex(const AvailableView& view) const {
        const auto get_index_name = [](const proto::TableSchema& table) {
            return table.cluster_column_ids().empty() ? ""
                                                      : std::ranges::find(table.columns(), table.cluster_column_ids(0),
                                                                          &proto::ColumnSchema::column_id)
                                                            ->name();
        };
        return !base_.table.cluster_column_ids().empty() &&
               get_index_name(base_.table) != get_index_name(view.schema) &&
               std::ranges::count(base_.key_filters, base_.table.cluster_column_ids(0), &proto::KeyFilter::column_id) >
                   0;
    }

    [[nodiscard]] SourceChoice MeasureSource(const RelationSource& source) const {
        constexpr double kStateComputationFactor = 1.25;
        constexpr double kUnindexedKeyFactor = 4;
        const auto scan = MakeSourceScan(base_, source);
        const double row_count = EstimateScannedRows(options_, *scan);
        if (source.reads_parts) {
            return {.sources = {source},
                    .cost = row_count * (LosesKeyIndex(*source.view->view) ? kUnindexedKeyFactor : 1)};
        }
        if (options_.count_scan_rows(pruning::DescribeScan(*scan)) == 0) {
            return {};
        }
        return {.sources = {source}, .cost = CanEvaluateBaseRows() ? row_count * kStateComputationFactor : INFINITY};
    }

    const StagePlannerOptions& options_;
    const MatchedView& primary_;
    LogicalRemoteScan& base_;
    const std::vector<MatchedView>& views_;
    int remaining_attempt_count_ = 64;  ///< The number of ways to nest views grows exponentially.
};

}  // namespace

double EstimateScannedRows(const StagePlannerOptions& options, const LogicalRemoteScan& scan) {
    const proto::StageScan description = pruning::DescribeScan(scan);
    const bool has_selectivity = !scan.ranges.empty() && options.estimate_range_selectivity;
    return static_cast<double>(options.count_scan_rows(description)) *
           (has_selectivity ? options.estimate_range_selectivity(description) : 1);
}

SourceChoice ChooseSources(staging::StageBuilder& builder, const MatchedView& primary,
                           const std::vector<MatchedView>& views) {
    return SourceChooser(builder, primary, views).CoverWithView(primary, std::nullopt);
}

OperatorPointer BuildRelation(staging::StageBuilder& builder, const SourceChoice& choice,
                              duckdb::idx_t relation_index) {
    const MatchedView& primary = *choice.sources[0].view;
    const auto get_output_index = [&](size_t source_index) {
        return source_index + 1 == choice.sources.size() ? relation_index : builder.AllocateTableIndex();
    };
    OperatorPointer relation = BuildSource(builder, primary, choice.sources[0], get_output_index(0));
    const size_t column_count = relation->expressions.size();
    for (size_t index = 1; index < choice.sources.size(); ++index) {
        auto rows = BuildSource(builder, primary, choice.sources[index], builder.AllocateTableIndex());
        relation = duckdb::make_uniq<duckdb::LogicalSetOperation>(get_output_index(index), column_count,
                                                                  std::move(relation), std::move(rows),
                                                                  duckdb::LogicalOperatorType::LOGICAL_UNION, true);
    }
    return relation;
}

}  // namespace splitplan::views
