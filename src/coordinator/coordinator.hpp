// The entry point of a coordinator process.
#pragma once

#include "proto/config.pb.h"

namespace splitplan {

/// Serves until a shutdown signal arrives, then drains and returns.
void RunCoordinator(const proto::NodeConfig& config, uint32_t core_count);

}  // namespace splitplan
