#include "placement/opaque_ids.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_delim_get.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_pivot.hpp>
#include <duckdb/planner/operator/logical_recursive_cte.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <map>

#include "placement/folded_labels.hpp"
#include "placement/selecting_calls.hpp"
#include "placement/value_domains.hpp"
#include "plan/expression_identity.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using enum ColumnExposure;
using enum duckdb::LogicalOperatorType;

/// Follows each uploaded column through a plan and raises its domain's exposure at every use.
class ExposureAnalysis {
public:
    ExposureAnalysis(ValueDomains& domains, const std::set<std::string>& possible_labels)
        : domains_(domains), possible_labels_(possible_labels) {}

    void VisitOperator(LogicalOperator& node) {
        VisitChildren(node);
        switch (node.type) {
            case LOGICAL_PROJECTION:
            case LOGICAL_WINDOW:
                DefineColumns(node.GetTableIndex()[0], node.expressions, kNone);
                break;
            case LOGICAL_AGGREGATE_AND_GROUP_BY: {
                auto& aggregate = node.Cast<duckdb::LogicalAggregate>();
                DefineColumns(aggregate.group_index, aggregate.groups, kGrouped);
                DefineColumns(aggregate.aggregate_index, aggregate.expressions, kNone);
                break;
            }
            case LOGICAL_COMPARISON_JOIN:
            case LOGICAL_DELIM_JOIN:
            case LOGICAL_ASOF_JOIN:
                VisitJoin(node.Cast<duckdb::LogicalComparisonJoin>());
                break;
            case LOGICAL_DELIM_GET:
                SetOutputDomains(node, delim_domains_.back());
                break;
            case LOGICAL_CTE_REF:
                SetOutputDomains(node, cte_domains_.at(node.Cast<duckdb::LogicalCTERef>().cte_index));
                break;
            case LOGICAL_UNION:
            case LOGICAL_EXCEPT:
            case LOGICAL_INTERSECT:
                VisitSetOperation(node, node.Cast<duckdb::LogicalSetOperation>().setop_all);
                break;
            case LOGICAL_RECURSIVE_CTE:
                VisitSetOperation(node, node.Cast<duckdb::LogicalRecursiveCTE>().union_all);
                ExposeExpressions(node, kGrouped);
                break;
            case LOGICAL_DISTINCT:
                ExposeExpressions(node, node.Cast<duckdb::LogicalDistinct>().order_by ? kRanked : kGrouped);
                break;
            case LOGICAL_ORDER_BY:
            case LOGICAL_TOP_N:
                ExposeExpressions(node, kRanked);
                break;
            case LOGICAL_ANY_JOIN:
            case LOGICAL_CROSS_PRODUCT:
            case LOGICAL_FILTER:
            case LOGICAL_LIMIT:
            case LOGICAL_MATERIALIZED_CTE:
            case LOGICAL_POSITIONAL_JOIN:
            case LOGICAL_SAMPLE:
            case LOGICAL_UNNEST:
                ExposeExpressions(node, kComputed);
                break;
            default:
                VisitOtherOperator(node);
        }
    }

private:
    using DomainList = std::vector<ValueDomain*>;

    DomainList GetOutputDomains(LogicalOperator& node) {
        DomainList domains;
        for (const auto& binding : node.GetColumnBindings()) {
            domains.push_back(domains_.FindDomain(binding));
        }
        return domains;
    }

    /// `domains` are those of the first output columns of `node`.
    void SetOutputDomains(LogicalOperator& node, const DomainList& domains) {
        const auto bindings = node.GetColumnBindings();
        for (size_t index = 0; index < domains.size(); ++index) {
            domains_.SetDomain(bindings[index], domains[index]);
        }
    }

    ValueDomain* ExposeExpression(Expression& expression, ColumnExposure exposure) {
        auto* domain = domains_.VisitExpression(expression);
        domains_.Expose(domain, exposure);
        return domain;
    }

