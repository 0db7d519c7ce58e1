#include "deploy/launcher/process_table.hpp"

#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "base/error.hpp"
#include "base/json_file.hpp"
#include "base/polling.hpp"
#include "deploy/launcher/topology.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

using ProcessList = google::protobuf::RepeatedPtrField<proto::ProcessRecord>;

constexpr const char* kRecordFileName = "cluster.json";
constexpr std::chrono::seconds kStopTimeout{20};

bool IsProcessRunning(const proto::ProcessRecord& process) {
    return GetProcessStartId(process.pid()) == process.start_id();
}

/// A copy of a running cluster's directory records the processes of the original, which is their working directory.
void ForgetProcessesOfOtherDirectory(proto::ClusterRecord& record, const std::filesystem::path& data_directory) {
    for (auto& process : *record.mutable_processes()) {
        const std::filesystem::path working_directory = std::format("/proc/{}/cwd", process.pid());
        if (std::error_code error; std::filesystem::exists(working_directory / kRecordFileName, error) &&
                                   !std::filesystem::equivalent(working_directory, data_directory, error) && !error) {
            process.clear_start_id();
        }
    }
}

std::string GetServiceAddress(const proto::Topology& topology, const proto::Node& node) {
    if (node.role() == proto::Node::catalog) {
        return GetCatalogAddress(topology, node);
    }
    if (node.role() == proto::Node::object_store) {
        return GetPlaintextS3Address(node);
    }
    return GetAddress(node, node.role() == proto::Node::worker ? PortKind::kInternal : PortKind::kClient);
}

File LockDirectory(const std::filesystem::path& directory) {
    CreatePrivateDirectory(directory);
    File file(directory / "launcher.lock", O_RDWR | O_CREAT);
    if (flock(file.GetDescriptor(), LOCK_EX) != 0) {
        ThrowSystemError("lock", directory.native());
    }
    return file;
}

/// Returns false if a process is still running after kStopTimeout.
bool SignalAndWait(const ProcessList& processes, int signal_number) {
    for (const auto& process : processes) {
        if (IsProcessRunning(process)) {
            kill(process.pid(), signal_number);
            killpg(process.pid(), SIGCONT);
        }
    }
    return WaitUntil([&] { return std::ranges::none_of(processes, IsProcessRunning); }, kStopTimeout);
}

void StopProcesses(const ProcessList& processes) {
    // A role depends only on roles with lower numbers.
    std::map<proto::Node::Role, ProcessList, std::greater<>> processes_by_role;
    for (const auto& process : processes) {
        *processes_by_role[process.role()].Add() = process;
    }
    for (const auto& [role, group] : processes_by_role) {
        if (!SignalAndWait(group, SIGTERM) && !SignalAndWait(group, SIGKILL)) {
            throw Error(ErrorCode::kUnavailable,
                        "a {} process is still running after SIGKILL; run the command as its owner",
                        proto::Node::Role_Name(role));
        }
    }
}

}  // namespace

proto::ClusterRecord ReadClusterStatus(const std::filesystem::path& data_directory) {
    if (!std::filesystem::exists(data_directory / kRecordFileName)) {
        throw Error(ErrorCode::kInvalidArgument, "--data-dir \"{}\" has no {}; pass the directory of a cluster",
                    data_directory.native(), kRecordFileName);
    }
    auto record = ReadJsonFile<proto::ClusterRecord>(data_directory / kRecordFileName);
    record.clear_token();
    ForgetProcessesOfOtherDirectory(record, data_directory);
    record.mutable_processes()->MergeFrom(record.unstarted_processes());
    record.clear_unstarted_processes();
    for (auto& process : *record.mutable_processes()) {
        process.set_is_running(IsProcessRunning(process));
        process.clear_start_id();
    }
    return record;
}

ProcessTable::ProcessTable(const std::filesystem::path& data_directory)
    : data_directory_(std::filesystem::absolute(data_directory)), lock_file_(LockDirectory(data_directory_)) {
    if (std::filesystem::exists(data_directory_ / kRecordFileName)) {
        ReadJsonFile(data_directory_ / kRecordFileName, record_);
        ForgetProcessesOfOtherDirectory(record_, data_directory_);
    }
}

std::filesystem::path ProcessTable::GetLogPath(const std::string& node_name) const {
    return data_directory_ / "logs" / (node_name + ".log");
}

bool ProcessTable::IsNodeRunning(const std::string& node_name) const {
    const auto process = std::ranges::find(record_.processes(), node_name, &proto::ProcessRecord::name);
    return process != record_.processes().end() && IsProcessRunning(*process);
}

bool ProcessTable::IsAnyNodeRunning() const { return std::ranges::any_of(record_.processes(), IsProcessRunning); }

bool ProcessTable::HasTcpCatalog() const {
    return std::ranges::any_of(record_.processes(), [](const proto::ProcessRecord& process) {
        return process.role() == proto::Node::catalog && !process.address().starts_with(kUnixSocketScheme);
    });
}

void ProcessTable::SetClientAccess(const std::string& endpoint, const std::string& token) {
    record_.set_endpoint(endpoint);
    record_.set_token(token);
    SaveRecord();
}

void ProcessTable::SetExpectedNodes(const std::vector<proto::Node>& nodes) {
    const bool had_unstarted_nodes = !record_.unstarted_processes().empty();
    record_.clear_unstarted_processes();
    for (const auto& node : nodes) {
        if (std::ranges::count(record_.processes(), node.name(), &proto::ProcessRecord::name) == 0) {
            auto& process = *record_.add_unstarted_processes();
            process.set_name(node.name());
            process.set_role(node.role());
        }
    }
    if (had_unstarted_nodes || !record_.unstarted_processes().empty()) {
        SaveRecord();
    }
}

void ProcessTable::StartNode(const proto::Topology& topology, const proto::Node& node, const Command& command) {
    auto& processes = *record_.mutable_processes();
    const auto previous_process = std::ranges::find(processes, node.name(), &proto::ProcessRecord::name);
    auto& process = previous_process == processes.end() ? *processes.Add() : *previous_process;
    process.set_name(node.name());
    process.set_role(node.role());
    process.set_address(GetServiceAddress(topology, node));
    if (node.role() == proto::Node::worker || node.role() == proto::Node::coordinator ||
        node.role() == proto::Node::object_store) {
        process.set_metrics_address(GetAddress(node, PortKind::kMetrics));
    }
    CreatePrivateDirectory(GetLogPath(node.name()).parent_path());
    StartDaemon(command, GetLogPath(node.name()), [&](pid_t pid) {
        process.set_pid(pid);
        process.set_start_id(GetProcessStartId(process.pid()).value_or(""));
        google::protobuf::erase_if(*record_.mutable_unstarted_processes(),
                                   [&](const proto::ProcessRecord& other) { return other.name() == node.name(); });
        SaveRecord();
    });
}

void ProcessTable::StopAllNodes() { StopProcesses(record_.processes()); }

void ProcessTable::RemoveNodes(const std::function<bool(const std::string& node_name)>& is_removed) {
    ProcessList removed_processes;
    ProcessList kept_processes;
    for (const auto& process : record_.processes()) {
        *(is_removed(process.name()) ? removed_processes : kept_processes).Add() = process;
    }
    if (!removed_processes.empty()) {
        StopProcesses(removed_processes);
        *record_.mutable_processes() = std::move(kept_processes);
        SaveRecord();
    }
}

void ProcessTable::SaveRecord() const { WriteFileAtomically(data_directory_ / kRecordFileName, FormatJson(record_)); }

}  // namespace splitplan
