// Copies new manifests to the caches of the other coordinators.
#pragma once

#include "catalog/membership.hpp"
#include "proto/catalog.grpc.pb.h"
#include "storage/manifest_store.hpp"

namespace splitplan {

/// Keeps the first query after a commit from waiting for the object store. Delivery is best effort: a coordinator that
/// lacks a manifest reads it from the object store. Thread-safe.
class ManifestService final : public proto::ManifestService::Service {
public:
    ManifestService(const proto::NodeConfig& config, ManifestStore& manifests, const NodeDirectory& coordinators,
                    ChannelPool& channels)
        : config_(config), manifests_(manifests), coordinators_(coordinators), channels_(channels) {}

    /// Returns without waiting for the other coordinators.
    void BroadcastManifest(const std::string& manifest_key, const std::string& content);

    grpc::Status CacheManifest(grpc::ServerContext* context, const proto::CacheManifestRequest* request,
                               proto::CacheManifestResponse* response) override;

private:
    const proto::NodeConfig& config_;
    ManifestStore& manifests_;
    const NodeDirectory& coordinators_;
    ChannelPool& channels_;
};

}  // namespace splitplan
