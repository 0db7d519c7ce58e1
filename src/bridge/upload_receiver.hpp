// Collects the batches of an upload and verifies them against its description.
#pragma once

#include <memory>

#include "base/digest.hpp"
#include "bridge/batch_buffer.hpp"
#include "proto/plan.pb.h"

namespace splitplan {

/// Methods throw INVALID_BATCH if the batches contradict the upload's sizes or digest. Not thread-safe.
class UploadReceiver {
public:
    UploadReceiver(BatchStorage& storage, proto::Upload upload);

    void AppendBatch(std::string batch);
    /// Returns true once `upload.batch_count` batches have arrived.
    [[nodiscard]] bool IsComplete() const { return buffer_->GetBatchCount() == upload_.batch_count(); }
    [[nodiscard]] const BatchBuffer& GetBatches() const { return *buffer_; }
    /// Returns the verified batches. The receiver cannot be used afterwards.
    std::shared_ptr<const BatchBuffer> FinishUpload();

private:
    proto::Upload upload_;
    std::shared_ptr<BatchBuffer> buffer_;
    DigestBuilder digest_;
};

}  // namespace splitplan
