// The empty objects that stand for batches whose commit records have expired, so that a repetition is still refused.
#pragma once

#include <span>

#include "object_store/object_store.hpp"
#include "proto/manifest.pb.h"
#include "storage/bucket_writer.hpp"

namespace splitplan {

/// Identifies a batch by its id, table and content, so that other content can reuse an expired id.
std::string MakeBatchFingerprint(const std::string& batch_id, const std::string& table_name,
                                 const std::string& content_digest);

/// Omits the commits of maintenance, which no client can repeat.
std::vector<std::string> MakeBatchFingerprints(std::span<const proto::CommitRecord> records);

void WriteExpiredBatches(BucketWriter& writer, std::span<const std::string> fingerprints);
bool HasExpiredBatch(ObjectStore& object_store, const std::string& fingerprint);
std::vector<std::string> ListExpiredBatches(ObjectStore& object_store);

}  // namespace splitplan
