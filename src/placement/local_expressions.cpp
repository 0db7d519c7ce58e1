#include "placement/local_expressions.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_delim_get.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <map>

#include "placement/column_names.hpp"
#include "placement/column_selections.hpp"
#include "placement/enum_labels.hpp"
#include "placement/opaque_ids.hpp"
#include "placement/selecting_calls.hpp"
#include "placement/site_assignment.hpp"
#include "placement/value_domains.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Bounds the repeated copies of a projection's definitions in one expression, which multiply with each projection.
constexpr size_t kMaxDuplicatedNodeCount = 1024;

bool IsInfallibleCast(const duckdb::BoundCastExpression& cast) {
    const auto& source = cast.child->return_type;
    const auto& target = cast.return_type;
    return cast.try_cast || target == duckdb::LogicalType::VARCHAR ||
           (source.IsNumeric() && target == duckdb::LogicalType::DOUBLE) ||
           (source.IsIntegral() && target.IsIntegral() && target.IsSigned() &&
            duckdb::GetTypeIdSize(target.InternalType()) > duckdb::GetTypeIdSize(source.InternalType()));
}

bool ReadsSeveralColumns(const Expression& expression) {
    const BindingList columns = ListReferences(expression);
    return !columns.empty() && !ReadsOnly(expression, {columns[0]});
}

/// Columns that meet in a comparison share their ids. Returns true if `expression` reveals one of them as soon as the
/// cluster needs the values of another, or of one of `join_keys`.
bool CanRevealComparedColumn(const Expression& expression, BindingList join_keys = {}) {
    join_keys.emplace_back();
    return std::ranges::any_of(ListReferences(expression), [&](ColumnBinding column) {
        join_keys.back() = column;
        return CanRevealOperands(expression, join_keys);
    });
}

/// Returns false if no choice of join keys lets `expression` reveal an operand. Only the inputs know their join keys.
bool MayNeedPrivacyMove(const Expression& expression) {
    return CanRevealOperands(expression) || CanRevealComparedColumn(expression);
}

bool IsMovable(Expression& expression) {
    bool can_fail = expression.CanThrow();
    // Ids suffice for NULL tests and defaults, and a cast reveals as much as its operand.
    // The columns of a COALESCE share their ids, so a join key among them would reveal the others.
    bool hides_operands = expression.type == ExpressionType::OPERATOR_COALESCE && ReadsSeveralColumns(expression);
    ForEachSubexpression(expression, [&](Expression& node) {
        if (node.type == ExpressionType::OPERATOR_CAST) {
            const auto& cast = node.Cast<duckdb::BoundCastExpression>();
            can_fail = can_fail || !IsInfallibleCast(cast);
            // DuckDB casts an ENUM implicitly, even where ids suffice, as in coalesce(enum_column, 'none').
            hides_operands |= ContainsEnum(cast.child->return_type);
        } else if (node.type != ExpressionType::VALUE_CONSTANT && !IsNullTest(node) &&
                   node.type != ExpressionType::BOUND_COLUMN_REF && node.type != ExpressionType::OPERATOR_COALESCE) {
            hides_operands = true;
            can_fail = can_fail || node.CanThrow();
        }
    });
    return hides_operands && !can_fail && !IsVolatile(expression);
}

/// Returns a copy of `expression` that is NULL where a function of FindFallibleFunction fails.
ExpressionPointer CopyWithoutErrors(Expression& expression) {
    return FindFallibleFunction(expression) ? MakeTry(expression.Copy()) : expression.Copy();
}

/// DuckDB short-circuits AND and OR only in a condition. Returns `CASE WHEN condition THEN true END` if that can
/// prevent an error, and otherwise nullptr.
ExpressionPointer WrapFallibleConjunction(Expression& condition) {
    return IsConjunction(condition) && FindFallibleFunction(condition)
               ? MakeValueOrNull(condition.Copy(), MakeConstant(duckdb::Value::BOOLEAN(true)))
               : nullptr;
}

bool PadsWithNulls(LogicalOperator& node, size_t child_index) {
    const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node);
    return join != nullptr && PreservesUnmatchedRows(join->join_type, 1 - child_index);
}

