#include "worker/operators/group_table.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/logical_operator.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>

#include "containment/aggregate_finalizers.hpp"
#include "containment/allocation_hooks.hpp"
#include "plan/value_summaries.hpp"
#include "worker/operators/compact_sum.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxMemoryBytes = 128 << 20;
/// The task's memory limit divided by that of one table. The rest remains for operators that can spill.
constexpr uint64_t kMemoryLimitDivisor = 8;
/// With uniform keys, the hit rate is low if their number exceeds the product of these.
constexpr size_t kMaxCachedGroupCount = 1 << 16;
constexpr size_t kMaxRowsPerHit = 8;
constexpr int64_t kMaxCachedBytes = 4 << 20;

uint64_t GetTableLimitBytes(uint64_t task_limit_bytes) {
    return std::min(kMaxMemoryBytes, task_limit_bytes / kMemoryLimitDivisor);
}

size_t GetColumnIndex(const duckdb::Expression& reference) {
    return reference.Cast<duckdb::BoundReferenceExpression>().index;
}

duckdb::vector<duckdb::LogicalType> GetKeyTypes(const duckdb::PhysicalHashAggregate& aggregate) {
    return duckdb::LogicalOperator::MapTypes(GetExpandedTypes(aggregate), GetExpandedKeyColumns(aggregate));
}

