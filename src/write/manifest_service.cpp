#include "write/manifest_service.hpp"

#include "base/digest.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

/// Bounds the memory that calls to a paused coordinator hold.
constexpr std::chrono::seconds kBroadcastTimeout{2};

struct BroadcastCall {
    grpc::ClientContext context;
    proto::CacheManifestResponse response;
};

}  // namespace

void ManifestService::BroadcastManifest(const std::string& manifest_key, const std::string& content) {
    if (content.size() > kMaxEagerManifestBytes) {
        return;
    }
    const auto request = std::make_shared<proto::CacheManifestRequest>();
    request->set_manifest_key(manifest_key);
    request->set_content(content);
    const auto coordinators = coordinators_.ListNodes();
    for (const NodeDescription& peer : *coordinators) {
        if (peer.name == config_.name()) {
            continue;
        }
        const auto call = std::make_shared<BroadcastCall>();
        call->context.set_deadline(std::chrono::system_clock::now() + kBroadcastTimeout);
        proto::ManifestService::Stub(channels_.GetChannel(peer.address))
            .async()
            ->CacheManifest(&call->context, request.get(), &call->response, [call, request](const grpc::Status&) {});
    }
}

grpc::Status ManifestService::CacheManifest(grpc::ServerContext* context, const proto::CacheManifestRequest* request,
                                            proto::CacheManifestResponse* /*response*/) {
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        manifests_.CacheManifest(request->manifest_key(), ComputeDigest(request->content()), request->content());
    });
}

}  // namespace splitplan
