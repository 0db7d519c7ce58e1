// A write is a query whose last stage stores segments on the workers. Its tasks are scheduled, retried and accepted
// like any others, so only the segments of accepted attempts are returned. Garbage collection deletes the rest.
#pragma once

#include "proto/transaction.pb.h"
#include "query/run_query.hpp"
#include "storage/table_change.hpp"

namespace splitplan {

struct WriteOutput {
    std::vector<proto::Segment> segments;      ///< In the order of their rows.
    std::vector<proto::SegmentMatch> matches;  ///< One for each segment in which a row matched.
    uint64_t inserted_row_count = 0;
    proto::QuerySummary summary;
};

/// Stores the result of `plan` as `output` describes, and commits nothing. If `output` has no segment_row_count, the
/// segments are small enough for every thread to store one. `report_progress` is called at least every 250 ms, and
/// cancels the write by throwing.
WriteOutput RunWriteStage(const QueryResources& resources, const QueryPlan& plan, const proto::SegmentOutput& output,
                          const std::function<void(const QueryProgress&)>& report_progress);

inline std::vector<proto::Segment> RunWriteQuery(const QueryResources& resources, const QueryPlan& plan,
                                                 const proto::SegmentOutput& output,
                                                 const std::function<void(const QueryProgress&)>& report_progress) {
    return RunWriteStage(resources, plan, output, report_progress).segments;
}

}  // namespace splitplan
