#include "worker/operators/group_table.hpp"

#include <absl/cleanup/cleanup.h>
#include <hwy/cache_control.h>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/logical_operator.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <numeric>

#include "containment/allocation_hooks.hpp"
#include "planner/value_summaries.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxMemoryBytes = 128 << 20;
/// The task's memory limit divided by that of one table. The rest remains for operators that can spill.
constexpr uint64_t kMemoryLimitDivisor = 8;
constexpr size_t kSlotsPerGroup = 2;
constexpr size_t kPrefetchRowCount = 24;
/// With uniform keys, the hit rate is low if their number exceeds the product of these.
constexpr size_t kMaxCachedGroupCount = 1 << 16;
constexpr size_t kMaxRowsPerHit = 8;
constexpr int64_t kMaxCachedBytes = 4 << 20;

size_t GetColumnIndex(const duckdb::Expression& reference) {
    return reference.Cast<duckdb::BoundReferenceExpression>().index;
}

duckdb::vector<duckdb::LogicalType> GetKeyTypes(const duckdb::PhysicalHashAggregate& aggregate) {
    return duckdb::LogicalOperator::MapTypes(GetExpandedTypes(aggregate), GetExpandedKeyColumns(aggregate));
}

/// Calls `function` with `word_count`, as a compile-time constant if it is small, so that loops over a key unroll.
template <size_t kWordCount = 1, typename Function>
void DispatchWordCount(size_t word_count, const Function& function) {
    if constexpr (kWordCount > 7) {
        function(word_count);
    } else if (word_count == kWordCount) {
        function(std::integral_constant<size_t, kWordCount>());
    } else {
        DispatchWordCount<kWordCount + 1>(word_count, function);
    }
}

/// Unlike std::equal, it has no call and no branch.
bool AreKeysEqual(const uint64_t* first, const uint64_t* second, size_t word_count) {
    uint64_t different_bits = 0;
    for (size_t index = 0; index < word_count; ++index) {
        different_bits |= first[index] ^ second[index];
    }
    return different_bits == 0;
}

uint32_t HashKey(const uint64_t* key, size_t word_count) {
    constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    uint64_t hash = 0;
    for (size_t index = 0; index < word_count; ++index) {
        hash = (hash ^ key[index]) * kGoldenRatio;
        hash ^= hash >> 32;
    }
    return (hash * kGoldenRatio) >> 32;
}

}  // namespace

bool GroupTable::SupportsAggregate(const duckdb::PhysicalHashAggregate& aggregate) {
    const duckdb::GroupedAggregateData& data = aggregate.grouped_aggregate_data;
    const auto supports_call = [](const duckdb::BoundAggregateExpression* call) {
        return !call->IsDistinct() ||
               std::ranges::all_of(call->children, HasBitwiseEquality, &duckdb::Expression::return_type);
    };
    return !data.groups.empty() && std::ranges::all_of(data.bindings, supports_call) &&
           std::ranges::all_of(data.group_types, HasBitwiseEquality);
}

GroupTable::GroupTable(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate,
                       const duckdb::vector<duckdb::LogicalType>& key_types)
    : aggregate_(aggregate),
      key_columns_(key_types.size()),
      codec_(key_types),
      row_word_count_(codec_.GetWordCount()),
      memory_limit_bytes_(static_cast<int64_t>(std::min(
          kMaxMemoryBytes, duckdb::BufferManager::GetBufferManager(context).GetMaxMemory() / kMemoryLimitDivisor))),
      state_memory_(duckdb::BufferAllocator::Get(context)) {
    std::iota(key_columns_.begin(), key_columns_.end(), 0);
}

