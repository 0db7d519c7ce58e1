// Finds out how a statement uses the text columns of its CSV files.
#pragma once

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <map>
#include <set>
#include <string>
#include <vector>

namespace splitplan {

/// The path as the statement gives it, and the name of the column. It covers every scan of the file.
using CsvColumnName = std::pair<std::string, std::string>;

/// By the path as the statement gives it, and then by column name.
using DateFormatsByPattern = std::map<std::string, std::map<std::string, std::string>>;

struct CsvColumnUses {
    std::vector<duckdb::BoundCastExpression*> date_casts;  ///< Those that can fail: not TRY_CAST, and not under TRY.
    /// The text sources of the keys that an equality join matches with the text; an empty name if that is no CSV
    /// column.
    std::set<CsvColumnName> joined_columns;
    /// A row that finds no match in such a join can reach a cast.
    bool casts_unmatched_rows = false;
    /// The statement compares or sorts the text, or text that it computes from it.
    bool is_compared = false;
    /// The statement returns, compares or sorts the column without a cast, but never as text that only a text function
    /// or literal fits, and only where a failing cast would prevent DuckDB's result.
    bool needs_date_type = false;
};

/// Returns true for a call of read_csv that has no options.
bool IsCsvScan(duckdb::LogicalOperator& node);

/// Returns true if a PIVOT of the bound `plan` has a DATE or TIMESTAMP key, and a label that is not in ISO 8601.
bool HasTextLabelForDateKey(duckdb::LogicalOperator& plan);

/// Returns the text columns from which the bound `plan` computes the PIVOT keys that it matches with `labels`.
std::set<CsvColumnName> FindPivotKeySources(duckdb::LogicalOperator& plan, const DateFormatsByPattern& applied_formats,
                                            const std::set<std::string>& labels);

/// Covers the scans for which IsCsvScan is true, and the text columns of those that were bound with `applied_formats`.
/// `plan` must be bound and not yet optimized.
std::map<CsvColumnName, CsvColumnUses> FindCsvColumnUses(duckdb::LogicalOperator& plan,
                                                         const DateFormatsByPattern& applied_formats = {});

}  // namespace splitplan
