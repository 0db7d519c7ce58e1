// `splitplan cluster up`, `status` and `down`.
#include <google/protobuf/json/json.h>

#include <algorithm>
#include <array>
#include <iostream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/json_file.hpp"
#include "cli/commands.hpp"
#include "deploy/launcher/garage_node.hpp"
#include "deploy/launcher/local_cluster.hpp"
#include "deploy/launcher/process_table.hpp"

namespace splitplan {
namespace {

constexpr uint32_t kMaxNodeCount = 1000;
constexpr uint32_t kMaxThreadCount = 4096;
/// etcd extends a shorter lease to this value.
constexpr uint32_t kMinLeaseTtlSeconds = 2;

void AddDataDirectoryOption(CLI::App& command, std::filesystem::path& data_directory) {
    command.add_option("--data-dir", data_directory, "Directory of the cluster's data, configuration and logs")
        ->type_name("DIR")
        ->required();
}

void AddSettingOptions(CLI::App& command, proto::NodeConfig& settings, google::protobuf::Struct& settings_json) {
    const auto size_parser = CLI::AsSizeValue(/*kb_is_1000=*/true).description("");
    command
        .add_option_function<uint32_t>(
            "--worker-threads", [&](uint32_t count) { settings.mutable_worker()->set_thread_count(count); },
            "Threads per worker (default: the cores divided among the workers)")
        ->check(CLI::Range(1U, kMaxThreadCount));
    command
        .add_option_function<uint64_t>(
            "--worker-memory", [&](uint64_t bytes) { settings.mutable_worker()->set_memory_limit_bytes(bytes); },
            "Memory per worker, such as 4GiB (default: 60% of the memory divided among the workers)")
        ->type_name("SIZE")
        ->transform(size_parser);
    command
        .add_option_function<uint64_t>(
            "--worker-cache-memory", [&](uint64_t bytes) { settings.mutable_worker()->set_memory_cache_bytes(bytes); },
            "The part of a worker's memory that caches columns")
        ->type_name("SIZE")
        ->transform(size_parser);
    command
        .add_option_function<uint32_t>(
            "--lease-ttl", [&](uint32_t seconds) { settings.mutable_catalog()->set_lease_ttl_seconds(seconds); },
            "Lifetime of a pin or write lease that is not renewed (default: 60)")
        ->type_name("SECONDS")
        ->check(CLI::Range(kMinLeaseTtlSeconds, UINT32_MAX).description(""));
    command
        .add_option_function<uint64_t>(
            "--retention", [&](uint64_t seconds) { settings.mutable_maintenance()->set_retention_seconds(seconds); },
            "How long old snapshots stay readable (default: 86400)")
        ->type_name("SECONDS");
    command
        .add_option_function<std::string>(
            "--settings",
            [&](const std::string& path) {
                const std::string text = ReadFile(path);  // It can be a pipe.
                proto::NodeConfig changes;
                for (auto* message : std::to_array<google::protobuf::Message*>({&changes, &settings_json})) {
                    if (const auto status = google::protobuf::json::JsonStringToMessage(text, message); !status.ok()) {
                        throw Error(ErrorCode::kInvalidArgument, "cannot parse \"{}\": {}", path, status.message());
                    }
                }
                settings.MergeFrom(changes);
            },
            "Further coordinator and worker settings, as JSON")
        ->type_name("FILE");
}

void AddClusterUpCommand(CLI::App& cluster) {
    auto* command = cluster.add_subcommand("up", "Start a cluster on loopback, or restart its missing processes");
    auto options = std::make_shared<LocalClusterOptions>();
    AddDataDirectoryOption(*command, options->data_directory);
    command->add_option("--workers", options->worker_count, "Number of workers (default: 2)")
        ->check(CLI::Range(1U, kMaxNodeCount));
    command->add_option("--coordinators", options->coordinator_count, "Number of coordinators (default: 1)")
        ->check(CLI::Range(1U, kMaxNodeCount));
    command->add_option("--port", options->client_port, "Port for clients (default: a free one)")
        ->check(CLI::Range(UINT16_MAX));
    command->add_flag_callback(
        "--load-balancer", [options] { options->load_balancer_count = 1; }, "Run HAProxy in front of the coordinators");
    AddSettingOptions(*command, options->settings, options->settings_json);
    command->callback([options] {
        const std::string endpoint = StartLocalCluster(*options);
        std::cout << std::format("The cluster is ready at {}. Its token is in {}.\n", endpoint,
                                 (options->data_directory / "cluster.json").native());
    });
}

void PrintStatus(const std::filesystem::path& data_directory) {
    proto::ClusterRecord status = ReadClusterStatus(data_directory);
    try {
        for (const auto& process : status.processes()) {
            if (process.role() == proto::Node::object_store && process.is_running()) {
                CheckObjectStoreRedundancy(data_directory / process.name());
            }
        }
    } catch (const Error& error) {
        status.set_missing_redundancy(error.GetMessage());
    }
    std::cout << FormatJson(status);
    const auto stopped_count = std::ranges::count(status.processes(), false, &proto::ProcessRecord::is_running);
    if (stopped_count > 0) {
        throw Error(ErrorCode::kUnavailable, "{} of {} processes are not running; `up` restarts them", stopped_count,
                    status.processes_size());
    }
    if (!status.missing_redundancy().empty()) {
        throw Error(ErrorCode::kUnavailable, "the object store lacks redundancy: {}", status.missing_redundancy());
    }
}

void StopCluster(const std::filesystem::path& data_directory) {
    ReadClusterStatus(data_directory);  // Refuses a directory that has no cluster.
    ProcessTable(data_directory).StopAllNodes();
}

void SetDirectoryAction(CLI::App& command, void (*action)(const std::filesystem::path& data_directory)) {
    auto data_directory = std::make_shared<std::filesystem::path>();
    AddDataDirectoryOption(command, *data_directory);
    command.callback([=] { action(*data_directory); });
}

}  // namespace

void AddClusterCommand(CLI::App& app) {
    auto* cluster = app.add_subcommand("cluster", "Manage the processes on this machine")->require_subcommand(1);
    AddClusterUpCommand(*cluster);
    SetDirectoryAction(*cluster->add_subcommand("status", "Print the processes as JSON"), PrintStatus);
    SetDirectoryAction(*cluster->add_subcommand("down", "Stop the processes and keep the data"), StopCluster);
}

}  // namespace splitplan