GroupTable::GroupTable(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate)
    : GroupTable(context, aggregate, GetKeyTypes(aggregate)) {
    key_columns_ = GetExpandedKeyColumns(aggregate);
    for (const auto& expression : aggregate.grouped_aggregate_data.aggregates) {
        const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
        auto copy = duckdb::unique_ptr_cast<duckdb::Expression, duckdb::BoundAggregateExpression>(call.Copy());
        calls_.push_back({.expression = std::move(copy), .state_offset = row_word_count_});
        if (call.filter) {
            calls_.back().filter_column = aggregate.filter_indexes.at(call.filter.get());
        }
        if (call.IsDistinct()) {
            duckdb::vector<duckdb::LogicalType> types{duckdb::LogicalTypeId::POINTER};
            std::ranges::transform(call.children, std::back_inserter(types), &duckdb::Expression::return_type);
            calls_.back().seen_arguments.reset(new GroupTable(context, aggregate, types));
            calls_.back().seen_arguments->memory_limit_bytes_ = static_cast<int64_t>(
                duckdb::BufferManager::GetBufferManager(context).GetMaxMemory() / 2 / aggregate.distinct_filter.size());
        }
        row_word_count_ += duckdb::AlignValue(call.function.state_size(call.function)) / sizeof(uint64_t);
        calls_.back().state_end = row_word_count_;
    }
    initial_row_.resize(row_word_count_);
    for (const Call& call : calls_) {
        if (const duckdb::AggregateFunction& function = call.expression->function; function.destructor == nullptr) {
            function.initialize(function, duckdb::data_ptr_cast(initial_row_.data() + call.state_offset));
        }
    }
}

// NOLINTNEXTLINE(bugprone-exception-escape): duckdb::unique_ptr throws only if it is null.
GroupTable::~GroupTable() {
    group_count_ = initialized_group_count_;
    for (const Call& call : calls_) {
        duckdb::AggregateInputData data(call.expression->bind_info.get(), state_memory_);
        const auto destroy_states = call.expression->function.destructor;
        for (uint32_t group = 0; destroy_states != nullptr && group < group_count_; group += kVectorSize) {
            destroy_states(states_, data, SelectStates(call, group));
        }
    }
}

size_t GroupTable::AddRows(duckdb::DataChunk& input, uint32_t* skipped_indexes) {
    const int64_t initial_heap_bytes = GetThreadHeapBytes();
    VectorArray<uint64_t*> rows;
    FindRows(input, rows.data());
    for (const Call& call : calls_) {
        UpdateStates(call, input, rows.data());
    }
    size_t skipped_count = 0;
    for (size_t index = 0; is_full_ && index < input.size(); ++index) {
        skipped_indexes[skipped_count] = index;
        skipped_count += static_cast<size_t>(rows[index] == nullptr);
    }
    allocated_bytes_ += GetThreadHeapBytes() - initial_heap_bytes;
    is_full_ |= GetMemoryBytes() > memory_limit_bytes_;
    return skipped_count;
}

int64_t GroupTable::GetMemoryBytes() const {
    return static_cast<int64_t>(state_memory_.AllocationSize() + slots_.size_bytes()) + allocated_bytes_;
}

void GroupTable::AddAllRows(duckdb::DataChunk& input) {
    is_full_ = false;
    AddRows(input, /*skipped_indexes=*/nullptr);
}

void GroupTable::ConvertRows(duckdb::DataChunk& input, duckdb::DataChunk& output) {
    const size_t row_count = input.size();
    temporary_rows_.resize(kVectorSize * row_word_count_);
    VectorArray<uint64_t*> rows;
    for (size_t index = 0; index < row_count; ++index) {
        rows[index] = temporary_rows_.data() + (index * row_word_count_);
    }
    size_t column_index = 0;
    for (const duckdb::idx_t key_column : key_columns_) {
        output.data[column_index++].Reference(input.data[key_column]);
    }
    for (const Call& call : calls_) {
        const duckdb::AggregateFunction& function = call.expression->function;
        const auto get_state = [&](uint64_t* row) { return duckdb::data_ptr_cast(row + call.state_offset); };
        InitializeStates(call, {rows.data(), row_count});
        duckdb::AggregateInputData data(call.expression->bind_info.get(), state_memory_);
        const auto select_states = [&] {
            std::transform(rows.data(), rows.data() + row_count,
                           duckdb::FlatVector::GetData<duckdb::data_ptr_t>(states_), get_state);
        };
        const absl::Cleanup destroy_states = [&] {
            if (function.destructor != nullptr) {
                select_states();
                function.destructor(states_, data, row_count);
            }
        };
        UpdateStates(call, input, rows.data());
        select_states();
        function.finalize(states_, data, output.data[column_index++], row_count, 0);
    }
    output.SetCardinality(row_count);
}