size_t CountStateWords(const duckdb::AggregateFunction& function) {
    return duckdb::AlignValue(function.state_size(function)) / sizeof(uint64_t);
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

std::vector<GroupTable::Call> GroupTable::ListCalls(duckdb::ClientContext& context,
                                                    const duckdb::PhysicalHashAggregate& aggregate) {
    std::vector<Call> calls;
    size_t state_offset = 0;
    for (const auto& expression : aggregate.grouped_aggregate_data.aggregates) {
        const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
        auto copy = duckdb::unique_ptr_cast<duckdb::Expression, duckdb::BoundAggregateExpression>(call.Copy());
        UseCompactSumState(copy->function);
        calls.push_back({.expression = std::move(copy), .state_offset = state_offset});
        if (call.filter) {
            calls.back().filter_column = aggregate.filter_indexes.at(call.filter.get());
        }
        if (call.IsDistinct()) {
            duckdb::vector<duckdb::LogicalType> types{duckdb::LogicalTypeId::UINTEGER};
            std::ranges::transform(call.children, std::back_inserter(types), &duckdb::Expression::return_type);
            calls.back().seen_arguments = std::make_unique<GroupIndex>(context, types, /*value_word_count=*/0);
        }
        state_offset += CountStateWords(calls.back().expression->function);
        calls.back().state_end = state_offset;
    }
    return calls;
}

GroupTable::GroupTable(duckdb::ClientContext& context, const duckdb::PhysicalHashAggregate& aggregate)
    : aggregate_(aggregate),
      key_columns_(GetExpandedKeyColumns(aggregate)),
      calls_(ListCalls(context, aggregate)),
      groups_(context, GetKeyTypes(aggregate), GetStateWordCount()),
      task_limit_bytes_(duckdb::BufferManager::GetBufferManager(context).GetMaxMemory()),
      initial_row_(GetStateWordCount()),
      state_memory_(duckdb::BufferAllocator::Get(context)) {
    for (const Call& call : calls_) {
        if (const duckdb::AggregateFunction& function = call.expression->function; function.destructor == nullptr) {
            function.initialize(function, duckdb::data_ptr_cast(initial_row_.data() + call.state_offset));
        }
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
    VectorArray<uint64_t*> rows;
    VectorArray<uint32_t> groups;
    FindRows(input, groups.data(), rows.data());
    const int64_t initial_heap_bytes = GetThreadHeapBytes();
    for (const Call& call : calls_) {
        UpdateStates(call, input, groups.data(), rows.data());
    }
    size_t skipped_count = 0;
    for (size_t index = 0; is_full_ && index < input.size(); ++index) {
        skipped_indexes[skipped_count] = index;
        skipped_count += static_cast<size_t>(rows[index] == nullptr);
    }
    state_heap_bytes_ += GetThreadHeapBytes() - initial_heap_bytes;
    is_full_ |= std::cmp_greater(GetMemoryBytes(), GetTableLimitBytes(task_limit_bytes_));
    return skipped_count;
}

int64_t GroupTable::GetMemoryBytes() const {
    return static_cast<int64_t>(state_memory_.AllocationSize() + groups_.GetMemoryBytes()) + state_heap_bytes_;
}

void GroupTable::AddAllRows(duckdb::DataChunk& input) {
    is_full_ = false;
    AddRows(input, /*skipped_indexes=*/nullptr);
}

void GroupTable::ConvertRows(duckdb::DataChunk& input, duckdb::DataChunk& output) {
    const size_t row_count = input.size();
    temporary_rows_.resize(kVectorSize * GetStateWordCount());
    VectorArray<uint64_t*> rows;
    for (size_t index = 0; index < row_count; ++index) {
        rows[index] = temporary_rows_.data() + (index * GetStateWordCount());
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
        UpdateStates(call, input, /*groups=*/nullptr, rows.data());
        select_states();
        RunFinalizer(function, [&] { function.finalize(states_, data, output.data[column_index++], row_count, 0); });
    }
    output.SetCardinality(row_count);
}

bool GroupTable::TryAddAllRows(duckdb::DataChunk& input) {
    VectorArray<uint32_t> skipped_indexes;
    if (AddRows(input, skipped_indexes.data()) > 0) {
        return false;
    }
    // Fewer groups would need as much memory for their rows.
    if (group_count_ <= kVectorSize) {
        is_full_ = std::cmp_greater(GetMemoryBytes(), groups_.GetRowBytes() + GetTableLimitBytes(task_limit_bytes_));
    }
    return !is_full_ || group_count_ <= 1;
}

void GroupTable::AddGrandTotals() {
    duckdb::DataChunk input;
    input.InitializeEmpty(aggregate_.children[0].get().types);
    input.SetCardinality(1);
    ExpandGroupingSets(aggregate_, input, [this](const duckdb::GroupingSet& set, duckdb::DataChunk& keys) {
        if (set.empty()) {
            uint64_t* row = nullptr;
            uint32_t group = 0;
            FindRows(keys, &group, &row);
        }
    });
}

void GroupTable::FindRows(duckdb::DataChunk& input, uint32_t* groups, uint64_t** rows) {
    const size_t row_count = input.size();
    duckdb::DataChunk keys;
    for (const duckdb::idx_t column : key_columns_) {
        keys.data.emplace_back(input.data[column]);
    }
    keys.SetCardinality(row_count);
    const uint32_t initial_group_count = group_count_;
    const size_t run_count = groups_.FindGroups(keys, !is_full_, groups);
    std::transform(groups, groups + row_count, rows,
                   [&](uint32_t group) { return group == kNoMatch ? nullptr : groups_.GetRow(group); });
    const size_t added_count = groups_.GetGroupCount() - initial_group_count;
    VectorArray<uint64_t*> added_rows;
    for (size_t index = 0; index < added_count; ++index) {
        added_rows[index] = groups_.GetRow(initial_group_count + index);
    }
    for (const Call& call : calls_) {
        InitializeStates(call, {added_rows.data(), added_count});
    }
    group_count_ = groups_.GetGroupCount();
    has_low_hit_rate_ = (initial_group_count >= kMaxCachedGroupCount ||
                         (initial_group_count > 0 && GetMemoryBytes() >= kMaxCachedBytes)) &&
                        (run_count - added_count) * kMaxRowsPerHit < run_count;
    has_key_runs_ = (row_count - run_count) * kMaxRowsPerHit >= row_count;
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

size_t GroupTable::KeepNewArguments(const Call& call, duckdb::DataChunk& input, uint32_t* groups, uint32_t* indexes,
                                    size_t count) const {
    duckdb::DataChunk keys;
    keys.data.emplace_back(duckdb::LogicalTypeId::UINTEGER, duckdb::data_ptr_cast(groups));
    for (const auto& argument : call.expression->children) {
        keys.data.emplace_back(input.data[GetColumnIndex(*argument)]);
    }
    if (count < input.size()) {
        keys.Slice(duckdb::SelectionVector(indexes), count);
    }
    keys.SetCardinality(count);
    GroupIndex& table = *call.seen_arguments;
    const uint32_t initial_count = table.GetGroupCount();
    VectorArray<uint32_t> numbers;
    table.FindGroups(keys, /*adds_groups=*/true, numbers.data());
    if (table.GetMemoryBytes() * aggregate_.distinct_filter.size() > task_limit_bytes_ / 2) {
        throw duckdb::OutOfMemoryException("the arguments of a DISTINCT aggregate do not fit in memory");
    }
    size_t new_count = 0;
    for (size_t position = 0; position < count; ++position) {
        indexes[new_count] = indexes[position];
        new_count += static_cast<size_t>(numbers[position] == initial_count + new_count);
    }
    return new_count;
}

void GroupTable::UpdateStates(const Call& call, duckdb::DataChunk& input, uint32_t* groups, uint64_t* const* rows) {
    const size_t row_count = input.size();
    VectorArray<uint32_t> indexes;
    size_t count = 0;
    IntegerVector filter;
    if (const bool has_filter =
            call.filter_column && TryWidenVector(input.data[*call.filter_column], row_count, filter);
        has_filter || is_full_) {
        for (size_t index = 0; index < row_count; ++index) {
            indexes[count] = index;
            count += static_cast<size_t>(rows[index] != nullptr) &
                     static_cast<size_t>(!has_filter || filter.values[index] != 0);
        }
    } else {
        FillSequence(0, count = row_count, indexes.data());
    }
    if (call.seen_arguments && count > 0) {
        count = KeepNewArguments(call, input, groups, indexes.data(), count);
    }
    std::transform(
        indexes.data(), indexes.data() + count, duckdb::FlatVector::GetData<duckdb::data_ptr_t>(states_),
        [rows, offset = call.state_offset](uint32_t index) { return duckdb::data_ptr_cast(rows[index] + offset); });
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
        states[index] = duckdb::data_ptr_cast(groups_.GetRow(first_group + index) + call.state_offset);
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
        groups_.ReadKeys(column_index, read_group_count_, output.data[column_index]);
    }
    for (const Call& call : calls_) {
        duckdb::AggregateInputData data(call.expression->bind_info.get(), state_memory_);
        const duckdb::AggregateFunction& function = call.expression->function;
        const auto state_count = SelectStates(call, read_group_count_);
        RunFinalizer(function, [&] { function.finalize(states_, data, output.data[column_index++], state_count, 0); });
    }
    output.SetCardinality(count);
    if (HasGroupingSets(aggregate_)) {
        duckdb::Vector set_indexes(duckdb::LogicalTypeId::UINTEGER);
        groups_.ReadKeys(key_columns_.size() - 1, read_group_count_, set_indexes);
        WriteGroupingValues(aggregate_, set_indexes, output);
    }
    read_group_count_ += count;
    return true;
}

}  // namespace splitplan
