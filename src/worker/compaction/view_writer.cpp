#include "worker/compaction/view_writer.hpp"

#include <duckdb/optimizer/optimizer_extension.hpp>

#include "ingest/segment_writer.hpp"
#include "storage/segment_store.hpp"
#include "storage/view_planner.hpp"
#include "worker/compaction/segment_source.hpp"
#include "worker/operators/rank_filter.hpp"

namespace splitplan {

proto::RewriteSegmentsResponse WriteViewSegments(ObjectStore& object_store,
                                                 const proto::RewriteSegmentsRequest& request,
                                                 const IngestResources& resources, const std::stop_token& stop_token) {
    IngestSession session(resources);
    // These optimizers use Parquet's statistics, which omit NaN.
    session.RunQuery("SET disabled_optimizers = 'filter_pushdown,statistics_propagation'");
    session.GetDatabase().instance->config.optimizer_extensions.emplace_back().optimize_function =
        [](duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
            AddRankFilters(input.context, plan, /*is_partial=*/false);
        };
    session.RestrictFileAccess();
    SegmentSource source(session, object_store, stop_token);
    const std::vector<proto::Segment> inputs(request.segments().begin(), request.segments().end());
    const auto store_file = [&](const std::filesystem::path& path) {
        return StoreSegment(object_store, request.lease_id(), File(path, O_RDONLY));
    };
    const std::vector<proto::Segment> outputs = source.RunQueries([&] {
        session.RunQuery("CREATE VIEW input_rows AS " + source.BuildQuery(request.table(), inputs));
        return WriteSegments(session, request.view_schema(), request.view_query(), store_file, stop_token,
                             {.segment_row_count = kViewSegmentRowCount});
    });
    proto::RewriteSegmentsResponse response;
    response.mutable_added_segments()->Assign(outputs.begin(), outputs.end());
    return response;
}

}  // namespace splitplan