bool GroupTable::TryAddAllRows(duckdb::DataChunk& input) {
    VectorArray<uint32_t> skipped_indexes;
    return AddRows(input, skipped_indexes.data()) == 0 && (!is_full_ || group_count_ <= 1);
}

void GroupTable::AddGrandTotals() {
    duckdb::DataChunk input;
    input.InitializeEmpty(aggregate_.children[0].get().types);
    input.SetCardinality(1);
    ExpandGroupingSets(aggregate_, input, [this](const duckdb::GroupingSet& set, duckdb::DataChunk& keys) {
        if (set.empty()) {
            uint64_t* row = nullptr;
            FindRows(keys, &row);
        }
    });
}

void GroupTable::ReserveSlots(size_t group_count) {
    const size_t slot_count = std::bit_ceil(group_count * kSlotsPerGroup);
    if (slot_count <= slots_.size()) {
        return;
    }
    auto memory = state_memory_.GetAllocator().Allocate(slot_count * sizeof(HashSlot));
    const std::span slots(reinterpret_cast<HashSlot*>(memory.get()), slot_count);
    std::ranges::uninitialized_fill(slots, HashSlot());
    // Compacting first avoids an unpredictable branch per slot.
    size_t used_slot_count = 0;
    for (const HashSlot slot : slots_) {
        slots_[used_slot_count] = slot;
        used_slot_count += static_cast<size_t>(slot.group != kNoMatch);
    }
    for (const HashSlot slot : slots_.first(used_slot_count)) {
        size_t index = slot.hash & (slot_count - 1);
        while (slots[index].group != kNoMatch) {
            index = (index + 1) & (slot_count - 1);
        }
        slots[index] = slot;
    }
    slots_ = slots;
    slot_memory_ = std::move(memory);
}

void GroupTable::FindRows(duckdb::DataChunk& input, uint64_t** rows) {
    const size_t row_count = input.size();
    keys_.assign(row_count * codec_.GetWordCount(), 0);
    for (size_t index = 0; index < key_columns_.size(); ++index) {
        codec_.EncodeColumn(index, input.data[key_columns_[index]], row_count, !is_full_, keys_.data());
    }
    if (!is_full_) {
        ReserveSlots(group_count_ + row_count);
        ReserveRows(group_count_ + row_count);
    }
    const uint32_t initial_group_count = group_count_;
    VectorArray<uint32_t> run_starts;
    size_t run_count = 0;
    DispatchWordCount(codec_.GetWordCount(), [&](auto word_count) {
        VectorArray<uint32_t> row_runs;
        const uint64_t* key = keys_.data();
        size_t count = 0;
        for (size_t index = 0; index < row_count; ++index, key += word_count) {
            run_starts[count] = index;
            count += static_cast<size_t>(index == 0 || !AreKeysEqual(key, key - word_count, word_count));
            row_runs[index] = count - 1;
        }
        LookUpKeys({run_starts.data(), count}, word_count, rows);
        for (size_t index = 0; count < row_count && index < row_count; ++index) {
            rows[index] = rows[run_starts[row_runs[index]]];
        }
        run_count = count;
    });
    const size_t added_count = group_count_ - initial_group_count;
    VectorArray<uint64_t*> added_rows;
    for (size_t index = 0; index < added_count; ++index) {
        added_rows[index] = GetRow(initial_group_count + index);
    }
    for (const Call& call : calls_) {
        InitializeStates(call, {added_rows.data(), added_count});
    }
    initialized_group_count_ = group_count_;
    has_low_hit_rate_ = (initial_group_count >= kMaxCachedGroupCount ||
                         (initial_group_count > 0 && GetMemoryBytes() >= kMaxCachedBytes)) &&
                        (run_count - added_count) * kMaxRowsPerHit < run_count;
    has_key_runs_ = (row_count - run_count) * kMaxRowsPerHit >= row_count;
}

