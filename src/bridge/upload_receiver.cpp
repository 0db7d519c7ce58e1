#include "bridge/upload_receiver.hpp"

#include "base/error.hpp"

namespace splitplan {

UploadReceiver::UploadReceiver(BatchStorage& storage, proto::Upload upload)
    : upload_(std::move(upload)), buffer_(std::make_shared<BatchBuffer>(storage)) {}

void UploadReceiver::AppendBatch(std::string batch) {
    if (batch.empty() || IsComplete() || buffer_->GetByteCount() + batch.size() > upload_.byte_count()) {
        throw Error(ErrorCode::kInvalidBatch,
                    "a batch of input_id={} is empty or exceeds the declared batch_count={} and byte_count={}",
                    upload_.input_id(), upload_.batch_count(), upload_.byte_count());
    }
    digest_.AddBytes(batch);
    buffer_->AppendBatch(std::move(batch));
}

std::shared_ptr<const BatchBuffer> UploadReceiver::FinishUpload() {
    if (!IsComplete() || buffer_->GetByteCount() != upload_.byte_count() ||
        digest_.FinishDigest() != upload_.digest()) {
        throw Error(ErrorCode::kInvalidBatch,
                    "the batches of input_id={} do not match its digest, batch_count={} and byte_count={}",
                    upload_.input_id(), upload_.batch_count(), upload_.byte_count());
    }
    return std::move(buffer_);
}

}  // namespace splitplan
