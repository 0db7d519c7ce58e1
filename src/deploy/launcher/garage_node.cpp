#include "deploy/launcher/garage_node.hpp"

#include <absl/strings/str_join.h>
#include <openssl/evp.h>
#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/file.hpp"
#include "base/json_file.hpp"
#include "base/polling.hpp"
#include "deploy/garage_preload/peer_monitor.hpp"
#include "deploy/installation.hpp"
#include "deploy/launcher/topology.hpp"
#include "object_store/object_store.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

using nlohmann::json;

constexpr size_t kMaxReplicationFactor = 3;
constexpr size_t kEd25519KeyBytes = 32;
/// Garage's command line waits forever if the node that it calls restarts.
constexpr std::chrono::seconds kAdminCallTimeout{20};
// Computing a layout takes one maximum flow per bit of the total capacity, in a graph that grows with the zones, and
// Garage answers no call meanwhile. See journal/object-store-start.md.
constexpr uint64_t kNodeCapacity = 4096;        ///< A relative weight, not a limit.
constexpr const char* kZoneName = "splitplan";  ///< A host has one node, so further zones would add no constraint.
/// These files in the node's directory exist from the server's start until it has caught up with all peers.
constexpr const char* kCatchUpMarkerName = "catching_up";
constexpr const char* kEmptyDiskMarkerName = "started_empty";
constexpr const char* kProgressFileName = "catch_up_progress.json";
constexpr std::chrono::seconds kStatusCatchUpTimeout{5};
constexpr std::chrono::seconds kReconnectTimeout{5};
constexpr const char* kPreloadLibraryName = "garage_preload.so";

constexpr std::string_view kConfigTemplate = R"(metadata_dir = {}
data_dir = {}
metadata_fsync = true
data_fsync = true
compression_level = "none"
replication_factor = {}
rpc_bind_addr = "{}"
rpc_public_addr = "{}"
rpc_secret = "{}"
# Applies to a peer that answers probes but not calls, as with a hung disk. The default is 5 minutes.
rpc_timeout_msec = 10000
bootstrap_peers = {}

[s3_api]
s3_region = "{}"
api_bind_addr = "{}"

# Without an admin_token, this address serves only /metrics and the health checks.
[admin]
api_bind_addr = "{}"
)";

/// A restart with unchanged files needs no free disk space.
void WriteFileIfChanged(const std::filesystem::path& path, std::string_view content) {
    if (!std::filesystem::exists(path) || ReadFile(path) != content) {
        WriteFileAtomically(path, content);
    }
}

/// Serializes the launcher's and `cluster status`'s changes of the catch-up files.
File LockNodeDirectory(const std::filesystem::path& directory) {
    File file(directory, O_RDONLY | O_DIRECTORY);
    if (flock(file.GetDescriptor(), LOCK_EX) != 0) {
        ThrowSystemError("lock", directory.native());
    }
    return file;
}

bool ContainsId(const json& items, const std::string& id) {
    return std::ranges::any_of(items, [&](const json& item) { return item.at("id") == id; });
}

/// Returns false if `call` fails. A silent peer must not prevent a start, which checks the quorums that it needs.
bool TryCallPeer(const std::function<bool()>& call) {
    try {
        return call();
    } catch (const Error&) {
        return false;
    }
}

/// Repeats `check` while it throws, for kReconnectTimeout. The peer monitor closes the connection to a node that stalls
/// for a moment, and restores it within about a second.
void RetryDuringReconnection(const std::function<void()>& check) {
    const auto has_passed = [&] {
        return TryCallPeer([&] {
            check();
            return true;
        });
    };
    if (!WaitUntil(has_passed, kReconnectTimeout)) {
        check();
    }
}

}  // namespace

size_t GetReplicationFactor(size_t store_count) { return std::min(store_count, kMaxReplicationFactor); }

