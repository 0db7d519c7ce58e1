#include "write/maintenance.hpp"

#include <spdlog/spdlog.h>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kDefaultCompactionInterval = 10s;
constexpr auto kDefaultCollectionInterval = 60s;
constexpr auto kFailedCompactionDelay = 10min;
/// A collection lists the whole bucket, so by default the next one waits for at least this multiple of its duration.
constexpr int kCollectionIdleFactor = 50;

std::chrono::seconds GetInterval(uint32_t configured_seconds, std::chrono::seconds default_interval) {
    return configured_seconds == 0 ? default_interval : std::chrono::seconds(configured_seconds);
}

}  // namespace

CollectionOptions GetCollectionOptions(const proto::MaintenanceConfig& config) {
    CollectionOptions options;
    if (config.has_retention_seconds()) {
        options.retention = std::chrono::seconds(std::min<uint64_t>(config.retention_seconds(), INT64_MAX));
    }
    return options;
}

std::chrono::seconds GetCompactionInterval(const proto::MaintenanceConfig& config) {
    return GetInterval(config.compaction_interval_seconds(), kDefaultCompactionInterval);
}

Maintenance::Maintenance(const proto::MaintenanceConfig& config, Committer& committer, TableCompactor& compactor,
                         const WorkerAccess& workers)
    : committer_(committer),
      compactor_(compactor),
      collection_options_(GetCollectionOptions(config)),
      collection_idle_factor_(config.collection_interval_seconds() == 0 ? kCollectionIdleFactor : 0),
      rewrites_(workers, nullptr, stop_source_.get_token()),
      election_(committer.GetDatabase(), workers.directory, workers.queries.channels, "maintenance"),
      scrub_(config, committer.GetDatabase()),
      small_merge_task_("compaction", GetCompactionInterval(config), [this] { RunCompaction(MergeClass::kSmall); }),
      large_merge_task_("compaction", GetCompactionInterval(config), [this] { RunCompaction(MergeClass::kLarge); }),
      collection_task_("garbage collection",
                       GetInterval(config.collection_interval_seconds(), kDefaultCollectionInterval),
                       [this] { RunCollection(); }),
      scrub_task_("scrub", BackgroundScrub::kStepInterval, [this] { RunScrubStep(); }) {}

Maintenance::~Maintenance() {
    stop_source_.request_stop();
    committer_.GetDatabase().GetCatalog().GetClient().DisableRetries();
}

void Maintenance::RunCompaction(MergeClass merge_class) {
    while (election_.TryAcquireLeadership() && compactor_.RunBackgroundMerges(rewrites_, merge_class)) {
    }
}

void Maintenance::RunCollection() {
    if (Clock::now() < next_collection_time_ || !election_.TryAcquireLeadership()) {
        return;
    }
    const auto start_time = Clock::now();
    const CollectionResult result = CollectGarbage(committer_.GetDatabase(), collection_options_);
    next_collection_time_ = start_time + collection_idle_factor_ * (Clock::now() - start_time);
    if (result.deleted_object_count > 0) {
        spdlog::info("collected garbage: horizon_snapshot_id={} deleted_object_count={}", result.horizon_snapshot_id,
                     result.deleted_object_count);
    }
}

void Maintenance::RunScrubStep() {
    if (election_.TryAcquireLeadership()) {
        scrub_.RunStep(stop_source_.get_token());
    }
}

}  // namespace splitplan
