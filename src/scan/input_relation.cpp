#include "scan/input_relation.hpp"

#include <absl/strings/str_join.h>

#include "bridge/batch_codec.hpp"
#include "scan/column_encoder.hpp"

namespace splitplan {

InputRelation::InputRelation(const duckdb::vector<duckdb::LogicalType>& types, const std::vector<std::string>& batches)
    : types_(types) {
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    EncodeColumns([&](const ChunkConsumer& consume) {
        for (const std::string& batch : batches) {
            BatchDecoder decoder(types, batch);
            while (decoder.ReadChunk(chunk)) {
                consume(chunk);
            }
        }
    });
}

InputRelation::InputRelation(const duckdb::ColumnDataCollection& rows) : types_(rows.Types()) {
    EncodeColumns([&](const ChunkConsumer& consume) {
        for (duckdb::DataChunk& chunk : rows.Chunks()) {
            consume(chunk);
        }
    });
}

void InputRelation::EncodeColumns(const std::function<void(const ChunkConsumer&)>& produce_chunks) {
    std::vector<ColumnEncoder> encoders(types_.begin(), types_.end());
    produce_chunks([&](duckdb::DataChunk& chunk) {
        for (size_t index = 0; index < encoders.size(); ++index) {
            encoders[index].AppendVector(chunk.data[index], chunk.size());
        }
        row_count_ += chunk.size();
    });
    for (size_t index = 0; index < encoders.size(); ++index) {
        const ColumnEncoder encoder = std::move(encoders[index]);
        columns_.push_back(std::make_shared<EncodedColumn>(types_[index], encoder.BuildImage()));
        column_bytes_ += columns_.back()->GetMemoryBytes();
    }
}

uint64_t InputRelation::GetMemoryBytes() const {
    return column_bytes_ + key_indexes_.GetResidentBytes() + key_rows_.GetResidentBytes();
}

void InputRelation::ReadChunk(uint64_t first_row, duckdb::DataChunk& chunk) const {
    ReadColumns(columns_, first_row, first_row < row_count_ ? std::min(kVectorSize, row_count_ - first_row) : 0, chunk);
}

const KeyIndex& InputRelation::GetKeyIndex(const std::vector<uint32_t>& key_columns) const {
    return *key_indexes_.GetValue(absl::StrJoin(key_columns, ","), [&] {
        ColumnList columns;
        for (const uint32_t index : key_columns) {
            columns.push_back(GetColumn(index));
        }
        return std::make_shared<KeyIndex>(columns);
    });
}

const KeyRows& InputRelation::GetKeyRows(const std::vector<uint32_t>& key_columns) const {
    return *key_rows_.GetValue(absl::StrJoin(key_columns, ","),
                               [&] { return std::make_shared<KeyRows>(GetKeyIndex(key_columns).GroupRows()); });
}

}  // namespace splitplan
