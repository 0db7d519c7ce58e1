// Summarizes, by segment, the rows that one task of a DELETE, UPDATE or MERGE matches.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <map>

#include "proto/transaction.pb.h"
#include "storage/deletion_vector.hpp"

namespace splitplan {

/// Not thread-safe.
class RowChangeCollector {
public:
    /// `chunk` ends with the columns of plan/row_changes.hpp. Removes those, and the rows that store no values.
    void ExtractChanges(duckdb::DataChunk& chunk);
    std::vector<proto::SegmentMatch> TakeMatches();
    [[nodiscard]] uint64_t GetUpdatedRowCount() const { return updated_row_count_; }

private:
    struct Match {
        proto::SegmentMatch totals;
        std::vector<DeletedRange> deleted_ranges;
    };

    std::map<uint64_t, Match> matches_;  ///< By segment_id.
    uint64_t updated_row_count_ = 0;
};

}  // namespace splitplan
