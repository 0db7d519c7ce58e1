// The profile of a remote plan as one tree of stages and operators.
#pragma once

#include <string>
#include <vector>

#include "proto/profile.pb.h"

namespace splitplan {

struct ProfileNode {
    uint32_t stage_id = 0;
    uint32_t depth = 0;
    std::string name;
    std::string details;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    uint64_t cpu_microseconds = 0;  ///< A stage's includes that of its own operators.
};

/// Returns the nodes in pre-order. A stage is the parent of its operators, and the child of the first INPUT operator
/// that reads it.
std::vector<ProfileNode> BuildProfileTree(const proto::QueryProfile& profile);

/// Returns the name and the microseconds of each part of `path`.
std::vector<std::pair<std::string, uint64_t>> ListCriticalPath(const proto::CriticalPath& path);

std::string FormatMicroseconds(uint64_t microseconds);

}  // namespace splitplan
