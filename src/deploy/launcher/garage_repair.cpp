#include "deploy/launcher/garage_repair.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/parallel_loop.hpp"
#include "base/polling.hpp"

namespace splitplan {
namespace {

using nlohmann::json;

constexpr const char* kBlockRepairWorkerName = "Block repair worker";
constexpr const char* kBlockResyncWorkerName = "Block resync worker";
constexpr const char* kSyncWorkerSuffix = " sync";
constexpr std::array kObjectTableNames{"object", "version", "block_ref"};
constexpr size_t kFetchThreadCount = 16;
/// A write reaches its third replica after its acknowledgement.
constexpr std::chrono::seconds kReplicationTimeout{5};

template <typename Value>
std::set<std::string> ListKeys(const std::map<std::string, Value>& map) {
    const auto keys = std::views::keys(map);
    return {keys.begin(), keys.end()};
}

std::string GetShortId(const std::string& node_id) { return node_id.substr(0, kGarageShortIdLength); }

bool HasFewerEntries(const GarageCounters& node, const GarageCounters& other) {
    return std::ranges::any_of(kObjectTableNames, [&](const char* table) {
        return node.entry_count_by_table.at(table) < other.entry_count_by_table.at(table);
    });
}

/// A worker is reported as idle until its first step, so only its calls show that it has started.
bool HasStartedTableSync(GarageCounters before, GarageCounters after) {
    return std::ranges::all_of(kObjectTableNames, [&](const char* table) {
        return after.entry_count_by_table[table] == 0 || before.entry_count_by_table[table] == 0 ||
               after.sync_call_count_by_table[table] != before.sync_call_count_by_table[table];
    });
}

}  // namespace

/// A repair alternates between a table pass and a block pass, until it has copied from every node.
struct GarageRepair::Progress {
    std::set<std::string> copied_node_ids;
    std::set<std::string> unverified_node_ids;  ///< A pass has copied from them while they served no metrics.
    CountersById initial_counters;              ///< Of the nodes in the current table pass. Empty after the block pass.
    bool has_started_block_pass = false;
    size_t earlier_block_repair_count = 0;
    uint64_t expected_checked_block_count = 0;
    std::set<std::string> updated_peer_ids;  ///< They received block references from this node.

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Progress, copied_node_ids, unverified_node_ids, initial_counters,
                                   has_started_block_pass, earlier_block_repair_count, expected_checked_block_count,
                                   updated_peer_ids)
};

GarageRepair::GarageRepair(GarageAdminCall call_admin_api, std::unique_ptr<ObjectStore> object_store,
                           GarageRepairOptions options)
    : call_admin_api_(std::move(call_admin_api)),
      object_store_(std::move(object_store)),
      options_(std::move(options)) {}

void GarageRepair::StartTableRepair() const {
    // A node only pushes its entries, so the peers must run this repair.
    CallNodes("*", "LaunchRepairOperation", {{"repairType", "tables"}});
}

void GarageRepair::AddLayoutNodes() {
    const json status = call_admin_api_("GetClusterStatus", nullptr);
    for (const json& node : status.at("nodes")) {
        if (node.value("role", json()).is_null()) {
            continue;
        }
        // A node that has never connected has no address. The metrics port follows the peer port.
        std::string& metrics_address = options_.metrics_address_by_id[node.at("id")];
        if (metrics_address.empty() && node.value("addr", json()).is_string()) {
            const std::string peer_address = node.at("addr");
            const size_t port_offset = peer_address.rfind(':') + 1;
            metrics_address =
                peer_address.substr(0, port_offset) + std::to_string(std::stoi(peer_address.substr(port_offset)) + 1);
        }
    }
}

bool GarageRepair::IsStoreEmpty() {
    AddLayoutNodes();
    const auto node_ids = ListConnectedNodes();
    return node_ids.size() == options_.metrics_address_by_id.size() &&
           std::ranges::all_of(node_ids, [&](const std::string& id) {
               const auto counts = FetchGarageCounters(options_.metrics_address_by_id.at(id)).entry_count_by_table;
               return std::ranges::all_of(kObjectTableNames, [&](const char* table) { return counts.at(table) == 0; });
           });
}