void CheckObjectStoreRedundancy(const std::filesystem::path& node_directory) {
    if (!std::filesystem::exists(node_directory / kTopologyFileName)) {
        return;
    }
    const auto topology = ReadJsonFile<proto::Topology>(node_directory / kTopologyFileName);
    for (const auto& node : topology.nodes()) {
        if (node.name() == node_directory.filename()) {
            GarageNode(topology, node, node_directory).CheckRedundancy();
        }
    }
}

GarageNode::GarageNode(const proto::Topology& topology, const proto::Node& node, std::filesystem::path node_directory)
    : topology_(topology),
      node_(node),
      directory_(std::move(node_directory)),
      stores_(ListNodes(topology, proto::Node::object_store)) {}

Command GarageNode::PrepareServer() const {
    const auto metadata_directory = directory_ / "metadata";
    CreatePrivateDirectory(metadata_directory);
    if (stores_.size() > 1) {
        const File lock = LockNodeDirectory(directory_);
        std::filesystem::remove(directory_ / kProgressFileName);
        WriteFileIfChanged(directory_ / kTopologyFileName, FormatJson(topology_));
        WriteFileIfChanged(directory_ / kCatchUpMarkerName, "");
        if (!std::filesystem::exists(metadata_directory / "cluster_layout")) {
            WriteFileIfChanged(directory_ / kEmptyDiskMarkerName, "");
        }
    }
    const std::string key_pair = DeriveKeyPair(node_);
    WriteFileIfChanged(metadata_directory / "node_key", key_pair);
    WriteFileIfChanged(metadata_directory / "node_key.pub", key_pair.substr(kEd25519KeyBytes));
    const std::string peer_address = GetAddress(node_, PortKind::kPeer);
    // JSON strings and arrays are valid TOML.
    WriteFileIfChanged(directory_ / "garage.toml",
                       std::format(kConfigTemplate, json(metadata_directory).dump(), json(directory_ / "data").dump(),
                                   GetReplicationFactor(stores_.size()), GetListenAddress(peer_address), peer_address,
                                   topology_.garage_rpc_secret(), json(ListOtherPeers()).dump(),
                                   topology_.settings().object_store().region(), GetPlaintextS3Address(node_),
                                   GetListenAddress(GetAddress(node_, PortKind::kMetrics))));
    Command command = CreateCommand({"server"});
    command.environment.push_back(PreparePreloadVariable());
    if (stores_.size() > 1) {
        static_assert(static_cast<int>(PortKind::kMetrics) == static_cast<int>(PortKind::kPeer) + 1);
        command.environment.push_back(std::format("{}={}", kGaragePeersVariable, absl::StrJoin(ListOtherPeers(), " ")));
        command.environment.push_back("GARAGE_CONFIG_FILE=" + (directory_ / "garage.toml").string());
    }
    return command;
}

/// The dynamic linker skips a library that is missing or whose path has a space or colon. The path is therefore that of
/// a link, relative to the server's working directory.
std::string GarageNode::PreparePreloadVariable() const {
    const auto library_path = std::filesystem::canonical(GetBundledProgramPath(kPreloadLibraryName));
    const auto link_path = directory_ / kPreloadLibraryName;
    if (std::filesystem::weakly_canonical(link_path) != library_path) {
        std::filesystem::remove(link_path);
        std::filesystem::create_symlink(library_path, link_path);
    }
    const char* inherited_paths = std::getenv("LD_PRELOAD");  // NOLINT(concurrency-mt-unsafe)
    return std::format("LD_PRELOAD={}/{} {}", node_.name(), kPreloadLibraryName,
                       inherited_paths == nullptr ? "" : inherited_paths);
}

