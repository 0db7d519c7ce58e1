#include "views/matching/scan_use.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>

#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "plan/subexpressions.hpp"
#include "staging/rank_limit.hpp"

namespace splitplan::views {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

bool TestsOnlyExistence(JoinType type, size_t side) {
    return side == kRightSide ? type == JoinType::SEMI || type == JoinType::ANTI || type == JoinType::MARK
                              : type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI;
}

/// Walks from a scan toward the root, and inlines the projections on the way.
class UseBuilder {
public:
    UseBuilder(const OperatorPath& path, const ListFinder& find_list) : path_(path), find_list_(find_list) {
        auto& scan = dynamic_cast<LogicalRemoteScan&>(**path[0]);
        use_.scan = &scan;
        for (size_t index = 0; index < scan.bindings.size(); ++index) {
            const duckdb::LogicalType& type = scan.column_types[index];
            definitions_[scan.bindings[index]] =
                scan.column_ids[index] == LogicalRemoteScan::kPlaceholderColumnId
                    ? MakeConstant(duckdb::Value(type))
                    : MakeColumnReference(type, {kBaseTableIndex, scan.column_ids[index]});
        }
    }

    ScanUse BuildFilteredScan() {
        remaining_node_count_ = INT64_MAX / 2;  // Without projections, inlining adds no nodes.
        size_t index = 1;
        for (; index < path_.size() && !HasVolatileExpression(GetNode(index)); ++index) {
            if (GetNode(index).type == LOGICAL_FILTER) {
                AddStep(index);
            } else if (!TryInlineList(index)) {
                break;
            }
        }
        SetOutputs(RowConsumer::kAllRows, index - 1);
        return std::move(use_);
    }

    std::optional<ScanUse> BuildReducingUse(MatchingRules& rules) {
        rules_ = &rules;
        for (size_t index = 1; index < path_.size() && is_valid_ && use_.consumer == RowConsumer::kAllRows; ++index) {
            is_valid_ = !HasVolatileExpression(GetNode(index));
            VisitOperator(index);
        }
        return is_valid_ && use_.consumer != RowConsumer::kAllRows ? std::optional(std::move(use_)) : std::nullopt;
    }

private:
    [[nodiscard]] LogicalOperator& GetNode(size_t index) const { return **path_[index]; }
    [[nodiscard]] size_t GetChildIndex(size_t index) const { return path_[index - 1] - GetNode(index).children.data(); }

    ExpressionPointer InlineExpression(const duckdb::Expression& expression) {
        return ReplaceReferences(expression, [&](const duckdb::BoundColumnRefExpression& column) {
            const auto entry = definitions_.find(column.binding);
            is_valid_ &= entry != definitions_.end() && remaining_node_count_ > 0;
            if (!is_valid_) {
                return column.Copy();
            }
            ForEachSubexpression(*entry->second, [&](duckdb::Expression&) { --remaining_node_count_; });
            return entry->second->Copy();
        });
    }

    ExpressionList InlineExpressions(const ExpressionList& expressions) {
        ExpressionList results;
        for (const auto& expression : expressions) {
            results.push_back(InlineExpression(*expression));
        }
        return results;
    }

    void SetOutputs(RowConsumer consumer, size_t top_index) {
        use_.consumer = consumer;
        use_.top_index = top_index;
        use_.outputs = InlineExpressions(MakeOutputReferences(GetNode(top_index)));
    }

    void SetOrders(const duckdb::vector<duckdb::BoundOrderByNode>& orders, uint64_t row_limit) {
        for (const duckdb::BoundOrderByNode& order : orders) {
            use_.orders.emplace_back(order.type, order.null_order, InlineExpression(*order.expression));
        }
        use_.row_limit = row_limit;
    }

    /// Makes `operand comparison other` a function of the day of `operand`, if that is equivalent.
    void TruncateOperand(ExpressionPointer& operand, duckdb::ExpressionType comparison,
                         const duckdb::Expression& other) {
        auto truncated = operand->Copy();
        if (rules_ != nullptr && TryTruncateToDay(rules_->GetContext(), truncated, comparison, other) &&
            ReadsBaseColumn(*operand) && rules_->TryUseRule("view_date_bounds")) {
            operand = std::move(truncated);
        }
    }

    void TruncateOperands(ExpressionPointer& left, duckdb::ExpressionType comparison, ExpressionPointer& right) {
        TruncateOperand(left, comparison, *right);
        TruncateOperand(right, duckdb::FlipComparisonExpression(comparison), *left);
    }

