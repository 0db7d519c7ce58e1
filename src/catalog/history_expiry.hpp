// The changes that a collection makes to the catalog. Each does nothing unless the `conditions` hold.
#pragma once

#include "catalog/catalog.hpp"

namespace splitplan {

/// See Catalog::AdvanceHorizon.
void AdvanceCatalogHorizon(EtcdClient& client, uint64_t horizon, std::optional<LeaseId> writer_lease_id,
                           const EtcdTransaction& conditions);

/// See Catalog::DeleteRecords.
void DeleteCatalogRecords(EtcdClient& client, std::span<const proto::CommitRecord> records,
                          const EtcdTransaction& conditions);

}  // namespace splitplan
