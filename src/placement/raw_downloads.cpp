#include "placement/raw_downloads.hpp"

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/execution/operator/aggregate/physical_streaming_window.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_merge_into.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "placement/download_reduction.hpp"
#include "plan/column_references.hpp"
#include "plan/join_properties.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

bool IsUnionAll(const LogicalOperator& node) {
    return node.type == LOGICAL_UNION && node.Cast<duckdb::LogicalSetOperation>().setop_all;
}

/// Returns true if `node` only tests for the existence of rows in its child `child_index`.
bool IsOnlyTested(LogicalOperator& node, size_t child_index) {
    if (node.type == LOGICAL_EXCEPT || node.type == LOGICAL_INTERSECT) {
        return child_index == 1;
    }
    const auto type = IsJoin(node) || node.type == LOGICAL_DELIM_JOIN ? GetJoinType(node) : JoinType::INNER;
    return child_index == 0 ? type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI
                            : type == JoinType::SEMI || type == JoinType::ANTI || type == JoinType::MARK;
}

/// DuckDB rewrites a long IN list to a mark join with its constants.
bool IsInListMark(LogicalOperator& filter, const duckdb::Expression& predicate) {
    const auto binding = GetReferencedBinding(predicate);
    return binding && ContainsOperator(filter, [&](LogicalOperator& node) {
               const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node);
               return join != nullptr && join->join_type == JoinType::MARK &&
                      join->mark_index == binding->table_index &&
                      ContainsOperator(*node.children[1],
                                       [](LogicalOperator& input) { return input.type == LOGICAL_CHUNK_GET; });
           });
}

bool IsSelectivePredicate(LogicalOperator& node, const ExpressionPointer& predicate) {
    using enum duckdb::ExpressionType;
    switch (predicate->type) {
        case COMPARE_EQUAL:
        case COMPARE_IN:
        case COMPARE_NOT_DISTINCT_FROM:
            return true;
        case CONJUNCTION_OR:  // DuckDB's form of a short IN list.
            return std::ranges::all_of(predicate->Cast<duckdb::BoundConjunctionExpression>().children,
                                       [](const auto& term) { return term->type == COMPARE_EQUAL; });
        case BOUND_COLUMN_REF:
            return IsInListMark(node, *predicate);
        default:
            return false;
    }
}

/// Returns true if `node` is a filter whose selective predicates have no constant operand, as `clean(note) = note`.
/// Their form does not tell how many rows they keep.
bool HasUnknownSelectivity(LogicalOperator& node) {
    return node.type == LOGICAL_FILTER && std::ranges::all_of(node.expressions, [&](const auto& predicate) {
               const auto* comparison = dynamic_cast<const duckdb::BoundComparisonExpression*>(predicate.get());
               return !IsSelectivePredicate(node, predicate) ||
                      (comparison != nullptr && !comparison->left->IsFoldable() && !comparison->right->IsFoldable());
           });
}

/// Returns true for `column IS NOT NULL`, which the binder adds to an UNPIVOT, and for `column <> ''`.
bool IsMissingValueTest(const duckdb::Expression& predicate) {
    if (predicate.type == duckdb::ExpressionType::OPERATOR_IS_NOT_NULL) {
        return GetReferencedBinding(*predicate.Cast<duckdb::BoundOperatorExpression>().children[0]).has_value();
    }
    if (predicate.type != duckdb::ExpressionType::COMPARE_NOTEQUAL) {
        return false;
    }
    const auto& comparison = predicate.Cast<duckdb::BoundComparisonExpression>();
    return GetReferencedBinding(*comparison.left) &&
           comparison.right->Equals(duckdb::BoundConstantExpression(duckdb::Value("")));
}

/// Returns true if `node` is a filter that can discard rows with a value. One with constant predicates only selects
/// columns.
bool IsValueFilter(LogicalOperator& node) {
    return node.type == LOGICAL_FILTER && std::ranges::any_of(node.expressions, [](const auto& predicate) {
               return !predicate->IsFoldable() && !IsMissingValueTest(*predicate);
           });
}

