// Turns the matches of a JoinTable into the output of each join type.
#pragma once

#include <duckdb/common/enums/join_type.hpp>

#include "worker/operators/probe_buffer.hpp"

namespace splitplan {

struct RadixJoinDefinition {
    enum class Source : uint8_t { kProbe, kBuild, kMark };
    struct OutputColumn {
        Source source = Source::kMark;
        uint32_t index = 0;
    };

    duckdb::JoinType join_type = duckdb::JoinType::INVALID;
    RadixJoinKeys keys;
    duckdb::vector<duckdb::LogicalType> probe_types;
    duckdb::vector<duckdb::LogicalType> build_types;
    std::vector<OutputColumn> output_columns;
    uint64_t expected_build_row_count = 0;  ///< 0 if it is unknown.
    std::string description;                ///< Of the conditions, for profiles.
};

/// The rest of the build side, of which a table can hold only a part.
struct BuildContext {
    // These decide between FALSE and NULL for `x IN (...)` without a match.
    bool has_rows = false;
    bool has_null_key = false;
    /// False if a later table is joined with the same probe rows, in the same order.
    bool is_last_table = true;
    /// By probe row: whether it has had a match in those tables so far. Empty for the first.
    std::vector<bool> matched_rows;
};

/// Joins chunks with one table. If that exceeds the CPU cache and many rows pass its Bloom filter, the chunks are
/// buffered, and then joined by partition. Not thread-safe.
class RadixJoinProbe {
public:
    /// `definition`, `context` and `yield_cpu` must outlive it.
    RadixJoinProbe(const RadixJoinDefinition& definition, std::unique_ptr<JoinRows> rows, BuildContext& context,
                   const std::function<void()>& yield_cpu);

    /// Fills the empty `output`. Returns true if it must be called again with the same `input`.
    bool ProbeChunk(duckdb::DataChunk& input, duckdb::DataChunk& output);
    /// Follows the last ProbeChunk. Fills the empty `output`, which can stay empty. Returns false at the end.
    bool ReadRemainingRows(duckdb::DataChunk& output);

private:
    /// Returns the number of rows that need a lookup.
    size_t StartChunk(duckdb::DataChunk& chunk);
    /// Fills `output` with the next rows for `chunk_`, and resets that after the last.
    void ContinueChunk(duckdb::DataChunk& output);
    /// Like ContinueChunk, for the rows of `buffer_`. Returns false if there are none.
    bool ContinueBuffer(duckdb::DataChunk& output);
    /// Fills `output` with the next pairs of the chunk. Returns false if there are none.
    bool ReadPairs(duckdb::DataChunk& output);
    /// Exchanges `match_flags_` with those of the other tables.
    void MergeMatchFlags();
    /// Fills `output` with the rows of the chunk that the join yields by whether they had a match.
    void WriteProbeRows(duckdb::DataChunk& output);
    /// Like WriteProbeRows, for the next rows of the table. Returns false if there are none.
    bool ReadBuildRows(duckdb::DataChunk& output);
    /// Records `matches_` for the sides that need it, and removes those that the join does not output.
    void RecordMatches();
    /// One of `probe_rows` and `tuples` can be empty, which yields NULLs.
    void WriteRows(std::span<const uint32_t> probe_rows, std::span<uint64_t* const> tuples, duckdb::DataChunk& output);
    void WriteMarks(duckdb::Vector& output) const;

    const RadixJoinDefinition& definition_;
    const std::function<void()>& yield_cpu_;
    BuildContext& context_;
    uint64_t max_buffer_bytes_;  ///< The table's construction has freed this much.
    JoinTable table_;
    std::optional<ProbeBuffer> buffer_;
    uint32_t buffered_chunk_count_ = 0;  ///< The number of further chunks that go to `buffer_`.
    bool is_reading_buffer_ = false;
    duckdb::DataChunk* chunk_ = nullptr;
    uint64_t probed_row_count_ = 0;  ///< Before `chunk_`.
    JoinMatches matches_;
    size_t next_match_index_ = 0;
    VectorArray<uint8_t> match_flags_{};
};

}  // namespace splitplan
