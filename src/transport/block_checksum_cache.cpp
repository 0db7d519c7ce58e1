#include "transport/block_checksum_cache.hpp"

#include "base/error.hpp"

namespace splitplan {
namespace {

/// The checksums of four times as many full-size segments take 2% of the worker's memory.
size_t ChooseRowGroupCapacity(uint64_t worker_memory_bytes) {
    return std::max<size_t>(8192, worker_memory_bytes / (384 << 10));
}

}  // namespace

ScannedRowGroups::ScannedRowGroups(uint64_t worker_memory_bytes)
    : capacity_(ChooseRowGroupCapacity(worker_memory_bytes)) {}

// A worker must usually remember more than all coordinators assume.
BlockChecksumCache::BlockChecksumCache(uint64_t worker_memory_bytes)
    : generation_capacity_(2 * ChooseRowGroupCapacity(worker_memory_bytes)) {}

void ScannedRowGroups::AddRowGroup(uint64_t identity_hash) {
    const std::scoped_lock lock(mutex_);
    if (identity_hashes_.size() == capacity_) {
        identity_hashes_.clear();
    }
    identity_hashes_.insert(identity_hash);
}

bool ScannedRowGroups::ContainsRowGroup(uint64_t identity_hash) {
    const std::scoped_lock lock(mutex_);
    return identity_hashes_.contains(identity_hash);
}

void ScannedRowGroups::ClearRowGroups() {
    const std::scoped_lock lock(mutex_);
    identity_hashes_.clear();
}

void BlockChecksumCache::CompleteTask(proto::Task& task) {
    const std::scoped_lock lock(mutex_);
    for (proto::Split& split : *task.mutable_splits()) {
        proto::Segment& segment = *split.mutable_segment();
        if (current_generation_.size() >= generation_capacity_) {
            previous_generation_ = std::exchange(current_generation_, {});
        }
        current_generation_.insert(previous_generation_.extract(segment.object_key()));
        auto& checksums = current_generation_[segment.object_key()];
        if (!segment.block_checksums().empty()) {
            checksums = segment.block_checksums();
        } else if (!checksums.empty()) {
            *segment.mutable_block_checksums() = checksums;
        } else {
            throw Error(ErrorCode::kUnavailable, "the worker lacks the block_checksums of object_key={}",
                        segment.object_key());
        }
    }
}

}  // namespace splitplan
