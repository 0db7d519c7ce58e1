#include "duckdb_compat/late_projections.hpp"

#include <duckdb/main/settings.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>

#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/join_terms.hpp"
#include "plan/portability.hpp"
#include "plan/remote_table.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Inlining can multiply the size of a sort key with each projection.
constexpr size_t kMaxKeyNodeCount = 256;

bool IsFilteredRemoteScan(LogicalOperator& node) {
    return node.type == LOGICAL_FILTER || node.type == LOGICAL_PROJECTION ? IsFilteredRemoteScan(*node.children[0])
                                                                          : FindRemoteTable(node) != nullptr;
}

/// Returns true if a column of `projections`, listed from the top, can fail although no key of `top_n` reads it.
bool HasFallibleOutput(duckdb::LogicalTopN& top_n, const std::vector<LogicalOperator*>& projections) {
    BindingList key_columns;
    for (const auto& order : top_n.orders) {
        std::ranges::copy(ListReferences(*order.expression), std::back_inserter(key_columns));
    }
    for (LogicalOperator* projection : projections) {
        for (const auto& column : projection->GetColumnBindings()) {
            auto& expression = *projection->expressions[column.column_index];
            if (FindBinding(key_columns, column)) {
                std::ranges::copy(ListReferences(expression), std::back_inserter(key_columns));
            } else if (CanFail(expression)) {
                return true;
            }
        }
    }
    return false;
}

/// Returns `key` as an expression over the input of `projections`, or nullptr if that is too large.
ExpressionPointer InlineKey(const duckdb::Expression& key, const std::vector<LogicalOperator*>& projections) {
    auto result = key.Copy();
    for (const LogicalOperator* projection : projections) {
        result = InlineDefinitions(*result, projection->expressions);
        size_t node_count = 0;
        ForEachSubexpression(*result, [&](duckdb::Expression&) { ++node_count; });
        if (node_count > kMaxKeyNodeCount) {
            return nullptr;
        }
    }
    return result;
}

void DeferProjections(duckdb::ClientContext& context, OperatorPointer& node) {
    auto& top_n = node->Cast<duckdb::LogicalTopN>();
    std::vector<LogicalOperator*> projections;
    for (auto* child = top_n.children[0].get(); child->type == LOGICAL_PROJECTION; child = child->children[0].get()) {
        // PullUpClientFunctions moves a client-only function, and leaves the other columns in the cluster.
        if (FindLocalReason(context, *child) || HasExpression(*child, IsVolatile)) {
            return;
        }
        projections.push_back(child);
    }
    if (!HasFallibleOutput(top_n, projections)) {
        return;
    }
    ExpressionList keys;
    for (const auto& order : top_n.orders) {
        if (!keys.emplace_back(InlineKey(*order.expression, projections))) {
            return;
        }
    }
    for (size_t index = 0; index < keys.size(); ++index) {
        top_n.orders[index].expression = std::move(keys[index]);
    }
    auto& input = projections.back()->children[0];
    auto result = std::exchange(top_n.children[0], std::move(input));
    for (LogicalOperator* projection : projections) {
        projection->SetEstimatedCardinality(top_n.limit);
    }
    input = std::exchange(node, std::move(result));
}

}  // namespace

void DeferFallibleProjections(const PassContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        DeferFallibleProjections(context, child);
    }
    if (plan->type == LOGICAL_TOP_N && IsFilteredRemoteScan(*plan->children[0]) &&
        plan->Cast<duckdb::LogicalTopN>().limit <=
            duckdb::DBConfig::GetSetting<duckdb::LateMaterializationMaxRowsSetting>(context.client)) {
        DeferProjections(context.client, plan);
    }
}

}  // namespace splitplan