bool ExpandsRows(LogicalOperator& node) {
    return node.type == LOGICAL_UNNEST || (node.type == LOGICAL_GET && !node.children.empty());
}

bool IsDistinctOn(const LogicalOperator& node) {
    return node.type == LOGICAL_DISTINCT &&
           node.Cast<duckdb::LogicalDistinct>().distinct_type == duckdb::DistinctType::DISTINCT_ON;
}

/// Returns true if `node` is a DISTINCT ON of the subquery `excluded`, the binder's name for the source of an upsert.
/// The alias of a target is the text of its select item.
bool DeduplicatesExcludedRows(const LogicalOperator& node) {
    if (!IsDistinctOn(node)) {
        return false;
    }
    bool reads_excluded = false;
    for (const auto& target : node.Cast<duckdb::LogicalDistinct>().distinct_targets) {
        duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(
            *target, [&](const auto& column) { reads_excluded |= column.GetAlias().starts_with("excluded."); });
    }
    return reads_excluded;
}

/// The binder turns an upsert into a MERGE, and adds at most one DISTINCT ON per unique index above its source.
size_t CountUpsertKeys(duckdb::ClientContext& context, LogicalOperator& plan) {
    size_t key_count = 0;
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (node.type == LOGICAL_MERGE_INTO && ContainsOperator(node, IsDistinctOn)) {
            const auto storage = node.Cast<duckdb::LogicalMergeInto>().table.GetStorageInfo(context);
            key_count = std::ranges::count(storage.index_info, true, &duckdb::IndexInfo::is_unique);
        }
    });
    return key_count;
}

bool CanJoinDropRows(LogicalOperator& join, size_t child_index) {
    const auto type = GetJoinType(join);
    // The lateral join of a table function only expands its input.
    if (join.type == LOGICAL_DELIM_JOIN && type == JoinType::INNER &&
        IsDelimReaderChild(join, *join.children[1 - child_index])) {
        auto& lateral_side = *join.children[1 - child_index];
        return !ContainsOperator(lateral_side, ExpandsRows) || ContainsOperator(lateral_side, IsValueFilter);
    }
    return type == JoinType::ANTI || type == JoinType::RIGHT_ANTI || !PreservesUnmatchedRows(type, child_index);
}

/// Returns true if the output of `node` can be far smaller than its child `child_index`.
bool CanReduceRows(LogicalOperator& node, size_t child_index) {
    switch (node.type) {
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
        case LOGICAL_CREATE_TYPE:
        case LOGICAL_DISTINCT:
        case LOGICAL_EXCEPT:
        case LOGICAL_INTERSECT:
        case LOGICAL_LIMIT:
        case LOGICAL_SAMPLE:
        case LOGICAL_TOP_N:
            return true;
        case LOGICAL_UNION:
            return !IsUnionAll(node);
        case LOGICAL_ANY_JOIN:
        case LOGICAL_ASOF_JOIN:
        case LOGICAL_COMPARISON_JOIN:
        case LOGICAL_DELIM_JOIN:
            return CanJoinDropRows(node, child_index);
        default:
            return IsValueFilter(node);
    }
}

/// Returns true if `node` yields output before it has read all of its child `child_index`.
bool StreamsRows(duckdb::ClientContext& context, LogicalOperator& node, size_t child_index) {
    switch (node.type) {
        case LOGICAL_ANY_JOIN:
        case LOGICAL_COMPARISON_JOIN:
        case LOGICAL_CROSS_PRODUCT:
        case LOGICAL_FILTER:
        case LOGICAL_GET:
        case LOGICAL_PROJECTION:
        case LOGICAL_UNNEST:
            return child_index == 0;
        case LOGICAL_MATERIALIZED_CTE:
            return child_index == 1;
        case LOGICAL_WINDOW:
            return std::ranges::all_of(node.expressions, [&](auto& call) {
                return duckdb::PhysicalStreamingWindow::IsStreamingFunction(context, call);
            });
        default:
            return IsUnionAll(node);
    }
}

