#include "placement/download_reduction.hpp"

#include <duckdb/function/cast_rules.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <map>

#include "placement/column_origins.hpp"
#include "placement/enum_labels.hpp"
#include "placement/site_assignment.hpp"
#include "placement/subtree_copies.hpp"
#include "plan/column_references.hpp"
#include "plan/deferred_errors.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::JoinType;
using duckdb::LogicalOperator;
using Join = duckdb::LogicalComparisonJoin;
using enum duckdb::LogicalOperatorType;

/// The operands of a join's conditions on the reduced side, by condition index.
using Keys = std::map<size_t, ExpressionPointer>;

struct Download {
    OperatorPointer* rows;
    Keys keys;
};

/// Like InlineDefinitions, but returns nullptr if the result grows past a node limit. Each projection can multiply its
/// size.
ExpressionPointer InlineWithinLimit(const Expression& expression, const ExpressionList& definitions) {
    constexpr size_t kMaxNodeCount = 256;
    const auto count_nodes = [](Expression& root) {
        size_t node_count = 0;
        ForEachSubexpression(root, [&](Expression&) { ++node_count; });
        return node_count;
    };
    auto result = InlineDefinitions(expression, definitions);
    return count_nodes(*result) <= std::max(kMaxNodeCount, count_nodes(*expression.Copy())) ? std::move(result)
                                                                                            : nullptr;
}

/// Returns true if one of the output `columns` of `node` can depend on a column that is uploaded to `site`.
bool CanReadUpload(const SiteAssignment& sites, const Site& site, LogicalOperator& node, const BindingList& columns) {
    if (sites.GetSite(node) != site) {
        return true;
    }
    duckdb::column_binding_set_t unresolved_columns;
    for (const auto& column : columns) {
        const auto sources = node.type == LOGICAL_PROJECTION ? ListReferences(*node.expressions[column.column_index])
                                                             : BindingList{column};
        unresolved_columns.insert(sources.begin(), sources.end());
    }
    for (auto& child : node.children) {
        BindingList child_columns;
        for (const auto& column : child->GetColumnBindings()) {
            if (unresolved_columns.erase(column) > 0) {
                child_columns.push_back(column);
            }
        }
        if (!child_columns.empty() && CanReadUpload(sites, site, *child, child_columns)) {
            return true;
        }
    }
    return !unresolved_columns.empty() && ContainsOperator(node, [&](LogicalOperator& input) {
        return sites.GetSite(input) != site || input.type == LOGICAL_CTE_REF || input.type == LOGICAL_DELIM_GET;
    });
}

/// Returns true if `key` has one value in each group of rows with equal `groups`.
bool IsConstantInGroups(const Expression& key, const ExpressionList& groups) {
    BindingList columns;
    for (const auto& group : groups) {
        if (const auto column = GetReferencedBinding(*group); column && HasBinaryEquality(group->return_type)) {
            columns.push_back(*column);
        }
    }
    return ReadsOnly(key, columns) || ContainsIdentical(groups, key);
}

/// Rewrites `key` to read `child`. Returns nullptr unless dropping the child's rows with some value of the key affects
/// only the output rows of `node` with that value.
ExpressionPointer TranslateKey(const Expression& key, LogicalOperator& node, size_t child_index) {
    auto& child = *node.children[child_index];
    bool is_valid = ReadsOnly(key, child.GetColumnBindings());
    switch (node.type) {
        case LOGICAL_PROJECTION:
            return InlineWithinLimit(key, node.expressions);
        case LOGICAL_UNION: {
            const auto columns = MakeOutputReferences(child);
            auto result = InlineDefinitions(key, columns);
            is_valid = node.Cast<duckdb::LogicalSetOperation>().setop_all || IsConstantInGroups(*result, columns);
            return is_valid ? std::move(result) : nullptr;
        }
        case LOGICAL_AGGREGATE_AND_GROUP_BY: {
            const auto& aggregate = node.Cast<duckdb::LogicalAggregate>();
            auto groups = MakeOutputReferences(node);
            groups.resize(aggregate.groups.size());
            is_valid = aggregate.grouping_sets.size() <= 1 && !groups.empty() && IsConstantInGroups(key, groups);
            return is_valid ? InlineWithinLimit(key, aggregate.groups) : nullptr;
        }
        case LOGICAL_DISTINCT:
            is_valid &= IsConstantInGroups(key, node.Cast<duckdb::LogicalDistinct>().distinct_targets);
            break;
        case LOGICAL_WINDOW:
            for (const auto& window : node.expressions) {
                is_valid &= IsConstantInGroups(key, window->Cast<duckdb::BoundWindowExpression>().partitions);
            }
            break;
        case LOGICAL_DELIM_JOIN:
            is_valid &= !IsDelimReaderChild(node, child);
            [[fallthrough]];
        case LOGICAL_COMPARISON_JOIN:
        case LOGICAL_ANY_JOIN:
        case LOGICAL_CROSS_PRODUCT:
            is_valid &= !PreservesUnmatchedRows(GetJoinType(node), 1 - child_index);
            break;
        default:
            is_valid &= node.type == LOGICAL_FILTER || node.type == LOGICAL_ORDER_BY || node.type == LOGICAL_UNNEST ||
                        node.type == LOGICAL_MATERIALIZED_CTE;
    }
    return is_valid ? key.Copy() : nullptr;
}

