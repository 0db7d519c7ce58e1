#include "views/maintenance/view_correction.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "views/definition_cache.hpp"
#include "views/maintenance/view_query.hpp"
#include "views/row_deletion_sql.hpp"

namespace splitplan {
namespace {

/// A correction does not depend on the views, so slow ones delay each of its attempts by at most this time.
constexpr std::chrono::seconds kCorrectionTimeout(20);

struct DeletedRows {
    const proto::Segment* base_segment = nullptr;
    proto::Segment rows;  ///< The same file, in which only the rows that the commit deletes are live.
};

proto::Segment SelectDeletedRows(const SegmentUpdate& update, LeaseId lease_id) {
    proto::Segment remaining_rows = update.segment;
    *remaining_rows.mutable_deletion_vector() = update.deletion_vector;
    std::vector<DeletedRange> kept_ranges;
    uint64_t begin = 0;
    for (const DeletedRange& range : ListDeletedRanges(remaining_rows)) {
        kept_ranges.push_back({.begin = std::exchange(begin, range.end), .end = range.begin});
    }
    kept_ranges.push_back({.begin = begin, .end = update.segment.row_count()});
    std::erase_if(kept_ranges, [](const DeletedRange& range) { return range.begin == range.end; });
    proto::Segment rows = update.segment;
    *rows.mutable_deletion_vector() = ExtendDeletionVector(update.segment, std::move(kept_ranges), lease_id);
    return rows;
}

/// The remaining rows of a removed segment return as new segments, so all of its rows count as deleted.
std::map<uint64_t, DeletedRows> ListDeletedRows(const TableChange& change, LeaseId lease_id) {
    std::map<uint64_t, DeletedRows> rows_by_segment_id;
    for (const proto::Segment& segment : change.removed_segments) {
        rows_by_segment_id[segment.segment_id()] = {.base_segment = &segment, .rows = segment};
    }
    for (const SegmentUpdate& update : change.updated_segments) {
        rows_by_segment_id[update.segment.segment_id()] = {.base_segment = &update.segment,
                                                           .rows = SelectDeletedRows(update, lease_id)};
    }
    return rows_by_segment_id;
}

/// Returns true if `segment` can hold a row whose `column_ids` equal those of a row of `other`.
bool CanShareKeys(const proto::Segment& segment, const proto::Segment& other, const std::vector<uint32_t>& column_ids) {
    return std::ranges::all_of(column_ids, [&](uint32_t column_id) {
        const proto::ColumnRange& range = GetRange(other.column_ranges(), column_id);
        return !range.has_null_count() || range.null_count() > 0 ||
               OverlapsRanges(segment.column_ranges(), {&range, 1});
    });
}

struct PartCorrection {
    const proto::ViewState* view = nullptr;
    std::shared_ptr<const views::ViewDefinition> definition;
    proto::ViewPart part;
    SegmentGroup deleted_rows;
    ViewEdit edit;
    bool is_valid = false;
};

class PartCorrector {
public:
    PartCorrector(ManifestStore& manifests, const proto::TableSchema& table, const RewriteClient& rewrites,
                  LeaseId lease_id)
        : manifests_(manifests), table_(table), rewrites_(rewrites), lease_id_(lease_id) {}

    /// Fills the inputs and outputs of the edit. Returns false if the part must be rebuilt.
    bool TryComputeEdit(PartCorrection& correction) const {
        const views::ViewDefinition& definition = *correction.definition;
        if (definition.kind == views::ViewKind::kKeyIndex) {
            return true;  // The entries of the deleted rows become false candidates.
        }
        const proto::TableSchema marked_schema = views::AddDeletionMark(correction.view->schema());
        SegmentGroup rows =
            RunQuery({.input_schema = table_,
                      .input_column_ids = definition.base_column_ids,
                      .input_segments = correction.deleted_rows,
                      .make_sql = [&](const std::string& sql) { return views::MakeDeletedRowsSql(definition, sql); },
                      .view_schema = marked_schema});
        ViewEdit& edit = correction.edit;
        edit.read_row_count = SumRowCounts(correction.deleted_rows);
        if (rows.empty()) {
            return true;  // The view's filter excludes every deleted row.
        }
        if (!views::MakeSubtractionSql(definition, "")) {
            return false;
        }
        edit.inputs = FindAffectedSegments(correction, rows);
        if (edit.inputs.empty() || SumRowCounts(edit.inputs) > GetMaxPartRowCount(rewrites_.CountThreads())) {
            return false;
        }
        edit.read_row_count += SumRowCounts(edit.inputs);
        std::ranges::copy(edit.inputs, std::back_inserter(rows));
        ViewQuery subtraction{
            .input_schema = marked_schema,
            .input_segments = std::move(rows),
            .make_sql = [&](const std::string& sql) { return views::MakeSubtractionSql(definition, sql).value(); },
            .view_schema = correction.view->schema()};
        std::ranges::transform(marked_schema.columns(), std::back_inserter(subtraction.input_column_ids),
                               &proto::ColumnSchema::column_id);
        edit.outputs = RunQuery(std::move(subtraction));
        if (definition.kind != views::ViewKind::kTopRows) {
            return true;
        }
        return std::exchange(edit.outputs, edit.inputs).empty();
    }

private:
    [[nodiscard]] SegmentGroup RunQuery(ViewQuery query) const {
        query.check_cancellation = [this] {
            if (std::chrono::steady_clock::now() >= deadline_) {
                throw Error(ErrorCode::kCancelled, "the correction of a view reached its deadline");
            }
        };
        return RunViewQuery(rewrites_, query, lease_id_);
    }

