// The report of `splitplan table describe`.
#pragma once

#include "proto/write.pb.h"
#include "storage/compaction_planner.hpp"

namespace splitplan {

/// The backlog is the input of the merges that `policy` selects now, running ones included.
proto::DescribeTableResponse DescribeLayout(const TableLayout& layout, const CompactionPolicy& policy);

}  // namespace splitplan
