// The content of a commit, and its application to a snapshot.
#pragma once

#include <string>
#include <vector>

#include "storage/pinned_snapshot.hpp"

namespace splitplan {

enum class TableOperation : uint8_t {
    kAppend,
    kReplace,
    kCompact,
    kAddColumn,
    kDropTable,
    kRollback,
    kCreateView,
    kUpdateView,
    kDropView,
    kSetClusterKey,
    kCreateTable,  ///< Unlike an append, never applies to an existing table. The caller checks that the name is free.
    kAlterTable,   ///< Replaces the schema of the table with the same table_id, and can change its rows.
    kRenameTable,  ///< Like kAlterTable, with a new name.
};

/// CommitRecord.operation of the only kind of commit that can name objects which its parent does not.
inline constexpr const char* kRollbackOperationName = "rollback";
/// The CommitRecord.operation values after which a name can belong to another table.
inline constexpr const char* kDropOperationName = "drop_table";
inline constexpr const char* kRenameOperationName = "rename_table";

/// Replaces the deletion vector of a segment, which keeps its segment_id.
struct SegmentUpdate {
    proto::Segment segment;  ///< As in the parent snapshot.
    proto::DeletionVector deletion_vector;
};

/// A change to the parts of a materialized view. It is skipped if an earlier commit removed or changed an input.
struct ViewEdit {
    enum class Kind : uint8_t {
        kBuild,    ///< `outputs` become a part that covers the base segments `inputs`.
        kMerge,    ///< `outputs` replace the view segments `inputs`.
        kDiscard,  ///< The parts that hold the view segments `inputs` are removed.
        /// Like kMerge, but `outputs` lack the rows that the commit deletes from `corrected_segments`.
        kCorrect,
    };

    Kind kind = Kind::kBuild;
    uint64_t view_id = 0;
    std::vector<proto::Segment> inputs;
    std::vector<proto::Segment> outputs;
    std::vector<proto::Segment> corrected_segments;  ///< Base segments of one part, as in the parent snapshot.
    uint64_t read_row_count = 0;                     ///< The rows from which `outputs` were computed.
};

struct TableChange {
    TableOperation operation = TableOperation::kAppend;
    /// The schema of the new segments; table_id=0 creates the table. Operations without segments use only the name.
    proto::TableSchema table;
    std::vector<proto::Segment> added_segments;
    std::vector<proto::Segment> removed_segments;
    std::vector<proto::Segment> rewritten_segments;  ///< The rows of removed_segments that remain in the table.
    std::vector<SegmentUpdate> updated_segments;
    proto::ColumnSchema added_column;
    std::vector<std::string> cluster_column_names;  ///< For kSetClusterKey.
    /// kReplace conflicts with any segment that overlaps replace_ranges and has an id above last_examined_segment_id.
    std::vector<proto::ColumnRange> replace_ranges;
    uint64_t last_examined_segment_id = 0;
    SnapshotPointer restored_snapshot;  ///< Holds the state to which kRollback returns the table.
    proto::ViewState view;              ///< For kCreateView and kDropView.
    std::vector<ViewEdit> view_edits;
    uint32_t last_column_id = 0;  ///< Optional. Counts the ids of columns that `table` no longer has.
    /// A write stage stored the new segments. They can have deletion vectors, and columns that `table` has dropped.
    bool has_trusted_segments = false;
};

struct Layer {
    std::string manifest_content;
    proto::CommitRecord record;  ///< Lacks the manifest's digest, the batch id and the content digest.
};

/// Also increments the schema_version. Throws INVALID_ARGUMENT for an unknown or repeated name.
void SetClusterKey(proto::TableSchema& schema, const std::vector<std::string>& column_names);

/// Does not count deleted rows.
uint64_t SumRowCounts(std::span<const proto::Segment> segments);

/// Returns true if a later drop or rollback has removed the effect of `commit`. `table` is the current table with the
/// commit's table name, or nullptr.
bool IsCommitUndone(const proto::TableState* table, const proto::CommitRecord& commit);

/// Returns the layer that applies `changes` to `parent`. Throws COMMIT_CONFLICT if a commit since a change was
/// prepared invalidates it.
/// The changes are of different tables. A layer with `transaction_edits` is never committed.
Layer BuildLayer(ManifestStore& manifests, const PinnedSnapshot& parent, std::span<const TableChange> changes,
                 LeaseId writer_lease_id, uint32_t format_version,
                 const std::optional<std::string>& transaction_edits = std::nullopt);

}  // namespace splitplan