    void ExposeExpressions(LogicalOperator& node, ColumnExposure exposure) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* expression) { ExposeExpression(**expression, exposure); });
    }

    void DefineColumns(duckdb::idx_t table_index, const ExpressionList& expressions, ColumnExposure exposure) {
        for (size_t index = 0; index < expressions.size(); ++index) {
            auto& expression = *expressions[index];
            domains_.SetDomain({table_index, index}, IsLabelConstant(expression, possible_labels_)
                                                         ? domains_.AddPrivateConstant(expression)
                                                         : ExposeExpression(expression, exposure));
        }
    }

    /// Visits the child that defines the rows of a delim join or a CTE before the child that reads them.
    void VisitChildren(LogicalOperator& node) {
        if (node.type == LOGICAL_DELIM_JOIN) {
            const auto& join = node.Cast<duckdb::LogicalComparisonJoin>();
            VisitOperator(*node.children[join.delim_flipped ? 1 : 0]);
            delim_domains_.emplace_back();
            for (const auto& column : join.duplicate_eliminated_columns) {
                delim_domains_.back().push_back(domains_.VisitExpression(*column));
                domains_.ExposeEquality(delim_domains_.back().back());
            }
            VisitOperator(*node.children[join.delim_flipped ? 0 : 1]);
            delim_domains_.pop_back();
            return;
        }
        for (auto& child : node.children) {
            VisitOperator(*child);
            if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
                cte_domains_.try_emplace(cte->table_index, GetOutputDomains(*child));
            }
        }
    }

    void VisitJoin(const duckdb::LogicalComparisonJoin& join) {
        for (const auto& condition : join.conditions) {
            const bool is_equality = condition.comparison == ExpressionType::COMPARE_EQUAL ||
                                     condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
            domains_.CompareOperands({{.domain = domains_.VisitExpression(*condition.left)},
                                      {.domain = domains_.VisitExpression(*condition.right)}},
                                     is_equality ? kGrouped : kRanked, is_equality ? kJoinKey : kComputed);
        }
        if (join.predicate) {
            ExposeExpression(*join.predicate, kComputed);
        }
    }

    /// Appends column `index` of `branch`, or its sources if `branch` is a UNION ALL that may yield only constants.
    void AppendOperands(LogicalOperator& branch, size_t index, bool can_replace_constants,
                        std::vector<ValueDomains::Operand>& operands) {
        auto* domain = domains_.FindDomain(branch.GetColumnBindings()[index]);
        if (domain == nullptr && can_replace_constants && branch.type == LOGICAL_UNION &&
            branch.Cast<duckdb::LogicalSetOperation>().setop_all) {
            for (auto& child : branch.children) {
                AppendOperands(*child, index, true, operands);
            }
            return;
        }
        const bool has_expression = can_replace_constants && branch.type == LOGICAL_PROJECTION;
        operands.push_back(
            {.domain = domain, .expression = has_expression ? branch.expressions[index].get() : nullptr});
    }

    void VisitSetOperation(LogicalOperator& node, bool keeps_duplicates) {
        std::vector<std::vector<ValueDomains::Operand>> columns(node.GetColumnBindings().size());
        for (auto& child : node.children) {
            for (size_t index = 0; index < columns.size(); ++index) {
                // The first child of a recursive CTE has further readers, which expect the values of its constants.
                AppendOperands(*child, index, node.type != LOGICAL_RECURSIVE_CTE, columns[index]);
            }
        }
        const bool is_join = node.type == LOGICAL_EXCEPT || node.type == LOGICAL_INTERSECT;
        DomainList domains;
        for (const auto& operands : columns) {
            domains.push_back(is_join ? domains_.CompareOperands(operands, kGrouped, kJoinKey)
                                      : domains_.MixOperands(operands));
            domains_.Expose(domains.back(), keeps_duplicates ? kNone : kGrouped);
        }
        SetOutputDomains(node, domains);
    }

    /// Handles the leaves, and the operators that read their children's columns by position.
    void VisitOtherOperator(LogicalOperator& node) {
        if (const auto* input = dynamic_cast<const LogicalInput*>(&node)) {
            for (size_t index = 0; index < input->bindings.size(); ++index) {
                domains_.AddUploadedColumn(input->bindings[index], {.input_id = input->input_id, .column_index = index},
                                           input->column_types[index]);
            }
        }
        const size_t copied_column_count =
            node.type == LOGICAL_PIVOT ? node.Cast<duckdb::LogicalPivot>().bound_pivot.group_count : 0;
        for (auto& child : node.children) {
            auto domains = GetOutputDomains(*child);
            for (; domains.size() > copied_column_count; domains.pop_back()) {
                domains_.Expose(domains.back(), kComputed);
            }
            SetOutputDomains(node, domains);
        }
    }

    ValueDomains& domains_;
    const std::set<std::string>& possible_labels_;
    std::vector<DomainList> delim_domains_;            ///< Of the enclosing delim joins, innermost last.
    std::map<duckdb::idx_t, DomainList> cte_domains_;  ///< By CTE index.
};

