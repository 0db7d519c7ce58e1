// Lets a merge commit beside a steady stream of corrections.
#pragma once

#include "catalog/renewed_lease.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

/// For its lifetime, delays the commits of corrections to one table on every coordinator. It only prevents wasted
/// attempts; a commit detects its own conflicts.
class CorrectionBarrier {
public:
    CorrectionBarrier(EtcdClient& client, uint64_t table_id);

private:
    RenewedLease lease_;
};

/// Returns when `table_id` has no barrier, or when `remaining_time` is used up, from which it subtracts the wait.
void WaitForCorrectionBarriers(EtcdClient& client, uint64_t table_id, const RewriteClient& rewrites,
                               std::chrono::milliseconds& remaining_time);

}  // namespace splitplan
