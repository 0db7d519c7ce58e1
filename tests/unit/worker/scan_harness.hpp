// Runs a SQL query as one scan task: one table of a DuckDB database becomes segments, and the rest becomes inputs.
#pragma once

#include "unit/scan/segment_directory.hpp"
#include "worker/operators/scan_task.hpp"
#include "worker/plan_executor.hpp"

namespace splitplan::test {

struct ScanPlan {
    std::string bytes;
    proto::StageScan scan;
    std::map<uint32_t, std::shared_ptr<const InputRelation>> inputs;
    SpillMode spill_mode = SpillMode::kAtLimit;
};

struct ScanExecution {
    proto::ExecutionStatistics statistics;
    size_t unfused_join_count = 0;
    uint64_t scan_output_row_count = 0;  ///< The rows that the fused scan passed to DuckDB's operators.
};

class ScanHarness {
public:
    /// Writes `table` in its storage order, as segments of `segment_row_count` rows. Each value of the
    /// expression `partition_sql` must have consecutive rows, and starts a new segment.
    ScanHarness(duckdb::DuckDB& database, std::string table, uint64_t segment_row_count, uint32_t row_group_size,
                uint64_t task_memory_bytes = uint64_t{16} << 30, const std::string& partition_sql = "true");

    [[nodiscard]] const std::filesystem::path& GetSegmentDirectory() const { return segments_.path; }
    [[nodiscard]] std::filesystem::path GetCacheDirectory() const { return segments_.path / "cache"; }
    /// Replaces the cache with one that has a disk cache, which keeps its files from earlier calls.
    void RestartCache(uint64_t memory_capacity_bytes);
    /// `sql` must read the scanned table once.
    ScanPlan PlanQuery(const std::string& sql);
    ScanExecution ExecutePlan(const ScanPlan& plan, const ScanOptions& options,
                              const std::function<void(duckdb::DataChunk&)>& consume_chunk);

private:
    using PlanPointer = duckdb::unique_ptr<duckdb::LogicalOperator>;

    [[nodiscard]] bool IsScannedTable(const duckdb::LogicalOperator& plan) const;
    void ReplaceLeaves(PlanPointer& plan, ScanPlan& scan_plan);

    duckdb::Connection connection_;
    std::string table_;
    SegmentDirectory segments_;
    google::protobuf::RepeatedPtrField<proto::Split> splits_;
    std::unique_ptr<ColumnCache> cache_;
    PlanExecutor executor_;
};

}  // namespace splitplan::test
