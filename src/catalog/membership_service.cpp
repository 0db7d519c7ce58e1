#include "catalog/membership_service.hpp"

#include "base/error.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"

namespace splitplan {

grpc::Status MembershipService::ConfirmMembership(grpc::ServerContext* context, const proto::NodeRecord* node,
                                                  proto::ConfirmMembershipResponse* /*response*/) {
    return HandleCall([&] {
        AuthenticateNode(*context, security_);
        if (!is_member_(*node)) {
            throw Error(ErrorCode::kUnavailable, "{} has not registered in the catalog", node->name());
        }
    });
}

}  // namespace splitplan
