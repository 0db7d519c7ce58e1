// The output units that a worker retains for other nodes to fetch.
#pragma once

#include <tuple>

#include "bridge/batch_buffer.hpp"
#include "bridge/expiring_cache.hpp"
#include "proto/task.pb.h"
#include "worker/query_usage.hpp"

namespace splitplan {

/// The content of all units of one task attempt. They share a buffer, so a task needs at most one spill file.
struct TaskOutput {
    TaskOutput(BatchStorage& storage, uint32_t partition_count) : batches(storage), batch_indexes(partition_count) {}

    BatchBuffer batches;
    std::vector<std::vector<uint64_t>> batch_indexes;  ///< For each partition, its indexes in `batches`.
};

/// The task outputs of one query. Thread-safe.
class QueryOutputs {
public:
    explicit QueryOutputs(std::shared_ptr<QueryUsage> usage) : usage_(std::move(usage)) {}

    /// `unit` is any unit of the task attempt.
    void AddOutput(const std::string& user, const proto::Unit& unit, std::shared_ptr<const TaskOutput> output);
    /// Returns nullptr if the attempt that produced `unit` stored no output for `user`.
    std::shared_ptr<const TaskOutput> FindOutput(const std::string& user, const proto::Unit& unit);
    [[nodiscard]] uint64_t GetByteCount() const { return byte_count_; }
    QueryUsage& GetUsage() { return *usage_; }

private:
    using Key = std::tuple<std::string, uint32_t, uint32_t, uint32_t>;

    static Key MakeKey(const std::string& user, const proto::Unit& unit);

    std::shared_ptr<QueryUsage> usage_;  ///< Outlives the files of `outputs_`.
    std::mutex mutex_;
    std::map<Key, std::shared_ptr<const TaskOutput>> outputs_;
    std::atomic<uint64_t> byte_count_ = 0;
};

/// Keeps a query's outputs until the query is released or has been unused for `ttl`. Thread-safe.
class UnitStore {
public:
    explicit UnitStore(std::chrono::milliseconds ttl) : queries_(UINT64_MAX, ttl) {}

    /// Outputs that are added after the query's release are freed with the returned pointer.
    std::shared_ptr<QueryOutputs> OpenQuery(const std::string& query_id);
    void ReleaseQuery(const std::string& query_id) { queries_.RemoveValue(query_id); }
    /// Returns the output that contains `unit`. Throws UNIT_LOST.
    std::shared_ptr<const TaskOutput> GetOutput(const std::string& query_id, const std::string& user,
                                                const proto::Unit& unit);
    /// Returns the greatest QueryUsage::disk_bytes, including that of a released query whose files still exist.
    uint64_t FindMaxQueryDiskBytes();

private:
    ExpiringCache<std::string, QueryOutputs> queries_;
    std::mutex usage_mutex_;
    std::vector<std::weak_ptr<const QueryUsage>> usages_;
};

}  // namespace splitplan
