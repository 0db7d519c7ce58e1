#include "views/matching/view_match.hpp"

#include <algorithm>
#include <format>

#include "plan/column_references.hpp"
#include "plan/expression_identity.hpp"
#include "views/matching/key_set.hpp"
#include "views/matching/predicate_implication.hpp"

namespace splitplan::views {
namespace {

using duckdb::Expression;

class ViewMatcher {
public:
    ViewMatcher(const MatchContext& context, const ScanUse& use, const ViewDefinition& view)
        : context_(context), use_(use), view_(view), group_keys_(context.rules), stored_keys_(context.rules) {
        for (const ViewKey& key : view.keys) {
            group_keys_.AddKey(*key.expression, key.grain);
        }
        group_keys_.AddFixedColumns(view);
        if (view.kind == ViewKind::kAggregate) {
            stored_keys_ = group_keys_;
            return;
        }
        for (const auto& column : view.values) {
            stored_keys_.AddKey(*column);
        }
        stored_keys_.AddFixedColumns(view);
        if (view.kind == ViewKind::kProjection) {
            group_keys_ = stored_keys_;
        }
    }

    std::variant<ViewMatch, std::string> MatchUse() {
        if (!CheckFilter() || !CheckConsumer() || !RewritePredicates() || !RewriteSteps() || !RewriteCalls()) {
            return reason_;
        }
        return std::move(match_);
    }

private:
    bool Reject(std::string reason) {
        reason_ = std::move(reason);
        return false;
    }

    bool RequireKeys(const KeySet& keys, const Expression& expression, bool is_padded) {
        const auto column_id = keys.FindMissingColumn(expression, is_padded);
        if (!column_id) {
            return true;
        }
        const auto column = MakeBaseColumn(*use_.scan, *column_id);
        for (const ViewKey& key : view_.keys) {
            if (key.grain && key.expression->Equals(*column)) {
                const bool has_time_zone = column->return_type.id() == duckdb::LogicalTypeId::TIMESTAMP_TZ;
                return Reject(std::format("the query needs more of {} than its {}{}", column->alias,
                                          GetGrainName(*key.grain), has_time_zone ? " in UTC" : ""));
            }
        }
        const bool lacks_column =
            view_.kind == ViewKind::kProjection || (view_.kind == ViewKind::kTopRows && &keys == &stored_keys_);
        return Reject(std::format("it {} {}", lacks_column ? "lacks the column" : "is not grouped by", column->alias));
    }

    ExpressionPointer RewriteExpression(const Expression& expression, bool is_padded, ExpressionList& columns) const {
        return stored_keys_.RewriteExpression(expression, is_padded, [&](const Expression& key) {
            return AddOutputColumn(columns, context_.relation_index, key.Copy());
        });
    }

    bool CheckFilter() {
        return std::ranges::all_of(view_.predicates, [&](const auto& predicate) {
            return IsImplied(context_.client, *predicate, use_.predicates, use_.scan->ranges) ||
                   Reject(std::format("the query does not imply its filter {}", predicate->ToString()));
        });
    }

    bool CheckConsumer() {
        if (view_.kind != ViewKind::kTopRows) {
            return view_.kind == ViewKind::kProjection || use_.consumer == RowConsumer::kAggregate ||
                   use_.consumer == RowConsumer::kDistinctRows || Reject("the query needs individual rows");
        }
        if (use_.consumer != RowConsumer::kFirstRows || use_.row_limit > view_.row_limit) {
            return Reject(std::format("the query can need more than {} rows of a group", view_.row_limit));
        }
        auto next_order = view_.orders.begin();
        const auto orders_group = [&](const duckdb::BoundOrderByNode& order) {
            return group_keys_.FindMissingColumn(*order.expression, /*is_padded=*/false).has_value();
        };
        for (const duckdb::BoundOrderByNode& order : use_.orders) {
            if (!orders_group(order)) {
                continue;
            }
            next_order = std::find_if(next_order, view_.orders.end(), orders_group);
            if (next_order == view_.orders.end() || !order.Equals(*next_order) ||
                !AreIdentical(*order.expression, *next_order->expression)) {
                return Reject("the query orders rows differently");
            }
            ++next_order;
        }
        return std::ranges::all_of(use_.partitions,
                                   [&](const auto& key) { return RequireKeys(group_keys_, *key, use_.is_padded); });
    }

