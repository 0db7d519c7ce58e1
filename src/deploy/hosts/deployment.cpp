#include "deploy/hosts/deployment.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/json_file.hpp"
#include "deploy/hosts/certificate_authority.hpp"
#include "deploy/hosts/cluster_file.hpp"
#include "deploy/hosts/host_identity.hpp"
#include "deploy/launcher/host_launcher.hpp"
#include "deploy/launcher/topology.hpp"

namespace splitplan {
namespace {

using proto::Node;

proto::DeploymentState ReadOrCreateState(const std::filesystem::path& path) {
    if (std::filesystem::exists(path)) {
        return ReadJsonFile<proto::DeploymentState>(path);
    }
    proto::DeploymentState state;
    *state.mutable_topology() = GenerateSecrets();
    *state.mutable_authority() = CreateCertificateAuthority();
    return state;
}

/// The bundle holds only the secrets that the host's roles use.
proto::HostBundle CreateBundle(const proto::DeploymentState& state, const proto::ClusterFile& cluster_file,
                               const proto::ClusterFile::Host& host) {
    const auto has_role = [&](Node::Role role) { return std::ranges::count(host.roles(), role) > 0; };
    proto::HostBundle bundle;
    auto& topology = *bundle.mutable_topology();
    topology = state.topology();
    std::vector<std::string> names{host.name()};
    if (has_role(Node::coordinator)) {
        // A load balancer passes TLS through, so clients verify its name against the coordinator's certificate.
        std::ranges::transform(ListNodes(topology, Node::load_balancer), std::back_inserter(names), &Node::host);
        std::ranges::copy(cluster_file.public_names(), std::back_inserter(names));
    } else {
        topology.mutable_settings()->mutable_security()->clear_token_secret();
    }
    if (!has_role(Node::object_store)) {
        topology.clear_garage_rpc_secret();
        if (!has_role(Node::coordinator) && !has_role(Node::worker)) {
            topology.mutable_settings()->clear_object_store();
        }
    }
    bundle.set_host(host.name());
    bundle.set_ca_certificate(state.authority().certificate());
    *bundle.mutable_credentials() = IssueHostCredentials(state.authority(), names);
    return bundle;
}

/// Returns the bundle's topology with the paths of the installed files.
proto::Topology InstallCertificates(const proto::HostBundle& bundle, const std::filesystem::path& data_directory) {
    const auto ca_path = data_directory / "ca.pem";
    const auto host_path = data_directory / "host.pem";
    if (std::filesystem::exists(data_directory / kTopologyFileName) ||
        (std::filesystem::exists(ca_path) && ReadFile(ca_path) != bundle.ca_certificate())) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--data-dir \"{}\" belongs to another cluster; use a bundle from that cluster's --output-dir, or "
                    "another directory",
                    data_directory.native());
    }
    WriteFileAtomically(ca_path, bundle.ca_certificate());
    // HAProxy reads the certificate and the key from one file.
    WriteFileAtomically(host_path, bundle.credentials().certificate() + bundle.credentials().private_key());
    proto::Topology topology = bundle.topology();
    auto& settings = *topology.mutable_settings();
    settings.mutable_security()->set_ca_file(ca_path);
    settings.mutable_security()->set_certificate_file(host_path);
    settings.mutable_security()->set_private_key_file(host_path);
    if (settings.has_object_store() && settings.object_store().endpoints().empty()) {
        settings.mutable_object_store()->set_ca_file(ca_path);
    }
    return topology;
}

}  // namespace

std::string GenerateDeployment(const proto::ClusterFile& cluster_file, const std::filesystem::path& output_directory) {
    const auto state_path = output_directory / "secrets.json";
    proto::DeploymentState state = ReadOrCreateState(state_path);
    *state.mutable_topology() = CreateTopology(cluster_file, state.topology());
    CreatePrivateDirectory(output_directory);
    CreatePrivateDirectory(output_directory / "hosts");
    WriteFileAtomically(state_path, FormatJson(state));
    WriteFileAtomically(output_directory / "ca.pem", state.authority().certificate());
    WriteFileAtomically(output_directory / "root.token", CreateRootToken(state.topology()) + "\n");
    for (const auto& host : cluster_file.hosts()) {
        WriteFileAtomically(output_directory / "hosts" / (host.name() + ".json"),
                            FormatJson(CreateBundle(state, cluster_file, host)));
    }
    return GetClientEndpoint(state.topology());
}

void StartHost(const proto::HostBundle& bundle, const std::filesystem::path& data_directory,
               std::chrono::seconds timeout) {
    if (!bundle.has_credentials()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--bundle has no credentials; pass a file that `deploy generate` wrote under hosts/");
    }
    ProcessTable processes(data_directory);
    CheckDirectoryOwner(bundle, processes.GetDataDirectory());
    WaitForHostName(bundle, processes, timeout);
    const proto::Topology topology = InstallCertificates(bundle, processes.GetDataDirectory());
    processes.SetClientAccess(GetClientEndpoint(topology), "");
    LaunchHost(topology, processes, {.host = bundle.host(), .timeout = timeout});
}

}  // namespace splitplan