/// Returns true if `key` is a column or a widening cast of an integer column.
bool IsInfallible(const Expression& key) {
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&key);
    if (cast == nullptr) {
        return GetReferencedBinding(key).has_value();
    }
    const auto& source_type = cast->child->return_type;
    return source_type.IsIntegral() && key.return_type.IsIntegral() &&
           duckdb::CastRules::ImplicitCast(source_type, key.return_type) >= 0 && IsInfallible(*cast->child);
}

bool IsPortable(duckdb::ClientContext& context, Expression& key) {
    return !IsVolatile(key) && !FindClientOnlyFunction(context, key);
}

/// Returns the downloads in `node` that a restriction of `keys` can reach, lower ones first.
std::vector<Download> FindDownloads(duckdb::ClientContext& context, const SiteAssignment& sites, OperatorPointer& node,
                                    Keys keys, bool has_local_consumer = false) {
    std::vector<Download> downloads;
    if (keys.empty()) {
        return downloads;
    }
    const bool is_remote = !sites.GetSite(*node).empty();
    for (size_t child_index = 0; child_index < node->children.size(); ++child_index) {
        Keys child_keys;
        for (const auto& [index, key] : keys) {
            if (auto child_key = TranslateKey(*key, *node, child_index); child_key && IsPortable(context, *child_key)) {
                child_keys[index] = std::move(child_key);
            }
        }
        std::ranges::move(FindDownloads(context, sites, node->children[child_index], std::move(child_keys), !is_remote),
                          std::back_inserter(downloads));
    }
    if (has_local_consumer && is_remote) {
        downloads.push_back({.rows = &node, .keys = std::move(keys)});
    }
    return downloads;
}

/// Returns true for an inner or left lateral join, flipped or not, that a client function keeps on the client.
bool IsClientLateralJoin(duckdb::ClientContext& context, LogicalOperator& node) {
    if (node.type != LOGICAL_DELIM_JOIN) {
        return false;
    }
    const auto type = GetJoinType(node);
    return (type == JoinType::INNER || type == JoinType::LEFT || type == JoinType::RIGHT) &&
           CallsClientFunction(context, node);
}

bool IsAboveClientLateral(duckdb::ClientContext& context, LogicalOperator& node, bool has_label_constants) {
    return node.type == LOGICAL_FILTER && ContainsOperator(node, [&](LogicalOperator& input) {
               return IsLateralCall(input) || (!has_label_constants && IsClientLateralJoin(context, input));
           });
}

