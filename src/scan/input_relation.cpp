#include "scan/input_relation.hpp"

#include "scan/column_encoder.hpp"

namespace splitplan {
namespace {

ChunkReader MakeCollectionReader(const duckdb::ColumnDataCollection& rows) {
    auto state = std::make_shared<duckdb::ColumnDataScanState>();
    rows.InitializeScan(*state);
    return [&rows, state](duckdb::DataChunk& chunk) { return rows.Scan(*state, chunk); };
}

}  // namespace

InputRelation::InputRelation(const duckdb::ColumnDataCollection& rows)
    : InputRelation(rows.Types(), MakeCollectionReader(rows)) {}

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

}  // namespace splitplan