void GarageNode::InitializeServer() {
    // The nodes of a new cluster all start at once, and reconnect by themselves.
    const bool has_empty_disk = std::filesystem::exists(directory_ / kEmptyDiskMarkerName);
    ReconnectPeers(/*adds_inbound_connections=*/!has_empty_disk);
    if (node_.name() == stores_.front().name()) {
        UpdateLayout();
        if (!HasAnyNodeBucket()) {
            CreateKeyAndBucket();
        }
    }
    // Garage does not sync its layout. The file exists once the node has received one.
    File(directory_ / "metadata" / "cluster_layout", O_RDONLY).Sync();
    if (has_empty_disk) {
        if (GetRepair().IsStoreEmpty()) {
            RemoveCatchUpFiles();
        } else {
            ReconnectAllPeers();
        }
        GetRepair().StartTableRepair();
    }
}

void GarageNode::RegisterEndpoints() {
    // Every configuration names the first hosts, and only a sharded store can have others.
    if (stores_.size() <= kMaxReplicationFactor) {
        return;
    }
    const json layout = CallAdminApi(node_, "GetClusterLayout", nullptr);
    std::vector<std::string> urls;
    for (proto::Node store : stores_) {
        if (ContainsId(layout.at("roles"), GetNodeId(store))) {
            store.set_role(proto::Node::object_store_proxy);
            urls.push_back(GetS3Url(store));
        }
    }
    RegisterS3Endpoints(GetHostSettings(topology_, node_.host()).object_store(), urls);
}

void GarageNode::CatchUpWithPeers() {
    if (stores_.size() == 1) {
        return;
    }
    AdvanceCatchUp();
    // This also follows a finished catch-up, since a stall after its table pass loses the writes of that time.
    if (!std::filesystem::exists(directory_ / kCatchUpMarkerName) &&
        GetRepair().FindLaggingNodes().contains(GetNodeId(node_))) {
        WriteFileAtomically(directory_ / kCatchUpMarkerName, "");
        throw Error(ErrorCode::kUnavailable, "it lacks objects that another host has");
    }
}

void GarageNode::AdvanceCatchUp() {
    const File lock = LockNodeDirectory(directory_);
    if (!std::filesystem::exists(directory_ / kCatchUpMarkerName)) {
        return;
    }
    ReconnectPeers(/*adds_inbound_connections=*/true);
    const bool has_empty_disk = std::filesystem::exists(directory_ / kEmptyDiskMarkerName);
    if (has_empty_disk) {
        GetRepair().CheckPeers();
        if (!ContainsId(CallAdminApi(node_, "GetClusterLayout", nullptr).at("roles"), GetNodeId(node_))) {
            throw Error(ErrorCode::kUnavailable,
                        "it has not been added; run `deploy up` with the new bundle on host {}",
                        stores_.front().host());
        }
    }
    if (GetRepair().AdvanceRepair([this] { ReconnectAllPeers(); })) {
        RemoveCatchUpFiles();
    } else if (has_empty_disk) {
        throw Error(ErrorCode::kUnavailable,
                    "an empty disk needs every object store host and its metrics port; start or upgrade the others");
    }
}

void GarageNode::RemoveCatchUpFiles() const {
    for (const char* name : {kProgressFileName, kEmptyDiskMarkerName, kCatchUpMarkerName}) {
        std::filesystem::remove(directory_ / name);
    }
}

void GarageNode::CheckRedundancy() {
    RetryDuringReconnection([&] { GetRepair().CheckPeers(); });
    // `up` has returned if a peer was down or served no metrics at the time.
    std::string reason = "another host is down, or does not answer at its metrics port";
    const auto has_caught_up = [&] {
        try {
            AdvanceCatchUp();
        } catch (const Error& error) {
            reason = error.GetMessage();
        }
        return !std::filesystem::exists(directory_ / kCatchUpMarkerName);
    };
    if (!WaitUntil(has_caught_up, kStatusCatchUpTimeout)) {
        throw Error(ErrorCode::kUnavailable, "this host has not caught up with the others: {}; `up` waits for that",
                    reason);
    }
    std::set<std::string> lagging_ids;
    RetryDuringReconnection([&] {
        GetRepair().CheckBlocks();
        lagging_ids = GetRepair().FindLaggingNodes();
        GetRepair().CheckPeers();  // FindLaggingNodes skips a peer that has disconnected since the first check.
        GetRepair().ProbePeers();
    });
    for (const auto& store : stores_) {
        if (lagging_ids.contains(GetNodeId(store))) {
            throw Error(ErrorCode::kUnavailable, "host {} lacks objects that another host has; run `up` there",
                        store.host());
        }
    }
}

