// Asks a node, instead of the catalog, whether a worker is a member of the cluster.
#pragma once

#include <functional>

#include "proto/catalog.grpc.pb.h"
#include "proto/config.pb.h"

namespace splitplan {

/// A worker confirms its own membership, and a coordinator that of each worker in its directory. Thread-safe.
class MembershipService final : public proto::MembershipService::Service {
public:
    using Predicate = std::function<bool(const proto::NodeRecord&)>;

    MembershipService(const proto::SecurityConfig& security, Predicate is_member)
        : security_(security), is_member_(std::move(is_member)) {}

    grpc::Status ConfirmMembership(grpc::ServerContext* context, const proto::NodeRecord* node,
                                   proto::ConfirmMembershipResponse* response) override;

private:
    const proto::SecurityConfig& security_;
    Predicate is_member_;
};

}  // namespace splitplan
