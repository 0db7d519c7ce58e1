#include "views/matching/view_matching.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>
#include <format>

#include "plan/column_references.hpp"
#include "plan/plan_codec.hpp"
#include "plan/projection_map.hpp"
#include "plan/row_changes.hpp"
#include "plan/value_summaries.hpp"
#include "pruning/scan_constraints.hpp"
#include "staging/infallible_expressions.hpp"
#include "views/matching/key_set.hpp"
#include "views/matching/relation_sources.hpp"
#include "views/matching/uploaded_lists.hpp"

namespace splitplan::views {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::LogicalOperator;

/// Returns the name of a setting of the session under which an expression can differ from the same one in a view.
std::optional<std::string> FindChangedSetting(duckdb::ClientContext& context) {
    static const std::map<std::string, std::string> kDefaults = {{"default_collation", ""},
                                                                 {"ieee_floating_point_ops", "true"}};
    const PlanSettings settings = CapturePlanSettings(context);
    for (const auto& [name, value] : kDefaults) {
        if (settings.contains(name) && settings.at(name) != value) {
            return name;
        }
    }
    return std::nullopt;
}

class ScanRewriter {
public:
    ScanRewriter(const ViewOptions& options, staging::StageBuilder& builder, OperatorPath path,
                 const ListFinder& find_list)
        : options_(options),
          builder_(builder),
          path_(std::move(path)),
          filtered_scan_(DescribeFilteredScan(path_, find_list)),
          rules_(builder.GetContext(), builder.GetOptions(), *filtered_scan_.scan),
          reducing_use_(FindReducingUse(path_, rules_, find_list).value_or(DescribeFilteredScan(path_, find_list))),
          context_{.client = builder.GetContext(),
                   .rules = rules_,
                   .relation_index = builder.AllocateTableIndex(),
                   .aggregate_index = builder.AllocateTableIndex(),
                   .is_bounded = std::bind_front(&ScanRewriter::IsBounded, this),
                   .fits_histogram = std::bind_front(&ScanRewriter::FitsHistogram, this)} {}

    /// Returns the reason why each view is not used, by its name. The reason is empty for a view that is used.
    std::map<std::string, std::string> RewriteScan(const std::vector<AvailableView>& views) {
        std::map<std::string, std::string> reasons;
        std::vector<MatchedView> matches;
        const auto setting = FindChangedSetting(context_.client);
        for (const AvailableView& view : views) {
            if (!view.definition) {
                reasons[view.name] = view.unusable_reason;
                continue;
            }
            const ScanUse& use = view.definition->kind == ViewKind::kProjection ? filtered_scan_ : reducing_use_;
            auto result =
                setting ? std::format("the session sets {}", *setting) : MatchView(context_, use, *view.definition);
            if (auto* match = std::get_if<ViewMatch>(&result)) {
                matches.push_back({.view = &view, .use = &use, .match = std::move(*match)});
            } else {
                reasons[view.name] = std::get<std::string>(result);
            }
        }
        SourceChoice best{.cost =
                              matches.empty() ? 0 : EstimateScannedRows(builder_.GetOptions(), *filtered_scan_.scan)};
        for (const MatchedView& match : matches) {
            SourceChoice choice = ChooseSources(builder_, match, matches);
            reasons[match.view->name] = std::isinf(choice.cost)
                                            ? "its expressions could fail on rows that it does not cover"
                                            : "another scan is cheaper";
            if (choice.cost < best.cost) {
                best = std::move(choice);
            }
        }
        for (const RelationSource& source : best.sources) {
            if (source.reads_parts) {
                reasons[source.view->view->name].clear();
            }
        }
        if (!best.sources.empty()) {
            rules_.CountRuleUses();
            ApplyChoice(best);
        }
        return reasons;
    }

private:
    /// `binding` occurs in `reducing_use_`.
    [[nodiscard]] std::optional<LeafColumn> FindLeafColumn(duckdb::ColumnBinding binding) const {
        if (binding.table_index == kBaseTableIndex) {
            const auto& ids = reducing_use_.scan->column_ids;
            const size_t index = std::ranges::find(ids, binding.column_index) - ids.begin();
            return LeafColumn{.leaf = reducing_use_.scan, .column_index = index};
        }
        for (const RowStep& step : reducing_use_.steps) {
            auto& children = (*path_[step.path_index])->children;
            if (children.size() == 2 && FindBinding(children[1 - step.child_index]->GetColumnBindings(), binding)) {
                return splitplan::FindLeafColumn(*children[1 - step.child_index], binding);
            }
        }
        return std::nullopt;
    }

    [[nodiscard]] std::optional<double> MeasureColumn(const BoundColumnRefExpression& reference) const {
        const auto column = FindLeafColumn(reference.binding);
        if (!column) {
            return std::nullopt;
        }
        const auto* input = dynamic_cast<LogicalInput*>(column->leaf);
        return input != nullptr && options_.measure_upload
                   ? options_.measure_upload(*input, column->column_index)
                   : staging::FindStoredMagnitude(builder_.GetOptions(), *column);
    }

    [[nodiscard]] bool IsBounded(const duckdb::Expression& expression, double limit) const {
        const auto get_type_limit = [](const BoundColumnRefExpression& column) {
            return duckdb::Value::MaximumValue(column.return_type).GetValue<double>() + 1;
        };
        const auto find_value_limit = [&](const BoundColumnRefExpression& column) {
            return MeasureColumn(column).value_or(get_type_limit(column));
        };
        return staging::FindMagnitude(expression, get_type_limit).value_or(INFINITY) < limit ||
               staging::FindMagnitude(expression, find_value_limit).value_or(INFINITY) < limit;
    }