bool GarageRepair::AdvanceRepair(const std::function<void()>& reconnect_peers) {
    AddLayoutNodes();
    Progress progress;
    if (std::filesystem::exists(options_.progress_path)) {
        json::parse(ReadFile(options_.progress_path)).get_to(progress);
    }
    while (true) {
        if (progress.initial_counters.empty()) {
            const auto node_ids = ListConnectedNodes();
            const auto needs_pass = [&](const std::string& id) {
                return !progress.copied_node_ids.contains(id) &&
                       (!progress.unverified_node_ids.contains(id) || FetchCounters({id}).at(id).has_metrics);
            };
            if (std::ranges::none_of(node_ids, needs_pass)) {
                return std::ranges::includes(progress.copied_node_ids, ListKeys(options_.metrics_address_by_id));
            }
            StartTablePass(progress, node_ids);
        }
        if (!progress.has_started_block_pass) {
            const auto counters = FinishTablePass(progress.initial_counters);
            if (!counters) {
                SaveProgress({.copied_node_ids = progress.copied_node_ids});
                reconnect_peers();
                throw Error(ErrorCode::kUnavailable, "the copy of the metadata from another host was interrupted");
            }
            StartBlockPass(progress, *counters);
        }
        CheckBlockPass(progress);
        for (const auto& [id, counters] : progress.initial_counters) {
            (counters.has_metrics ? progress.copied_node_ids : progress.unverified_node_ids).insert(id);
        }
        progress = {.copied_node_ids = progress.copied_node_ids, .unverified_node_ids = progress.unverified_node_ids};
        SaveProgress(progress);
    }
}

void GarageRepair::SaveProgress(const Progress& progress) const {
    WriteFileAtomically(options_.progress_path, json(progress).dump());
}

void GarageRepair::StartTablePass(Progress& progress, const std::set<std::string>& node_ids) const {
    // A peer sends nothing to a node that its layout lacks.
    const json layouts = call_admin_api_("GetClusterLayoutHistory", nullptr);
    if (node_ids.size() == options_.metrics_address_by_id.size() &&
        layouts.at("minAck") != layouts.at("currentVersion")) {
        throw Error(ErrorCode::kUnavailable, "another host has not received layout_version={}",
                    layouts.at("currentVersion").dump());
    }
    progress.initial_counters = FetchCounters(node_ids);
    StartTableRepair();
    SaveProgress(progress);
}

std::optional<GarageRepair::CountersById> GarageRepair::FinishTablePass(const CountersById& initial_counters) const {
    const auto node_ids = ListKeys(initial_counters);
    if (!std::ranges::includes(CheckWorkersIdle("*", kSyncWorkerSuffix), node_ids)) {
        return std::nullopt;
    }
    for (const auto& [id, counters] : RefreshCounters(initial_counters)) {
        if (counters.has_metrics && !HasStartedTableSync(initial_counters.at(id), counters)) {
            CallNodes(id, "LaunchRepairOperation", {{"repairType", "tables"}});
            throw Error(ErrorCode::kUnavailable, "the host at {} has not started to send its metadata",
                        options_.metrics_address_by_id.at(id));
        }
    }
    if (!std::ranges::includes(CheckWorkersIdle("*", kSyncWorkerSuffix), node_ids)) {
        return std::nullopt;
    }
    CountersById counters = RefreshCounters(initial_counters);
    return IsTablePassComplete(initial_counters, counters) ? std::optional(std::move(counters)) : std::nullopt;
}

/// Garage finishes a partition once two of its three replicas agree, and only counts its failed calls to the third.
bool GarageRepair::IsTablePassComplete(CountersById before, CountersById after) const {
    const std::string& own_id = options_.node_id;
    const auto has_failed_call = [&](const std::string& source_id, const std::string& destination_id) {
        return before[source_id].failed_sync_call_count_by_peer[GetShortId(destination_id)] !=
               after[source_id].failed_sync_call_count_by_peer[GetShortId(destination_id)];
    };
    const bool is_sharded = options_.metrics_address_by_id.size() > options_.replication_factor;
    return std::ranges::none_of(ListKeys(before), [&](const std::string& id) {
        const bool has_restarted = after[id].call_count < before[id].call_count;
        return has_restarted || has_failed_call(id, own_id) || has_failed_call(own_id, id) ||
               (!is_sharded && HasFewerEntries(after[own_id], before[id]));
    });
}