/// Returns the output columns for the calls of an aggregate or a window.
BindingList ListCallColumns(LogicalOperator& node) {
    const auto table_index = node.GetTableIndex()[node.type == LOGICAL_WINDOW ? 0 : 1];
    return LogicalOperator::GenerateColumnBindings(table_index, node.expressions.size());
}

bool HasDefinitions(const LogicalOperator& node) {
    return node.type == LOGICAL_PROJECTION || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY ||
           node.type == LOGICAL_FILTER;
}

/// Returns true if `expression` moves below `node` only to keep an operand private. Where ids suffice, as for
/// `label = 'x'`, a move would upload the result as a value, which the policy keys_only refuses.
bool MovesOnlyForPrivacy(LogicalOperator& node, const Expression& expression) {
    if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
        return aggregate->grouping_sets.size() > 1 || ReadsOnly(expression, ListCallColumns(node));
    }
    if (node.type == LOGICAL_WINDOW) {
        return ReadsOnly(expression, ListCallColumns(node));
    }
    return node.type == LOGICAL_DISTINCT || node.type == LOGICAL_UNION || node.type == LOGICAL_CTE_REF ||
           node.type == LOGICAL_DELIM_GET || node.type == LOGICAL_MATERIALIZED_CTE || node.type == LOGICAL_SAMPLE;
}

/// Returns the operands of `node`, which is no projection, aggregate or filter, that a column can replace.
std::vector<ExpressionPointer*> ListMovableOperands(LogicalOperator& node) {
    std::vector<ExpressionPointer*> operands;
    if (IsJoin(node) || node.type == LOGICAL_ORDER_BY || node.type == LOGICAL_TOP_N) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* operand) { operands.push_back(operand); });
    } else if (node.type == LOGICAL_UNNEST || node.type == LOGICAL_WINDOW) {
        for (auto& call : node.expressions) {
            duckdb::ExpressionIterator::EnumerateChildren(*call, [&](ExpressionPointer& operand) {
                if (!IsRangeOperand(*call, *operand)) {
                    operands.push_back(&operand);
                }
            });
        }
    }
    return operands;
}

/// Returns true if every column that `expression` reads has identical values wherever they are equal.
bool HasBinaryOperands(const Expression& expression) {
    bool is_binary = true;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
        expression, [&](const auto& reference) { is_binary &= HasBinaryEquality(reference.return_type); });
    return is_binary;
}

/// Rewrites `expression` to read `columns[i]` instead of the column with index i.
ExpressionPointer RebindByPosition(const Expression& expression, const BindingList& columns) {
    return ReplaceReferences(expression, [&](const duckdb::BoundColumnRefExpression& reference) {
        auto column = MakeColumnReference(reference.return_type, columns.at(reference.binding.column_index));
        column->alias = reference.alias;
        return column;
    });
}

class ExpressionMover {
public:
    ExpressionMover(duckdb::Binder& binder, RemoteFragment& fragment, duckdb::vector<OperatorPointer>& local_inputs,
                    bool can_upload_values)
        : binder_(binder),
          fragment_(fragment),
          local_inputs_(local_inputs),
          can_upload_values_(can_upload_values),
          join_keys_(ListUploadedJoinKeys(fragment)),
          selections_(fragment.plan) {}

    void RewritePlan() {
        FindOwners(*fragment_.plan, nullptr);
        VisitOperator(*fragment_.plan);
        // This comes last, because an expression that reads a checked value cannot be moved.
        VisitOperators(*fragment_.plan, [&](LogicalOperator& node) {
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(
                node, [&](ExpressionPointer* expression) { InsertFailureChecks(*expression); });
        });
        selections_.ApplySelections();
    }

private:
    void FindOwners(LogicalOperator& node, LogicalOperator* delim_join) {
        if (node.type == LOGICAL_MATERIALIZED_CTE) {
            ctes_[node.Cast<duckdb::LogicalCTE>().table_index] = &node;
        } else if (node.type == LOGICAL_CTE_REF) {
            owners_[&node] = ctes_[node.Cast<duckdb::LogicalCTERef>().cte_index];
        } else if (node.type == LOGICAL_DELIM_GET) {
            owners_[&node] = delim_join;
        }
        for (auto& child : node.children) {
            FindOwners(*child, IsDelimReaderChild(node, *child) ? &node : delim_join);
        }
    }