    /// `sources` are the expressions of `node` from which those of `step` were inlined.
    void TruncateTimes(LogicalOperator& node, const std::vector<ExpressionPointer*>& sources, RowStep& step) {
        for (const ExpressionPointer& expression : step.expressions) {
            ForEachSubexpression(*expression, [&](duckdb::Expression& child) {
                if (auto* comparison = dynamic_cast<duckdb::BoundComparisonExpression*>(&child)) {
                    TruncateOperands(comparison->left, comparison->type, comparison->right);
                }
            });
        }
        // An ASOF join also orders by its operands.
        if (node.type != LOGICAL_COMPARISON_JOIN) {
            return;
        }
        const auto find_operand = [&](ExpressionPointer& source) -> ExpressionPointer& {
            return step.expressions[std::ranges::find(sources, &source) - sources.begin()];
        };
        for (duckdb::JoinCondition& condition : node.Cast<duckdb::LogicalComparisonJoin>().conditions) {
            TruncateOperands(find_operand(condition.left), condition.comparison, find_operand(condition.right));
        }
    }

    void AddStep(size_t index) {
        RowStep step{.path_index = index, .child_index = GetChildIndex(index), .is_padded = use_.is_padded};
        const bool is_join = IsJoin(GetNode(index));
        std::vector<ExpressionPointer*> sources;
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(GetNode(index), [&](ExpressionPointer* expression) {
            sources.push_back(expression);
            step.expressions.push_back(InlineExpression(**expression));
            // A join operand without a column would belong to neither side.
            is_valid_ &=
                !is_join || ListReferences(**expression).empty() || !ListReferences(*step.expressions.back()).empty();
        });
        if (is_join || !use_.steps.empty()) {
            TruncateTimes(GetNode(index), sources, step);
            use_.steps.push_back(std::move(step));
            return;
        }
        duckdb::LogicalFilter::SplitPredicates(step.expressions);
        std::ranges::move(step.expressions, std::back_inserter(use_.predicates));
    }

    void AddProjection(LogicalOperator& projection) {
        ExpressionList expressions = InlineExpressions(projection.expressions);
        definitions_.clear();
        for (const duckdb::ColumnBinding& binding : projection.GetColumnBindings()) {
            definitions_[binding] = std::move(expressions[binding.column_index]);
        }
    }

    void AddOtherColumn(const duckdb::LogicalType& type, duckdb::ColumnBinding binding) {
        // Copies of a subplan share bindings, which only the projections between them keep apart.
        is_valid_ &= binding.table_index != kBaseTableIndex && other_columns_.insert(binding).second;
        definitions_[binding] = MakeColumnReference(type, binding);
    }

    /// Defines the mark of the operator `index` as an IN expression, if `find_list_` has one for it.
    bool TryInlineList(size_t index) {
        auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&GetNode(index));
        if (!find_list_ || !use_.steps.empty() || GetNode(index).type != LOGICAL_COMPARISON_JOIN ||
            join->join_type != JoinType::MARK || join->conditions.size() != 1 || join->predicate) {
            return false;
        }
        const duckdb::JoinCondition& condition = join->conditions[0];
        const auto* input = dynamic_cast<LogicalInput*>(join->children[kRightSide].get());
        if (input == nullptr || condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL ||
            !GetReferencedBinding(*condition.right)) {
            return false;
        }
        auto membership = find_list_(*InlineExpression(*condition.left), *input);
        if (!membership) {
            return false;
        }
        remaining_node_count_ += std::ssize(membership->Cast<duckdb::BoundOperatorExpression>().children);
        definitions_[{join->mark_index, 0}] = std::move(membership);
        return true;
    }

    void AddJoin(size_t index) {
        if (TryInlineList(index)) {
            return;
        }
        LogicalOperator& join = GetNode(index);
        const size_t side = GetChildIndex(index);
        const JoinType type = GetJoinType(join);
        is_valid_ &= side == kLeftSide || (join.type != LOGICAL_ASOF_JOIN && type != JoinType::SINGLE);
        for (const auto& column : MakeOutputReferences(*join.children[1 - side])) {
            AddOtherColumn(column->return_type, column->Cast<duckdb::BoundColumnRefExpression>().binding);
        }
        AddStep(index);
        if (type == JoinType::MARK) {
            AddOtherColumn(duckdb::LogicalTypeId::BOOLEAN, {join.Cast<duckdb::LogicalJoin>().mark_index, 0});
        }
        if (TestsOnlyExistence(type, side)) {
            SetOutputs(RowConsumer::kDistinctRows, index);
        } else if (PreservesUnmatchedRows(type, 1 - side)) {
            use_.is_padded = true;
            std::erase_if(definitions_, [](const auto& entry) {
                return !GetReferencedBinding(*entry.second) && !PropagatesNull(*entry.second);
            });
        }
    }