    /// Restricts the view to the periods in which `predicate` is true for every row, if it is a range of times.
    bool TryRestrictPeriods(const Expression& predicate) {
        const auto failing = FindFailingValues(context_.client, predicate);
        for (const ViewKey& key : view_.keys) {
            if (!failing || !key.grain || !key.expression->Equals(*failing->column)) {
                continue;
            }
            const auto column_id = static_cast<uint32_t>(ListReferences(*key.expression)[0].column_index);
            if (match_.slice && match_.slice->column_id != column_id) {
                return false;
            }
            failing_times_ = match_.slice ? UniteValues(failing_times_, failing->values) : failing->values;
            match_.slice = {.column_id = column_id,
                            .times = FindWholePeriods(failing_times_, key.expression->return_type, *key.grain)};
            return match_.slice->times.begin < match_.slice->times.end;
        }
        return false;
    }

    bool RewritePredicates() {
        for (const auto& predicate : use_.predicates) {
            if (IsImplied(context_.client, *predicate, view_.predicates)) {
                continue;
            }
            if (!group_keys_.FindMissingColumn(*predicate, /*is_padded=*/false)) {
                match_.predicates.push_back(
                    RewriteExpression(*predicate, /*is_padded=*/false, match_.predicate_columns));
            } else if (!TryRestrictPeriods(*predicate)) {
                return RequireKeys(group_keys_, *predicate, /*is_padded=*/false);
            }
        }
        return true;
    }

    bool RewriteSteps() {
        const auto add_expressions = [&](const KeySet& keys, const ExpressionList& expressions, bool is_padded) {
            return std::ranges::all_of(expressions, [&](const auto& expression) {
                match_.expressions.push_back(RewriteExpression(*expression, is_padded, match_.columns));
                return RequireKeys(keys, *expression, is_padded);
            });
        };
        return std::ranges::all_of(use_.steps,
                                   [&](const RowStep& step) {
                                       return add_expressions(group_keys_, step.expressions, step.is_padded);
                                   }) &&
               add_expressions(stored_keys_, use_.outputs, use_.is_padded);
    }

    bool RewriteCalls() {
        // An abandoned attempt can read further columns, so these get a list of their own.
        ExpressionList columns;
        const auto read_state = [&](const duckdb::BoundAggregateExpression& call) -> ExpressionPointer {
            if (!ContainsIdentical(view_.values, call)) {
                return nullptr;
            }
            auto reference = AddOutputColumn(columns, context_.relation_index, call.Copy());
            reference->return_type = GetStateType(call);
            return reference;
        };
        AggregateRollup rollup(
            context_.rules,
            {.read_value = [&](const Expression& value) { return RewriteExpression(value, use_.is_padded, columns); },
             .read_state = read_state,
             .is_bounded = context_.is_bounded,
             .fits_histogram = context_.fits_histogram,
             .is_padded = use_.is_padded},
            context_.aggregate_index);
        for (const auto& call : use_.calls) {
            if (!match_.results.emplace_back(rollup.RewriteCall(*call))) {
                return Reject(std::format("its columns do not prove the exact value of {}", DescribeCall(*call)));
            }
        }
        for (const auto& call : rollup.calls) {
            match_.calls.push_back(ReplaceReferences(*call, [&](const duckdb::BoundColumnRefExpression& column) {
                if (column.binding.table_index != context_.relation_index) {
                    return column.Copy();
                }
                auto reference = AddOutputColumn(match_.columns, context_.relation_index,
                                                 columns[column.binding.column_index]->Copy());
                reference->return_type = column.return_type;
                return reference;
            }));
        }
        return true;
    }

    [[nodiscard]] std::string DescribeCall(const Expression& call) const {
        const auto name_column = [&](const duckdb::BoundColumnRefExpression& column) {
            if (column.binding.table_index == kBaseTableIndex) {
                return MakeBaseColumn(*use_.scan, column.binding.column_index);
            }
            auto copy = column.Copy();
            copy->alias = "?";
            return copy;
        };
        return ReplaceReferences(call, name_column)->ToString();
    }

    const MatchContext& context_;
    const ScanUse& use_;
    const ViewDefinition& view_;
    KeySet group_keys_;   ///< The same for all base rows that the view reduces together.
    KeySet stored_keys_;  ///< Known for each row of the view.
    pruning::ValueSet failing_times_;
    ViewMatch match_;
    std::string reason_;
};

}  // namespace

bool ViewMatch::IsCompatibleWith(const ViewMatch& other) const {
    return AreIdentical(columns, other.columns) && AreIdentical(expressions, other.expressions) &&
           AreIdentical(calls, other.calls) && AreIdentical(results, other.results);
}

std::variant<ViewMatch, std::string> MatchView(const MatchContext& context, const ScanUse& use,
                                               const ViewDefinition& view) {
    return ViewMatcher(context, use, view).MatchUse();
}

}  // namespace splitplan::views
