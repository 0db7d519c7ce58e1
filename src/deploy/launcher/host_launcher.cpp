#include "deploy/launcher/host_launcher.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/polling.hpp"
#include "deploy/launcher/garage_node.hpp"
#include "deploy/launcher/node_command.hpp"
#include "deploy/launcher/readiness_probe.hpp"

namespace splitplan {
namespace {

std::string ReadLastLine(const std::filesystem::path& path) {
    constexpr uint64_t kMaxLineBytes = 2048;
    const File file(path, O_RDONLY);
    std::string tail(std::min(file.GetSize(), kMaxLineBytes), '\0');
    tail.resize(file.ReadAt(file.GetSize() - tail.size(), tail));
    absl::StripTrailingAsciiWhitespace(&tail);
    return tail.substr(tail.rfind('\n') + 1);
}

class HostLauncher {
public:
    HostLauncher(const proto::Topology& topology, ProcessTable& processes, const LaunchOptions& options)
        : topology_(topology),
          processes_(processes),
          options_(options),
          deadline_(std::chrono::steady_clock::now() + options.timeout),
          probe_(topology, options.host) {}

    void LaunchNodes(const std::vector<proto::Node>& nodes) {
        StartMissingNodes(nodes);
        // The object store comes first, so that its initialization overlaps with the catalog's election.
        RetryOnObjectStores(nodes, &GarageNode::InitializeServer);
        for (const auto& node : nodes) {
            std::exception_ptr refusal;
            RetryUntilReady(node.name(), nodes, [&] {
                try {
                    probe_.CheckNode(node);
                } catch (const Error& error) {
                    // The coordinator has refused its bucket, which no wait changes.
                    if (node.role() != proto::Node::coordinator || error.GetCode() != ErrorCode::kInvalidArgument) {
                        throw;
                    }
                    refusal = std::current_exception();
                }
            });
            if (refusal) {
                std::rethrow_exception(refusal);
            }
        }
    }

    void WaitForCatalog(const std::vector<proto::Node>& nodes) {
        RetryUntilReady("the catalog", nodes, [&] { probe_.CheckCatalogQuorum(); });
    }

    void WaitForObjectStore(const std::vector<proto::Node>& nodes) {
        RetryUntilReady("the object store", nodes, [&] { probe_.CheckBucket(); });
        RetryOnObjectStores(nodes, &GarageNode::RegisterEndpoints);
    }

    void WaitForReplicas(const std::vector<proto::Node>& nodes) {
        RetryOnObjectStores(nodes, &GarageNode::CatchUpWithPeers);
    }

private:
    void RetryOnObjectStores(const std::vector<proto::Node>& nodes, void (GarageNode::*step)()) {
        for (const auto& node : nodes) {
            if (node.role() == proto::Node::object_store) {
                GarageNode garage(topology_, node, processes_.GetDataDirectory() / node.name());
                RetryUntilReady(node.name(), nodes, [&] { (garage.*step)(); });
            }
        }
    }

    void StartMissingNodes(const std::vector<proto::Node>& nodes) {
        for (const auto& node : nodes) {
            if (processes_.IsNodeRunning(node.name())) {
                continue;
            }
            if (!started_names_.insert(node.name()).second) {
                const auto log_path = processes_.GetLogPath(node.name());
                throw Error(ErrorCode::kInvalidArgument, "{} exited during startup; its log \"{}\" ends with: {}",
                            node.name(), log_path.native(), ReadLastLine(log_path));
            }
            Command command = PrepareNode(topology_, node, processes_.GetDataDirectory());
            command.working_directory = processes_.GetDataDirectory();
            command.inherited_descriptors = options_.inherited_descriptors;
            processes_.StartNode(topology_, node, command);
        }
    }

    /// Between attempts, detects the exit of any of `nodes`. One that was still exiting at the launch is restarted.
    void RetryUntilReady(const std::string& subject, const std::vector<proto::Node>& nodes,
                         const std::function<void()>& check) {
        std::string reason;
        const auto is_ready = [&] {
            try {
                check();
                return true;
            } catch (const Error& error) {
                reason = error.GetMessage();
            }
            StartMissingNodes(nodes);
            return false;
        };
        if (!WaitUntil(is_ready, deadline_ - std::chrono::steady_clock::now())) {
            throw Error(ErrorCode::kUnavailable,
                        "{} is not ready after timeout={}: {}; see the logs under \"{}\" and run the command again",
                        subject, options_.timeout, reason, processes_.GetDataDirectory().native());
        }
    }

    const proto::Topology& topology_;
    ProcessTable& processes_;
    const LaunchOptions& options_;
    std::chrono::steady_clock::time_point deadline_;
    ReadinessProbe probe_;
    std::set<std::string> started_names_;
};

}  // namespace

void LaunchHost(const proto::Topology& topology, ProcessTable& processes, const LaunchOptions& options) {
    std::set<std::string> names;
    std::vector<proto::Node> nodes;
    std::vector<proto::Node> storage_nodes;
    std::vector<proto::Node> stateless_nodes;
    for (const auto& node : topology.nodes()) {
        if (node.host() == options.host) {
            names.insert(node.name());
            nodes.push_back(node);
            (node.role() < proto::Node::worker ? storage_nodes : stateless_nodes).push_back(node);
        }
    }
    processes.RemoveNodes([&](const std::string& name) { return !names.contains(name); });
    processes.SetExpectedNodes(nodes);
    HostLauncher launcher(topology, processes, options);
    launcher.LaunchNodes(storage_nodes);
    // A worker's registration shows that the catalog has a quorum.
    if (std::ranges::count(stateless_nodes, proto::Node::coordinator, &proto::Node::role) > 0) {
        launcher.WaitForCatalog(storage_nodes);
    }
    // A host that runs only a catalog member or a load balancer has no credentials for the object store.
    if (topology.settings().has_object_store()) {
        launcher.WaitForObjectStore(storage_nodes);
    }
    launcher.LaunchNodes(stateless_nodes);
    // This can take long, and the other nodes do not depend on it.
    launcher.WaitForReplicas(storage_nodes);
}

}  // namespace splitplan
