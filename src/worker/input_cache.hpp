// A worker's complete inputs (uploads and broadcasts), fetched and decoded once for all tasks and queries of a user.
#pragma once

#include <functional>

#include "bridge/batch_buffer.hpp"
#include "bridge/upload_store.hpp"
#include "proto/task.pb.h"
#include "worker/input_relation_pool.hpp"

namespace splitplan {

uint64_t CountInputRows(const proto::TaskInput& input);

/// Keeps an input's batches in the cache.
struct CompleteInput {
    std::shared_ptr<const BatchBuffer> batches;
    /// Can decode the batches, one at a time, to measure them. The relation must be released before this object. Both
    /// decodings throw INVALID_BATCH.
    std::function<InputRelationPool::Request(const std::function<void()>& yield_cpu)> create_request;
};

/// Inputs are addressed by user and content. A broadcast of a table's unfiltered columns is addressed by that table and
/// its content instead, so all users whose queries have read the table share it. Thread-safe.
class InputCache {
public:
    using BatchFetcher = std::function<std::shared_ptr<const BatchBuffer>()>;

    InputCache(uint64_t relation_capacity_bytes, std::chrono::milliseconds upload_ttl);

    /// Returns the input, calling `fetch_batches` unless it is cached. Concurrent callers share one fetch.
    /// `column_types` is the output of SerializeTypes.
    CompleteInput LoadInput(const std::string& user, const proto::TaskInput& input, const std::string& column_types,
                            const BatchFetcher& fetch_batches);
    /// Like LoadInput, for a caller that needs only the batches.
    std::shared_ptr<const BatchBuffer> LoadBatches(const std::string& user, const proto::TaskInput& input,
                                                   const BatchFetcher& fetch_batches);
    /// Returns nullptr unless the input is cached. Does not block.
    std::shared_ptr<const BatchBuffer> FindBatches(const std::string& user, const proto::TaskInput& input);
    /// Returns a cached upload or broadcast, waiting briefly if it is being fetched. Throws UNIT_LOST.
    std::shared_ptr<const BatchBuffer> GetBatches(const proto::FetchBatchesRequest& request);

private:
    struct Relation {
        explicit Relation(InputRelationPool& pool) : entry(pool) {}

        InputRelationPool::Entry entry;
        std::atomic<uint64_t> estimated_bytes = 0;  ///< 0 until a task has computed it.
    };

    struct Entry {
        [[nodiscard]] uint64_t GetByteCount() const { return batch_bytes; }

        std::timed_mutex fetch_mutex;
        std::shared_ptr<const BatchBuffer> batches;  ///< Constant once `is_fetched` is set.
        std::atomic<bool> is_fetched = false;
        std::mutex mutex;
        /// Keyed by column types, because batches carry none.
        std::map<std::string, Relation> relations;
        std::atomic<uint64_t> batch_bytes = 0;
    };

    struct EntryAddress {
        UploadStore<Entry>& store;
        std::string owner;
        std::string digest;
    };

    /// `Message` is a TaskInput or a FetchBatchesRequest.
    template <typename Message>
    EntryAddress LocateEntry(const std::string& user, const Message& input);
    std::shared_ptr<Entry> FetchEntry(const std::string& user, const proto::TaskInput& input,
                                      const BatchFetcher& fetch_batches);

    InputRelationPool relation_pool_;
    UploadStore<Entry> small_uploads_;
    UploadStore<Entry> large_uploads_;  ///< Separate, because each would evict many small ones.
    UploadStore<Entry> broadcasts_;     ///< Separate, so that single-use broadcasts do not evict uploads.
    UploadStore<Entry> table_broadcasts_;
};

}  // namespace splitplan
