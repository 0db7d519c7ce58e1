// The log format of server processes.
#pragma once

#include <string>

namespace splitplan {

/// Makes spdlog write one JSON object per line to stderr, with the keys time, level, node and message, and query_id if
/// the message contains "query_id=VALUE". SPDLOG_LEVEL sets the level.
void ConfigureServerLogging(const std::string& node_name);

}  // namespace splitplan
