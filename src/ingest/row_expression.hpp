// Validation of the SQL expressions that users give for partitioning and for deleting rows. Workers and other users'
// loads evaluate them, so they must not be able to read anything but one row.
#pragma once

#include <set>

#include "ingest/ingest_session.hpp"
#include "proto/table.pb.h"

namespace splitplan {

struct RowExpression {
    std::string sql;                  ///< Safe to embed in a query whose input has the table's name as its alias.
    std::set<size_t> column_indexes;  ///< Of the columns that the expression reads.
};

struct RowPredicate {
    std::string sql;                         ///< Like RowExpression::sql.
    std::vector<proto::ColumnRange> ranges;  ///< Every row for which the predicate is true lies within all of them.
};

/// Throws INVALID_ARGUMENT, naming `parameter_name`, unless `expression` is one expression whose value depends only on
/// a row of `table`.
RowExpression AnalyzeRowExpression(IngestSession& session, const proto::TableSchema& table,
                                   const std::string& expression, std::string_view parameter_name);

/// Like AnalyzeRowExpression for the table's partition_by, but also refuses the functions that workers do not run.
RowExpression AnalyzePartitionExpression(IngestSession& session, const proto::TableSchema& table);

/// Like AnalyzeRowExpression for replace_where, but also refuses the functions that a query cannot run on a worker.
RowPredicate AnalyzeDeletionPredicate(IngestSession& session, const proto::TableSchema& table,
                                      const std::string& predicate);

}  // namespace splitplan
