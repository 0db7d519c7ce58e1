// The queries that remove deleted base rows from a part of a materialized view.
#pragma once

#include "views/view_definition.hpp"

namespace splitplan::views {

/// Returns `part_schema` with one more column, which is true in the view's rows for deleted base rows. The segments of
/// a part lack it, so they read as NULL.
proto::TableSchema AddDeletionMark(proto::TableSchema part_schema);

/// Like MakeBuildSql, but with the deletion mark. A top-rows view keeps all rows.
std::string MakeDeletedRowsSql(const ViewDefinition& view, const std::string& base_rows_sql);

/// `marked_rows_sql` has the deletion mark, and returns the result of MakeDeletedRowsSql and all rows of a part with
/// the same keys. The query yields those rows of the part without the deleted ones, and fails if that removes the value
/// of a min or max. For a top-rows view, it instead yields a row if any stored row can be a deleted one. Returns
/// nullopt if the result would not be exact.
std::optional<std::string> MakeSubtractionSql(const ViewDefinition& view, const std::string& marked_rows_sql);

}  // namespace splitplan::views