class RawDownloadFinder {
public:
    RawDownloadFinder(duckdb::Binder& binder, LogicalOperator& plan, const SiteAssignment& sites,
                      bool has_label_constants)
        : binder_(binder), plan_(plan), sites_(sites), has_label_constants_(has_label_constants) {}

    RawDownloads FindDownloads() {
        VisitOperators(plan_, [&](LogicalOperator& node) {
            if (node.type == LOGICAL_MATERIALIZED_CTE) {
                cte_definitions_[node.Cast<duckdb::LogicalCTE>().table_index] = node.children[0].get();
            }
            // FilterMergeInputs adds these filters, which often keep every row.
            for (auto* input = &node; node.type == LOGICAL_MERGE_INTO && input->children.size() == 1;) {
                input = input->children[0].get();
                if (input->type == LOGICAL_FILTER && HasUnknownSelectivity(*input)) {
                    implicit_reducers_.insert(input);
                }
            }
        });
        FindUpsertDeduplications(plan_, CountUpsertKeys(binder_.context, plan_));
        VisitOperator(plan_, {}, false);
        return std::move(downloads_);
    }

private:
    struct Reducer {
        const LogicalOperator* node;
        std::vector<const LogicalOperator*> reduced_downloads;  ///< The cluster has applied its condition to these.
        /// The client counts the rows that it keeps of the visited operator, and limits that download during execution.
        bool is_measured = false;
    };
    using Reducers = std::vector<Reducer>;  ///< Outermost first.

    /// Collects the `key_count` outermost deduplications of an upsert's source on each path from `node`.
    void FindUpsertDeduplications(LogicalOperator& node, size_t key_count) {
        if (key_count > 0 && DeduplicatesExcludedRows(node)) {
            implicit_reducers_.insert(&node);
            --key_count;
        }
        for (auto& child : node.children) {
            FindUpsertDeduplications(*child, key_count);
        }
    }

    /// As ListReducedDownloads, but the cluster need not have applied a filter's tests for missing values.
    std::vector<const LogicalOperator*> ListExemptDownloads(LogicalOperator& node, size_t child_index) {
        if (!IsValueFilter(node)) {
            return ListReducedDownloads(binder_, plan_, sites_, node, child_index, has_label_constants_);
        }
        ExpressionList predicates;
        for (const auto& predicate : node.expressions) {
            if (!IsMissingValueTest(*predicate)) {
                predicates.push_back(predicate->Copy());
            }
        }
        std::swap(node.expressions, predicates);
        auto downloads = ListReducedDownloads(binder_, plan_, sites_, node, child_index, has_label_constants_);
        node.expressions = std::move(predicates);
        return downloads;
    }

