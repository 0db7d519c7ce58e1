#include "storage/expired_batches.hpp"

#include <absl/strings/ascii.h>

#include "base/digest.hpp"
#include "base/parallel_loop.hpp"

namespace splitplan {
namespace {

constexpr std::string_view kExpiredBatchPrefix = "expired_batches/";
constexpr size_t kFingerprintBytes = 16;
constexpr size_t kWriteThreadCount = 16;

std::string MakeKey(const std::string& fingerprint) { return std::string(kExpiredBatchPrefix) + fingerprint; }

}  // namespace

std::string MakeBatchFingerprint(const std::string& batch_id, const std::string& table_name,
                                 const std::string& content_digest) {
    const std::string parts =
        ComputeDigest(batch_id) + ComputeDigest(absl::AsciiStrToLower(table_name)) + content_digest;
    return EncodeHex(ComputeDigest(parts).substr(0, kFingerprintBytes));
}

std::vector<std::string> MakeBatchFingerprints(std::span<const proto::CommitRecord> records) {
    std::vector<std::string> fingerprints;
    for (const proto::CommitRecord& record : records) {
        if (!record.content_digest().empty()) {
            fingerprints.push_back(
                MakeBatchFingerprint(record.batch_id(), record.table_name(), record.content_digest()));
        }
    }
    return fingerprints;
}

void WriteExpiredBatches(BucketWriter& writer, std::span<const std::string> fingerprints) {
    RunParallelLoop(fingerprints.size(), kWriteThreadCount,
                    [&](size_t index) { writer.PutObject(MakeKey(fingerprints[index]), ""); });
}

bool HasExpiredBatch(ObjectStore& object_store, const std::string& fingerprint) {
    return object_store.HasObject(MakeKey(fingerprint));
}

std::vector<std::string> ListExpiredBatches(ObjectStore& object_store) {
    std::vector<std::string> keys = object_store.ListObjects(std::string(kExpiredBatchPrefix), "");
    for (std::string& key : keys) {
        key.erase(0, kExpiredBatchPrefix.size());
    }
    return keys;
}

}  // namespace splitplan
