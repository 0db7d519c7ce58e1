#include "coordinator/coordinator.hpp"

#include <spdlog/spdlog.h>
#include <duckdb/common/local_file_system.hpp>
#include <duckdb/main/config.hpp>

#include <algorithm>

#include "base/periodic_task.hpp"
#include "base/shutdown_signal.hpp"
#include "catalog/membership_service.hpp"
#include "coordinator/admin_service.hpp"
#include "coordinator/client_endpoint.hpp"
#include "coordinator/health_checks.hpp"
#include "coordinator/query_service.hpp"
#include "coordinator/transaction_service.hpp"
#include "query/history/history_service.hpp"
#include "rpc/server.hpp"
#include "transport/worker_client.hpp"
#include "views/advice/view_advice_service.hpp"
#include "views/maintenance/view_correction.hpp"
#include "views/maintenance/view_tasks.hpp"
#include "views/view_service.hpp"
#include "write/manifest_service.hpp"
#include "write/write_service.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kResultMemoryBytes = 256 << 20;
constexpr std::chrono::milliseconds kPortUpdateInterval{100};
constexpr std::chrono::milliseconds kReplacementCheckInterval{100};

/// The tree of a table with 250,000 segments takes about 2 GB.
uint64_t ChooseMetadataCacheBytes() {
    duckdb::LocalFileSystem file_system;
    return std::max(duckdb::DBConfig::GetSystemAvailableMemory(file_system) / 8, kMinMetadataCacheBytes);
}

/// Returns after a shutdown signal or the replacement of `database`, once the running calls have drained.
void ServeClients(const proto::NodeConfig& config, const Database& database, std::vector<grpc::Service*> services,
                  const HealthMonitor& health_monitor) {
    ClientEndpoint endpoint(config, std::move(services));
    endpoint.OpenPorts();
    const PeriodicTask port_update("port update", kPortUpdateInterval, [&] {
        if (const HealthCheck::Options* fault = health_monitor.FindFault(); fault == nullptr) {
            endpoint.OpenPorts();
        } else if (fault->is_essential) {
            endpoint.ClosePorts(fault->fault_description);
        } else {
            endpoint.DivertClients(fault->fault_description);
        }
    });
    while (!WaitForShutdownSignal(kReplacementCheckInterval)) {
        if (database.IsReplaced()) {
            spdlog::warn("the catalog and the bucket hold another database; restarting every service");
            return;
        }
    }
}

/// Owns all of a coordinator's state, so that none of it outlives its database.
void ServeDatabase(const proto::NodeConfig& config, uint32_t core_count) {
    ChannelPool channels(config.security());
    const auto object_store = CreateS3ObjectStore(config.object_store());
    Database database(config.catalog(), channels, *object_store, config.name(),
                      {.metadata_cache_bytes = ChooseMetadataCacheBytes()});
    TokenRegistry tokens(config, channels, *object_store);
    AdminService admin_service(config.security(), tokens, database);
    NodeDirectory worker_directory(config.catalog(), channels);
    QueryLimits limits = ReadQueryLimits(config.coordinator());
    limits.admission.core_count = core_count;
    WorkerPool worker_pool(
        {.get_membership = [&] { return worker_directory.ListNodes(); },
         .create_client = [&](const std::string& address) { return std::make_shared<WorkerClient>(channels, address); },
         .max_fan_out = limits.planner_options.max_fan_out},
        SchedulerClock::now());
    MembershipService membership_service(config.security(), [&](const proto::NodeRecord& node) {
        return std::ranges::any_of(*worker_directory.ListNodes(), [&](const NodeDescription& worker) {
            return worker.name == node.name() && worker.address == node.address();
        });
    });

    const auto spill_directory = std::filesystem::path(config.data_directory()) / "spill";
    UploadService upload_service(config.security(), spill_directory, limits);
    QueryEnvironment environment{.config = config,
                                 .limits = limits,
                                 .tokens = tokens,
                                 .database = database,
                                 .channels = channels,
                                 .worker_pool = worker_pool,
                                 .uploads = upload_service,
                                 .result_storage = {spill_directory, kResultMemoryBytes,
                                                    std::max(limits.upload_disk_bytes, limits.max_download_bytes)}};
    QueryRegistryService registry_service(config, environment.registry, channels);
    QueryService query_service(environment, registry_service);
    SchemaService schema_service(environment);
    HistoryService history_service(config, tokens, environment.history, registry_service.GetCoordinatorDirectory(),
                                   channels);
    HistoryPeerService history_peer_service(config.security(), environment.history);
    ManifestService manifest_service(config, database.GetManifests(), registry_service.GetCoordinatorDirectory(),
                                     channels);
    Committer committer(database,
                        {.observe_manifest = std::bind_front(&ManifestService::BroadcastManifest, &manifest_service),
                         .observe_segments = [&](uint64_t table_id, std::span<const proto::Segment> segments) {
                             environment.commit_prefetcher.PrefetchSegments(table_id, segments, SchedulerClock::now());
                         }});
    WorkerAccess workers{
        .directory = worker_directory, .queries = environment.resources, .cover_new_segments = CoverNewSegments};
    if (!config.maintenance().discards_corrected_view_parts()) {
        workers.correct_view_parts = CorrectViewParts;
    }
    const auto write_service =
        CreateWriteService(config, tokens, database, *object_store, workers, committer,
                           std::bind_front(&CommitPrefetcher::WarmRewrittenSegments, &environment.commit_prefetcher));
    SqlWriter sql_writer(committer, workers);
    environment.sql_writer = &sql_writer;
    TransactionService transaction_service(tokens, database, sql_writer);
    ViewService view_service(config.maintenance(), tokens, committer, workers, history_service);
    ViewAdviceService advice_service(tokens, history_service, database, workers);

    const auto list_peers = [&] {
        std::vector<NodeDescription> peers = *registry_service.GetCoordinatorDirectory().ListNodes();
        std::erase_if(peers, [&](const NodeDescription& node) { return node.name == config.name(); });
        return peers;
    };
    HealthMonitor health_monitor(
        config.security(), channels, list_peers,
        CreateHealthChecks(config, database.GetCatalog().GetClient(), worker_directory, core_count));
    const auto internal_server = StartInternalServer(config.internal_address(), config.security(),
                                                     {&upload_service, &registry_service, &membership_service,
                                                      &health_monitor, &manifest_service, &history_peer_service});
    ServeClients(config, database,
                 {&query_service, &schema_service, write_service.get(), &admin_service, &history_service, &view_service,
                  &advice_service, &transaction_service},
                 health_monitor);
    // Draining queries still need their uploads, so the internal server stops last.
    internal_server->Shutdown(std::chrono::system_clock::now());
}

}  // namespace

void RunCoordinator(const proto::NodeConfig& config, uint32_t core_count) {
    while (!HasReceivedShutdownSignal()) {
        ServeDatabase(config, core_count);
    }
}

}  // namespace splitplan
