// The writer leases that users hold.
#pragma once

#include "catalog/catalog.hpp"
#include "proto/write.pb.h"
#include "rpc/authentication.hpp"
#include "storage/committer.hpp"

namespace splitplan {

WriteIdentity MakeWriteIdentity(const Principal& principal, LeaseId lease_id, const std::string& batch_id,
                                const std::string& content_digest);

proto::WriteLease GrantUserLease(Catalog& catalog, const Principal& principal);

/// Throws PERMISSION_DENIED if another holder has the writer lease. Returns false if nobody has it.
bool CheckLeaseOwner(Catalog& catalog, LeaseId lease_id, const Principal& principal);

/// Also throws LEASE_EXPIRED if the lease has ended.
void RenewOwnLease(Catalog& catalog, LeaseId lease_id, const Principal& principal);

}  // namespace splitplan