GarageRepair& GarageNode::GetRepair() {
    if (!repair_) {
        GarageRepairOptions options{.node_id = GetNodeId(node_),
                                    .replication_factor = GetReplicationFactor(stores_.size()),
                                    .progress_path = directory_ / kProgressFileName};
        for (const auto& store : stores_) {
            options.metrics_address_by_id[GetNodeId(store)] = GetAddress(store, PortKind::kMetrics);
        }
        repair_.emplace(std::bind_front(&GarageNode::CallAdminApi, this, node_),
                        CreateS3ObjectStore(GetHostSettings(topology_, node_.host()).object_store()),
                        std::move(options));
    }
    return *repair_;
}

void GarageNode::ReconnectAllPeers() {
    connected_peer_names_.clear();
    ReconnectPeers(/*adds_inbound_connections=*/true);
}

/// Connections are one-way, and Garage retries a peer that was not listening only after 30 s or more. Connecting again
/// would break the calls in flight, so this adds only missing connections, and visits each peer until it succeeds once.
void GarageNode::ReconnectPeers(bool adds_inbound_connections) {
    if (connected_peer_names_.size() + 1 == stores_.size()) {
        return;
    }
    const auto list_live_nodes = [&](const proto::Node& node) {
        json nodes = CallAdminApi(node, "GetClusterStatus", nullptr).at("nodes");
        std::erase_if(nodes.get_ref<json::array_t&>(), [](const json& item) { return !item.at("isUp").get<bool>(); });
        return nodes;
    };
    json live_nodes = list_live_nodes(node_);
    json missing_peers = json::array();
    for (const auto& store : stores_) {
        if (store.name() != node_.name() && !ContainsId(live_nodes, GetNodeId(store))) {
            missing_peers.push_back(GetPeerAddress(store));
        }
    }
    if (!missing_peers.empty()) {
        TryCallPeer([&] { return CallAdminApi(node_, "ConnectClusterNodes", missing_peers).is_array(); });
        live_nodes = list_live_nodes(node_);
    }
    const auto connect_from = [&](const proto::Node& store) {
        return !adds_inbound_connections || ContainsId(list_live_nodes(store), GetNodeId(node_)) ||
               CallAdminApi(store, "ConnectClusterNodes", json::array({GetPeerAddress(node_)})).at(0).at("success") ==
                   true;
    };
    for (const auto& store : stores_) {
        if (store.name() != node_.name() && !connected_peer_names_.contains(store.name()) &&
            ContainsId(live_nodes, GetNodeId(store)) && TryCallPeer([&] { return connect_from(store); })) {
            connected_peer_names_.insert(store.name());
        }
    }
}

/// Returns the Ed25519 seed followed by the public key.
std::string GarageNode::DeriveKeyPair(const proto::Node& node) const {
    std::string key_pair = ComputeDigest(node.name() + "/" + topology_.garage_rpc_secret());
    key_pair.resize(2 * kEd25519KeyBytes);
    auto* bytes = reinterpret_cast<unsigned char*>(key_pair.data());
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
        EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, bytes, kEd25519KeyBytes), EVP_PKEY_free);
    size_t byte_count = kEd25519KeyBytes;
    CheckOpenSslResult(EVP_PKEY_get_raw_public_key(key.get(), bytes + kEd25519KeyBytes, &byte_count),
                       "EVP_PKEY_get_raw_public_key");
    return key_pair;
}

