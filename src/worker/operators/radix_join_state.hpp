// One execution of a radix join, in memory or with both sides on disk.
#pragma once

#include "worker/operators/join_spill.hpp"
#include "worker/operators/radix_join_probe.hpp"

namespace splitplan {

/// The calls are AppendBuildRows, FinishBuild, ProbeChunk and ReadRemainingRows, in that order.
///
/// On disk, a *pass* joins all probe rows of a partition with as many of its build rows as fit in memory. A partition
/// has several passes only if a key is very frequent or the build side is far larger than expected. Not thread-safe.
class RadixJoinState {
public:
    /// `definition` and `resources` must outlive it.
    RadixJoinState(const RadixJoinDefinition& definition, const JoinResources& resources);
    RadixJoinState(const RadixJoinState&) = delete;
    RadixJoinState& operator=(const RadixJoinState&) = delete;
    ~RadixJoinState() { ReportMemory(0); }

    void AppendBuildRows(duckdb::DataChunk& chunk);
    void FinishBuild();
    [[nodiscard]] bool HasBuildRows() const { return context_.has_rows; }
    /// Fills the empty `output`. Returns true if it must be called again with the same `input`.
    bool ProbeChunk(duckdb::DataChunk& input, duckdb::DataChunk& output);
    /// Fills the empty `output`. Returns false at the end.
    bool ReadRemainingRows(duckdb::DataChunk& output);

private:
    struct Spill {
        Spill(const RadixJoinDefinition& definition, uint32_t partition_count, const JoinResources& resources);

        JoinSpill build_rows;
        JoinSpill probe_rows;
        uint32_t started_partition_count = 0;
        ChunkReader read_build_chunk;
        duckdb::DataChunk build_chunk;  ///< The first rows of the partition's next pass. Empty in its last.
        ChunkReader read_probe_chunk;   ///< Null after the pass's last chunk.
        duckdb::DataChunk probe_chunk;
        bool is_within_probe_chunk = false;
    };

    [[nodiscard]] uint64_t GetAvailableBytes() const;
    [[nodiscard]] bool ExceedsMemory(uint64_t byte_count) const;
    void ReportMemory(uint64_t byte_count);
    void StartSpilling(uint64_t expected_bytes);
    /// Returns false if all partitions are done.
    bool StartPass();

    const RadixJoinDefinition& definition_;
    const JoinResources& resources_;
    uint64_t reported_bytes_ = 0;
    BuildContext context_;
    std::unique_ptr<JoinRows> rows_;
    std::unique_ptr<RadixJoinProbe> probe_;
    std::unique_ptr<Spill> spill_;
};

}  // namespace splitplan
