// Holds the uploads that clients sent to this coordinator and serves them to workers.
#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <filesystem>

#include "base/mutex.hpp"
#include "bridge/batch_buffer.hpp"
#include "bridge/upload_receiver.hpp"
#include "bridge/upload_store.hpp"
#include "proto/task.grpc.pb.h"
#include "query/query_limits.hpp"

namespace splitplan {

/// Thread-safe.
class UploadService final : public proto::ExchangeService::Service {
public:
    UploadService(proto::SecurityConfig security, const std::filesystem::path& spill_directory,
                  const QueryLimits& limits);

    grpc::Status FetchBatches(grpc::ServerContext* context, const proto::FetchBatchesRequest* request,
                              grpc::ServerWriter<proto::BatchList>* writer) override;

private:
    friend class QueryUploads;

    proto::SecurityConfig security_;
    QueryLimits limits_;
    BatchStorage storage_;
    UploadStore<const BatchBuffer> store_;
    UploadStore<const BatchBuffer> parts_{/*capacity_bytes=*/0};  ///< Keeps only those that a query holds.
    Mutex mutex_;
    std::map<std::weak_ptr<const BatchBuffer>, uint64_t, std::owner_less<>> partitioning_counts_
        ABSL_GUARDED_BY(mutex_);
};

/// Receives the uploads of one query and protects them from eviction for this object's lifetime. Not thread-safe.
class QueryUploads {
public:
    /// Throws LIMIT_EXCEEDED if the declared sizes exceed `max_upload_bytes`.
    QueryUploads(UploadService& service, std::string user, const proto::StartQuery& start);

    /// Returns the digests that are neither stored nor included in the call.
    [[nodiscard]] const proto::MissingUploads& GetMissingUploads() const { return missing_uploads_; }
    [[nodiscard]] bool IsComplete() const { return receivers_.empty(); }
    /// Throws INVALID_BATCH, or OVERLOADED if the uploads of running queries fill the store.
    void AppendChunk(proto::UploadChunk chunk);
    /// Returns null unless `upload` is complete.
    [[nodiscard]] std::shared_ptr<const BatchBuffer> FindBatches(const proto::Upload& upload) const {
        return service_.store_.FindUpload(user_, upload.digest());
    }
    /// Decodes the complete upload `input_id` into the initialized `rows`. Returns false if it needs several chunks.
    bool TryReadRows(uint32_t input_id, duckdb::DataChunk& rows) const;
    /// Decodes the complete upload `input_id` chunk by chunk. Returns false if it exceeds `max_row_count` or 4 MiB.
    bool TryVisitRows(uint32_t input_id, const duckdb::vector<duckdb::LogicalType>& types, uint64_t max_row_count,
                      const std::function<void(duckdb::DataChunk& rows)>& visit) const;

    [[nodiscard]] BatchStorage& GetStorage() const { return service_.storage_; }
    /// Returns false once further parts would take the disk budget that new uploads need.
    [[nodiscard]] bool HasCapacityForParts() const;
    /// Lets workers fetch a part of an upload by its `digest`, for as long as the result is held.
    [[nodiscard]] std::shared_ptr<const BatchBuffer> ServePart(const std::string& digest,
                                                               std::shared_ptr<const BatchBuffer> batches) const {
        return service_.parts_.InsertUpload(user_, digest, std::move(batches));
    }
    /// Records that a query partitions the upload with `batches`. Returns how many times that has happened.
    [[nodiscard]] uint64_t CountPartitioning(const std::shared_ptr<const BatchBuffer>& batches) const;

private:
    void StoreCompleteUploads();

    UploadService& service_;
    const proto::StartQuery& start_;
    std::string user_;
    proto::MissingUploads missing_uploads_;
    std::map<std::string, UploadReceiver> receivers_;  ///< By digest.
    std::vector<std::shared_ptr<const BatchBuffer>> held_uploads_;
};

}  // namespace splitplan