std::string GarageNode::GetNodeId(const proto::Node& node) const {
    return EncodeHex(DeriveKeyPair(node).substr(kEd25519KeyBytes));
}

std::string GarageNode::GetPeerAddress(const proto::Node& node) const {
    return std::format("{}@{}", GetNodeId(node), GetAddress(node, PortKind::kPeer));
}

std::vector<std::string> GarageNode::ListOtherPeers() const {
    std::vector<std::string> peers;
    for (const auto& store : stores_) {
        if (store.name() != node_.name()) {
            peers.push_back(GetPeerAddress(store));
        }
    }
    return peers;
}

Command GarageNode::CreateCommand(const std::vector<std::string>& arguments) const {
    Command command{.arguments = {GetBundledProgramPath("garage"), "--config", directory_ / "garage.toml"},
                    .environment = {"RUST_LOG=warn", "NO_COLOR=1"}};
    command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
    return command;
}

json GarageNode::CallAdminApi(const proto::Node& node, const std::string& method, const json& request) const {
    // The request goes through stdin because it can hold a secret.
    const std::string response =
        RunProcess(CreateCommand({"--rpc-host", GetPeerAddress(node), "json-api", method, "-"}), request.dump(),
                   kAdminCallTimeout);
    return json::parse(response);
}

void GarageNode::UpdateLayout() const {
    const json layout = CallAdminApi(node_, "GetClusterLayout", nullptr);
    const uint64_t version = layout.at("version");
    // New nodes must match those of earlier releases, which had a larger capacity and a zone per host.
    const json first_role =
        layout.at("roles").empty() ? json{{"zone", kZoneName}, {"capacity", kNodeCapacity}} : layout.at("roles").at(0);
    json new_roles = json::array();
    for (const auto& store : stores_) {
        if (!ContainsId(layout.at("roles"), GetNodeId(store))) {
            new_roles.push_back({{"id", GetNodeId(store)},
                                 {"zone", first_role.at("zone") == kZoneName ? kZoneName : store.host()},
                                 {"capacity", first_role.at("capacity")},
                                 {"tags", json::array()}});
        }
    }
    if (new_roles.empty()) {
        return;
    }
    // A node with an empty disk must receive the existing layout instead of creating a conflicting one.
    for (const auto& store : stores_) {
        if (store.name() != node_.name() && CallAdminApi(store, "GetClusterLayout", nullptr).at("version") > version) {
            throw Error(ErrorCode::kUnavailable, "{} has not received the layout of {}", node_.name(), store.name());
        }
    }
    CallAdminApi(node_, "UpdateClusterLayout", {{"roles", new_roles}});
    CallAdminApi(node_, "ApplyClusterLayout", {{"version", version + 1}});
}

/// Each node lists only its own replica, which is empty on a new disk. A second bucket would take over the name of the
/// first, so this returns false only if every node answers.
bool GarageNode::HasAnyNodeBucket() const {
    std::exception_ptr failure;
    for (const auto& store : stores_) {
        try {
            if (!CallAdminApi(store, "ListBuckets", nullptr).empty()) {
                return true;
            }
        } catch (const Error&) {
            failure = std::current_exception();
        }
    }
    if (failure) {
        std::rethrow_exception(failure);
    }
    return false;
}

void GarageNode::CreateKeyAndBucket() const {
    const auto config = GetHostSettings(topology_, node_.host()).object_store();
    if (!ContainsId(CallAdminApi(node_, "ListKeys", nullptr), config.access_key_id())) {
        CallAdminApi(node_, "ImportKey",
                     {{"accessKeyId", config.access_key_id()}, {"secretAccessKey", config.secret_access_key()}});
    }
    RunProcess(CreateCommand({"key", "allow", "--create-bucket", config.access_key_id()}), "", kAdminCallTimeout);
    CreateS3Bucket(config);
}

}  // namespace splitplan