    void VisitOperator(LogicalOperator& node) {
        for (auto& child : node.children) {
            VisitOperator(*child);
        }
        if (HasDefinitions(node)) {
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(
                node, [&](ExpressionPointer* expression) { VisitDefinition(node, *expression); });
            return;
        }
        for (auto* operand : ListMovableOperands(node)) {
            MoveSubexpressions(node, *operand, node.type == LOGICAL_ANY_JOIN);
        }
    }

    void VisitDefinition(LogicalOperator& node, ExpressionPointer& definition) {
        const bool is_fallible = definition->type == ExpressionType::OPERATOR_TRY || FindFallibleFunction(*definition);
        auto original = is_fallible ? definition->Copy() : nullptr;
        MoveSubexpressions(node, definition, node.type == LOGICAL_FILTER);
        if (original && !GetReferencedBinding(*definition)) {
            fallible_originals_.emplace(definition.get(), std::move(original));
        }
    }

    /// Moves the largest subexpressions that can be moved.
    void MoveSubexpressions(LogicalOperator& node, ExpressionPointer& expression, bool is_condition) {
        const auto child = std::ranges::find_if(node.children, [&](const auto& candidate) {
            return node.children.size() == 1 || ReadsOnly(*expression, candidate->GetColumnBindings());
        });
        if (child != node.children.end() && !expression->IsAggregate() && IsMovable(*expression) &&
            (HasDefinitions(node) || MayNeedPrivacyMove(*expression))) {
            const auto wrapped_condition = is_condition ? WrapFallibleConjunction(*expression) : nullptr;
            is_privacy_move_ = !HasDefinitions(node);
            auto reference = TryMoveExpression(**child, wrapped_condition ? *wrapped_condition : *expression);
            if (reference) {
                reference->alias = expression->GetName();
                expression = std::move(reference);
                return;
            }
        }
        duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPointer& operand) {
            MoveSubexpressions(node, operand, IsCondition(*operand, *expression, is_condition));
        });
    }

    /// Returns a reference to a new output column of `node` that equals `expression`, or nullptr.
    ExpressionPointer TryMoveExpression(LogicalOperator& node, Expression& expression) {
        const auto binding = AddColumn(node, *CopyWithoutErrors(expression));
        if (!binding) {
            return nullptr;
        }
        auto reference = MakeColumnReference(expression.return_type, *binding);
        ExpressionList checks;
        if (!TryAddFailureCheck(node, expression, checks)) {
            return nullptr;
        }
        failure_checks_.emplace(reference.get(), std::move(checks));
        return reference;
    }

    /// If `expression` can fail, gives `node` an output column that marks those rows, and appends its check to
    /// `checks`. Returns false if no local input can compute that column.
    bool TryAddFailureCheck(LogicalOperator& node, Expression& expression, ExpressionList& checks) {
        const auto function_name = FindFallibleFunction(expression);
        if (!function_name) {
            return true;
        }
        const auto flag = AddColumn(node, *MakeFailureFlag(expression));
        if (flag) {
            auto flag_reference = MakeColumnReference(duckdb::LogicalTypeId::BOOLEAN, *flag);
            checks.push_back(MakeFailureCheck(binder_.context, std::move(flag_reference), *function_name));
        }
        return flag.has_value();
    }

    /// Appends checks that fail where `definition` does, which reads the output of `child` and can become unused.
    bool TryInheritFailureChecks(LogicalOperator& child, Expression& definition, ExpressionList& checks) {
        if (const auto own_checks = failure_checks_.find(&definition); own_checks != failure_checks_.end()) {
            for (const auto& check : own_checks->second) {
                if (std::ranges::none_of(checks, [&](const auto& other) { return other->Equals(*check); })) {
                    checks.push_back(check->Copy());
                }
            }
        }
        return TryAddFailureCheck(child, definition, checks);
    }

    /// A subexpression that has moved is NULL where it failed, which its guard, such as CASE or TRY, cannot detect.
    [[nodiscard]] Expression& GetOriginal(Expression& definition) const {
        const auto original = fallible_originals_.find(&definition);
        return original != fallible_originals_.end() ? *original->second : definition;
    }

    void InsertFailureChecks(ExpressionPointer& expression) {
        duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                      [&](ExpressionPointer& child) { InsertFailureChecks(child); });
        const auto checks = failure_checks_.extract(expression.get());
        if (!checks) {
            return;
        }
        for (auto& check : checks.mapped()) {
            const std::string alias = expression->alias;
            expression = MakeValueOrNull(std::move(check), std::move(expression));
            expression->alias = alias;
        }
    }

    /// Gives `node` an output column that equals `expression`, which reads its other output columns. Returns nullopt if
    /// no local input can compute it.
    std::optional<ColumnBinding> AddColumn(LogicalOperator& node, const Expression& expression) {
        if (MovesOnlyForPrivacy(node, expression)) {
            if (!MayNeedPrivacyMove(expression)) {
                return std::nullopt;
            }
            is_privacy_move_ = true;
        }
        switch (node.type) {
            case LOGICAL_EXTENSION_OPERATOR: {
                auto* input = dynamic_cast<LogicalInput*>(&node);
                if (input == nullptr || (is_privacy_move_ && !NeedsPrivacyMove(expression))) {
                    return std::nullopt;
                }
                return AddInputColumn(*input, expression);
            }
            case LOGICAL_PROJECTION:
                return AddDefinition(node, node.expressions, expression);
            case LOGICAL_AGGREGATE_AND_GROUP_BY:
                return ReadsOnly(expression, ListCallColumns(node))
                           ? AddCall(node, expression)
                           : AddGroup(node.Cast<duckdb::LogicalAggregate>(), expression);
            case LOGICAL_WINDOW:
                return ReadsOnly(expression, ListCallColumns(node)) ? AddCall(node, expression)
                                                                    : AddPassedColumn(node, expression);
            case LOGICAL_DISTINCT:
                return AddDistinctColumn(node.Cast<duckdb::LogicalDistinct>(), expression);
            case LOGICAL_UNION:
                return AddUnionColumn(node.Cast<duckdb::LogicalSetOperation>(), expression);
            case LOGICAL_CTE_REF:
                return AddCteColumn(node, expression);
            case LOGICAL_DELIM_GET:
                return AddCorrelatedColumn(node, expression);
            case LOGICAL_ANY_JOIN:
            case LOGICAL_ASOF_JOIN:
            case LOGICAL_COMPARISON_JOIN:
            case LOGICAL_CROSS_PRODUCT:
            case LOGICAL_DELIM_JOIN:
            case LOGICAL_FILTER:
            case LOGICAL_LIMIT:
            case LOGICAL_MATERIALIZED_CTE:
            case LOGICAL_ORDER_BY:
            case LOGICAL_SAMPLE:
            case LOGICAL_TOP_N:
            case LOGICAL_UNNEST:
                return AddPassedColumn(node, expression);
            default:
                return std::nullopt;
        }
    }

    /// `expression` reads an input. Whether the cluster computes on one of its columns is known only after all moves.
    /// The policy keys_only refuses such a statement in any case, but could also refuse a needless move.
    [[nodiscard]] bool NeedsPrivacyMove(const Expression& expression) const {
        return CanRevealOperands(expression, join_keys_) ||
               (can_upload_values_ && CanRevealComparedColumn(expression, join_keys_));
    }

    ColumnBinding AddInputColumn(LogicalInput& input, const Expression& expression) {
        auto& local_input = local_inputs_[input.input_id];
        const auto get_definition = [&](ColumnBinding binding) -> Expression& {
            return *local_input->expressions[FindBinding(input.bindings, binding).value_or(0)];
        };
        const auto is_computed = [&](ColumnBinding binding) { return !GetReferencedBinding(get_definition(binding)); };
        // A column that the top projection computes is read from another one above it, because a copy for each
        // reference would grow exponentially along a chain of expressions.
        if (!projection_indexes_.contains(input.input_id) ||
            std::ranges::any_of(ListReferences(expression), is_computed)) {
            const auto table_index = binder_.GenerateTableIndex();
            projection_indexes_.try_emplace(input.input_id, table_index);
            auto columns = MakeOutputReferences(*local_input);
            local_input = MakeProjection(table_index, std::move(columns), std::move(local_input));
        }
        local_input->expressions.push_back(
            ReplaceReferences(expression, [&](const duckdb::BoundColumnRefExpression& reference) {
                auto column = get_definition(reference.binding).Copy();
                column->alias = reference.alias;
                return column;
            }));
        input.bindings.emplace_back(projection_indexes_[input.input_id], input.bindings.size());
        input.column_types.push_back(expression.return_type);
        MarkFallibleFunctions(*local_input->expressions.back());
        fragment_.uploads[input.input_id].push_back(
            {.name = ColumnNames(*local_input).GetName(local_input->GetColumnBindings().back()),
             .type = expression.return_type});
        return input.bindings.back();
    }

    /// `definitions` are the expressions of the first table index of `node`.
    std::optional<ColumnBinding> AddDefinition(LogicalOperator& node, ExpressionList& definitions,
                                               const Expression& expression) {
        std::vector<Expression*> used_definitions;
        size_t duplicated_node_count = 0;
        for (const auto& column : ListReferences(expression)) {
            auto& definition = GetOriginal(*definitions[column.column_index]);
            if (std::ranges::count(used_definitions, &definition) == 0) {
                used_definitions.push_back(&definition);
            } else if (!GetReferencedBinding(definition)) {
                ForEachSubexpression(definition, [&](Expression&) { ++duplicated_node_count; });
            }
        }
        if (duplicated_node_count > kMaxDuplicatedNodeCount) {
            return std::nullopt;
        }
        auto inlined = ReplaceReferences(expression, [&](const duckdb::BoundColumnRefExpression& reference) {
            return CopyWithoutErrors(GetOriginal(*definitions[reference.binding.column_index]));
        });
        auto& child = *node.children[0];
        const auto binding = ReadsOnly(*inlined, child.GetColumnBindings()) && IsMovable(*inlined)
                                 ? AddColumn(child, *inlined)
                                 : std::nullopt;
        ExpressionList checks;
        if (!binding || !std::ranges::all_of(used_definitions, [&](auto* definition) {
                return TryInheritFailureChecks(child, *definition, checks);
            })) {
            return std::nullopt;
        }
        definitions.push_back(MakeColumnReference(expression.return_type, *binding));
        failure_checks_.emplace(definitions.back().get(), std::move(checks));
        return ColumnBinding(node.GetTableIndex()[0], definitions.size() - 1);
    }

    /// A function of the group keys can be a further key, provided that equal keys are identical.
    std::optional<ColumnBinding> AddGroup(duckdb::LogicalAggregate& aggregate, const Expression& expression) {
        BindingList keys;
        for (size_t index = 0; index < aggregate.groups.size(); ++index) {
            if (HasBinaryEquality(aggregate.groups[index]->return_type)) {
                keys.emplace_back(aggregate.group_index, index);
            }
        }
        if (!ReadsOnly(expression, keys)) {
            return std::nullopt;
        }
        const BindingList operands = ListReferences(expression);
        std::vector<duckdb::GroupingSet*> extended_sets;
        for (auto& set : aggregate.grouping_sets) {
            const auto is_in_set = [&](ColumnBinding operand) { return set.contains(operand.column_index); };
            if (std::ranges::all_of(operands, is_in_set)) {
                extended_sets.push_back(&set);
            } else if (std::ranges::any_of(operands, is_in_set) || !IsNullForNulls(expression)) {
                return std::nullopt;
            }
        }
        const auto binding = AddDefinition(aggregate, aggregate.groups, expression);
        for (auto* set : binding ? extended_sets : decltype(extended_sets)()) {
            set->insert(binding->column_index);
        }
        return binding;
    }

    /// `expression` reads the result of a call of `node`, an aggregate or a window. If that call selects the argument
    /// of one row, as lag does, a further call can select the expression's value in that row.
    std::optional<ColumnBinding> AddCall(LogicalOperator& node, const Expression& expression) {
        const BindingList operands = ListReferences(expression);
        auto& call = *node.expressions[operands[0].column_index];
        // A call that skips NULLs must skip the same rows.
        const bool keeps_nulls = expression.type == ExpressionType::OPERATOR_CAST &&
                                 expression.return_type == duckdb::LogicalType::VARCHAR &&
                                 GetReferencedBinding(*expression.Cast<duckdb::BoundCastExpression>().child);
        const auto selection = ClassifySelection(call);
        if (!ReadsOnly(expression, {operands[0]}) || !IsNullForNulls(expression) ||
            (selection != ValueSelection::kAnyRow && (selection != ValueSelection::kNonNullRow || !keeps_nulls)) ||
            IsDistinctCall(call)) {
            return std::nullopt;
        }
        const auto& argument = *GetArguments(call)[0];
        if (!GetReferencedBinding(argument) || HasFailureCheck(call)) {
            return std::nullopt;
        }
        const auto binding =
            AddColumn(*node.children[0], *ReplaceReferences(expression, [&](const auto&) { return argument.Copy(); }));
        if (!binding) {
            return std::nullopt;
        }
        auto new_call = call.Copy();
        GetArguments(*new_call)[0] = MakeColumnReference(expression.return_type, *binding);
        RebindCall(binder_.context, *new_call);
        if (new_call->return_type != expression.return_type) {
            return std::nullopt;  // The overload casts its argument.
        }
        node.expressions.push_back(std::move(new_call));
        return ColumnBinding(operands[0].table_index, node.expressions.size() - 1);
    }

    [[nodiscard]] bool HasFailureCheck(Expression& expression) const {
        bool has_check = false;
        ForEachSubexpression(expression, [&](Expression& node) {
            const auto checks = failure_checks_.find(&node);
            has_check |= checks != failure_checks_.end() && !checks->second.empty();
        });
        return has_check;
    }

    std::optional<ColumnBinding> AddDistinctColumn(duckdb::LogicalDistinct& distinct, const Expression& expression) {
        BindingList targets;
        for (const auto& target : distinct.distinct_targets) {
            targets.push_back(GetReferencedBinding(*target).value_or(ColumnBinding()));
        }
        const bool is_target = ReadsOnly(expression, targets) && HasBinaryOperands(expression);
        const auto binding = is_target || distinct.distinct_type == duckdb::DistinctType::DISTINCT_ON
                                 ? AddPassedColumn(distinct, expression)
                                 : std::nullopt;
        if (binding && is_target) {
            distinct.distinct_targets.push_back(MakeColumnReference(expression.return_type, *binding));
        }
        return binding;
    }

    std::optional<ColumnBinding> AddUnionColumn(duckdb::LogicalSetOperation& node, const Expression& expression) {
        if (!node.setop_all && !HasBinaryOperands(expression)) {
            return std::nullopt;
        }
        BindingList columns;
        for (size_t index = 0; index < node.children.size(); ++index) {
            const auto binding =
                AddColumn(*node.children[index], *RebindByPosition(expression, selections_.GetColumns(node, index)));
            if (!binding) {
                return std::nullopt;
            }
            columns.push_back(*binding);
        }
        for (size_t index = 0; index < columns.size(); ++index) {
            selections_.GetColumns(node, index).push_back(columns[index]);
        }
        return ColumnBinding(node.table_index, node.column_count++);
    }

    std::optional<ColumnBinding> AddCteColumn(LogicalOperator& reader, const Expression& expression) {
        auto* cte = owners_.at(&reader);  // Null for a recursive CTE.
        const auto binding = cte != nullptr ? AddColumn(*cte->children[0],
                                                        *RebindByPosition(expression, selections_.GetColumns(*cte, 0)))
                                            : std::nullopt;
        if (!binding) {
            return std::nullopt;
        }
        selections_.GetColumns(*cte, 0).push_back(*binding);
        ++cte->Cast<duckdb::LogicalCTE>().column_count;
        return ExtendReaders(reader, expression);
    }

    std::optional<ColumnBinding> AddCorrelatedColumn(LogicalOperator& reader, const Expression& expression) {
        auto& join = owners_.at(&reader)->Cast<duckdb::LogicalComparisonJoin>();
        const auto inlined = InlineDefinitions(expression, join.duplicate_eliminated_columns);
        const auto binding = HasBinaryOperands(expression) && IsMovable(*inlined)
                                 ? AddColumn(*join.children[join.delim_flipped ? 1 : 0], *inlined)
                                 : std::nullopt;
        if (!binding) {
            return std::nullopt;
        }
        join.duplicate_eliminated_columns.push_back(MakeColumnReference(expression.return_type, *binding));
        return ExtendReaders(reader, expression);
    }

    /// Appends a column for `expression` to `reader` and to the other readers of its owner.
    ColumnBinding ExtendReaders(LogicalOperator& reader, const Expression& expression) {
        for (const auto& [node, owner] : owners_) {
            if (owner == owners_.at(&reader) && node->type == LOGICAL_DELIM_GET) {
                node->Cast<duckdb::LogicalDelimGet>().chunk_types.push_back(expression.return_type);
            } else if (owner == owners_.at(&reader)) {
                auto& cte_reader = node->Cast<duckdb::LogicalCTERef>();
                cte_reader.chunk_types.push_back(expression.return_type);
                cte_reader.bound_columns.emplace_back();
            }
        }
        return reader.GetColumnBindings().back();
    }

    std::optional<ColumnBinding> AddPassedColumn(LogicalOperator& node, const Expression& expression) {
        for (size_t index = 0; index < node.children.size(); ++index) {
            auto& child = *node.children[index];
            const auto child_bindings = child.GetColumnBindings();
            if (!ReadsOnly(expression, child_bindings) || (PadsWithNulls(node, index) && !IsNullForNulls(expression))) {
                continue;
            }
            const auto binding = AddColumn(child, expression);
            if (binding) {
                selections_.GetColumns(node, index).push_back(*binding);
            }
            return binding;
        }
        return std::nullopt;
    }

    [[nodiscard]] bool IsNullForNulls(const Expression& expression) const {
        const auto constant = ReplaceReferences(expression, [](const duckdb::BoundColumnRefExpression& reference) {
            return MakeConstant(duckdb::Value(reference.return_type));
        });
        duckdb::Value result;
        return duckdb::ExpressionExecutor::TryEvaluateScalar(binder_.context, *constant, result) && result.IsNull();
    }

    duckdb::Binder& binder_;
    RemoteFragment& fragment_;
    duckdb::vector<OperatorPointer>& local_inputs_;
    bool can_upload_values_;
    BindingList join_keys_;         ///< Precedes `selections_`, whose constructor removes the projection maps.
    bool is_privacy_move_ = false;  ///< The current move serves only to keep an operand private.
    ColumnSelections selections_;
    std::map<duckdb::idx_t, LogicalOperator*> ctes_;       ///< The materialized ones, by index.
    std::map<LogicalOperator*, LogicalOperator*> owners_;  ///< The CTE or delim join of each reader.
    /// The table index under which the remote plan reads the new columns, by input_id.
    std::map<uint32_t, duckdb::idx_t> projection_indexes_;
    std::map<const Expression*, ExpressionList> failure_checks_;  ///< By the reference that they guard.
    /// Each fallible definition that stays in the cluster, as it was before its subexpressions moved.
    std::map<const Expression*, ExpressionPointer> fallible_originals_;
};

}  // namespace

void ComputeExpressionsLocally(duckdb::Binder& binder, RemoteFragment& fragment,
                               duckdb::vector<OperatorPointer>& local_inputs, bool can_upload_values) {
    if (!local_inputs.empty()) {
        ExpressionMover(binder, fragment, local_inputs, can_upload_values).RewritePlan();
    }
}

}  // namespace splitplan