    [[nodiscard]] bool FitsHistogram(const duckdb::Expression& value, double max_distinct_count) const {
        const BindingList columns = ListReferences(value);
        if (columns.size() != 1 || columns[0].table_index != kBaseTableIndex ||
            !std::ranges::all_of(reducing_use_.outputs, HasBitwiseEquality, &duckdb::Expression::return_type)) {
            return false;
        }
        const ColumnCounts counts = builder_.GetColumnCounts(*reducing_use_.scan, columns[0].column_index);
        return std::min(counts.distinct_count, counts.range_size) <= max_distinct_count;
    }

    /// Moves the steps of the use, and its aggregate, onto `rows`. The result has the columns of the replaced operator.
    OperatorPointer MoveOperators(const MatchedView& matched, OperatorPointer rows) {
        const ScanUse& use = *matched.use;
        ExpressionList expressions = CopyExpressions(matched.match.expressions);
        auto next = expressions.begin();
        for (const RowStep& step : use.steps) {
            OperatorPointer node = std::move(*path_[step.path_index]);
            node->children[step.child_index] = std::move(rows);
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(
                *node, [&](ExpressionPointer* expression) { *expression = std::move(*next++); });
            if (ProjectionMap* map = FindProjectionMap(*node, step.child_index)) {
                map->clear();
            }
            rows = std::move(node);
        }
        expressions.erase(expressions.begin(), next);
        if (use.consumer == RowConsumer::kAggregate) {
            OperatorPointer node = std::move(*path_[use.top_index]);
            auto& aggregate = node->Cast<duckdb::LogicalAggregate>();
            aggregate.children[0] = std::exchange(rows, std::move(node));
            aggregate.groups = std::move(expressions);
            aggregate.expressions.clear();
            expressions = MakeOutputReferences(aggregate);
            std::ranges::move(CopyExpressions(matched.match.results),
                              std::inserter(expressions, expressions.begin() + std::ssize(aggregate.groups)));
            aggregate.expressions = CopyExpressions(matched.match.calls);
            aggregate.aggregate_index = context_.aggregate_index;
        }
        return duckdb::Expression::ListEquals(expressions, MakeOutputReferences(*rows))
                   ? std::move(rows)
                   : MakeProjection(builder_.AllocateTableIndex(), std::move(expressions), std::move(rows));
    }

    void ApplyChoice(const SourceChoice& choice) {
        const MatchedView& matched = *choice.sources[0].view;
        const size_t top_index = matched.use->top_index;
        std::vector<BindingList> previous_bindings;
        for (OperatorPointer* node : path_) {
            previous_bindings.push_back((*node)->GetColumnBindings());
        }
        *path_[top_index] = MoveOperators(matched, BuildRelation(builder_, choice, context_.relation_index));
        for (size_t index = top_index; index + 1 < path_.size(); ++index) {
            ReplaceBindings(**path_[index + 1], previous_bindings[index], (*path_[index])->GetColumnBindings());
        }
        (*path_.back())->ResolveOperatorTypes();
        pruning::DeriveKeyFilters(**path_.back());
    }

    const ViewOptions& options_;
    staging::StageBuilder& builder_;
    OperatorPath path_;
    ScanUse filtered_scan_;
    MatchingRules rules_;
    ScanUse reducing_use_;  ///< Equals `filtered_scan_` if the scan has no such use.
    MatchContext context_;
};

}  // namespace

void UseMaterializedViews(const ViewOptions& options, staging::StageBuilder& builder, OperatorPointer& plan) {
    std::vector<LogicalRemoteScan*> scans;
    VisitOperators(*plan, [&](LogicalOperator& node) {
        if (auto* scan = dynamic_cast<LogicalRemoteScan*>(&node);
            scan != nullptr && options.list_views && !ReadsRowIds(scan->column_ids)) {
            scans.push_back(scan);
        }
    });
    // A rewrite can prevent another one below the same aggregate, so the largest scan goes first.
    std::ranges::stable_sort(scans, std::greater(), &LogicalOperator::estimated_cardinality);
    for (LogicalRemoteScan* scan : scans) {
        std::vector<AvailableView> views = options.list_views(pruning::DescribeScan(*scan));
        std::erase_if(views, [](const AvailableView& view) {
            return view.definition && view.definition->kind == ViewKind::kKeyIndex;
        });
        if (views.empty()) {
            continue;
        }
        proto::ViewDecision decision;
        decision.set_table_name(scan->table.name());
        UploadedLists lists(builder.GetContext(), builder.GetOptions(), views);
        ScanRewriter rewriter(options, builder, FindOperatorPath(plan, *scan),
                              std::bind_front(&UploadedLists::FindList, &lists));
        for (const auto& [name, reason] : rewriter.RewriteScan(views)) {
            decision.set_view_name(name);
            decision.set_reason(reason.empty() && lists.HasAssumedValues()
                                    ? "EXPLAIN sends no long IN list; an execution uses it if the values are the view's"
                                    : reason);
            if (options.decisions != nullptr) {
                *options.decisions->Add() = decision;
            }
        }
    }
}

}  // namespace splitplan::views
