#include "write/user_leases.hpp"

#include "base/error.hpp"
#include "storage/node_pin.hpp"

namespace splitplan {

WriteIdentity MakeWriteIdentity(const Principal& principal, LeaseId lease_id, const std::string& batch_id,
                                const std::string& content_digest) {
    return {.lease_id = lease_id,
            .batch_id = batch_id,
            .content_digest = content_digest,
            .has_table_grant = std::bind_front(&Principal::HasTableGrant, principal),
            .user = principal.user};
}

proto::WriteLease GrantUserLease(Catalog& catalog, const Principal& principal) {
    proto::WriteLease lease;
    lease.set_lease_id(catalog.GetClient().GrantLease(catalog.GetLeaseTtl()));
    lease.set_lease_ttl_seconds(catalog.GetLeaseTtl().count());
    catalog.RegisterWriter(lease.lease_id(), kUserHolderPrefix + principal.user);
    return lease;
}

bool CheckLeaseOwner(Catalog& catalog, LeaseId lease_id, const Principal& principal) {
    const auto holder = catalog.FindWriterHolder(lease_id);
    if (holder && *holder != kUserHolderPrefix + principal.user) {
        throw Error(ErrorCode::kPermissionDenied, "lease_id={} does not belong to user={}", lease_id, principal.user);
    }
    return holder.has_value();
}

void RenewOwnLease(Catalog& catalog, LeaseId lease_id, const Principal& principal) {
    if (!CheckLeaseOwner(catalog, lease_id, principal) || !catalog.GetClient().RenewLease(lease_id)) {
        throw Error(ErrorCode::kLeaseExpired, "lease_id={} has ended (lease_ttl={}); repeat the write", lease_id,
                    catalog.GetLeaseTtl());
    }
}

}  // namespace splitplan
