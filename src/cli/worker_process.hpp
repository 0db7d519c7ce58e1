// The entry point of a worker process.
#pragma once

#include "proto/config.pb.h"

namespace splitplan {

/// Serves until a shutdown signal arrives, then drains and returns.
void RunWorker(const proto::NodeConfig& config, bool is_crash_restart);

}  // namespace splitplan
