#include "write/table_files.hpp"

#include <mutex>

#include "base/parallel_loop.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxConcurrentChecks = 16;

void StoreContentFiles(ObjectStore& object_store, const RewriteClient& rewrites, const proto::TableSchema& table,
                       const SegmentGroup& segments) {
    std::mutex mutex;
    std::vector<SegmentGroup> groups;
    RunParallelLoop(segments.size(), kMaxConcurrentChecks, [&](size_t index) {
        if (!object_store.HasObject(GetContentId(segments[index]))) {
            const std::scoped_lock lock(mutex);
            groups.push_back({segments[index]});
        }
    });
    proto::RewriteSegmentsRequest request;
    *request.mutable_table() = table;
    request.set_stores_content_files(true);
    for (const Rewrite& rewrite : rewrites.RewriteGroups(request, groups)) {
        if (rewrite.error) {
            std::rethrow_exception(rewrite.error);
        }
    }
}

}  // namespace

proto::ListFilesResponse ListTableFiles(Database& database, const RewriteClient& rewrites, const std::string& bucket,
                                        const proto::ListFilesRequest& request) {
    const SnapshotPointer snapshot =
        request.has_snapshot_id() ? database.PinSnapshot(request.snapshot_id()) : database.PinHead();
    const proto::TableState& table = snapshot->GetTable(request.table_name());
    proto::ListFilesResponse response;
    SegmentGroup copied_segments;
    const auto add_file = [&](const proto::Segment& segment) {
        const std::string& key = request.lists_deleted_rows() ? segment.object_key() : GetContentId(segment);
        response.add_urls(std::format("s3://{}/{}", bucket, key));
        if (request.lists_deleted_rows()) {
            auto& bounds = *response.add_deleted_rows()->mutable_range_bounds();
            for (const auto& [begin, end] : ListDeletedRanges(segment)) {
                bounds.Add(begin);
                bounds.Add(end);
            }
        } else if (segment.has_deletion_vector()) {
            copied_segments.push_back(segment);
        }
    };
    VisitTree(database.GetManifests(), table.root(), {.visit_segment = add_file, .cache_policy = CachePolicy::kBypass});
    StoreContentFiles(database.GetObjectStore(), rewrites, table.schema(), copied_segments);
    return response;
}

}  // namespace splitplan
