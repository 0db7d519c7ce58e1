// The output of placement: a connected set of remote operators, and what crosses its bridges.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plan/plan_codec.hpp"

namespace splitplan {

/// What the cluster learns about a local column. Each level reveals at least as much as the preceding one.
enum class ColumnExposure : uint8_t {
    kNone,      ///< No remote operator reads it. NULL is sent instead.
    kCarried,   ///< It is only carried to the output. An opaque id is sent.
    kGrouped,   ///< Operators test its values for equality. An opaque id is sent.
    kRanked,    ///< Operators sort by it. Each value's rank is sent.
    kJoinKey,   ///< An equality condition of a join reads it. Its values are sent.
    kComputed,  ///< Operators compute on it. Its values are sent.
};

/// The type of opaque ids and ranks, which are consecutive. The id of NULL is NULL.
inline constexpr duckdb::LogicalTypeId kOpaqueIdType = duckdb::LogicalTypeId::INTEGER;

/// Shared by the uploaded columns in which equal values must have equal ids.
struct IdSpace {
    struct Constant {
        duckdb::Value value;
        duckdb::Value* id;  ///< The constant in the remote plan that each execution must set to the id of `value`.
    };

    std::vector<Constant> constants;
    bool spans_inputs = false;
};

struct UploadColumn {
    std::string name;
    duckdb::LogicalType type;  ///< On the client.
    ColumnExposure exposure = ColumnExposure::kNone;
    std::shared_ptr<const IdSpace> id_space;  ///< Set if ids or ranks are sent.
    bool is_stored = false;                   ///< A write stores it, or values that are computed from it.

    [[nodiscard]] bool IsOpaque() const { return exposure < ColumnExposure::kJoinKey; }
    [[nodiscard]] duckdb::LogicalType GetRemoteType() const { return IsOpaque() ? kOpaqueIdType : type; }
};

struct UploadColumnIndex {
    uint32_t input_id = 0;
    size_t column_index = 0;
};

struct DownloadColumn {
    std::string name;
    duckdb::LogicalType type;  ///< On the client.
    /// Set if the remote plan yields the opaque ids of this uploaded column.
    std::optional<UploadColumnIndex> opaque_source;
    /// Set if the remote plan yields an opaque id in place of this constant.
    std::optional<duckdb::Value> opaque_constant;
};

/// A download of a table's rows, or of a function's arguments on them, that an operator then filters or aggregates.
struct RawDownload {
    std::string reducer_name;  ///< Of that operator.
    bool feeds_limit = false;  ///< A LIMIT can end the download early.
};

struct RemoteWrite;

struct RemoteFragment {
    std::string catalog_name;
    /// Its leaves are LogicalRemoteScan, LogicalInput and readers of its own delim joins and CTEs.
    duckdb::unique_ptr<duckdb::LogicalOperator> plan;
    PlanSettings settings;  ///< When `plan` was bound. A prepared statement can run after they have changed.
    std::vector<std::vector<UploadColumn>> uploads;  ///< By input_id.
    std::vector<DownloadColumn> downloads;
    /// Why the operator that consumes the download runs on the client. Empty if it is the query's result.
    std::string local_reason;
    bool has_raw_rows = false;  ///< It yields rows of a table that no aggregate, DISTINCT or LIMIT has reduced.
    std::optional<RawDownload> raw_download;
    std::string view_description;  ///< For EXPLAIN: the materialized views that the plan would and would not read.
    /// The statement's constant strings before placement, if they can derive from ENUM labels.
    std::set<std::string> possible_labels;
    bool binds_every_column = false;  ///< The statement refers to all columns of some remote table, as SELECT * does.
    /// If set, the cluster consumes the rows of `plan`, and the only download is the statement's row count.
    std::shared_ptr<const RemoteWrite> write;
};

}  // namespace splitplan
