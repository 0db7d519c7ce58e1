#include "staging/plan_normalization.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cross_product.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_delim_get.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>

#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "staging/aggregate_rewrites.hpp"
#include "staging/cardinality.hpp"
#include "staging/correlated_exists.hpp"
#include "staging/distinct_key_join.hpp"
#include "staging/join_predicates.hpp"

namespace splitplan::staging {
namespace {

using duckdb::idx_t;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr auto kMaterialize = duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;

bool IsCteReference(LogicalOperator& node, idx_t cte_index) {
    return node.type == LOGICAL_CTE_REF && node.Cast<duckdb::LogicalCTERef>().cte_index == cte_index;
}

OperatorPointer MakeCteReference(idx_t table_index, idx_t cte_index, const duckdb::vector<duckdb::LogicalType>& types) {
    return duckdb::make_uniq<duckdb::LogicalCTERef>(table_index, cte_index, types,
                                                    duckdb::vector<std::string>(types.size()), kMaterialize);
}

size_t GetDelimSide(LogicalOperator& delim_join) {
    return delim_join.Cast<duckdb::LogicalComparisonJoin>().delim_flipped ? kRightSide : kLeftSide;
}

/// Replaces the delim scans that belong to the nearest delim join above `plan`.
void ReplaceDelimScans(OperatorPointer& plan, idx_t cte_index) {
    if (plan->type == LOGICAL_DELIM_GET) {
        const auto& scan = plan->Cast<duckdb::LogicalDelimGet>();
        plan = MakeCteReference(scan.table_index, cte_index, scan.chunk_types);
    } else if (plan->type == LOGICAL_DELIM_JOIN) {
        ReplaceDelimScans(plan->children[GetDelimSide(*plan)], cte_index);
    } else {
        for (auto& child : plan->children) {
            ReplaceDelimScans(child, cte_index);
        }
    }
}

/// Returns true if `definition` is a small pipeline over at most one scan. Each copy then gets its own key filters.
bool IsCheapToRecompute(LogicalOperator& definition) {
    constexpr size_t kMaxOperatorCount = 16;
    constexpr size_t kMaxExpressionCount = 500;
    size_t operator_count = 0;
    size_t expression_count = 0;
    size_t scan_count = 0;
    const bool is_expensive = ContainsOperator(definition, [&](LogicalOperator& node) {
        scan_count += dynamic_cast<LogicalRemoteScan*>(&node) != nullptr ? 1 : 0;
        VisitExpressions(node, [&](duckdb::Expression&) { ++expression_count; });
        const bool is_pipelined = node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER ||
                                  node.type == LOGICAL_COMPARISON_JOIN || node.children.empty();
        return !is_pipelined || scan_count > 1 || ++operator_count > kMaxOperatorCount ||
               expression_count > kMaxExpressionCount;
    });
    return !is_expensive && IsDeterministic(definition);
}

/// `rewrite` must preserve the order of an operator's output columns, but can change their bindings.
void RewriteBottomUp(OperatorPointer& plan, const std::function<OperatorPointer(OperatorPointer)>& rewrite) {
    const size_t child_count = plan->type == LOGICAL_RECURSIVE_CTE ? 1 : plan->children.size();
    for (size_t index = 0; index < child_count; ++index) {
        const auto previous_bindings = plan->children[index]->GetColumnBindings();
        RewriteBottomUp(plan->children[index], rewrite);
        ReplaceBindings(*plan, previous_bindings, plan->children[index]->GetColumnBindings());
    }
    plan = rewrite(std::move(plan));
}

class Normalizer {
public:
    explicit Normalizer(StageBuilder& builder) : builder_(builder) {}

    OperatorPointer NormalizeOperator(OperatorPointer node) {
        switch (node->type) {
            case LOGICAL_DELIM_JOIN:
                return RewriteDelimJoin(std::move(node));
            case LOGICAL_MATERIALIZED_CTE:
                return DefineCte(node->Cast<duckdb::LogicalMaterializedCTE>().table_index, std::move(node->children[0]),
                                 std::move(node->children[1]));
            case LOGICAL_WINDOW:
                return RewriteWindow(std::move(node));
            default:
                return RewriteWithAggregates(builder_, std::move(node));
        }
    }

private:
    OperatorPointer DefineCte(idx_t cte_index, OperatorPointer definition, OperatorPointer body) {
        size_t reference_count = 0;
        bool has_recursion = false;
        VisitOperators(*body, [&](LogicalOperator& node) {
            reference_count += IsCteReference(node, cte_index) ? 1 : 0;
            has_recursion = has_recursion || node.type == LOGICAL_RECURSIVE_CTE;
        });
        if (reference_count == 0 || (reference_count == 1 && !has_recursion) || IsCheapToRecompute(*definition)) {
            ReplaceCteReferences(builder_.GetContext(), body, cte_index, *definition);
            return body;
        }
        const auto column_count = definition->GetColumnBindings().size();
        return duckdb::make_uniq<duckdb::LogicalMaterializedCTE>("cte", cte_index, column_count, std::move(definition),
                                                                 std::move(body), kMaterialize);
    }