/// Returns the downloads in the input of `filter`, each with the predicates that can be repeated below it.
std::vector<Download> FindFilteredDownloads(duckdb::ClientContext& context, LogicalOperator& plan,
                                            LogicalOperator& filter) {
    Keys predicates;
    for (size_t index = 0; index < filter.expressions.size(); ++index) {
        if (auto& predicate = *filter.expressions[index]; IsPortable(context, predicate) && !predicate.IsVolatile()) {
            predicates[index] = predicate.Copy();
        }
    }
    const SiteAssignment sites(context, plan);
    const ColumnOrigins origins(plan);
    auto downloads = FindDownloads(context, sites, filter.children[0], std::move(predicates));
    const bool has_lateral_call = ContainsOperator(filter, IsLateralCall);
    for (auto& download : downloads) {
        auto& rows = **download.rows;
        // A copy could upload the values of a column for which ids suffice otherwise. The origin of a client function's
        // result, or of another warehouse's column, is remote.
        std::erase_if(download.keys, [&](const auto& key) {
            return origins.GetOrigin(*key.second).is_local ||
                   (!has_lateral_call &&
                    (!IsSafeToPushDown(*key.second) ||
                     CanReadUpload(sites, sites.GetSite(rows), rows, ListReferences(*key.second))));
        });
    }
    return downloads;
}

/// Repeats the predicates of `filter` below the downloads in its input. DuckDB pushes none into a lateral join.
void RepeatPredicates(duckdb::ClientContext& context, LogicalOperator& plan, LogicalOperator& filter) {
    for (auto& [rows, keys] : FindFilteredDownloads(context, plan, filter)) {
        if (keys.empty()) {
            continue;
        }
        auto copy = duckdb::make_uniq<duckdb::LogicalFilter>();
        for (auto& [index, predicate] : keys) {
            // It can fail on a row for which the lateral function yields nothing.
            copy->expressions.push_back(NeedsTry(*predicate) ? MakeTrueOrFailedTest(*predicate) : std::move(predicate));
        }
        copy->AddChild(std::move(*rows));
        *rows = std::move(copy);
    }
}

/// Reduces one side of one join.
class JoinReducer {
public:
    JoinReducer(duckdb::Binder& binder, LogicalOperator& plan, Join& join, size_t side)
        : binder_(binder), plan_(plan), join_(join), side_(side), sites_(binder.context, plan) {}

    std::vector<Download> FindReducibleDownloads() {
        auto downloads = FindDownloads(binder_.context, sites_, join_.children[side_], ListKeys());
        auto& other_side = join_.children[1 - side_];
        // A copy of a download would add to the transfer.
        if (downloads.empty() || sites_.ContainsDownload(*other_side) ||
            !SubtreeCopier::CanCopy(*other_side, downloads.size())) {
            return {};
        }
        return downloads;
    }

    /// `scope` contains the join.
    void ReduceSide(OperatorPointer& scope) {
        auto downloads = FindReducibleDownloads();
        if (downloads.empty()) {
            return;
        }
        SubtreeCopier copier(binder_, plan_, join_.children[1 - side_]);
        for (auto& download : downloads) {
            AddSemiJoin(download, copier.MakeCopy());
        }
        copier.DefineLocalCtes(scope);
    }

private:
    [[nodiscard]] Keys ListKeys() const {
        const auto key_conditions = GetKeyConditions(join_);
        Keys keys;
        const auto origins = ContainsOperator(*join_.children[side_], IsLateralCall)
                                 ? std::optional(ColumnOrigins(plan_))
                                 : std::nullopt;
        for (size_t index = 0; index < join_.conditions.size(); ++index) {
            auto& condition = join_.conditions[index];
            // As in RepeatPredicates, a copy could upload the values of a local column.
            if (origins && origins->GetOrigin(*GetOperand(condition, side_)).is_local) {
                continue;
            }
            if ((IsMembershipTest(join_) || std::ranges::count(key_conditions, &condition) > 0) &&
                IsPortable(binder_.context, *GetOperand(condition, 1 - side_))) {
                keys[index] = GetOperand(condition, side_)->Copy();
            }
        }
        return keys;
    }

