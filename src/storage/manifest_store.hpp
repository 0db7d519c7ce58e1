// Reads and writes manifest objects and the tree nodes within them.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/membership.hpp"
#include "object_store/object_store.hpp"
#include "proto/manifest.pb.h"
#include "storage/metadata_cache.hpp"

namespace splitplan {

/// The nodes of a larger manifest are parsed on demand, because queries wait while a new head is read.
inline constexpr size_t kMaxEagerManifestBytes = size_t{2} << 20;

inline constexpr uint64_t kMinMetadataCacheBytes = uint64_t{512} << 20;

/// Throws VERSION_MISMATCH unless this release can read `format_version`.
void CheckFormatVersion(uint32_t format_version, std::string_view object_key);

using NodePointer = std::shared_ptr<const proto::TreeNode>;

/// kBypass keeps a traversal of a whole table from evicting the nodes that queries use.
enum class CachePolicy : uint8_t { kInsert, kBypass };

/// Every read is verified against the digest in its reference and throws CORRUPT_OBJECT on a mismatch. Thread-safe.
class ManifestStore {
public:
    explicit ManifestStore(ObjectStore& object_store, uint64_t cache_capacity_bytes = kMinMetadataCacheBytes)
        : object_store_(object_store), cache_(cache_capacity_bytes) {}

    /// Returns the manifest without its nodes.
    std::shared_ptr<const proto::Manifest> ReadManifest(const proto::SnapshotReference& snapshot);
    /// Returns the nodes in the order of `references`. Fetches uncached nodes concurrently.
    std::vector<NodePointer> ReadNodes(const std::vector<const proto::NodeReference*>& references,
                                       CachePolicy policy = CachePolicy::kInsert);
    /// Returns the digest of `content` once the object is durable.
    std::string WriteManifest(const std::string& manifest_key, const std::string& content);

    /// `digest` must be that of `content`.
    std::shared_ptr<const proto::Manifest> CacheManifest(const std::string& manifest_key, const std::string& digest,
                                                         const std::string& content);

private:
    NodePointer FetchNode(const proto::NodeReference& reference, CachePolicy policy);

    ObjectStore& object_store_;
    MetadataCache cache_;
};

/// Serializes one manifest object. Not thread-safe.
class ManifestBuilder {
public:
    explicit ManifestBuilder(int64_t writer_lease_id);

    [[nodiscard]] const std::string& GetKey() const { return manifest_key_; }
    /// Appends `node`, unless it has an equal one, and returns a reference with its location and digest.
    proto::NodeReference AddNode(const proto::TreeNode& node);
    /// Returns the content of the object: the added nodes followed by `manifest`.
    std::string FinishManifest(proto::Manifest manifest, uint32_t format_version = kStorageFormatVersion);

private:
    std::string manifest_key_;
    std::string content_;
    std::map<std::string, proto::NodeReference> references_by_digest_;
};

}  // namespace splitplan
