#include "storage/manifest_store.hpp"

#include <future>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {
namespace {

void VerifyDigest(const std::string& content, const std::string& digest, const std::string& manifest_key) {
    if (ComputeDigest(content) != digest) {
        throw Error(ErrorCode::kCorruptObject, "manifest_key={} does not match digest={}; restore it from a backup",
                    manifest_key, EncodeHex(digest));
    }
}

/// A leaf holds over a thousand small messages, which an arena allocates and frees together.
template <typename Message>
std::shared_ptr<Message> ParseMessage(const std::string& content, const std::string& manifest_key) {
    const auto arena = std::make_shared<google::protobuf::Arena>();
    // A manifest's nodes are removed after parsing, which would not free their memory in an arena.
    auto message = std::is_same_v<Message, proto::Manifest>
                       ? std::make_shared<Message>()
                       : std::shared_ptr<Message>(arena, google::protobuf::Arena::Create<Message>(arena.get()));
    if (!message->ParseFromString(content)) {
        throw Error(ErrorCode::kCorruptObject, "manifest_key={} holds a malformed {}", manifest_key,
                    message->GetTypeName());
    }
    return message;
}

}  // namespace

void CheckFormatVersion(uint32_t format_version, std::string_view object_key) {
    if (format_version == 0 || format_version > kStorageFormatVersion) {
        throw Error(ErrorCode::kVersionMismatch,
                    "object_key={} has format_version={}, but this release reads versions 1 to {}; upgrade splitplan",
                    object_key, format_version, kStorageFormatVersion);
    }
}

std::shared_ptr<const proto::Manifest> ManifestStore::ReadManifest(const proto::SnapshotReference& snapshot) {
    if (snapshot.snapshot_id() == 0 && snapshot.manifest_digest().empty()) {  // Not a layer on the empty database.
        return std::make_shared<proto::Manifest>();
    }
    if (auto manifest = cache_.FindMessage(snapshot.manifest_digest())) {
        return std::static_pointer_cast<const proto::Manifest>(manifest);
    }
    const std::string content = object_store_.GetObject(snapshot.manifest_key());
    VerifyDigest(content, snapshot.manifest_digest(), snapshot.manifest_key());
    return CacheManifest(snapshot.manifest_key(), snapshot.manifest_digest(), content);
}

std::vector<NodePointer> ManifestStore::ReadNodes(const std::vector<const proto::NodeReference*>& references,
                                                  CachePolicy policy) {
    std::vector<NodePointer> nodes;
    std::vector<std::pair<size_t, std::future<NodePointer>>> fetches;
    for (const auto* reference : references) {
        nodes.push_back(std::static_pointer_cast<const proto::TreeNode>(cache_.FindMessage(reference->digest())));
        if (!nodes.back()) {
            const auto launch = fetches.empty() ? std::launch::deferred : std::launch::async | std::launch::deferred;
            fetches.emplace_back(nodes.size() - 1,
                                 std::async(launch, &ManifestStore::FetchNode, this, std::cref(*reference), policy));
        }
    }
    for (auto& [index, fetch] : fetches) {
        nodes[index] = fetch.get();
    }
    return nodes;
}

std::string ManifestStore::WriteManifest(const std::string& manifest_key, const std::string& content) {
    object_store_.PutObject(manifest_key, content);
    std::string digest = ComputeDigest(content);
    CacheManifest(manifest_key, digest, content);
    return digest;
}

std::shared_ptr<const proto::Manifest> ManifestStore::CacheManifest(const std::string& manifest_key,
                                                                    const std::string& digest,
                                                                    const std::string& content) {
    const auto manifest = ParseMessage<proto::Manifest>(content, manifest_key);
    CheckFormatVersion(manifest->format_version(), manifest_key);
    const auto nodes = std::move(*manifest->mutable_nodes());
    if (content.size() <= kMaxEagerManifestBytes) {
        for (const auto& node : nodes) {
            cache_.InsertMessage(ComputeDigest(node), ParseMessage<proto::TreeNode>(node, manifest_key));
        }
    }
    cache_.InsertMessage(digest, manifest);
    return manifest;
}

NodePointer ManifestStore::FetchNode(const proto::NodeReference& reference, CachePolicy policy) {
    const std::string& manifest_key = reference.manifest_key();
    const std::string content = object_store_.GetObjectRange(manifest_key, reference.offset(), reference.byte_count());
    VerifyDigest(content, reference.digest(), manifest_key);
    NodePointer node = ParseMessage<proto::TreeNode>(content, manifest_key);
    if (policy == CachePolicy::kInsert) {
        cache_.InsertMessage(reference.digest(), node);
    }
    return node;
}

ManifestBuilder::ManifestBuilder(int64_t writer_lease_id)
    : manifest_key_(MakeWriterPrefix(writer_lease_id) + GenerateRandomId() + ".manifest") {}

proto::NodeReference ManifestBuilder::AddNode(const proto::TreeNode& node) {
    // Concatenated messages parse as one, and this fragment ends with the node's bytes.
    proto::Manifest fragment;
    fragment.add_nodes(node.SerializeAsString());
    const std::string digest = ComputeDigest(fragment.nodes(0));
    proto::NodeReference& reference = references_by_digest_[digest];
    if (!reference.digest().empty()) {
        return reference;
    }
    content_ += fragment.SerializeAsString();
    reference.set_manifest_key(manifest_key_);
    reference.set_offset(content_.size() - fragment.nodes(0).size());
    reference.set_byte_count(fragment.nodes(0).size());
    reference.set_digest(digest);
    return reference;
}

std::string ManifestBuilder::FinishManifest(proto::Manifest manifest, uint32_t format_version) {
    manifest.set_format_version(format_version);
    return std::move(content_) + manifest.SerializeAsString();
}

}  // namespace splitplan