void GarageRepair::StartBlockPass(Progress& progress, const CountersById& counters) const {
    const GarageCounters& own = counters.at(options_.node_id);
    progress.has_started_block_pass = true;
    progress.earlier_block_repair_count = CountBlockRepairs();
    // The repair queues every known block. The worker postpones those that have failed before.
    progress.expected_checked_block_count =
        own.checked_block_count + own.known_block_count - std::min(own.known_block_count, own.failed_block_count);
    for (const auto& id : ListKeys(counters)) {
        // This node can hold the only replica of those blocks, which the peer would fetch only 20 s later.
        if (own.sent_block_reference_count_by_peer.contains(GetShortId(id))) {
            progress.updated_peer_ids.insert(id);
            CallNodes(id, "LaunchRepairOperation", {{"repairType", "blocks"}});
        }
    }
    CallNodes("self", "LaunchRepairOperation", {{"repairType", "blocks"}});
    SaveProgress(progress);
}

void GarageRepair::CheckBlockPass(const Progress& progress) const {
    const auto check_queue = [&](const std::string& node) {
        CheckWorkersIdle(node, kBlockRepairWorkerName);
        // This removes the pauses between blocks, and wakes a worker that missed the notification of the last one.
        CallNodes(node, "SetWorkerVariable", {{"variable", "resync-tranquility"}, {"value", "0"}});
        CheckWorkersIdle(node, kBlockResyncWorkerName);
    };
    if (CountBlockRepairs() <= progress.earlier_block_repair_count) {
        throw Error(ErrorCode::kUnavailable, "Garage has not started to check its blocks");
    }
    check_queue("self");
    const GarageCounters own = FetchGarageCounters(options_.metrics_address_by_id.at(options_.node_id));
    if (own.checked_block_count < progress.expected_checked_block_count &&
        own.queued_block_count > own.failed_block_count) {
        throw Error(ErrorCode::kUnavailable, "it has yet to check {} blocks",
                    progress.expected_checked_block_count - own.checked_block_count);
    }
    CheckWorkersIdle("self", kBlockResyncWorkerName);
    try {
        CheckBlocks();
    } catch (const Error&) {
        CallNodes("self", "RetryBlockResync", {{"all", true}});
        throw;
    }
    if (!progress.updated_peer_ids.empty()) {
        for (const auto& id : ListConnectedNodes()) {
            if (progress.updated_peer_ids.contains(id)) {
                check_queue(id);
            }
        }
    }
}

std::set<std::string> GarageRepair::FindLaggingNodes() {
    AddLayoutNodes();
    std::set<std::string> lagging_ids;
    if (options_.metrics_address_by_id.size() > options_.replication_factor) {
        return lagging_ids;
    }
    const auto node_ids = ListConnectedNodes();
    lagging_ids = node_ids;
    CountersById earlier_counters = FetchCounters(node_ids);
    const auto update_lagging_ids = [&] {
        CountersById counters = FetchCounters(node_ids);
        std::erase_if(lagging_ids, [&](const std::string& id) {
            return std::ranges::none_of(
                earlier_counters, [&](const auto& other) { return HasFewerEntries(counters.at(id), other.second); });
        });
        earlier_counters = std::move(counters);
        return lagging_ids.empty();
    };
    WaitUntil(update_lagging_ids, kReplicationTimeout);
    return lagging_ids;
}

void GarageRepair::CheckPeers() const {
    const json health = call_admin_api_("GetClusterHealth", nullptr);
    const size_t host_count = health.at("storageNodes");
    const size_t connected_count = health.at("storageNodesUp");
    if (connected_count < host_count) {
        throw Error(ErrorCode::kUnavailable, "only {} of {} object store hosts are connected; start the others",
                    connected_count, host_count);
    }
}

void GarageRepair::ProbePeers() const {
    const json responses = CallNodes("*", "GetNodeInfo", nullptr);
    for (const auto& [id, metrics_address] : options_.metrics_address_by_id) {
        if (!responses.contains(id)) {
            throw Error(ErrorCode::kUnavailable,
                        "the object store host with metrics_address={} does not answer; start it", metrics_address);
        }
    }
}

