// Selects the row groups of a table that can hold the rows which a key index has proposed. It does no I/O.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <map>

#include "pruning/value_set.hpp"
#include "storage/column_ranges.hpp"
#include "views/view_definition.hpp"

namespace splitplan::views {

/// A candidate states only that a row has certain values, so it stays valid when compaction moves the row. Concurrent
/// reads are safe.
class CandidateRows {
public:
    CandidateRows(const ViewDefinition& index, const proto::TableSchema& table);

    /// `rows` has the columns of a part of the index.
    void AddRows(duckdb::DataChunk& rows);
    [[nodiscard]] size_t GetCount() const { return count_; }

    [[nodiscard]] bool OverlapsStatistics(const ColumnRanges& statistics) const;
    /// Returns ascending indexes.
    [[nodiscard]] std::vector<uint32_t> SelectRowGroups(const proto::Segment& segment) const;

private:
    struct Locator {
        uint32_t column_id = 0;
        bool is_day = false;  ///< The index has the start of the day of a timestamp.
    };
    struct Candidate {
        std::vector<pruning::Interval> values;  ///< By locator. All values stand for NULL.
        std::string sort_key;                   ///< Of the first cluster column. Empty unless that is a locator.
    };

    /// Calls `visit` with the candidates that overlap `statistics`, until it returns true. Returns that result.
    bool VisitCandidates(const ColumnRanges& statistics, const std::function<bool(const Candidate&)>& visit) const;

    proto::TableSchema table_;
    std::vector<Locator> locators_;
    /// By the values of the first locator. Their intervals are disjoint, except the first if it has all values.
    std::map<pruning::Point, std::vector<Candidate>> candidates_;
    size_t count_ = 0;
};

}  // namespace splitplan::views
