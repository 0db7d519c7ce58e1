#include "extension/bridge/local_input.hpp"

#include <algorithm>

namespace splitplan {
namespace {

void KeepValues(UploadColumn& column) {
    column.exposure = ColumnExposure::kComputed;
    column.id_space.reset();
}

/// Replaces the values that ExcludeSharedIds has kept with numbers.
void NumberSharedColumns(duckdb::ClientContext& context, InputRows& input, ValueNumberings& numberings) {
    auto columns = input.columns;
    for (auto& column : columns) {
        if (!SharesIds(column)) {
            column.type = column.GetRemoteType();
            KeepValues(column);
        }
    }
    ChunkNumberer numberer(columns, numberings);
    auto numbered_rows = std::make_shared<RowBuffer>(context, ListRemoteTypes(columns));
    RowBufferWriter writer(*numbered_rows);
    for (const auto& [batch_index, block] : input.rows->GetBlocks()) {
        CheckInterrupt(context.interrupted);
        input.rows->ReadBlock(block,
                              [&](duckdb::DataChunk& chunk) { writer.AppendChunk(numberer.NumberChunk(chunk)); });
    }
    writer.FlushBlock();
    input.rows = std::move(numbered_rows);
}

}  // namespace

uint64_t EncodedInput::GetByteCount() const {
    uint64_t byte_count = upload->description.byte_count();
    for (const auto& [column_index, dictionary] : dictionaries) {
        byte_count += dictionary->GetByteCount();
    }
    return byte_count;
}

uint64_t InputGroup::GetByteCount() const {
    uint64_t byte_count = 0;
    for (const auto& input : inputs) {
        byte_count += input->GetByteCount();
    }
    return byte_count;
}

bool SharesIds(const UploadColumn& column) { return column.id_space && column.id_space->spans_inputs; }

std::vector<UploadColumn> ExcludeSharedIds(std::vector<UploadColumn> columns) {
    for (auto& column : columns) {
        if (SharesIds(column)) {
            KeepValues(column);
        }
    }
    return columns;
}

duckdb::vector<duckdb::LogicalType> ListRemoteTypes(const std::vector<UploadColumn>& columns) {
    duckdb::vector<duckdb::LogicalType> types;
    std::ranges::transform(columns, std::back_inserter(types), &UploadColumn::GetRemoteType);
    return types;
}

ChunkNumberer::ChunkNumberer(const std::vector<UploadColumn>& columns, ValueNumberings& numberings)
    : columns_(columns) {
    numbered_chunk_.Initialize(duckdb::Allocator::DefaultAllocator(), ListRemoteTypes(columns));
    for (size_t index = 0; index < columns.size(); ++index) {
        if (const IdSpace* space = columns[index].id_space.get()) {
            auto& numbering = numberings[space];
            if (!numbering) {
                numbering = std::make_shared<ValueNumbering>(columns[index]);
            }
            numberings_[index].first = numbering.get();
        }
    }
}

duckdb::DataChunk& ChunkNumberer::NumberChunk(duckdb::DataChunk& chunk) {
    numbered_chunk_.Reset();
    numbered_chunk_.SetCardinality(chunk);
    for (size_t index = 0; chunk.size() > 0 && index < columns_.size(); ++index) {
        duckdb::Vector& output = numbered_chunk_.data[index];
        if (columns_[index].id_space) {
            auto& [numbering, cache] = numberings_.at(index);
            duckdb::Vector values(chunk.data[index]);
            numbering->AssignNumbers(values, chunk.size(), cache, output);
        } else if (columns_[index].IsOpaque()) {
            output.Reference(duckdb::Value(output.GetType()));
        } else {
            output.Reference(chunk.data[index]);
        }
    }
    return numbered_chunk_;
}

InputGroup EncodeInputs(duckdb::ClientContext& context, std::vector<InputRows> inputs) {
    ValueNumberings numberings;
    for (auto& input : inputs) {
        numberings.merge(input.numberings);
        if (std::ranges::any_of(input.columns, SharesIds)) {
            NumberSharedColumns(context, input, numberings);
        }
    }
    std::map<const IdSpace*, std::vector<ColumnRows>> columns_by_space;
    for (const auto& [rows, columns, sort_column, own_numberings] : inputs) {
        for (size_t index = 0; index < columns.size(); ++index) {
            columns_by_space[columns[index].id_space.get()].push_back({.rows = rows.get(), .column_index = index});
        }
    }
    std::map<const IdSpace*, std::shared_ptr<const IdDictionary>> dictionaries;
    for (const auto& [space, numbering] : numberings) {
        CheckInterrupt(context.interrupted);
        dictionaries[space] = std::make_shared<IdDictionary>(*numbering, columns_by_space[space]);
    }
    numberings.clear();

    InputGroup group;
    for (const auto& [rows, columns, sort_column, own_numberings] : inputs) {
        EncodedInput input;
        for (size_t index = 0; index < columns.size(); ++index) {
            if (const IdSpace* space = columns[index].id_space.get()) {
                input.dictionaries[index] = dictionaries.at(space);
            }
        }
        input.upload = EncodeUpload(context, *rows, input.dictionaries, sort_column);
        group.inputs.push_back(std::make_shared<EncodedInput>(std::move(input)));
    }
    return group;
}

}  // namespace splitplan
