// The coordinator's WriteService.
#pragma once

#include <grpcpp/impl/service_type.h>

#include <memory>

#include "catalog/membership.hpp"
#include "object_store/object_store.hpp"
#include "proto/config.pb.h"
#include "query/token_registry.hpp"
#include "rpc/channel.hpp"
#include "storage/committer.hpp"
#include "write/merge_batch.hpp"

namespace splitplan {

/// Returns the service for the client server. It runs background compaction and garbage collection for its lifetime.
/// The arguments must outlive it.
std::unique_ptr<grpc::Service> CreateWriteService(const proto::NodeConfig& config, TokenRegistry& tokens,
                                                  Database& database, ObjectStore& object_store,
                                                  const WorkerAccess& workers, Committer& committer,
                                                  WarmOutputs warm_outputs = {});

}  // namespace splitplan
