#include "scan/input_relation.hpp"

#include <ranges>

#include "scan/column_encoder.hpp"

namespace splitplan {
namespace {

ChunkReader MakeCollectionReader(const duckdb::ColumnDataCollection& rows) {
    auto state = std::make_shared<duckdb::ColumnDataScanState>();
    rows.InitializeScan(*state);
    return [&rows, state](duckdb::DataChunk& chunk) { return rows.Scan(*state, chunk); };
}

}  // namespace

InputRelation::InputRelation(const duckdb::ColumnDataCollection& rows, const BuildScheduler& scheduler)
    : InputRelation(rows.Types(), MakeCollectionReader(rows), scheduler) {}

InputRelation::InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const ChunkReader& read_chunk,
                             const BuildScheduler& scheduler)
    : types_(types) {
    std::vector<ColumnEncoder> encoders(types.begin(), types.end());
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    while (read_chunk(chunk)) {
        scheduler.yield_cpu();
        for (size_t index = 0; index < encoders.size(); ++index) {
            encoders[index].AppendVector(chunk.data[index], chunk.size(), scheduler);
        }
        row_count_ += chunk.size();
    }
    for (size_t index = 0; index < encoders.size(); ++index) {
        const ColumnEncoder encoder = std::move(encoders[index]);
        columns_.push_back(std::make_shared<EncodedColumn>(types_[index], encoder.BuildImage(scheduler)));
        column_bytes_ += columns_.back()->GetMemoryBytes();
    }
}

uint64_t InputRelation::GetMemoryBytes() const {
    const std::scoped_lock lock(mutex_);
    uint64_t byte_count = column_bytes_;
    for (const auto& [key_columns, structures] : key_structures_) {
        byte_count += structures.index.GetMemoryBytes() + structures.rows.GetMemoryBytes();
        for (const auto& [bounds, range_index] : structures.range_indexes) {
            byte_count += range_index.GetMemoryBytes();
        }
        for (const auto& [column, code_array] : structures.code_arrays) {
            byte_count += code_array.GetMemoryBytes();
        }
    }
    return byte_count;
}

void InputRelation::ReadChunk(uint64_t first_row, duckdb::DataChunk& chunk) const {
    ReadColumns(columns_, first_row, first_row < row_count_ ? std::min(kVectorSize, row_count_ - first_row) : 0, chunk);
}

InputRelation::KeyStructures& InputRelation::GetKeyStructures(const std::vector<uint32_t>& key_columns) const {
    const std::scoped_lock lock(mutex_);
    return key_structures_[key_columns];
}

const KeyIndex& InputRelation::GetKeyIndex(const std::vector<uint32_t>& key_columns,
                                           const BuildScheduler& scheduler) const {
    return GetKeyStructures(key_columns).index.GetValue(scheduler, [&] {
        ColumnList columns;
        for (const uint32_t index : key_columns) {
            columns.push_back(GetColumn(index));
        }
        const auto get_column_index = [&](size_t key_column) -> const KeyIndex& {
            return GetKeyIndex({key_columns[key_column]}, scheduler);
        };
        return std::make_unique<KeyIndex>(columns, get_column_index, scheduler);
    });
}

const KeyRows& InputRelation::GetKeyRows(const std::vector<uint32_t>& key_columns,
                                         const BuildScheduler& scheduler) const {
    const KeyIndex& index = GetKeyIndex(key_columns, scheduler);
    if (const KeyRows* rows = index.FindKeyRows()) {
        return *rows;
    }
    return GetKeyStructures(key_columns).rows.GetValue(scheduler, [&] {
        return std::make_unique<KeyRows>(index.GroupRows(scheduler));
    });
}

const CodeArray& InputRelation::GetCodeArray(uint32_t key_column, const EncodedColumn& column,
                                             const BuildScheduler& scheduler) const {
    KeyStructures& structures = GetKeyStructures({key_column});
    std::unique_lock lock(mutex_);
    LazyValue<CodeArray>& code_array = structures.code_arrays[&column];
    lock.unlock();
    return code_array.GetValue(scheduler,
                               [&] { return std::make_unique<CodeArray>(*GetColumn(key_column), column, scheduler); });
}

const RangeIndex& InputRelation::GetRangeIndex(const std::vector<uint32_t>& key_columns,
                                               const std::vector<RangeBound>& bounds,
                                               const BuildScheduler& scheduler) const {
    KeyStructures& structures = GetKeyStructures(key_columns);
    std::unique_lock lock(mutex_);
    LazyValue<RangeIndex>& range_index = structures.range_indexes[bounds];
    lock.unlock();
    return range_index.GetValue(scheduler, [&] {
        const auto row_count = static_cast<uint32_t>(row_count_);
        if (!key_columns.empty() && !GetKeyIndex(key_columns, scheduler).IsUnique()) {
            return std::make_unique<RangeIndex>(columns_, bounds, GetKeyRows(key_columns, scheduler), scheduler);
        }
        const auto make_sequence = [](uint32_t count) {
            const auto numbers = std::views::iota(0U, count);
            return HugePageVector<uint32_t>(numbers.begin(), numbers.end());
        };
        // The id of a unique key is its row.
        const KeyRows groups{
            .offsets = key_columns.empty() ? HugePageVector<uint32_t>{0, row_count} : make_sequence(row_count + 1),
            .rows = make_sequence(row_count)};
        return std::make_unique<RangeIndex>(columns_, bounds, groups, scheduler);
    });
}

}  // namespace splitplan