void GarageRepair::CheckBlocks() const {
    const json own_errors = CallNodes("self", "ListBlockErrors", nullptr).front();
    if (own_errors.empty()) {
        return;
    }
    std::map<std::string, size_t> node_count_by_hash;
    for (const json& errors : CallNodes("*", "ListBlockErrors", nullptr)) {
        for (const json& error : errors) {
            ++node_count_by_hash[error.at("blockHash")];
        }
    }
    for (const json& error : own_errors) {
        const std::string hash = error.at("blockHash");
        if (error.at("refcount") == 0 || node_count_by_hash[hash] >= options_.replication_factor) {
            continue;
        }
        const json block = CallNodes("self", "GetBlockInfo", {{"blockHash", hash}}).front();
        for (const json& version : block.at("versions")) {
            // An interrupted upload leaves references to blocks that no node received, but no object.
            const std::string key = version.value(json::json_pointer("/backlink/object/key"), "");
            if (!key.empty() && version.at("refDeleted") == false && object_store_->HasObject(key)) {
                throw Error(ErrorCode::kUnavailable,
                            "this host could not copy a block of object_key={}; check its free disk space and the "
                            "other object store hosts",
                            key);
            }
        }
    }
}

json GarageRepair::CallNodes(const std::string& node, const std::string& method, const json& body) const {
    const json response = call_admin_api_(method, {{"node", node}, {"body", body}});
    if (response.at("success").empty()) {
        throw Error(ErrorCode::kUnavailable, "Garage's {} failed: {}", method, response.at("error").dump());
    }
    return response.at("success");
}

std::set<std::string> GarageRepair::ListConnectedNodes() const {
    std::set<std::string> node_ids{options_.node_id};
    const json status = call_admin_api_("GetClusterStatus", nullptr);
    for (const json& node : status.at("nodes")) {
        if (node.at("isUp") == true && options_.metrics_address_by_id.contains(node.at("id"))) {
            node_ids.insert(node.at("id"));
        }
    }
    return node_ids;
}

GarageRepair::CountersById GarageRepair::FetchCounters(const std::set<std::string>& node_ids) const {
    const std::vector ids(node_ids.begin(), node_ids.end());
    CountersById counters;
    for (const auto& id : ids) {
        counters[id] = {};
    }
    RunParallelLoop(ids.size(), kFetchThreadCount, [&](size_t index) {
        const std::string& id = ids[index];
        try {
            counters.at(id) = FetchGarageCounters(options_.metrics_address_by_id.at(id));
        } catch (const Error&) {
            if (id == options_.node_id) {
                throw;
            }
            const std::string text = CallNodes(id, "GetNodeStatistics", nullptr).front().at("freeform");
            counters.at(id) = ParseGarageStatistics(text);
        }
    });
    return counters;
}

GarageRepair::CountersById GarageRepair::RefreshCounters(CountersById counters) const {
    std::set<std::string> node_ids = ListKeys(counters);
    std::erase_if(node_ids, [&](const std::string& id) { return !counters.at(id).has_metrics; });
    for (auto& [id, new_counters] : FetchCounters(node_ids)) {
        if (!new_counters.has_metrics) {
            throw Error(ErrorCode::kUnavailable, "the host at {} has stopped serving its metrics",
                        options_.metrics_address_by_id.at(id));
        }
        counters.at(id) = std::move(new_counters);
    }
    return counters;
}

size_t GarageRepair::CountBlockRepairs() const {
    const json workers = CallNodes("self", "ListWorkers", json::object()).front();
    return std::ranges::count_if(workers,
                                 [](const json& worker) { return worker.at("name") == kBlockRepairWorkerName; });
}

std::set<std::string> GarageRepair::CheckWorkersIdle(const std::string& node, std::string_view name_part) const {
    std::set<std::string> node_ids;
    const json workers_by_id = CallNodes(node, "ListWorkers", json::object());
    for (const auto& [id, workers] : workers_by_id.items()) {
        node_ids.insert(id);
        for (const json& worker : workers) {
            const std::string name = worker.at("name");
            if (absl::StrContains(name, name_part) && worker.at("state") != "idle" && worker.at("state") != "done") {
                throw Error(ErrorCode::kUnavailable,
                            "it is copying data from the other hosts (Garage's \"{}\" has queue_length={})", name,
                            worker.at("queueLength").dump());
            }
        }
    }
    return node_ids;
}

}  // namespace splitplan
