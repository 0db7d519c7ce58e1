#include "plan/validation/operator_validation.hpp"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <map>

#include "plan/plan_leaves.hpp"
#include "plan/row_changes.hpp"
#include "plan/validation/expression_validation.hpp"
#include "plan/validation/plan_requirement.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using TypeList = duckdb::vector<duckdb::LogicalType>;
using enum duckdb::LogicalOperatorType;

/// Leaves room above it for the table indexes that the stage planner allocates.
constexpr duckdb::idx_t kMaxTableIndex = UINT32_MAX;

size_t GetExpectedChildCount(const LogicalOperator& node) {
    switch (node.type) {
        case LOGICAL_CHUNK_GET:
        case LOGICAL_DELIM_GET:
        case LOGICAL_DUMMY_SCAN:
        case LOGICAL_EMPTY_RESULT:
        case LOGICAL_CTE_REF:
        case LOGICAL_EXTENSION_OPERATOR:
            return 0;
        default:
            // Joins, set operations and CTEs have consecutive type codes.
            return node.type >= LOGICAL_JOIN ? 2 : 1;
    }
}

void AddToScope(LogicalOperator& node, ColumnScope& scope) {
    const auto bindings = node.GetColumnBindings();
    for (size_t index = 0; index < bindings.size(); ++index) {
        const auto& type = node.types[index];
        RequirePlan(scope.try_emplace(bindings[index], type).first->second == type, "two columns have one binding");
    }
}

ColumnScope MakeScope(LogicalOperator& node) {
    ColumnScope scope;
    AddToScope(node, scope);
    return scope;
}

void ValidateJoinType(const duckdb::LogicalJoin& join) {
    RequirePlan(join.join_type >= duckdb::JoinType::LEFT && join.join_type <= duckdb::JoinType::RIGHT_ANTI,
                "a join has an unknown type");
}

void ValidateComparisonJoin(duckdb::LogicalComparisonJoin& join, const ColumnScope& scope) {
    ValidateJoinType(join);
    const auto left_scope = MakeScope(*join.children[0]);
    const auto right_scope = MakeScope(*join.children[1]);
    for (const auto& condition : join.conditions) {
        ValidateScalarExpression(*condition.left, left_scope);
        ValidateScalarExpression(*condition.right, right_scope);
        ValidateComparison(condition.comparison, *condition.left, *condition.right);
    }
    for (const auto& column : join.duplicate_eliminated_columns) {
        RequirePlan(GetReferencedBinding(*column).has_value(), "a correlated column is not a column reference");
    }
    if (join.join_type == duckdb::JoinType::MARK && join.mark_types.size() + 1 == join.conditions.size()) {
        for (size_t index = 0; index < join.mark_types.size(); ++index) {
            ValidateColumnType(join.mark_types[index]);
            RequireSameLayout(join.mark_types[index], join.conditions[index].left->return_type);
        }
    }
    if (join.predicate) {
        RequirePlan(join.type != LOGICAL_DELIM_JOIN && join.join_type != duckdb::JoinType::MARK,
                    "a delim or mark join has a predicate");
        ValidatePredicate(*join.predicate, scope);
    }
}

void ValidateGroups(const duckdb::LogicalAggregate& aggregate, const ColumnScope& scope) {
    for (const auto& group : aggregate.groups) {
        ValidateScalarExpression(*group, scope);
    }
    const auto are_groups = [&](const auto& indexes) {
        return std::ranges::all_of(indexes, [&](duckdb::idx_t index) { return index < aggregate.groups.size(); });
    };
    RequirePlan(std::ranges::all_of(aggregate.grouping_sets, are_groups) &&
                    std::ranges::all_of(aggregate.grouping_functions, are_groups),
                "a grouping set names a missing group");
}

void ValidateExpressions(LogicalOperator& node) {
    ColumnScope scope;
    for (const auto& child : node.children) {
        AddToScope(*child, scope);
    }
    const auto validate_calls = [&](duckdb::ExpressionClass expression_class) {
        for (const auto& expression : node.expressions) {
            ValidateCall(*expression, expression_class, scope);
        }
    };
    const auto validate_all = [&](auto validate) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* expression) { validate(**expression, scope); });
    };
    switch (node.type) {
        case LOGICAL_COMPARISON_JOIN:
        case LOGICAL_DELIM_JOIN:
        case LOGICAL_ASOF_JOIN:
            ValidateComparisonJoin(node.Cast<duckdb::LogicalComparisonJoin>(), scope);
            break;
        case LOGICAL_ANY_JOIN:
            ValidateJoinType(node.Cast<duckdb::LogicalAnyJoin>());
            [[fallthrough]];
        case LOGICAL_FILTER:
            validate_all(ValidatePredicate);
            break;
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
            ValidateGroups(node.Cast<duckdb::LogicalAggregate>(), scope);
            validate_calls(duckdb::ExpressionClass::BOUND_AGGREGATE);
            break;
        case LOGICAL_WINDOW:
            validate_calls(duckdb::ExpressionClass::BOUND_WINDOW);
            break;
        case LOGICAL_UNNEST:
            validate_calls(duckdb::ExpressionClass::BOUND_UNNEST);
            break;
        case LOGICAL_RECURSIVE_CTE:
            AddToScope(node, scope);  // For USING KEY.
            [[fallthrough]];
        default:
            validate_all(ValidateScalarExpression);
    }
}

