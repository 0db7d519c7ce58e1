#include "scan/cache_client.hpp"

namespace splitplan {
namespace {

/// With the number of reader threads, it bounds the started reads that those of a higher priority wait for.
constexpr uint64_t kMaxBatchBytes = 2 << 20;

}  // namespace

/// From its submission to its `completion`, a reader thread owns `reads` and `buffer`.
struct CacheClient::ReadBatch {
    std::vector<std::shared_ptr<const ImageFile>> files;
    std::vector<std::pair<const ImageFile*, PageRange>> ranges;
    uint64_t byte_count = 0;
    std::vector<FileRead> reads;
    std::shared_ptr<char> buffer;
    std::shared_future<void> completion;

    void ReadRanges(ReadMode mode) {
        buffer = AllocateSparseBuffer(byte_count);
        reads.reserve(ranges.size());
        for (char* pages = buffer.get(); const auto& [file, range] : ranges) {
            pages += reads.emplace_back(file->PrepareRead(range, pages)).buffer.size();
        }
        ReadFileRanges(reads, mode);
    }
};

CacheClient::PageRead CacheClient::AddRead(const std::shared_ptr<const ImageFile>& file, PageRange range) {
    if (open_batch_ && open_batch_->byte_count + range.GetByteCount() > kMaxBatchBytes) {
        SubmitReads();
    }
    if (!open_batch_) {
        open_batch_ = std::make_shared<ReadBatch>();
    }
    if (open_batch_->files.empty() || open_batch_->files.back() != file) {
        open_batch_->files.push_back(file);
    }
    open_batch_->ranges.emplace_back(file.get(), range);
    open_batch_->byte_count += range.GetByteCount();
    return {.range = range, .batch = open_batch_, .read_index = open_batch_->ranges.size() - 1};
}

void CacheClient::SubmitReads() {
    if (!open_batch_) {
        return;
    }
    const auto read_ranges = [weak_batch = std::weak_ptr(open_batch_)](ReadMode mode) {
        if (const auto batch = weak_batch.lock()) {
            batch->ReadRanges(mode);
        }
    };
    open_batch_->completion = cache_.SubmitDiskRead(read_ranges, get_priority_);
    open_batch_.reset();
}

const char* CacheClient::AwaitPages(const PageRead& read) {
    if (read.batch == open_batch_) {
        SubmitReads();
    }
    scheduler_.yield_cpu();
    AwaitResult(read.batch->completion);
    const FileRead& result = read.batch->reads[read.read_index];
    return result.has_succeeded ? result.buffer.data() : nullptr;
}

}  // namespace splitplan
