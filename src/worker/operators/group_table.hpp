// An in-memory hash table from group keys to the states of DuckDB's aggregate functions.
#pragma once

#include <duckdb/execution/operator/aggregate/physical_hash_aggregate.hpp>

#include "worker/operators/group_index.hpp"
#include "worker/operators/grouping_sets.hpp"

namespace splitplan {

/// It cannot spill, so it stops adding groups at a memory limit, and throws OutOfMemoryException if the arguments of
/// DISTINCT aggregates do not fit. Groups are numbered in order of first occurrence. Not thread-safe.
class GroupTable {
public:
    /// Returns true if a GroupTable can compute `aggregate`, from the chunks of ExpandGroupingSets.
    static bool SupportsAggregate(const duckdb::PhysicalHashAggregate& aggregate);

    GroupTable(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate);
    GroupTable(const GroupTable&) = delete;
    GroupTable& operator=(const GroupTable&) = delete;
    ~GroupTable();

    /// Once true, it remains true.
    [[nodiscard]] bool IsFull() const { return is_full_; }
    /// Makes IsFull true.
    void StopAddingGroups() { is_full_ = true; }
    /// Returns true if the table has outgrown the CPU cache, and yet most lookups of the last chunk added a group.
    [[nodiscard]] bool HasLowHitRate() const { return has_low_hit_rate_; }
    /// Returns true if many rows of the last chunk had the key of the preceding row, and so needed no lookup.
    [[nodiscard]] bool HasKeyRuns() const { return has_key_runs_; }

    /// Aggregates a chunk of the aggregate's input. If the table was full, it skips the rows of absent groups, writes
    /// their indexes and returns their count.
    size_t AddRows(duckdb::DataChunk& input, uint32_t* skipped_indexes);
    /// Like AddRows, but it exceeds the memory limit instead of skipping rows.
    void AddAllRows(duckdb::DataChunk& input);
    /// Fills `output` with the result of each row of `input` as a group of its own. Requires one grouping set.
    void ConvertRows(duckdb::DataChunk& input, duckdb::DataChunk& output);
    /// Like AddRows, for states that grow with their input. Returns false once several groups exceed the memory limit;
    /// the table must then be discarded.
    bool TryAddAllRows(duckdb::DataChunk& input);
    /// Adds the group of each empty grouping set, which exists even without rows.
    void AddGrandTotals();
    /// Fills `output` with the results of the next groups. Returns false after the last.
    bool ReadGroups(duckdb::DataChunk& output);

private:
    struct Call {
        /// A copy, because DuckDB destroys the replaced operator before the table.
        duckdb::unique_ptr<duckdb::BoundAggregateExpression> expression;
        std::optional<size_t> filter_column;
        size_t state_offset = 0;  ///< In words from the start of a row.
        size_t state_end = 0;
        /// For a DISTINCT aggregate: the combinations of a group's number and the arguments that have occurred.
        std::unique_ptr<GroupIndex> seen_arguments;
    };

    static std::vector<Call> ListCalls(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate);
    [[nodiscard]] size_t GetStateWordCount() const { return calls_.empty() ? 0 : calls_.back().state_end; }
    /// Writes the group and the row of each key, or kNoMatch and nullptr if the table is full and lacks the key.
    void FindRows(duckdb::DataChunk& input, uint32_t* groups, uint64_t** rows);
    void InitializeStates(const Call& call, std::span<uint64_t* const> rows) const;
    /// Keeps those of the first `count` `indexes` whose arguments are new in their group. Returns their count.
    size_t KeepNewArguments(const Call& call, duckdb::DataChunk& input, uint32_t* groups, uint32_t* indexes,
                            size_t count) const;
    [[nodiscard]] int64_t GetMemoryBytes() const;
    void UpdateStates(const Call& call, duckdb::DataChunk& input, uint32_t* groups, uint64_t* const* rows);
    /// Sets `states_` to the states of up to kVectorSize groups. Returns their count.
    size_t SelectStates(const Call& call, uint32_t first_group);

    const duckdb::PhysicalHashAggregate& aggregate_;
    duckdb::vector<duckdb::idx_t> key_columns_;
    std::vector<Call> calls_;
    GroupIndex groups_;  ///< The values of a row are the states. Like DuckDB, it moves them with memcpy.
    uint64_t task_limit_bytes_;
    int64_t state_heap_bytes_ = 0;
    bool is_full_ = false;
    bool has_low_hit_rate_ = false;
    bool has_key_runs_ = false;
    std::vector<uint64_t> initial_row_;  ///< Holds the initial states that have no destructor.
    duckdb::ArenaAllocator state_memory_;
    uint32_t group_count_ = 0;  ///< Of the groups whose states are initialized.
    uint32_t read_group_count_ = 0;
    std::vector<uint64_t> temporary_rows_;  ///< For ConvertRows.
    duckdb::Vector states_{duckdb::LogicalTypeId::POINTER};
};

}  // namespace splitplan
