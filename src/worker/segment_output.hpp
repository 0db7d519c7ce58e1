// A task of a write stage, which stores its input as segments.
#pragma once

#include "scan/input_relation.hpp"
#include "worker/stage_context.hpp"

namespace splitplan {

struct SegmentOutputTask {
    const StageContext& stage;
    uint64_t row_count = 0;
    uint64_t memory_limit_bytes = 0;
    std::function<ChunkReader(const duckdb::vector<duckdb::LogicalType>& types)> open_input;
    /// Runs an operation that waits for the object store.
    std::function<void(const std::function<void()>&)> run_blocking;
    /// Receives the task's output, as proto::SegmentOutput describes it.
    std::function<void(duckdb::DataChunk& chunk)> consume_chunk;
};

/// Does all of its work on the calling thread. Each call stores new objects.
void StoreTaskSegments(const SegmentOutputTask& task);

}  // namespace splitplan