    /// `feeds_limit` is true if a LIMIT can end the execution of `node`.
    void VisitOperator(LogicalOperator& node, const Reducers& reducers, bool feeds_limit) {
        const auto reducer = std::ranges::find_if(reducers | std::views::reverse, [&](const Reducer& candidate) {
            return std::ranges::count(candidate.reduced_downloads, &node) == 0 && !candidate.is_measured &&
                   (!feeds_limit || candidate.node->type != LOGICAL_LIMIT);
        });
        if (HasRawRows(node)) {
            auto& download = downloads_[&node];
            if (reducer != reducers.rend()) {
                download = RawDownload{.reducer_name = reducer->node->GetName(), .feeds_limit = feeds_limit};
            }
        }
        if (node.type == LOGICAL_CTE_REF) {
            // A reader that keeps all rows relates the size of the definition to that of the result.
            auto& cte_reducers =
                cte_reducers_.try_emplace(node.Cast<duckdb::LogicalCTERef>().cte_index, reducers).first->second;
            if (reducers.empty()) {
                cte_reducers.clear();
            }
        }
        // The readers of a CTE precede its definition.
        for (size_t index = node.children.size(); index-- > 0;) {
            auto& child = *node.children[index];
            const bool is_definition = node.type == LOGICAL_MATERIALIZED_CTE && index == 0;
            Reducers child_reducers =
                is_definition ? cte_reducers_[node.Cast<duckdb::LogicalCTE>().table_index] : reducers;
            if (CanReduceRows(node, index) && !implicit_reducers_.contains(&node)) {
                child_reducers.push_back({.node = &node,
                                          .reduced_downloads = ListExemptDownloads(node, index),
                                          .is_measured = HasUnknownSelectivity(node)});
            }
            for (auto& child_reducer : child_reducers) {
                child_reducer.is_measured &= index == 0 && IsUnbufferedOperator(node);
            }
            VisitOperator(child, child_reducers,
                          node.type == LOGICAL_LIMIT || (feeds_limit && StreamsRows(binder_.context, node, index)));
        }
    }

    /// Returns true if `node` is remote, and yields rows of a table that no aggregate, DISTINCT or LIMIT has reduced.
    bool HasRawRows(LogicalOperator& node) {
        if (const auto known = has_raw_rows_.find(&node); known != has_raw_rows_.end()) {
            return known->second;
        }
        return has_raw_rows_[&node] = !sites_.GetSite(node).empty() && !EndsRawRows(node) && ReadsRawRows(node);
    }

    bool ReadsRawRows(LogicalOperator& node) {
        if (node.type == LOGICAL_CTE_REF) {
            const auto definition = cte_definitions_.find(node.Cast<duckdb::LogicalCTERef>().cte_index);
            return definition != cte_definitions_.end() && HasRawRows(*definition->second);
        }
        for (size_t index = node.type == LOGICAL_MATERIALIZED_CTE ? 1 : 0; index < node.children.size(); ++index) {
            if (!IsOnlyTested(node, index) && HasRawRows(*node.children[index])) {
                return true;
            }
        }
        return FindRemoteTable(node) != nullptr;
    }

    duckdb::Binder& binder_;
    LogicalOperator& plan_;
    const SiteAssignment& sites_;
    bool has_label_constants_;
    std::map<duckdb::idx_t, LogicalOperator*> cte_definitions_;
    std::map<duckdb::idx_t, Reducers> cte_reducers_;  ///< Those of a reader, by CTE index.
    std::unordered_map<const LogicalOperator*, bool> has_raw_rows_;
    std::set<const LogicalOperator*> implicit_reducers_;  ///< Those that an upsert or a MERGE has without naming them.
    RawDownloads downloads_;
};

}  // namespace

bool IsUnbufferedOperator(const LogicalOperator& node) {
    // Any other join can spill its probe side.
    return node.type == LOGICAL_FILTER || node.type == LOGICAL_PROJECTION || node.type == LOGICAL_UNNEST ||
           IsInListJoin(node);
}

bool EndsRawRows(const LogicalOperator& node) {
    return node.type == LOGICAL_AGGREGATE_AND_GROUP_BY || node.type == LOGICAL_DISTINCT || node.type == LOGICAL_LIMIT ||
           node.type == LOGICAL_TOP_N;
}

bool IsInListJoin(const LogicalOperator& node) {
    return node.type == LOGICAL_COMPARISON_JOIN && node.Cast<duckdb::LogicalJoin>().join_type == JoinType::MARK &&
           node.children[1]->type == LOGICAL_CHUNK_GET;
}

RawDownloads FindRawDownloads(duckdb::Binder& binder, LogicalOperator& plan, const SiteAssignment& sites,
                              bool has_label_constants) {
    return RawDownloadFinder(binder, plan, sites, has_label_constants).FindDownloads();
}

}  // namespace splitplan