    /// Returns all segments of the part that can hold a group of `marked_rows`, or else its smallest one. Only through
    /// an input can the commit detect that the part was rebuilt, which can have made a deleted row a top row.
    [[nodiscard]] SegmentGroup FindAffectedSegments(const PartCorrection& correction,
                                                    const SegmentGroup& marked_rows) const {
        const auto& cluster_column_ids = correction.view->schema().cluster_column_ids();
        std::vector<uint32_t> key_ids(cluster_column_ids.begin(), cluster_column_ids.end());
        if (const auto& period = correction.definition->period) {
            key_ids.push_back(period->column_id);
        }
        const SegmentGroup segments =
            FindSegmentsById(manifests_, correction.view->segment_root(), correction.part.view_segments());
        SegmentGroup affected_segments;
        std::ranges::copy_if(segments, std::back_inserter(affected_segments), [&](const proto::Segment& segment) {
            return std::ranges::any_of(
                marked_rows, [&](const proto::Segment& rows) { return CanShareKeys(segment, rows, key_ids); });
        });
        if (affected_segments.empty() && !segments.empty()) {
            affected_segments.push_back(*std::ranges::min_element(segments, {}, &proto::Segment::row_count));
        }
        return affected_segments;
    }

    ManifestStore& manifests_;
    const proto::TableSchema& table_;
    const RewriteClient& rewrites_;
    LeaseId lease_id_;
    std::chrono::steady_clock::time_point deadline_ = std::chrono::steady_clock::now() + kCorrectionTimeout;
};

/// Omits the parts that lose so many rows that a rebuild reads fewer.
void ListPartCorrections(ManifestStore& manifests, const proto::TableSchema& table, const proto::ViewState& view,
                         const std::map<uint64_t, DeletedRows>& deletions, std::vector<PartCorrection>& corrections) {
    const auto definition = ResolveView(view, table).definition;
    if (!definition) {
        return;
    }
    for (const proto::Segment& entry : SearchTree(manifests, view.part_root(), {})) {
        PartCorrection correction{.view = &view,
                                  .definition = definition,
                                  .edit = {.kind = ViewEdit::Kind::kCorrect, .view_id = view.schema().table_id()}};
        for (const proto::SegmentIdRange& range : entry.view_part().base_segments()) {
            for (const auto& [segment_id, deletion] : std::ranges::subrange(
                     deletions.lower_bound(range.first_segment_id()), deletions.upper_bound(range.last_segment_id()))) {
                correction.edit.corrected_segments.push_back(*deletion.base_segment);
                correction.deleted_rows.push_back(deletion.rows);
            }
        }
        const uint64_t row_count = SumRowCounts(correction.deleted_rows);
        if (row_count > 0 && row_count <= entry.view_part().base_row_count() / 2) {
            correction.part = entry.view_part();
            corrections.push_back(std::move(correction));
        }
    }
}

}  // namespace

void CorrectViewParts(Database& database, const PinnedSnapshot& head, const RewriteClient& rewrites, LeaseId lease_id,
                      TableChange& change) {
    const proto::TableState* table = head.FindTable(change.table.name());
    if (table == nullptr || table->views().empty()) {
        return;
    }
    const std::map<uint64_t, DeletedRows> deletions = ListDeletedRows(change, lease_id);
    std::vector<PartCorrection> corrections;
    for (const proto::ViewState& view : table->views()) {
        ListPartCorrections(database.GetManifests(), table->schema(), view, deletions, corrections);
    }
    // The largest parts cost the most to rebuild, so they precede the deadline.
    std::ranges::sort(corrections, std::greater(), [](const auto& entry) { return entry.part.base_row_count(); });
    const PartCorrector corrector(database.GetManifests(), table->schema(), rewrites, lease_id);
    rewrites.DistributeTasks(corrections.size(), [&](size_t index, size_t /*worker_index*/) {
        try {
            corrections[index].is_valid = corrector.TryComputeEdit(corrections[index]);
        } catch (const Error& error) {
            // The message can quote the table's values.
            spdlog::info("a correction discards a part of view_id={}: error_code={}", corrections[index].edit.view_id,
                         error.GetCodeName());
        }
    });
    for (PartCorrection& correction : corrections) {
        if (correction.is_valid) {
            CountFastPathUse("view_part_corrections");
            change.view_edits.push_back(std::move(correction.edit));
        }
    }
}

}  // namespace splitplan
