#include "extension/bridge/local_input.hpp"

#include <algorithm>

namespace splitplan {

uint64_t EncodedInput::GetByteCount() const {
    uint64_t byte_count = upload->description.byte_count();
    for (const auto& [column_index, dictionary] : dictionaries) {
        byte_count += dictionary->GetByteCount();
    }
    return byte_count;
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
            numberings_[index].first = &numberings.try_emplace(space, columns[index]).first->second;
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

std::vector<SharedInput> EncodeNumberedInputs(duckdb::ClientContext& context, const std::vector<InputRows>& inputs,
                                              ValueNumberings numberings) {
    std::map<const IdSpace*, std::vector<ColumnRows>> columns_by_space;
    for (const auto& [rows, columns, sort_column] : inputs) {
        for (size_t index = 0; index < columns.size(); ++index) {
            columns_by_space[columns[index].id_space.get()].push_back({.rows = rows.get(), .column_index = index});
        }
    }
    std::map<const IdSpace*, std::shared_ptr<const IdDictionary>> dictionaries;
    for (const auto& [space, numbering] : numberings) {
        CheckInterrupt(context.interrupted);
        dictionaries[space] = std::make_shared<IdDictionary>(numbering, columns_by_space[space]);
    }
    numberings.clear();

    std::vector<SharedInput> encoded_inputs;
    for (const auto& [rows, columns, sort_column] : inputs) {
        EncodedInput input;
        for (size_t index = 0; index < columns.size(); ++index) {
            if (const IdSpace* space = columns[index].id_space.get()) {
                input.dictionaries[index] = dictionaries.at(space);
            }
        }
        input.upload = EncodeUpload(context, *rows, input.dictionaries, sort_column);
        encoded_inputs.push_back(std::make_shared<EncodedInput>(std::move(input)));
    }
    return encoded_inputs;
}

std::vector<SharedInput> EncodeInputs(duckdb::ClientContext& context, std::vector<InputRows> inputs) {
    ValueNumberings numberings;
    for (auto& input : inputs) {
        ChunkNumberer numberer(input.columns, numberings);
        auto numbered_rows = std::make_shared<RowBuffer>(context, ListRemoteTypes(input.columns));
        RowBufferWriter writer(*numbered_rows);
        for (const auto& [batch_index, block] : input.rows->GetBlocks()) {
            CheckInterrupt(context.interrupted);
            input.rows->ReadBlock(block,
                                  [&](duckdb::DataChunk& chunk) { writer.AppendChunk(numberer.NumberChunk(chunk)); });
        }
        writer.FlushBlock();
        input.rows = std::move(numbered_rows);
    }
    return EncodeNumberedInputs(context, inputs, std::move(numberings));
}

}  // namespace splitplan
