#include "cli/launcher/garage_repair.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/error.hpp"

namespace splitplan {
namespace {

using nlohmann::json;

constexpr const char* kBlockRepairWorkerName = "Block repair worker";

}  // namespace

GarageRepair::GarageRepair(GarageAdminCall call_admin_api, std::unique_ptr<ObjectStore> object_store,
                           size_t replication_factor)
    : call_admin_api_(std::move(call_admin_api)),
      object_store_(std::move(object_store)),
      replication_factor_(replication_factor) {}

void GarageRepair::StartTableRepair() {
    if (!has_started_table_repair_) {
        // A node only pushes its entries, so the peers must run this repair.
        CallNodes("*", "LaunchRepairOperation", {{"repairType", "tables"}});
        has_started_table_repair_ = true;
    }
}

void GarageRepair::AdvanceRepair() {
    if (!HasStartedBlockRepair()) {
        StartTableRepair();
        CheckWorkersIdle("*", " sync");
        CallNodes("self", "LaunchRepairOperation", {{"repairType", "blocks"}});
    }
    CheckWorkersIdle("self", kBlockRepairWorkerName);
    // This removes the pauses between blocks, and wakes a worker that missed the notification of the last one.
    CallNodes("self", "SetWorkerVariable", {{"variable", "resync-tranquility"}, {"value", "0"}});
    CheckWorkersIdle("self", "Block resync worker");
    try {
        CheckBlocks();
    } catch (const Error&) {
        CallNodes("self", "RetryBlockResync", {{"all", true}});
        throw;
    }
    // Garage reports a worker as idle until it has finished its first block.
    CheckWorkersIdle("self", "Block resync worker");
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
        if (error.at("refcount") == 0 || node_count_by_hash[hash] >= replication_factor_) {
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

bool GarageRepair::HasStartedBlockRepair() const {
    const json workers = CallNodes("self", "ListWorkers", json::object()).front();
    return std::ranges::any_of(workers, [](const json& worker) { return worker.at("name") == kBlockRepairWorkerName; });
}

void GarageRepair::CheckWorkersIdle(const std::string& node, std::string_view name_part) const {
    for (const json& workers : CallNodes(node, "ListWorkers", json::object())) {
        for (const json& worker : workers) {
            const std::string name = worker.at("name");
            if (absl::StrContains(name, name_part) && worker.at("state") != "idle" && worker.at("state") != "done") {
                throw Error(ErrorCode::kUnavailable,
                            "it is copying data from the other hosts (Garage's \"{}\" has queue_length={})", name,
                            worker.at("queueLength").dump());
            }
        }
    }
}

}  // namespace splitplan