/// Describes `domain` in its uploaded columns and, if ids suffice, makes its expressions yield ids.
void ApplyDomain(const ValueDomain& domain, RemoteFragment& fragment) {
    // A column that is merely mixed with a join key is not one itself.
    const auto exposure = domain.exposure == kJoinKey && domain.mixes_columns ? kComputed : domain.exposure;
    const auto id_space = exposure < kJoinKey ? std::make_shared<IdSpace>() : nullptr;
    for (const auto& index : domain.columns) {
        auto& column = fragment.uploads[index.input_id][index.column_index];
        column.exposure = exposure;
        column.id_space = exposure == kNone ? nullptr : id_space;
        if (id_space && index.input_id != domain.columns[0].input_id) {
            id_space->spans_inputs = true;
        }
    }
    if (!id_space) {
        return;
    }
    for (auto* expression : domain.expressions) {
        expression->return_type = kOpaqueIdType;
        if (expression->type == ExpressionType::VALUE_CONSTANT) {
            auto& value = expression->Cast<duckdb::BoundConstantExpression>().value;
            if (!value.IsNull()) {
                id_space->constants.push_back({.value = value, .id = &value});
            }
            value = domain.constant ? duckdb::Value::INTEGER(0) : duckdb::Value(expression->return_type);
        }
    }
}

/// Updates the types that `node` stores outside its expressions' return types.
void RetypeOperator(ValueDomains& domains, LogicalOperator& node) {
    const auto retype_outputs = [&](duckdb::vector<duckdb::LogicalType>& types) {
        const auto bindings = node.GetColumnBindings();
        for (size_t index = 0; index < types.size(); ++index) {
            types[index] = domains.FindDomain(bindings[index]) != nullptr ? kOpaqueIdType : types[index];
        }
    };
    if (auto* input = dynamic_cast<LogicalInput*>(&node)) {
        retype_outputs(input->column_types);
    } else if (node.type == LOGICAL_CTE_REF) {
        retype_outputs(node.Cast<duckdb::LogicalCTERef>().chunk_types);
    } else if (node.type == LOGICAL_DELIM_GET) {
        retype_outputs(node.Cast<duckdb::LogicalDelimGet>().chunk_types);
    } else if (node.type == LOGICAL_PIVOT) {
        retype_outputs(node.Cast<duckdb::LogicalPivot>().bound_pivot.types);
    } else if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
        for (size_t index = 0; index < std::min(join->mark_types.size(), join->conditions.size()); ++index) {
            join->mark_types[index] = join->conditions[index].left->return_type;
        }
    }
}

}  // namespace

BindingList ListUploadedJoinKeys(const RemoteFragment& fragment) {
    ValueDomains domains;
    ExposureAnalysis(domains, fragment.possible_labels).VisitOperator(*fragment.plan);
    std::map<size_t, BindingList> bindings_by_input;
    VisitOperators(*fragment.plan, [&](LogicalOperator& node) {
        if (const auto* input = dynamic_cast<LogicalInput*>(&node)) {
            bindings_by_input[input->input_id] = input->bindings;
        }
    });
    BindingList join_keys;
    for (const auto& domain : domains.GetDomains()) {
        if (domain.exposure == kJoinKey && !domain.mixes_columns) {
            for (const auto& index : domain.columns) {
                join_keys.push_back(bindings_by_input.at(index.input_id).at(index.column_index));
            }
        }
    }
    return join_keys;
}

void AssignOpaqueIds(duckdb::ClientContext& context, RemoteFragment& fragment) {
    ValueDomains domains;
    ExposureAnalysis(domains, fragment.possible_labels).VisitOperator(*fragment.plan);
    domains.ResolveNeededValues();
    const auto bindings = fragment.plan->GetColumnBindings();
    for (size_t index = 0; index < bindings.size(); ++index) {
        if (fragment.write) {
            domains.Expose(domains.FindDomain(bindings[index]), kComputed);
        } else if (auto* domain = domains.FindDomain(bindings[index])) {
            domains.Expose(domain, kCarried);
            fragment.downloads[index].opaque_constant = domain->constant;
            if (!domain->constant) {
                fragment.downloads[index].opaque_source = domain->columns[0];
            }
        }
    }

    std::set<const Expression*> id_expressions;
    for (const auto& domain : domains.GetDomains()) {
        ApplyDomain(domain, fragment);
        if (domain.exposure < kJoinKey) {
            id_expressions.insert(domain.expressions.begin(), domain.expressions.end());
        }
    }
    VisitOperators(*fragment.plan, [&](LogicalOperator& node) {
        RetypeOperator(domains, node);
        for (auto& expression : node.expressions) {
            if (ClassifySelection(*expression) != ValueSelection::kNone &&
                std::ranges::any_of(GetArguments(*expression),
                                    [&](const auto& argument) { return id_expressions.contains(argument.get()); })) {
                RebindCall(context, *expression);
            }
        }
    });
    fragment.plan->ResolveOperatorTypes();
}

}  // namespace splitplan
