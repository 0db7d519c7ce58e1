// The options of every subcommand that connects to a cluster.
#pragma once

#include <CLI/CLI.hpp>

#include "rpc/channel.hpp"

namespace splitplan {

/// There is no option for the token, because other users of a machine can read command lines.
inline void AddClientFlags(CLI::App& command, ClientOptions& options) {
    command.add_option("--endpoint", options.endpoints, "Comma-separated host:port list; the token is SPLITPLAN_TOKEN")
        ->envname("SPLITPLAN_ENDPOINT");
}

}  // namespace splitplan
