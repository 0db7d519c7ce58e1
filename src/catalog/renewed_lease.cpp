#include "catalog/renewed_lease.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace splitplan {

RenewedLease::RenewedLease(EtcdClient& client, std::chrono::seconds ttl)
    : client_(client),
      lease_id_(client.GrantLease(ttl)),
      renewal_("lease renewal", std::chrono::milliseconds(ttl) / 4,
               [this] { has_expired_ = !client_.RenewLease(lease_id_); }) {}

RenewedLease::~RenewedLease() {
    try {
        client_.RevokeLease(lease_id_);
    } catch (const Error& error) {
        spdlog::warn("lease_id={:x} was not revoked and will expire: {}", lease_id_, error.what());
    }
}

}  // namespace splitplan
