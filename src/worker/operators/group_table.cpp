#include "worker/operators/group_table.hpp"

#include <absl/cleanup/cleanup.h>
#include <hwy/cache_control.h>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/logical_operator.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>

#include "containment/allocation_hooks.hpp"
#include "planner/value_summaries.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxMemoryBytes = 128 << 20;
/// The task's memory limit divided by that of one table. The rest remains for operators that can spill.
constexpr uint64_t kMemoryLimitDivisor = 8;
constexpr size_t kSlotsPerGroup = 2;
/// Smaller tables stay in the CPU cache.
constexpr size_t kMinPrefetchedSlotCount = 1 << 16;
constexpr size_t kPrefetchRowCount = 16;
/// With uniform keys, the hit rate is low if their number exceeds the product of these.
constexpr size_t kMaxCachedGroupCount = 1 << 16;
constexpr size_t kMaxRowsPerHit = 8;

size_t GetColumnIndex(const duckdb::Expression& reference) {
    return reference.Cast<duckdb::BoundReferenceExpression>().index;
}

duckdb::vector<duckdb::LogicalType> GetKeyTypes(const duckdb::PhysicalHashAggregate& aggregate) {
    return duckdb::LogicalOperator::MapTypes(GetExpandedTypes(aggregate), GetExpandedKeyColumns(aggregate));
}

/// Inlines where std::equal would call memcmp.
bool AreKeysEqual(const uint64_t* first, const uint64_t* second, size_t word_count) {
    return std::mismatch(first, first + word_count, second).first == first + word_count;
}

}  // namespace

bool GroupTable::SupportsAggregate(const duckdb::PhysicalHashAggregate& aggregate) {
    const duckdb::GroupedAggregateData& data = aggregate.grouped_aggregate_data;
    return !data.groups.empty() && aggregate.distinct_filter.empty() &&
           std::ranges::all_of(data.group_types, HasBitwiseEquality);
}

GroupTable::GroupTable(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate)
    : aggregate_(aggregate),
      key_columns_(GetExpandedKeyColumns(aggregate)),
      codec_(GetKeyTypes(aggregate)),
      row_word_count_(codec_.GetWordCount()),
      memory_limit_bytes_(static_cast<int64_t>(std::min(
          kMaxMemoryBytes, duckdb::BufferManager::GetBufferManager(context).GetMaxMemory() / kMemoryLimitDivisor))),
      state_memory_(duckdb::BufferAllocator::Get(context)) {
    for (const auto& expression : aggregate.grouped_aggregate_data.aggregates) {
        const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
        auto copy = duckdb::unique_ptr_cast<duckdb::Expression, duckdb::BoundAggregateExpression>(call.Copy());
        calls_.push_back({.expression = std::move(copy), .state_offset = row_word_count_});
        if (call.filter) {
            calls_.back().filter_column = aggregate.filter_indexes.at(call.filter.get());
        }
        row_word_count_ += duckdb::AlignValue(call.function.state_size(call.function)) / sizeof(uint64_t);
    }
}

// NOLINTNEXTLINE(bugprone-exception-escape): duckdb::unique_ptr throws only if it is null.
GroupTable::~GroupTable() {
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
    VectorArray<uint32_t> hashes;
    VectorArray<uint64_t*> rows;
    if (!is_full_) {
        ReserveSlots(group_count_ + input.size());
    }
    HashKeys(input, hashes.data());
    const size_t initial_group_count = group_count_;
    FindRows({hashes.data(), input.size()}, rows.data());
    const size_t hit_count = input.size() - (group_count_ - initial_group_count);
    has_low_hit_rate_ = initial_group_count >= kMaxCachedGroupCount && hit_count * kMaxRowsPerHit < input.size();
    for (const Call& call : calls_) {
        UpdateStates(call, input, rows.data());
    }
    size_t skipped_count = 0;
    for (size_t index = 0; is_full_ && index < input.size(); ++index) {
        skipped_indexes[skipped_count] = index;
        skipped_count += static_cast<size_t>(rows[index] == nullptr);
    }
    allocated_bytes_ += GetThreadHeapBytes() - initial_heap_bytes;
    is_full_ |=
        std::cmp_greater(state_memory_.AllocationSize() + slots_.size_bytes(), memory_limit_bytes_ - allocated_bytes_);
    return skipped_count;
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
        for (uint64_t* row : std::span(rows).first(row_count)) {
            function.initialize(function, get_state(row));
        }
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
            uint32_t hash = 0;
            uint64_t* row = nullptr;
            ReserveSlots(group_count_ + 1);
            HashKeys(keys, &hash);
            FindRows({&hash, 1}, &row);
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

void GroupTable::HashKeys(duckdb::DataChunk& input, uint32_t* hashes) {
    constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    const size_t word_count = codec_.GetWordCount();
    const size_t row_count = input.size();
    keys_.assign(row_count * word_count, 0);
    for (size_t index = 0; index < key_columns_.size(); ++index) {
        codec_.EncodeColumn(index, input.data[key_columns_[index]], row_count, !is_full_, keys_.data());
    }
    for (size_t index = 0; index < row_count; ++index) {
        uint64_t hash = 0;
        for (const uint64_t word : std::span(keys_).subspan(index * word_count, word_count)) {
            hash = std::rotl((hash ^ word) * kGoldenRatio, 29);
        }
        hashes[index] = duckdb::MurmurHash64(hash) >> 32;
    }
}

void GroupTable::FindRows(std::span<const uint32_t> hashes, uint64_t** rows) {
    const size_t word_count = codec_.GetWordCount();
    const size_t mask = slots_.size() - 1;
    HashSlot* slots = slots_.data();
    const auto get_hash = [&](size_t index) { return hashes[std::min(index, hashes.size() - 1)]; };
    for (size_t index = 0; index < hashes.size(); ++index) {
        if (mask >= kMinPrefetchedSlotCount - 1) {
            hwy::Prefetch(slots + (get_hash(index + (2 * kPrefetchRowCount)) & mask));
            const HashSlot later_slot = slots[get_hash(index + kPrefetchRowCount) & mask];
            const bool is_match = later_slot.hash == get_hash(index + kPrefetchRowCount);
            hwy::Prefetch(GetRow(std::min(later_slot.group | (static_cast<uint32_t>(is_match) - 1), group_count_ - 1)));
        }
        const uint32_t hash = hashes[index];
        const uint64_t* key = keys_.data() + (index * word_count);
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
            rows[index] = AddGroup(key);
            slots[slot] = {.hash = hash, .group = group_count_ - 1};
        }
    }
}

uint64_t* GroupTable::AddGroup(const uint64_t* key) {
    if (group_count_ == blocks_.size() * kVectorSize) {
        const size_t byte_count = kVectorSize * row_word_count_ * sizeof(uint64_t);
        void* block = block_memory_.emplace_back(state_memory_.GetAllocator().Allocate(byte_count)).get();
        blocks_.push_back(static_cast<uint64_t*>(block));
        allocated_bytes_ += static_cast<int64_t>(byte_count);
    }
    uint64_t* row = GetRow(group_count_);
    std::copy_n(key, codec_.GetWordCount(), row);
    for (const Call& call : calls_) {
        const duckdb::AggregateFunction& function = call.expression->function;
        function.initialize(function, duckdb::data_ptr_cast(row + call.state_offset));
    }
    ++group_count_;
    return row;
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
