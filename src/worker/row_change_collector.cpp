#include "worker/row_change_collector.hpp"

#include "base/error.hpp"
#include "plan/row_changes.hpp"

namespace splitplan {

void RowChangeCollector::ExtractChanges(duckdb::DataChunk& chunk) {
    using duckdb::FlatVector;
    chunk.Flatten();
    duckdb::DataChunk changes;
    chunk.Split(changes, chunk.ColumnCount() - kRowChangeColumnCount);
    const auto* row_ids = FlatVector::GetData<int64_t>(changes.data[kRowIdIndex]);
    const auto* checksums = FlatVector::GetData<uint64_t>(changes.data[kRowChecksumIndex]);
    const auto* actions = FlatVector::GetData<int8_t>(changes.data[kRowActionIndex]);
    duckdb::SelectionVector stored_rows(chunk.size());
    size_t stored_count = 0;
    for (size_t index = 0; index < chunk.size(); ++index) {
        const auto action = static_cast<RowAction>(actions[index]);
        const bool has_row_id = !FlatVector::IsNull(changes.data[kRowIdIndex], index);
        if (FlatVector::IsNull(changes.data[kRowActionIndex], index) || (action != RowAction::kInsert && !has_row_id)) {
            throw Error(ErrorCode::kInvalidPlan, "a row change has no action, or one that needs a row id");
        }
        if (action == RowAction::kInsert || action == RowAction::kUpdate) {
            stored_rows.set_index(stored_count++, index);
        }
        if (!has_row_id) {
            continue;
        }
        const auto row_id = static_cast<uint64_t>(row_ids[index]);
        auto& [totals, deleted_ranges] = matches_[row_id >> kRowIndexBitCount];
        totals.set_row_count(totals.row_count() + 1);
        totals.set_checksum(totals.checksum() + checksums[index]);
        if (action == RowAction::kDelete || action == RowAction::kUpdate) {
            totals.set_changed_row_count(totals.changed_row_count() + 1);
            AppendDeletedRow(static_cast<uint32_t>(row_id), deleted_ranges);
        }
        updated_row_count_ += action == RowAction::kUpdate ? 1 : 0;
    }
    if (stored_count < chunk.size()) {
        chunk.Slice(stored_rows, stored_count);
    }
}

std::vector<proto::SegmentMatch> RowChangeCollector::TakeMatches() {
    std::vector<proto::SegmentMatch> matches;
    for (auto& [segment_id, match] : std::exchange(matches_, {})) {
        match.totals.set_segment_id(segment_id);
        *match.totals.mutable_deleted_rows() = EncodeRowBitmap(std::move(match.deleted_ranges));
        matches.push_back(std::move(match.totals));
    }
    return matches;
}

}  // namespace splitplan
