// The processes that run from one data directory, as recorded in its cluster.json.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/file.hpp"
#include "deploy/process.hpp"
#include "proto/cluster.pb.h"

namespace splitplan {

/// Returns the record without its token and with `is_running` set. Throws INVALID_ARGUMENT if there is none.
proto::ClusterRecord ReadClusterStatus(const std::filesystem::path& data_directory);

/// Holds the data directory's lock, so concurrent launchers take turns, and saves every change. Never signals a
/// process that merely reuses a recorded pid. Not thread-safe.
class ProcessTable {
public:
    /// Creates `data_directory` if it does not exist.
    explicit ProcessTable(const std::filesystem::path& data_directory);

    [[nodiscard]] const std::filesystem::path& GetDataDirectory() const { return data_directory_; }
    [[nodiscard]] std::filesystem::path GetLogPath(const std::string& node_name) const;
    [[nodiscard]] bool IsNodeRunning(const std::string& node_name) const;
    [[nodiscard]] bool IsEmpty() const { return record_.processes().empty(); }
    [[nodiscard]] bool IsAnyNodeRunning() const;
    /// Returns true if a catalog member was last started on a TCP port.
    [[nodiscard]] bool HasTcpCatalog() const;

    void SetClientAccess(const std::string& endpoint, const std::string& token);
    /// Makes ReadClusterStatus list those of `nodes` that have never started.
    void SetExpectedNodes(const std::vector<proto::Node>& nodes);
    void StartNode(const proto::Topology& topology, const proto::Node& node, const Command& command);
    /// Stops the processes, each role before the roles that it depends on.
    void StopAllNodes();
    /// Stops and forgets the processes whose name satisfies `is_removed`.
    void RemoveNodes(const std::function<bool(const std::string& node_name)>& is_removed);

private:
    void SaveRecord() const;

    std::filesystem::path data_directory_;
    File lock_file_;
    proto::ClusterRecord record_;
};

}  // namespace splitplan