    void AddSemiJoin(Download& download, OperatorPointer other_rows) {
        // `x IN (rows)` also depends on the rows with a NULL key and, if x is NULL, on whether there are any rows.
        const bool keeps_unknown = IsMembershipTest(join_);
        auto semi_join = duckdb::make_uniq<Join>(keeps_unknown ? JoinType::MARK : JoinType::SEMI);
        for (auto& [index, key] : download.keys) {
            auto& condition = join_.conditions[index];
            // The key can fail on a row that a client predicate drops.
            semi_join->conditions.push_back(MakeJoinCondition(
                condition.comparison, IsInfallible(*key) ? std::move(key) : MakeTry(std::move(key)),
                SubstituteColumns(*GetOperand(condition, 1 - side_), join_.children[1 - side_]->GetColumnBindings(),
                                  MakeOutputReferences(*other_rows))));
        }
        const auto mark_index = semi_join->mark_index = binder_.GenerateTableIndex();
        auto& rows = *download.rows;
        semi_join->AddChild(std::move(rows));
        semi_join->AddChild(std::move(other_rows));
        rows = std::move(semi_join);
        if (keeps_unknown) {
            auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(
                MakeComparison(duckdb::ExpressionType::COMPARE_DISTINCT_FROM,
                               MakeColumnReference(duckdb::LogicalTypeId::BOOLEAN, {mark_index, 0}),
                               MakeConstant(duckdb::Value::BOOLEAN(false))));
            filter->projection_map =
                MakeProjectionMap(rows->GetColumnBindings(), rows->children[0]->GetColumnBindings());
            filter->AddChild(std::move(rows));
            rows = std::move(filter);
        }
    }

    duckdb::Binder& binder_;
    LogicalOperator& plan_;
    Join& join_;
    size_t side_;
    SiteAssignment sites_;
};

}  // namespace

bool IsLateralCall(const LogicalOperator& node) { return node.type == LOGICAL_GET && !node.children.empty(); }

bool CallsClientFunction(duckdb::ClientContext& context, LogicalOperator& plan) {
    return ContainsOperator(plan, [&](LogicalOperator& node) {
        return IsLateralCall(node) ||
               HasExpression(node, [&](auto& root) { return FindClientOnlyFunction(context, root).has_value(); });
    });
}

bool NeedsTry(Expression& predicate) {
    // DuckDB's CanThrow misses some casts and functions, such as substr.
    bool needs_try = false;
    ForEachSubexpression(predicate, [&](Expression& node) {
        needs_try |= node.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION ||
                     (node.type == duckdb::ExpressionType::OPERATOR_CAST && !IsInfallible(node));
    });
    return needs_try;
}

bool IsSafeToPushDown(const Expression& predicate) {
    // FindFallibleFunction skips a TRY only at the root, and the root of `test` is a comparison.
    const auto test = MakeTrueOrFailedTest(predicate);
    bool has_enum = false;
    ForEachSubexpression(*test, [&](Expression& node) { has_enum |= ContainsEnum(node.return_type); });
    return !has_enum && !FindFallibleFunction(*test);
}

void ReduceDownloads(duckdb::Binder& binder, OperatorPointer& plan, bool has_label_constants) {
    for (auto* subtree : ListSubtrees(plan)) {
        if (IsAboveClientLateral(binder.context, **subtree, has_label_constants)) {
            RepeatPredicates(binder.context, *plan, **subtree);
        }
        auto* join = dynamic_cast<Join*>(subtree->get());
        for (size_t side = 0; join != nullptr && side < 2; ++side) {
            if (!PreservesUnmatchedRows(join->join_type, side)) {
                JoinReducer(binder, *plan, *join, side).ReduceSide(*subtree);
            }
        }
    }
}

std::vector<const LogicalOperator*> ListReducedDownloads(duckdb::Binder& binder, LogicalOperator& plan,
                                                         const SiteAssignment& sites, LogicalOperator& node,
                                                         size_t child_index, bool has_label_constants) {
    auto* join = dynamic_cast<Join*>(&node);
    std::vector<Download> downloads;
    if (IsAboveClientLateral(binder.context, node, has_label_constants)) {
        downloads = FindFilteredDownloads(binder.context, plan, node);
    } else if (join != nullptr && !join->predicate && !PreservesUnmatchedRows(join->join_type, child_index) &&
               sites.ContainsDownload(node)) {
        downloads = JoinReducer(binder, plan, *join, child_index).FindReducibleDownloads();
    }
    std::vector<const LogicalOperator*> reduced_downloads;
    for (const auto& [rows, keys] : downloads) {
        if (keys.size() == (join != nullptr ? join->conditions.size() : node.expressions.size())) {
            reduced_downloads.push_back(rows->get());
        }
    }
    return reduced_downloads;
}

}  // namespace splitplan