template <typename WordCount>
void GroupTable::LookUpKeys(std::span<const uint32_t> indexes, WordCount word_count, uint64_t** rows) {
    const uint64_t* keys = keys_.data();
    const size_t mask = slots_.size() - 1;
    HashSlot* slots = slots_.data();
    const size_t count = indexes.size();
    std::array<uint32_t, kVectorSize + kPrefetchRowCount> hashes;
    for (size_t position = 0; position < count; ++position) {
        hashes[position] = HashKey(keys + (indexes[position] * word_count), word_count);
    }
    std::fill_n(hashes.data() + count, kPrefetchRowCount, 0);
    // Two loops without branches find the keys that are in one of their first two slots. Cache misses overlap in them.
    std::array<uint64_t*, kVectorSize + kPrefetchRowCount> candidates;
    const uint32_t group_count = group_count_;
    for (size_t position = 0; position < count; ++position) {
        hwy::Prefetch(slots + (hashes[position + kPrefetchRowCount] & mask));
        const uint32_t hash = hashes[position];
        const HashSlot slot = slots[(hash + static_cast<uint32_t>(slots[hash & mask].hash != hash)) & mask];
        const uint32_t is_match =
            static_cast<uint32_t>(slot.hash == hash) & static_cast<uint32_t>(slot.group < group_count);
        candidates[position] = GetRow(slot.group & -is_match);
    }
    std::fill_n(candidates.data() + count, kPrefetchRowCount, nullptr);
    std::array<uint32_t, kVectorSize + kPrefetchRowCount> misses;
    size_t miss_count = 0;
    for (size_t position = 0; position < count; ++position) {
        hwy::Prefetch(candidates[position + kPrefetchRowCount]);
        const uint32_t index = indexes[position];
        rows[index] = candidates[position];
        misses[miss_count] = position;
        miss_count += static_cast<size_t>(group_count == 0 ||
                                          !AreKeysEqual(keys + (index * word_count), candidates[position], word_count));
    }
    std::fill_n(misses.data() + miss_count, kPrefetchRowCount, 0);
    for (size_t miss_index = 0; miss_index < miss_count; ++miss_index) {
        hwy::Prefetch(slots + (hashes[misses[miss_index + kPrefetchRowCount]] & mask));
        const uint32_t hash = hashes[misses[miss_index]];
        const uint32_t index = indexes[misses[miss_index]];
        const uint64_t* key = keys + (index * word_count);
        size_t slot = hash & mask;
        while (slots[slot].group != kNoMatch &&
               (slots[slot].hash != hash || !AreKeysEqual(key, GetRow(slots[slot].group), word_count))) {
            slot = (slot + 1) & mask;
        }
        if (slots[slot].group != kNoMatch) {
            rows[index] = GetRow(slots[slot].group);
        } else if (is_full_) {
            rows[index] = nullptr;
        } else {
            rows[index] = GetRow(group_count_);
            std::memcpy(rows[index], key, word_count * sizeof(uint64_t));
            slots[slot] = {.hash = hash, .group = group_count_++};
        }
    }
}

void GroupTable::ReserveRows(size_t group_count) {
    if (group_count > blocks_.size() * kVectorSize) {
        const size_t byte_count = kVectorSize * row_word_count_ * sizeof(uint64_t);
        void* block = block_memory_.emplace_back(state_memory_.GetAllocator().Allocate(byte_count)).get();
        blocks_.push_back(static_cast<uint64_t*>(block));
        allocated_bytes_ += static_cast<int64_t>(byte_count);
    }
}

void GroupTable::InitializeStates(const Call& call, std::span<uint64_t* const> rows) const {
    const duckdb::AggregateFunction& function = call.expression->function;
    if (function.destructor != nullptr) {
        for (uint64_t* row : rows) {
            function.initialize(function, duckdb::data_ptr_cast(row + call.state_offset));
        }
        return;
    }
    for (size_t offset = call.state_offset; offset < call.state_end; ++offset) {
        for (const uint64_t word = initial_row_[offset]; uint64_t* row : rows) {
            row[offset] = word;
        }
    }
}

