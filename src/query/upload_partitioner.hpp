// Divides a large upload, so that a worker receives and indexes only the rows that its row groups can match.
// See journal/partitioned-uploads.md.
#pragma once

#include "bridge/batch_buffer.hpp"
#include "scheduler/task_graph.hpp"

namespace splitplan {

/// Some rows of an upload, which workers fetch like an upload for as long as `batches` is held.
struct UploadPart {
    proto::Upload description;
    std::shared_ptr<const BatchBuffer> batches;
};

/// By input_id.
using UploadParts = std::map<uint32_t, UploadPart>;

/// Holds the parts of one run of a query. A part has the rows for all tasks that were created together for one worker,
/// or with relays for one group, so it also serves their later attempts. Not thread-safe.
class UploadPartitioner {
public:
    /// `check_cancellation` runs between the batches of an upload.
    UploadPartitioner(const ExecutableQuery& query, std::function<void()> check_cancellation)
        : query_(query), check_cancellation_(std::move(check_cancellation)) {}

    /// Returns the parts that replace uploads for a task, or nullptr if it reads them whole. The first call for new
    /// tasks of `stage` decodes its uploads. Throws INVALID_BATCH.
    const UploadParts* FindParts(const StageState& stage, uint32_t task_index);

private:
    /// Appends the parts of the tasks of `stage` that `task_parts` does not cover.
    void PartitionUploads(const StageState& stage, std::vector<std::shared_ptr<UploadParts>>& task_parts);
    /// Returns a part for each recipient of `row_groups`, or none if that saves too little.
    std::vector<UploadPart> PartitionUpload(const proto::Stage& stage, const proto::StageInput& input,
                                            std::span<const std::vector<RowGroupReference>> row_groups);

    const ExecutableQuery& query_;
    std::function<void()> check_cancellation_;
    std::map<uint32_t, std::vector<std::shared_ptr<UploadParts>>> parts_;  ///< By stage_id and task_index.
};

}  // namespace splitplan
