#include "scan/segment_file.hpp"

#include <utility>

#include "base/digest.hpp"
#include "base/error.hpp"

namespace splitplan {

void SegmentFile::FetchRange(uint64_t offset, uint64_t byte_count) {
    if (offset > segment_.byte_count() || byte_count > segment_.byte_count() - offset) {
        throw Error(ErrorCode::kCorruptObject, "object_key={} has {} bytes, but its footer names {} bytes at offset={}",
                    segment_.object_key(), segment_.byte_count(), byte_count, offset);
    }
    std::map<uint64_t, std::future<std::shared_ptr<const SegmentBlock>>> requests;
    const auto finish_request = [&] {
        auto request = requests.extract(requests.begin());
        blocks_.emplace(request.key(), request.mapped().get());
    };
    for (uint64_t index = offset / kChecksumBlockBytes; index * kChecksumBlockBytes < offset + byte_count; ++index) {
        if (!blocks_.contains(index)) {
            const auto policy = requests.empty() ? std::launch::deferred : std::launch::async | std::launch::deferred;
            requests.emplace(index, std::async(policy, &SegmentFile::GetBlock, this, index));
        }
        if (requests.size() == kMaxParallelRequestCount) {
            finish_request();
        }
    }
    while (!requests.empty()) {
        finish_request();
    }
}

void SegmentFile::ReadBytes(uint64_t offset, std::span<char> output) {
    FetchRange(offset, output.size());
    while (!output.empty()) {
        const std::string& block = blocks_.at(offset / kChecksumBlockBytes)->bytes;
        const size_t copied_bytes = block.copy(output.data(), output.size(), offset % kChecksumBlockBytes);
        offset += copied_bytes;
        output = output.subspan(copied_bytes);
    }
}

std::shared_ptr<const SegmentBlock> SegmentFile::GetBlock(uint64_t block_index) {
    return block_cache_.GetValue(CacheKey::HashName(segment_.object_key()).AddIndex(block_index),
                                 [&] { return DownloadBlock(block_index); });
}

std::shared_ptr<const SegmentBlock> SegmentFile::DownloadBlock(uint64_t block_index) {
    const uint64_t offset = block_index * kChecksumBlockBytes;
    const uint64_t byte_count = std::min(kChecksumBlockBytes, segment_.byte_count() - offset);
    std::string bytes = object_store_.GetObjectRange(segment_.object_key(), offset, byte_count);
    if (bytes.size() != byte_count || std::cmp_greater_equal(block_index, segment_.block_checksums_size()) ||
        ComputeChecksum(bytes) != segment_.block_checksums(static_cast<int>(block_index))) {
        throw Error(ErrorCode::kCorruptObject,
                    "the block at offset={} of object_key={} does not match its checksum; restore the object", offset,
                    segment_.object_key());
    }
    return std::make_shared<SegmentBlock>(SegmentBlock{std::move(bytes)});
}

}  // namespace splitplan