    void AddWindow(size_t index) {
        const auto limit = index + 1 < path_.size() ? staging::FindRankLimit(GetNode(index + 1)) : std::nullopt;
        const auto& call = GetNode(index)
                               .expressions[limit ? limit->rank_column.column_index : 0]
                               ->Cast<duckdb::BoundWindowExpression>();
        if (!limit || call.type != duckdb::ExpressionType::WINDOW_ROW_NUMBER) {
            is_valid_ = false;
            return;
        }
        use_.partitions = InlineExpressions(call.partitions);
        SetOrders(call.orders, limit->max_rank);
        SetOutputs(RowConsumer::kFirstRows, index - 1);
    }

    void VisitOperator(size_t index) {
        LogicalOperator& node = GetNode(index);
        if (node.type == LOGICAL_PROJECTION) {
            AddProjection(node);
        } else if (node.type == LOGICAL_FILTER) {
            AddStep(index);
        } else if (IsJoin(node)) {
            AddJoin(index);
        } else if (node.type == LOGICAL_DISTINCT) {
            SetOutputs(RowConsumer::kDistinctRows, index - 1);
        } else if (node.type == LOGICAL_WINDOW) {
            AddWindow(index);
        } else if (const auto* top_n = dynamic_cast<duckdb::LogicalTopN*>(&node)) {
            SetOrders(top_n->orders, top_n->limit + top_n->offset);
            SetOutputs(RowConsumer::kFirstRows, index - 1);
        } else if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
            use_.consumer = RowConsumer::kAggregate;
            use_.top_index = index;
            use_.outputs = InlineExpressions(aggregate->groups);
            use_.calls = InlineExpressions(aggregate->expressions);
        } else {
            is_valid_ = false;
        }
    }

    const OperatorPath& path_;
    const ListFinder& find_list_;
    ScanUse use_;
    duckdb::column_binding_map_t<ExpressionPointer> definitions_;
    duckdb::column_binding_set_t other_columns_;
    int64_t remaining_node_count_ = 4000;  ///< Each projection can multiply the size of the expressions.
    bool is_valid_ = true;
    MatchingRules* rules_ = nullptr;  ///< Only for a reducing use.
};

}  // namespace

OperatorPath FindOperatorPath(OperatorPointer& plan, const LogicalOperator& leaf) {
    if (plan.get() == &leaf) {
        return {&plan};
    }
    for (OperatorPointer& child : plan->children) {
        if (auto path = FindOperatorPath(child, leaf); !path.empty()) {
            path.push_back(&plan);
            return path;
        }
    }
    return {};
}

ScanUse DescribeFilteredScan(const OperatorPath& path, const ListFinder& find_list) {
    return UseBuilder(path, find_list).BuildFilteredScan();
}

std::optional<ScanUse> FindReducingUse(const OperatorPath& path, MatchingRules& rules, const ListFinder& find_list) {
    return UseBuilder(path, find_list).BuildReducingUse(rules);
}

bool PropagatesNull(const duckdb::Expression& expression) {
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression)) {
        return !expression.return_type.IsNested() && PropagatesNull(*cast->child);
    }
    if (const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression)) {
        const std::string& name = call->function.name;
        return (name == "+" || name == "-" || name == "*") && expression.return_type.IsNumeric() &&
               std::ranges::any_of(call->children, [](const auto& child) { return PropagatesNull(*child); });
    }
    return GetReferencedBinding(expression) && ReadsBaseColumn(expression);
}

ExpressionPointer MakeBaseColumn(const LogicalRemoteScan& scan, uint32_t column_id) {
    return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
        std::ranges::find(scan.table.columns(), column_id, &proto::ColumnSchema::column_id)->name(),
        scan.column_types[std::ranges::find(scan.column_ids, column_id) - scan.column_ids.begin()],
        duckdb::ColumnBinding(kBaseTableIndex, column_id));
}

bool ReadsBaseColumn(const duckdb::Expression& expression) {
    return std::ranges::count(ListReferences(expression), kBaseTableIndex, &duckdb::ColumnBinding::table_index) > 0;
}

}  // namespace splitplan::views