size_t GroupTable::KeepNewArguments(const Call& call, duckdb::DataChunk& input, uint32_t* indexes, size_t count) {
    GroupTable& table = *call.seen_arguments;
    uint32_t next_group = table.group_count_;
    VectorArray<uint64_t*> rows;
    const int64_t initial_heap_bytes = GetThreadHeapBytes();
    {
        duckdb::DataChunk keys;
        keys.data.emplace_back(states_);
        for (const auto& argument : call.expression->children) {
            keys.data.emplace_back(input.data[GetColumnIndex(*argument)]);
            if (count < input.size()) {
                keys.data.back().Slice(duckdb::SelectionVector(indexes), count);
            }
        }
        keys.SetCardinality(count);
        table.FindRows(keys, rows.data());
    }
    table.allocated_bytes_ += GetThreadHeapBytes() - initial_heap_bytes;
    if (table.GetMemoryBytes() > table.memory_limit_bytes_) {
        throw duckdb::OutOfMemoryException("the arguments of a DISTINCT aggregate do not fit in memory");
    }
    auto* states = duckdb::FlatVector::GetData<duckdb::data_ptr_t>(states_);
    size_t new_count = 0;
    for (size_t position = 0; next_group < table.group_count_; ++position) {
        const auto is_new = static_cast<uint32_t>(rows[position] == table.GetRow(next_group));
        indexes[new_count] = indexes[position];
        states[new_count] = states[position];
        new_count += is_new;
        next_group += is_new;
    }
    return new_count;
}

void GroupTable::UpdateStates(const Call& call, duckdb::DataChunk& input, uint64_t* const* rows) {
    const size_t row_count = input.size();
    IntegerVector filter;
    const bool has_filter = call.filter_column && TryWidenVector(input.data[*call.filter_column], row_count, filter);
    VectorArray<uint32_t> indexes;
    auto* states = duckdb::FlatVector::GetData<duckdb::data_ptr_t>(states_);
    size_t count = 0;
    for (size_t index = 0; index < row_count; ++index) {
        if (rows[index] != nullptr) {
            indexes[count] = index;
            states[count] = duckdb::data_ptr_cast(rows[index] + call.state_offset);
            count += static_cast<size_t>(!has_filter || filter.values[index] != 0);
        }
    }
    if (call.seen_arguments && count > 0) {
        count = KeepNewArguments(call, input, indexes.data(), count);
    }
    std::vector<duckdb::Vector> arguments;
    for (const auto& argument : call.expression->children) {
        arguments.emplace_back(input.data[GetColumnIndex(*argument)]);
        if (count < row_count) {
            arguments.back().Slice(duckdb::SelectionVector(indexes.data()), count);
        }
    }
    duckdb::AggregateInputData data(call.expression->bind_info.get(), state_memory_);
    if (count > 0) {
        call.expression->function.update(arguments.data(), data, arguments.size(), states_, count);
    }
}

size_t GroupTable::SelectStates(const Call& call, uint32_t first_group) {
    const size_t count = std::min<size_t>(kVectorSize, group_count_ - first_group);
    auto* states = duckdb::FlatVector::GetData<duckdb::data_ptr_t>(states_);
    for (size_t index = 0; index < count; ++index) {
        states[index] = duckdb::data_ptr_cast(GetRow(first_group + index) + call.state_offset);
    }
    return count;
}

bool GroupTable::ReadGroups(duckdb::DataChunk& output) {
    const size_t count = std::min<size_t>(kVectorSize, group_count_ - read_group_count_);
    if (count == 0) {
        return false;
    }
    size_t column_index = 0;
    for (; column_index < aggregate_.grouped_aggregate_data.groups.size(); ++column_index) {
        codec_.DecodeColumn(column_index, GetRow(read_group_count_), row_word_count_, count, output.data[column_index]);
    }
    for (const Call& call : calls_) {
        duckdb::AggregateInputData data(call.expression->bind_info.get(), state_memory_);
        call.expression->function.finalize(states_, data, output.data[column_index++],
                                           SelectStates(call, read_group_count_), 0);
    }
    output.SetCardinality(count);
    if (HasGroupingSets(aggregate_)) {
        duckdb::Vector set_indexes(duckdb::LogicalTypeId::UINTEGER);
        codec_.DecodeColumn(key_columns_.size() - 1, GetRow(read_group_count_), row_word_count_, count, set_indexes);
        WriteGroupingValues(aggregate_, set_indexes, output);
    }
    read_group_count_ += count;
    return true;
}

}  // namespace splitplan
