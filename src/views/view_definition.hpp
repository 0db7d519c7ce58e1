// What a materialized view holds, derived from its SQL. See docs/view-matching.md.
#pragma once

#include <duckdb/planner/bound_result_modifier.hpp>

#include <optional>
#include <string>
#include <vector>

#include "plan/plan_builder.hpp"
#include "proto/table.pb.h"
#include "views/matching/time_grain.hpp"

namespace splitplan::views {

/// The expressions of a definition refer to a column of the base table as (kBaseTableIndex, its column_id).
inline constexpr duckdb::idx_t kBaseTableIndex = duckdb::DConstants::INVALID_INDEX - 1;

enum class ViewKind : uint8_t {
    kProjection,  ///< One row for each base row that passes the filter.
    kAggregate,   ///< Rows of keys and mergeable states. Several rows can have the same keys.
    kTopRows,     ///< At least the first `row_limit` base rows of each group.
    kKeyIndex,  ///< At least one row of keys for each base row. The first key is a hash; see key_index_definition.hpp.
};

/// A key of the view's groups: `expression`, or with a `grain` the start of the period that contains that column.
struct ViewKey {
    ExpressionPointer expression;
    std::optional<TimeGrain> grain;
};

/// The rows of two parts can be merged only if their times lie in the same period.
struct ViewPeriod {
    uint32_t column_id = 0;  ///< Of the part schema.
    uint32_t base_column_id = 0;
    TimeGrain grain = TimeGrain::kDay;
};

/// Immutable after AnalyzeView, and independent of the context that bound it.
struct ViewDefinition {
    ViewKind kind = ViewKind::kProjection;
    /// The columns, with ids from 1, and cluster_column_ids of a part. The other fields are unset.
    proto::TableSchema part_schema;
    /// The base columns that the view's SQL names, in ascending order. It can be empty.
    std::vector<uint32_t> base_column_ids;
    std::optional<ViewPeriod> period;  ///< Of the first key that has a grain or is a DATE column.

    bool has_meaning_of_first_release = false;  ///< True only if release 0.1.0 computed the same rows.

    ExpressionList predicates;  ///< The conjuncts of the WHERE clause.
    std::vector<ViewKey> keys;  ///< In a kAggregate view, these are the first columns of a part.
    ExpressionList values;      ///< The other columns of a part: aggregate calls, or expressions over one row.
    std::vector<duckdb::BoundOrderByNode> orders;  ///< Of a kTopRows view.
    uint64_t row_limit = 0;                        ///< Of a kTopRows view.
    uint32_t key_column_id = 0;                    ///< Of a kKeyIndex view: the indexed base column.

    std::string build_query;      ///< Use MakeBuildSql.
    std::string unreduced_query;  ///< Like `build_query`, without the row limit. Only for a kTopRows view.
    std::string merge_query;      ///< Use MakeMergeSql.
};

/// Returns the type in which a part stores the aggregate `call`. An exact sum is a DECIMAL of 38 digits.
duckdb::LogicalType GetStateType(const duckdb::Expression& call);

/// Returns the name of the only table that `sql` reads, without qualifiers. Throws INVALID_ARGUMENT or UNSUPPORTED.
std::string FindBaseTableName(const std::string& sql);

/// Throws INVALID_ARGUMENT if `sql` does not bind, or UNSUPPORTED with the reason why it cannot be a view. Equal
/// arguments yield equal definitions, and columns other than `base_column_ids` can be omitted from `base_table`.
/// Requires an active transaction of a context with default settings.
ViewDefinition AnalyzeView(duckdb::ClientContext& context, const std::string& sql,
                           const proto::TableSchema& base_table);

/// Returns a query with the names and types of `part_schema`. `base_rows_sql` is a query that returns at least the
/// columns `base_column_ids` by name. The result does not depend on the time zone, and calls only built-in functions.
std::string MakeBuildSql(const ViewDefinition& view, const std::string& base_rows_sql);

/// Returns a query that reduces `part_rows_sql`, the rows of any parts, to an equivalent part. Merging is optional:
/// the concatenation of parts is also a valid part.
std::string MakeMergeSql(const ViewDefinition& view, const std::string& part_rows_sql);

/// Returns a query that computes a part of the aggregate view `coarse` from `fine_rows_sql`, the rows of parts of the
/// view `fine` of the same table, or nullopt if they do not determine it.
std::optional<std::string> MakeRollupSql(const ViewDefinition& coarse, const ViewDefinition& fine,
                                         const std::string& fine_rows_sql);

}  // namespace splitplan::views
