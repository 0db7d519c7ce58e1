// Worker membership, recorded in the catalog under short leases.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "proto/config.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

struct WorkerDescription {
    std::string name;
    std::string address;
    uint32_t thread_count = 0;
    uint64_t memory_limit_bytes = 0;
};

/// Keeps a worker registered for this object's lifetime, and registers it again if its lease expires.
class WorkerRegistration {
public:
    WorkerRegistration(const proto::CatalogConfig& config, ChannelPool& channels, WorkerDescription worker);
    ~WorkerRegistration();

private:
    struct State;
    std::unique_ptr<State> state_;
};

/// An eventually consistent view of the registered workers. Thread-safe.
class WorkerDirectory {
public:
    WorkerDirectory(const proto::CatalogConfig& config, ChannelPool& channels);
    ~WorkerDirectory();

    /// Returns the workers sorted by name, without I/O.
    [[nodiscard]] std::shared_ptr<const std::vector<WorkerDescription>> ListWorkers() const;

private:
    struct State;
    std::unique_ptr<State> state_;
};

}  // namespace splitplan
