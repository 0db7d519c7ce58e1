#include "bridge/batch_stream.hpp"

#include <utility>

#include "base/error.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kTargetMessageBytes = 512 << 10;

}  // namespace

BatchStreamReader::BatchStreamReader(ChannelPool& channels, std::string address,
                                     const proto::FetchBatchesRequest& request, const std::stop_token& stop_token)
    : address_(std::move(address)),
      cancel_on_stop_(stop_token, [this] { context_.TryCancel(); }),
      reader_(proto::ExchangeService::NewStub(channels.GetChannel(address_))->FetchBatches(&context_, request)) {}

BatchStreamReader::~BatchStreamReader() {
    if (reader_) {
        context_.TryCancel();
        reader_->Finish();
    }
}

std::string BatchStreamReader::ReadBatch() {
    while (next_batch_index_ == message_.batches_size()) {
        message_.Clear();
        next_batch_index_ = 0;
        if (!reader_) {
            throw Error(ErrorCode::kInvalidBatch, "address={} sent fewer batches than requested", address_);
        }
        if (!reader_->Read(&message_)) {
            CheckStatus(std::exchange(reader_, nullptr)->Finish(), address_);
        }
    }
    return std::move(*message_.mutable_batches(next_batch_index_++));
}

void BatchStreamWriter::WriteBatch(std::string batch) {
    if (pending_bytes_ >= kTargetMessageBytes) {
        if (!writer_.Write(message_)) {
            throw Error(ErrorCode::kCancelled, "the reader closed the batch stream");
        }
        message_.Clear();
        pending_bytes_ = 0;
    }
    pending_bytes_ += batch.size();
    message_.add_batches(std::move(batch));
}

void BatchStreamWriter::FinishStream() { writer_.WriteLast(message_, {}); }

}  // namespace splitplan