    /// Defines one CTE for the outer rows and one for their distinct correlated columns.
    OperatorPointer RewriteDelimJoin(OperatorPointer plan) {
        auto& join = plan->Cast<duckdb::LogicalComparisonJoin>();
        const size_t side = GetDelimSide(join);
        const auto rows_index = builder_.AllocateTableIndex();
        const auto keys_index = builder_.AllocateTableIndex();
        auto rows = std::move(join.children[side]);
        rows->ResolveOperatorTypes();
        const auto make_reference_for = [&](LogicalOperator& consumer) {
            auto reference = MakeCteReference(builder_.AllocateTableIndex(), rows_index, rows->types);
            ReplaceBindings(consumer, rows->GetColumnBindings(), reference->GetColumnBindings());
            return reference;
        };
        const auto group_index = builder_.AllocateTableIndex();
        auto keys = MakeGrouping(group_index, builder_.AllocateTableIndex(),
                                 std::exchange(join.duplicate_eliminated_columns, {}));
        keys->children.push_back(make_reference_for(*keys));
        join.children[side] = make_reference_for(join);
        join.type = LOGICAL_COMPARISON_JOIN;
        join.delim_flipped = false;
        ReplaceDelimScans(join.children[1 - side], keys_index);
        return DefineCte(rows_index, std::move(rows), DefineCte(keys_index, std::move(keys), std::move(plan)));
    }

    /// Computes aggregates over whole partitions in a separate scan, so that the rows need no exchange and no sort.
    OperatorPointer RewriteWindow(OperatorPointer window) {
        auto& rows = window->children[0];
        auto totals = IsDistributed(*rows) && IsCheapToRecompute(*rows) ? MakeWindowTotals(builder_, *window) : nullptr;
        if (!totals) {
            return window;
        }
        constexpr double kMinRowsPerPartition = 4;
        const auto& keys = totals->Cast<duckdb::LogicalAggregate>().groups;
        if (!keys.empty() &&
            EstimateGroupCount(builder_, *rows, keys) * kMinRowsPerPartition > EstimateRowCount(builder_, *rows)) {
            return window;
        }
        totals->children.push_back(CopyPlan(builder_.GetContext(), *rows));
        if (keys.empty()) {
            return duckdb::LogicalCrossProduct::Create(std::move(rows), std::move(totals));
        }
        // Every row has a match. An outer join implies no key filter, which would remove nothing.
        auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::LEFT);
        auto columns = MakeOutputReferences(*totals);
        for (size_t index = 0; index < columns.size(); ++index) {
            if (index < keys.size()) {
                join->conditions.push_back(MakeJoinCondition(duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                             keys[index]->Copy(), std::move(columns[index])));
            } else {
                join->right_projection_map.push_back(index);
            }
        }
        join->AddChild(std::move(rows));
        join->AddChild(std::move(totals));
        return join;
    }

    StageBuilder& builder_;
};

}  // namespace

void DecorrelateExists(StageBuilder& builder, OperatorPointer& plan) {
    RewriteBottomUp(plan, std::bind_front(RewriteCorrelatedExists, std::cref(builder)));
}

void NormalizeJoinPredicates(StageBuilder& builder, OperatorPointer& plan) {
    RewriteBottomUp(plan, NormalizeJoinPredicate);
    RewriteBottomUp(plan, std::bind_front(AddDifferenceBounds, std::ref(builder.GetContext())));
}

void BoundPrefixJoins(StageBuilder& builder, OperatorPointer& plan) {
    RewriteBottomUp(plan, std::bind_front(AddPrefixBounds, std::ref(builder.GetContext())));
}

void NormalizeOperators(StageBuilder& builder, OperatorPointer& plan) {
    RewriteBottomUp(plan, std::bind_front(&Normalizer::NormalizeOperator, Normalizer(builder)));
}

void JoinDistinctKeys(StageBuilder& builder, OperatorPointer& plan) {
    RewriteBottomUp(plan, std::bind_front(RewriteJoinToDistinctKeys, std::ref(builder)));
}

void ReplaceCteReferences(duckdb::ClientContext& context, OperatorPointer& plan, idx_t cte_index,
                          LogicalOperator& definition) {
    if (!IsCteReference(*plan, cte_index)) {
        for (auto& child : plan->children) {
            ReplaceCteReferences(context, child, cte_index, definition);
        }
        return;
    }
    auto copy = CopyPlan(context, definition);
    if (auto* leaf = dynamic_cast<LogicalLeaf*>(copy.get())) {
        leaf->bindings = plan->GetColumnBindings();
        plan = std::move(copy);
        return;
    }
    // The projection also hides the copy's table indexes, which other copies share.
    auto references = MakeOutputReferences(*copy);
    plan = MakeProjection(plan->Cast<duckdb::LogicalCTERef>().table_index, std::move(references), std::move(copy));
}

}  // namespace splitplan::staging
