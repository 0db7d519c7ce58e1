// A write is a query whose last stage stores segments on the workers. Its tasks are scheduled, retried and accepted
// like any others, so only the segments of accepted attempts are returned. Garbage collection deletes the rest.
#pragma once

#include "query/run_query.hpp"
#include "storage/table_change.hpp"

namespace splitplan {

/// Stores the result of `plan` as `output` describes, and returns the segments in the order of their rows. Commits
/// nothing. `report_progress` is called at least every 250 ms, and cancels the write by throwing.
std::vector<proto::Segment> RunWriteQuery(const QueryResources& resources, const QueryPlan& plan,
                                          const proto::SegmentOutput& output,
                                          const std::function<void(const QueryProgress&)>& report_progress);

}  // namespace splitplan
