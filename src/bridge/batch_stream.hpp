// Both ends of one ExchangeService.FetchBatches call.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "proto/task.grpc.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// Receives unverified batches. Destruction or a request on `stop_token` cancels the call. Not thread-safe.
class BatchStreamReader {
public:
    BatchStreamReader(ChannelPool& channels, std::string address, const proto::FetchBatchesRequest& request,
                      const std::stop_token& stop_token);
    BatchStreamReader(const BatchStreamReader&) = delete;
    BatchStreamReader& operator=(const BatchStreamReader&) = delete;
    ~BatchStreamReader();

    /// Throws the call's error, or INVALID_BATCH if the stream has no further batch.
    std::string ReadBatch();
    /// Returns true if the next ReadBatch does not wait for the network.
    [[nodiscard]] bool HasReceivedBatch() const { return next_batch_index_ < message_.batches_size(); }

private:
    std::string address_;
    grpc::ClientContext context_;
    std::stop_callback<std::function<void()>> cancel_on_stop_;
    std::unique_ptr<grpc::ClientReader<proto::BatchList>> reader_;
    proto::BatchList message_;
    int next_batch_index_ = 0;
};

/// Sends batches, combining small ones into one message. Throws CANCELLED if the reader is gone. Not thread-safe.
class BatchStreamWriter {
public:
    explicit BatchStreamWriter(grpc::ServerWriter<proto::BatchList>& writer) : writer_(writer) {}

    void WriteBatch(std::string batch);
    /// Must follow the last WriteBatch.
    void FinishStream();

private:
    grpc::ServerWriter<proto::BatchList>& writer_;
    proto::BatchList message_;
    uint64_t pending_bytes_ = 0;
};

}  // namespace splitplan
