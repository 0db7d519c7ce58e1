#include "catalog/membership.hpp"

#include <mutex>

#include "base/periodic_task.hpp"
#include "catalog/renewed_lease.hpp"
#include "proto/catalog.pb.h"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr const char* kWorkerPrefix = "workers/";
constexpr auto kWorkerLeaseTtl = 6s;
constexpr auto kPollInterval = 200ms;

}  // namespace

struct WorkerRegistration::State {
    State(const proto::CatalogConfig& config, ChannelPool& channels, WorkerDescription description)
        : client(config, channels), worker(std::move(description)) {}

    void EnsureRegistration() {
        if (lease && !lease->HasExpired()) {
            return;
        }
        proto::WorkerRecord record;
        record.set_name(worker.name);
        record.set_address(worker.address);
        record.set_thread_count(worker.thread_count);
        record.set_memory_limit_bytes(worker.memory_limit_bytes);
        auto new_lease = std::make_unique<RenewedLease>(client, kWorkerLeaseTtl);
        client.PutValue(kWorkerPrefix + worker.name, record.SerializeAsString(), new_lease->GetId());
        lease = std::move(new_lease);
    }

    EtcdClient client;
    WorkerDescription worker;
    std::unique_ptr<RenewedLease> lease;
    PeriodicTask task{"worker registration", kPollInterval, [this] { EnsureRegistration(); }};
};

WorkerRegistration::WorkerRegistration(const proto::CatalogConfig& config, ChannelPool& channels,
                                       WorkerDescription worker)
    : state_(std::make_unique<State>(config, channels, std::move(worker))) {
    state_->task.RequestRun();
}

WorkerRegistration::~WorkerRegistration() { state_->client.DisableRetries(); }

struct WorkerDirectory::State {
    State(const proto::CatalogConfig& config, ChannelPool& channels) : client(config, channels) {}

    void RefreshWorkers() {
        auto new_workers = std::make_shared<std::vector<WorkerDescription>>();
        client.ScanRange(MakePrefixRange(kWorkerPrefix), [&](const etcdserverpb::KeyValue& entry) {
            if (proto::WorkerRecord record; record.ParseFromString(entry.value())) {
                new_workers->emplace_back(record.name(), record.address(), record.thread_count(),
                                          record.memory_limit_bytes());
            }
            return true;
        });
        const std::scoped_lock lock(mutex);
        workers = std::move(new_workers);
    }

    EtcdClient client;
    std::mutex mutex;
    std::shared_ptr<const std::vector<WorkerDescription>> workers = std::make_shared<std::vector<WorkerDescription>>();
    PeriodicTask task{"worker directory refresh", kPollInterval, [this] { RefreshWorkers(); }};
};

WorkerDirectory::WorkerDirectory(const proto::CatalogConfig& config, ChannelPool& channels)
    : state_(std::make_unique<State>(config, channels)) {
    state_->task.RequestRun();
}

WorkerDirectory::~WorkerDirectory() { state_->client.DisableRetries(); }

std::shared_ptr<const std::vector<WorkerDescription>> WorkerDirectory::ListWorkers() const {
    const std::scoped_lock lock(state_->mutex);
    return state_->workers;
}

}  // namespace splitplan
