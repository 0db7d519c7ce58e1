#include "worker/disk_reservation.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxBytesPerFreeByte = 7;

std::filesystem::space_info GetDiskSpace(const WorkerResources& worker) {
    CreatePrivateDirectory(worker.config.data_directory());  // A cleaner of temporary files can have removed it.
    return std::filesystem::space(worker.config.data_directory());
}

}  // namespace

void DiskReservation::UpdateUsage(uint64_t used_bytes, uint64_t unwritten_bytes) {
    const uint64_t previous_bytes = std::exchange(used_bytes_, used_bytes);
    if (used_bytes != previous_bytes) {
        query_.disk_bytes += used_bytes - previous_bytes;
    }
    if (used_bytes <= previous_bytes) {
        return;
    }
    if (const uint64_t limit_bytes = worker_.config.worker().max_query_disk_bytes(); query_.disk_bytes > limit_bytes) {
        throw Error(ErrorCode::kLimitExceeded,
                    "the query's spill files and task outputs exceed a worker's max_query_disk_bytes={}; select fewer "
                    "rows or columns, or raise that limit",
                    limit_bytes);
    }
    const auto space = GetDiskSpace(worker_);
    const uint64_t free_bytes = space.available + worker_.column_cache.GetDiskBytes();
    CheckFreeSpace(free_bytes - std::min(free_bytes, unwritten_bytes), space.capacity);
}

void DiskReservation::CheckFullDisk() const { CheckFreeSpace(0, GetDiskSpace(worker_).capacity); }

void DiskReservation::CheckFreeSpace(uint64_t free_bytes, uint64_t capacity_bytes) const {
    // If a query that holds less than half of the reserve finds no space, the worker is at fault, and another can help.
    const uint64_t query_bytes = query_.disk_bytes;
    if (query_bytes > std::max(DiskCache::GetReserveBytes(capacity_bytes) / 2, kMaxBytesPerFreeByte * free_bytes)) {
        if (const uint64_t max_bytes = worker_.units.FindMaxQueryDiskBytes(); max_bytes > 2 * query_bytes) {
            throw Error(ErrorCode::kOverloaded,
                        "another query holds byte_count={} of a worker's disk, and leaves free_bytes={}", max_bytes,
                        free_bytes);
        }
        throw Error(ErrorCode::kLimitExceeded,
                    "the query's spill files and task outputs of byte_count={} leave free_bytes={} on a worker's disk; "
                    "select fewer rows or columns, or give the workers larger disks",
                    query_bytes, free_bytes);
    }
}

}  // namespace splitplan
