// A worker's cache of segment columns, in memory and on disk, loaded on demand.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "object_store/object_store.hpp"

namespace splitplan {

struct ColumnCacheOptions {
    std::filesystem::path directory;
    uint64_t memory_capacity_bytes = 0;
    uint64_t disk_capacity_bytes = 0;
    uint32_t thread_count = 1;
};

/// Thread-safe.
class ColumnCache {
public:
    ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options);
    ~ColumnCache();

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace splitplan
