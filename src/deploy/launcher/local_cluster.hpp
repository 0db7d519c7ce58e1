// A whole cluster on this machine's loopback interface.
#pragma once

#include <google/protobuf/struct.pb.h>

#include <filesystem>
#include <optional>
#include <string>

#include "proto/config.pb.h"

namespace splitplan {

/// An unset value keeps that of the existing cluster, or selects the default for a new one.
struct LocalClusterOptions {
    std::filesystem::path data_directory;
    std::optional<uint32_t> worker_count;
    std::optional<uint32_t> coordinator_count;
    std::optional<uint32_t> load_balancer_count;
    std::optional<uint32_t> client_port;
    proto::NodeConfig settings;
    google::protobuf::Struct settings_json;  ///< The content of --settings, which also names the fields that it resets.
};

/// Creates the cluster or starts its missing nodes. Returns its endpoint once it answers.
std::string StartLocalCluster(const LocalClusterOptions& options);

}  // namespace splitplan
