// The outgoing messages of one end of a worker stream.
#pragma once

#include <deque>

#include "base/error.hpp"
#include "proto/worker_stream.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// A batch ends with the message that takes it past this size, so that a probe does not wait for a long queue.
inline constexpr size_t kTargetStreamBatchBytes = 256 << 10;

/// Throws LIMIT_EXCEEDED if gRPC could refuse the batch of `message`, which would fail every call of the stream.
inline std::string SerializeStreamPayload(const google::protobuf::Message& message) {
    constexpr size_t kMaxPayloadBytes = kMaxMessageBytes - (2 * kTargetStreamBatchBytes);
    std::string payload = message.SerializeAsString();
    if (payload.size() > kMaxPayloadBytes) {
        throw Error(ErrorCode::kLimitExceeded, "a {} of byte_count={} exceeds max_message_bytes={}",
                    message.GetDescriptor()->name(), payload.size(), kMaxPayloadBytes);
    }
    return payload;
}

/// A message on an idle stream is written at once. Those that are added during a write share the next one, so batches
/// grow with the load and add no delay. Not thread-safe.
template <typename Batch, typename Message>
class MessageQueue {
public:
    void AddMessage(Message message, bool is_urgent) {
        messages_.insert(is_urgent ? messages_.begin() : messages_.end(), std::move(message));
    }

    /// Returns the batch to write, which is valid until FinishWrite, or nullptr if it is empty or a write is running.
    const Batch* TryStartWrite() {
        if (is_writing_ || messages_.empty()) {
            return nullptr;
        }
        for (size_t byte_count = 0; byte_count < kTargetStreamBatchBytes && !messages_.empty(); messages_.pop_front()) {
            byte_count += messages_.front().ByteSizeLong();
            *batch_.add_messages() = std::move(messages_.front());
        }
        is_writing_ = true;
        return &batch_;
    }

    void FinishWrite() {
        batch_ = Batch();  // Clear would keep the capacity of large payloads.
        is_writing_ = false;
    }

    void DiscardMessages() { messages_.clear(); }
    [[nodiscard]] bool IsIdle() const { return !is_writing_ && messages_.empty(); }

private:
    std::deque<Message> messages_;
    Batch batch_;
    bool is_writing_ = false;
};

}  // namespace splitplan
