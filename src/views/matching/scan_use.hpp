// Describes what a plan computes from the rows of one scan, independently of any view.
#pragma once

#include "plan/plan_leaves.hpp"
#include "views/matching/matching_rules.hpp"
#include "views/view_definition.hpp"

namespace splitplan::views {

/// The owners of the operators from a scan up to the root of a plan.
using OperatorPath = std::vector<OperatorPointer*>;

/// Returns an empty path unless `plan` contains `leaf`.
OperatorPath FindOperatorPath(OperatorPointer& plan, const duckdb::LogicalOperator& leaf);

enum class RowConsumer : uint8_t {
    kAllRows,
    kAggregate,
    kDistinctRows,  ///< DISTINCT, or the side of a semi, anti or mark join whose rows are not output.
    kFirstRows,     ///< A top-n, or a top-n per group.
};

/// A filter or join whose output for a row of the child `child_index` does not depend on that child's other rows.
struct RowStep {
    size_t path_index = 0;
    size_t child_index = 0;
    ExpressionList expressions;  ///< In the order of LogicalOperatorVisitor::EnumerateExpressions.
    bool is_padded = false;      ///< An outer join below it can have added rows in which the scan's columns are NULL.
};

/// The expressions have no projections between them. They refer to the scan's columns as a ViewDefinition does, and to
/// the other inputs of the joins by their bindings.
struct ScanUse {
    LogicalRemoteScan* scan = nullptr;
    RowConsumer consumer = RowConsumer::kAllRows;
    size_t top_index = 0;       ///< In the path, of the operator that a rewrite replaces.
    ExpressionList predicates;  ///< The conjuncts of the filters below the first join.
    std::vector<RowStep> steps;
    bool is_padded = false;     ///< Above the last step.
    ExpressionList outputs;     ///< The columns of the replaced operator, or the groups if it is the aggregate.
    ExpressionList calls;       ///< For kAggregate.
    ExpressionList partitions;  ///< This and the next two are for kFirstRows.
    std::vector<duckdb::BoundOrderByNode> orders;
    uint64_t row_limit = 0;
};

/// Returns the IN expression that replaces the mark join of `operand` with `input` in a use, or null.
using ListFinder = std::function<ExpressionPointer(const duckdb::Expression& operand, const LogicalInput& input)>;

/// Returns the kAllRows use that consists of the scan and the filters directly above it.
ScanUse DescribeFilteredScan(const OperatorPath& path, const ListFinder& find_list = nullptr);

/// Returns nullopt unless the rows of the scan reach another kind of consumer through projections and steps.
std::optional<ScanUse> FindReducingUse(const OperatorPath& path, MatchingRules& rules,
                                       const ListFinder& find_list = nullptr);

/// Returns true if `expression` is known to be NULL whenever all of the scan's columns are.
bool PropagatesNull(const duckdb::Expression& expression);

/// Returns a named reference to a column that `scan` reads.
ExpressionPointer MakeBaseColumn(const LogicalRemoteScan& scan, uint32_t column_id);

bool ReadsBaseColumn(const duckdb::Expression& expression);

}  // namespace splitplan::views
