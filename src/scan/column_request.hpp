// One task's use of one column of a row group.
#pragma once

#include "scan/cache_client.hpp"

namespace splitplan {

/// The part of a ColumnChunkId that all row groups share.
struct RequestedColumn {
    ColumnChunkId chunk_id;
    CacheKey key = ColumnCache::MakeColumnKey(chunk_id);
};

struct RequestedRowGroup {
    const proto::Segment* segment = nullptr;
    CacheKey segment_key;
    uint32_t row_group_index = 0;
};

/// `client`, the segment and `column` must outlive it, and it must outlive the reads of its view. Not thread-safe.
class ColumnRequest {
public:
    /// Does not wait.
    ColumnRequest(CacheClient& client, const RequestedRowGroup& row_group, const RequestedColumn& column);
    ColumnRequest(const ColumnRequest&) = delete;
    ColumnRequest& operator=(const ColumnRequest&) = delete;

    /// Returns the column or its head, or nullptr while that is being loaded. Throws the error of a failed load.
    [[nodiscard]] const CachedColumn* FindResult();
    /// Returns the result that an earlier call has obtained, or nullptr.
    [[nodiscard]] const CachedColumn* GetResult() const { return result_.get(); }
    /// Waits for the column or its head. Every call returns the same view. Its reads of a missing or damaged page wait
    /// for the object store, and throw its errors.
    const std::shared_ptr<const EncodedColumn>& AwaitView(const ScanPosition& position);
    /// Adds the first pages that decoding the ascending `runs` needs to the client's open batch. Returns their bytes.
    /// Requires that the result is a file.
    uint64_t PrefetchRows(std::span<const RowRun> runs);
    /// Reports the share of the column that the view has needed to the cache, and releases the view. Returns its
    /// GetReadRowCount, or 0 without a view.
    std::optional<uint64_t> FinishUse();

private:
    enum class PageState : uint8_t { kAbsent, kPending, kVisited };

    [[nodiscard]] ColumnChunkId MakeChunkId() const;
    /// Starts reads for the pages that have none, except visited ones unless `repeats_reads`. Returns their bytes.
    uint64_t RequestPages(std::span<const PageRange> ranges, bool repeats_reads);
    void ReadPages(std::span<const PageRange> ranges, PageVisitor visit);
    /// Returns the page from the complete column, whose load repairs the file.
    const char* AwaitReplacementPage(uint32_t page);

    CacheClient& client_;
    const proto::Segment& segment_;
    const RequestedColumn& column_;
    uint32_t row_group_index_;
    CacheKey key_;
    std::shared_ptr<const CachedColumn> result_;
    ColumnCache::ColumnFuture future_;       ///< Of `result_`, after a miss.
    ColumnCache::ColumnFuture replacement_;  ///< The complete column, after a read from the file has failed.
    std::shared_ptr<const EncodedColumn> view_;
    std::vector<PageState> page_states_;
    std::vector<CacheClient::PageRead> reads_;  ///< Ascending and disjoint. They hold the pending pages.
};

}  // namespace splitplan
