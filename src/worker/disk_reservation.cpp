#include "worker/disk_reservation.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxBytesPerFreeByte = 7;

}  // namespace

void DiskReservation::UpdateUsage(uint64_t used_bytes) {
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
    const auto space = std::filesystem::space(worker_.config.data_directory());
    CheckFreeSpace(space.available + worker_.column_cache.GetDiskBytes(), space.capacity);
}

void DiskReservation::CheckFullDisk() const {
    CheckFreeSpace(0, std::filesystem::space(worker_.config.data_directory()).capacity);
}

void DiskReservation::CheckFreeSpace(uint64_t free_bytes, uint64_t capacity_bytes) const {
    // If a query that holds less than half of the reserve finds no space, the worker is at fault, and another can help.
    const uint64_t query_bytes = query_.disk_bytes;
    if (query_bytes > std::max(DiskCache::GetReserveBytes(capacity_bytes) / 2, kMaxBytesPerFreeByte * free_bytes)) {
        throw Error(ErrorCode::kLimitExceeded,
                    "the query's spill files and task outputs of byte_count={} leave free_bytes={} on a worker's disk; "
                    "select fewer rows or columns, or give the workers larger disks",
                    query_bytes, free_bytes);
    }
}

}  // namespace splitplan