void ValidateOutput(LogicalOperator& node) {
    const auto bindings = node.GetColumnBindings();
    CheckPlanLimit("columns in one operator", bindings.size(), kMaxOperatorColumnCount);
    RequirePlan(!bindings.empty() && bindings.size() == node.types.size(), "an operator has a wrong number of columns");
    std::ranges::for_each(node.types, ValidateColumnType);
    for (const auto& binding : bindings) {
        RequirePlan(binding.table_index <= kMaxTableIndex, "a table index is out of range");
    }
}

void RequireSameLayouts(const TypeList& actual, const TypeList& expected) {
    RequirePlan(actual.size() == expected.size(), "an operator's input has a wrong number of columns");
    for (size_t index = 0; index < actual.size(); ++index) {
        ValidateColumnType(actual[index]);
        RequireSameLayout(actual[index], expected[index]);
    }
}

/// The coordinator checks `scan.table` against the snapshot, so this ties the plan's types to the stored ones.
void ValidateScanColumns(const LogicalRemoteScan& scan) {
    RequirePlan(scan.column_ids.size() == scan.column_types.size(), "a remote scan has a wrong number of columns");
    for (size_t index = 0; index < scan.column_ids.size(); ++index) {
        const auto column =
            std::ranges::find(scan.table.columns(), scan.column_ids[index], &proto::ColumnSchema::column_id);
        RequirePlan(scan.column_ids[index] == LogicalRemoteScan::kPlaceholderColumnId ||
                        (scan.column_ids[index] == kRowIdColumnId &&
                         scan.column_types[index].id() == duckdb::LogicalTypeId::BIGINT) ||
                        (column != scan.table.columns().end() && column->type() == scan.column_types[index].ToString()),
                    "a column of a remote scan differs from the table's schema");
    }
}

/// Gives access to the protected method that resolves the types of one operator without those of its descendants.
struct TypeResolver : LogicalOperator {
    static void ResolveOwnTypes(LogicalOperator& node) {
        node.types.clear();
        (node.*&TypeResolver::ResolveTypes)();
    }
};

class PlanValidator {
public:
    void ValidateOperator(LogicalOperator& node) {
        CheckPlanLimit("operators", ++operator_count_, kMaxPlanOperatorCount);
        const size_t join_count = node.type >= LOGICAL_JOIN && node.type < LOGICAL_UNION ? 1 : 0;
        join_depth_ += join_count;
        CheckPlanLimit("nested joins", join_depth_, kMaxPlanJoinDepth);
        RequirePlan(node.children.size() == GetExpectedChildCount(node), "an operator has a wrong number of children");
        ValidateChildren(node);
        join_depth_ -= join_count;
        TypeResolver::ResolveOwnTypes(node);
        ValidateSourceColumns(node);
        ValidateOutput(node);
        ValidateExpressions(node);
    }

private:
    void ValidateChildren(LogicalOperator& node) {
        if (node.type == LOGICAL_DELIM_JOIN) {
            ValidateDelimJoinChildren(node.Cast<duckdb::LogicalComparisonJoin>());
        } else if (auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
            ValidateOperator(*node.children[0]);
            const auto entry = cte_types_.emplace(cte->table_index, node.children[0]->types);
            ValidateOperator(*node.children[1]);
            cte_types_.erase(entry);
        } else {
            for (const auto& child : node.children) {
                ValidateOperator(*child);
            }
        }
    }

    void ValidateDelimJoinChildren(duckdb::LogicalComparisonJoin& join) {
        auto& outer_child = *join.children[join.delim_flipped ? 1 : 0];
        ValidateOperator(outer_child);
        const auto scope = MakeScope(outer_child);
        TypeList types;
        for (const auto& column : join.duplicate_eliminated_columns) {
            ValidateScalarExpression(*column, scope);
            types.push_back(column->return_type);
        }
        std::swap(delim_types_, types);
        ValidateOperator(*join.children[join.delim_flipped ? 0 : 1]);
        std::swap(delim_types_, types);
    }

    /// Checks an operator that declares its columns against the source of their values.
    void ValidateSourceColumns(LogicalOperator& node) const {
        if (const auto* scan = dynamic_cast<LogicalRemoteScan*>(&node)) {
            ValidateScanColumns(*scan);
        } else if (const auto* operation = dynamic_cast<duckdb::LogicalSetOperation*>(&node)) {
            RequirePlan(operation->column_count == node.types.size(), "a set operation has a wrong number of columns");
            RequireSameLayouts(node.children[1]->types, node.types);
        } else if (node.type == LOGICAL_RECURSIVE_CTE) {
            RequirePlan(node.Cast<duckdb::LogicalRecursiveCTE>().column_count == node.types.size(),
                        "a recursive CTE has a wrong number of columns");
            RequireSameLayouts(node.children[1]->types, node.types);
        } else if (node.type == LOGICAL_CTE_REF) {
            const auto [outermost, end] = cte_types_.equal_range(node.Cast<duckdb::LogicalCTERef>().cte_index);
            RequirePlan(outermost != end, "a CTE is read outside its scope");
            RequireSameLayouts(std::prev(end)->second, node.types);
        } else if (node.type == LOGICAL_DELIM_GET) {
            RequireSameLayouts(delim_types_, node.types);
        } else if (node.type == LOGICAL_CHUNK_GET) {
            RequireSameLayouts(node.Cast<duckdb::LogicalColumnDataGet>().collection->Types(), node.types);
        }
    }

    size_t operator_count_ = 0;
    size_t join_depth_ = 0;
    std::multimap<duckdb::idx_t, TypeList> cte_types_;
    TypeList delim_types_;
};

}  // namespace

void ValidatePlan(LogicalOperator& plan) { PlanValidator().ValidateOperator(plan); }

}  // namespace splitplan
