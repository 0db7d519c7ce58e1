#include "extension/csv_fallback/empty_joins.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/join_order/relation_statistics_helper.hpp>
#include <duckdb/parser/statement/logical_plan_statement.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <filesystem>

#include "extension/catalog/schema_validation.hpp"
#include "extension/catalog/statement_pins.hpp"
#include "extension/client/remote_session.hpp"
#include "extension/nested_query.hpp"
#include "planner/determinism.hpp"
#include "planner/placement/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

constexpr double kSelectivity = duckdb::RelationStatisticsHelper::DEFAULT_SELECTIVITY;

bool IsOuterJoin(const LogicalOperator& node) {
    const auto* join = dynamic_cast<const duckdb::LogicalJoin*>(&node);
    return join != nullptr && node.type != LOGICAL_DELIM_JOIN && node.type != LOGICAL_ASOF_JOIN &&
           join->join_type != JoinType::INNER && join->join_type != JoinType::SEMI;
}

/// Moves operators out of a plan into a probe, which returns the index of each probed side that has a row.
class ProbeBuilder {
public:
    ProbeBuilder(duckdb::ClientContext& context, LogicalOperator& plan, const std::set<const LogicalOperator*>& joins,
                 const std::set<std::string>& excluded_csv_paths)
        : context_(context),
          all_joins_(ListOuterJoins(plan)),
          joins_(joins),
          excluded_csv_paths_(excluded_csv_paths),
          table_indexes_(plan) {}

    /// Returns nullptr if `node` has no side to probe.
    OperatorPointer ExtractProbe(OperatorPointer& node) {
        if (node->type == LOGICAL_RECURSIVE_CTE || node->type == LOGICAL_DELIM_JOIN) {
            return ExtractProbe(node->children[0]);  // The second child depends on the first.
        }
        if (node->type == LOGICAL_MATERIALIZED_CTE) {
            cte_row_counts_[node->Cast<duckdb::LogicalCTE>().table_index] = EstimateRowCount(*node->children[0]);
            return ExtractCteProbe(node);
        }
        has_filter_above_ |= node->type == LOGICAL_FILTER;
        const auto build_index = FindBuildSide(*node);
        OperatorPointer probe;
        for (size_t index = 0; index < node->children.size(); ++index) {
            auto& child = node->children[index];
            auto part = index == build_index && CanProbe(*child) ? BuildSideProbe(*node, std::move(child))
                                                                 : ExtractProbe(child);
            if (probe && part) {
                probe = duckdb::make_uniq<duckdb::LogicalSetOperation>(
                    table_indexes_.AllocateIndex(), 1, std::move(probe), std::move(part), LOGICAL_UNION, true);
            } else if (part) {
                probe = std::move(part);
            }
        }
        return probe;
    }

    std::map<uint64_t, size_t> join_indexes_by_side;

private:
    OperatorPointer ExtractCteProbe(OperatorPointer& node) {
        if (!CanProbe(*node->children[0])) {
            auto probe = ExtractProbe(node->children[1]);
            return probe ? std::move(probe) : ExtractProbe(node->children[0]);
        }
        available_cte_indexes_.insert(node->Cast<duckdb::LogicalCTE>().table_index);
        node->children[1] = ExtractProbe(node->children[1]);
        return node->children[1] ? std::move(node) : ExtractProbe(node->children[0]);
    }

    /// DuckDB builds the hash table on the side that it estimates to be smaller, and evaluates all keys of that side.
    std::optional<size_t> FindBuildSide(LogicalOperator& node) {
        if (!joins_.contains(&node)) {
            return std::nullopt;
        }
        const JoinType type = node.Cast<duckdb::LogicalJoin>().join_type;
        const size_t other_index = type == JoinType::RIGHT ? 0 : 1;
        if (type == JoinType::MARK || type == JoinType::SINGLE || node.type == LOGICAL_ANY_JOIN) {
            return other_index;
        }
        // A filter above the join can be pushed into the preserved side.
        const double preserved_row_count =
            EstimateRowCount(*node.children[1 - other_index]) * (has_filter_above_ ? kSelectivity : 1);
        return preserved_row_count < EstimateRowCount(*node.children[other_index]) ? 1 - other_index : other_index;
    }

