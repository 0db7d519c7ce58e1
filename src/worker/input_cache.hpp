// A worker's complete inputs (uploads and broadcasts), fetched and decoded once for all tasks and queries of a user.
#pragma once

#include <functional>

#include "bridge/batch_buffer.hpp"
#include "bridge/upload_store.hpp"
#include "proto/task.pb.h"
#include "scan/input_relation.hpp"

namespace splitplan {

struct CompleteInput {
    std::shared_ptr<const BatchBuffer> batches;
    /// Null if the decoded rows do not fit the memory budget; tasks then decode `batches` as they read.
    std::shared_ptr<const InputRelation> relation;
};

/// Inputs are addressed by user and content. Thread-safe.
class InputCache {
public:
    using BatchFetcher = std::function<std::shared_ptr<const BatchBuffer>()>;

    InputCache(uint64_t relation_capacity_bytes, std::chrono::milliseconds upload_ttl);

    /// Returns the input, calling `fetch_batches` unless it is cached. Concurrent callers share one fetch.
    /// `column_types` is the output of SerializeTypes.
    CompleteInput LoadInput(const std::string& user, const proto::TaskInput& input, const std::string& column_types,
                            const BatchFetcher& fetch_batches);
    /// Returns a cached upload, waiting briefly if it is being fetched. Throws UNIT_LOST.
    std::shared_ptr<const BatchBuffer> GetUpload(const std::string& user, const std::string& digest);

private:
    struct Entry {
        explicit Entry(std::atomic<uint64_t>& total_bytes) : total_relation_bytes(total_bytes) {}
        ~Entry() { total_relation_bytes -= relation_bytes; }
        [[nodiscard]] uint64_t GetByteCount() const { return batch_bytes + relation_bytes; }

        std::timed_mutex mutex;
        std::shared_ptr<const BatchBuffer> batches;
        /// Keyed by column types, because batches carry none.
        std::map<std::string, std::unique_ptr<const InputRelation>> relations;
        std::atomic<uint64_t> batch_bytes = 0;
        std::atomic<uint64_t> relation_bytes = 0;
        std::atomic<uint64_t>& total_relation_bytes;
    };

    bool TryReserveRelation(Entry& entry, uint64_t byte_count);

    uint64_t relation_capacity_bytes_;
    std::atomic<uint64_t> relation_bytes_ = 0;
    UploadStore<Entry> uploads_;
    UploadStore<Entry> broadcasts_;  ///< Separate, so that single-use broadcasts do not evict uploads.
};

}  // namespace splitplan
