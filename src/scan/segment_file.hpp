// Random access to the bytes of a segment in the object store.
#pragma once

#include <map>
#include <span>

#include "object_store/object_store.hpp"
#include "proto/table.pb.h"
#include "scan/memory_cache.hpp"

namespace splitplan {

/// An aligned range of at most kChecksumBlockBytes whose checksum has been verified.
struct SegmentBlock {
    std::string bytes;

    [[nodiscard]] uint64_t GetMemoryBytes() const { return bytes.size(); }
};

/// Reads whole blocks through a cache, because adjacent columns share blocks and all columns share the footer. It
/// retains the blocks that it has read. Methods throw CORRUPT_OBJECT and the errors of ObjectStore. Not thread-safe.
class SegmentFile {
public:
    SegmentFile(ObjectStore& object_store, MemoryCache<SegmentBlock>& block_cache, const proto::Segment& segment)
        : object_store_(object_store), block_cache_(block_cache), segment_(segment) {}

    [[nodiscard]] const proto::Segment& GetSegment() const { return segment_; }
    /// Ensures that ReadBytes within the range does not wait for the object store.
    void FetchRange(uint64_t offset, uint64_t byte_count);
    void ReadBytes(uint64_t offset, std::span<char> output);
    void ReleaseBlocks() { blocks_.clear(); }

private:
    static constexpr size_t kMaxParallelRequestCount = 8;

    std::shared_ptr<const SegmentBlock> GetBlock(uint64_t block_index);
    std::shared_ptr<const SegmentBlock> DownloadBlock(uint64_t block_index);

    ObjectStore& object_store_;
    MemoryCache<SegmentBlock>& block_cache_;
    const proto::Segment& segment_;
    std::map<uint64_t, std::shared_ptr<const SegmentBlock>> blocks_;
};

}  // namespace splitplan