    /// Approximates the estimate of DuckDB's optimizer, which has not run yet.
    double EstimateRowCount(LogicalOperator& node) {
        if (const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
            return cte_row_counts_[reader->cte_index];
        }
        if (node.type == LOGICAL_GET || node.children.empty()) {
            return static_cast<double>(node.EstimateCardinality(context_));
        }
        double row_count = 0;
        for (const auto& child : node.children) {
            row_count = std::max(row_count, EstimateRowCount(*child));
            if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node); cte && child == node.children[0]) {
                cte_row_counts_[cte->table_index] = std::exchange(row_count, 0);
            }
        }
        if (const auto* limit = dynamic_cast<duckdb::LogicalLimit*>(&node);
            limit != nullptr && limit->limit_val.Type() == duckdb::LimitNodeType::CONSTANT_VALUE) {
            return std::min(row_count, static_cast<double>(limit->limit_val.GetConstantValue()));
        }
        if (node.type != LOGICAL_FILTER) {
            return row_count;
        }
        const auto is_false = [&](const ExpressionPointer& condition) {
            duckdb::Value value;
            return condition->IsFoldable() &&
                   duckdb::ExpressionExecutor::TryEvaluateScalar(context_, *condition, value) &&
                   (value.IsNull() || !value.GetValue<bool>());
        };
        return std::ranges::any_of(node.expressions, is_false) ? 0 : row_count * kSelectivity;
    }

    bool CanProbe(LogicalOperator& plan) const {
        auto cte_indexes = available_cte_indexes_;
        return !ContainsOperator(plan, [&](LogicalOperator& node) {
            if (const auto* cte = dynamic_cast<duckdb::LogicalCTE*>(&node)) {
                cte_indexes.insert(cte->table_index);
            }
            const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node);
            return HasVolatileExpression(node) || node.type == LOGICAL_SAMPLE ||
                   (reader != nullptr && !cte_indexes.contains(reader->cte_index)) ||
                   (node.type == LOGICAL_GET && !IsRepeatableScan(node.Cast<duckdb::LogicalGet>()));
        });
    }

    bool IsRepeatableScan(duckdb::LogicalGet& get) const {
        static const std::set<std::string> kFunctionNames = {"generate_series", "pandas_scan",  "parquet_scan",
                                                             "range",           "read_parquet", "unnest"};
        const std::string& name = get.function.name;
        if (name.starts_with("read_csv") && !get.parameters.empty()) {
            const std::string path = get.parameters[0].ToString();
            std::error_code error;
            return !excluded_csv_paths_.contains(path) && std::filesystem::is_regular_file(path, error);
        }
        // The probe's connection does not see the uncommitted rows of this one.
        return FindRemoteTable(get) != nullptr || kFunctionNames.contains(name) ||
               (name == "seq_scan" && context_.transaction.IsAutoCommit());
    }

    OperatorPointer BuildSideProbe(const LogicalOperator& join, OperatorPointer side) {
        const uint64_t side_index = join_indexes_by_side.size();
        join_indexes_by_side[side_index] = std::ranges::find(all_joins_, &join) - all_joins_.begin();
        auto limit =
            duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode::ConstantValue(1), duckdb::BoundLimitNode());
        limit->children.push_back(std::move(side));
        return MakeProjection(table_indexes_.AllocateIndex(),
                              MakeExpressionList(MakeConstant(duckdb::Value::UBIGINT(side_index))), std::move(limit));
    }

    duckdb::ClientContext& context_;
    std::vector<const LogicalOperator*> all_joins_;
    const std::set<const LogicalOperator*>& joins_;
    const std::set<std::string>& excluded_csv_paths_;
    TableIndexAllocator table_indexes_;
    std::set<uint64_t> available_cte_indexes_;
    std::map<uint64_t, double> cte_row_counts_;
    bool has_filter_above_ = false;  ///< Also set by a filter in an earlier branch.
};

}  // namespace

std::vector<const LogicalOperator*> ListOuterJoins(LogicalOperator& plan) {
    std::vector<const LogicalOperator*> joins;
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (IsOuterJoin(node)) {
            joins.push_back(&node);
        }
    });
    return joins;
}

std::set<size_t> FindEmptyJoins(duckdb::ClientContext& context, OperatorPointer& plan,
                                const std::set<const LogicalOperator*>& joins,
                                const std::set<std::string>& excluded_csv_paths) {
    ProbeBuilder builder(context, *plan, joins, excluded_csv_paths);
    auto probe = builder.ExtractProbe(plan);
    if (!probe) {
        return {};
    }
    probe->ResolveOperatorTypes();
    PinOpenWarehouses(context);
    duckdb::Connection connection(*context.db);
    connection.BeginTransaction();
    StatementPins::Get(*connection.context)->CopyPins(*StatementPins::Get(context));
    duckdb::unique_ptr<duckdb::ColumnDataCollection> rows;
    try {
        rows = RunNestedQuery(context, connection, duckdb::make_uniq<duckdb::LogicalPlanStatement>(std::move(probe)));
    } catch (const std::exception&) {
        CheckInterrupt(context.interrupted);
        return {};  // The statement reports its own error.
    }
    for (const auto& row : rows->Rows()) {
        builder.join_indexes_by_side.erase(row.GetValue(0).GetValue<uint64_t>());
    }
    std::set<size_t> join_indexes;
    for (const auto& [side_index, join_index] : builder.join_indexes_by_side) {
        join_indexes.insert(join_index);
    }
    return join_indexes;
}

}  // namespace splitplan
