#include "extension/bridge/input_entry.hpp"

#include "base/error.hpp"
#include "extension/file_cache/cache_entry.hpp"

namespace splitplan {
namespace {

SharedInput ReadInput(const CacheEntryReader& reader, const proto::ParsedFileBlock& block) {
    const auto& batches = block.batches();
    proto::StoredInput stored_input;
    auto upload = std::make_shared<EncodedUpload>();
    if (batches.empty() || !stored_input.ParseFromString(reader.ReadBatch(batches[0])) ||
        !upload->description.ParseFromString(stored_input.description())) {
        throw Error(ErrorCode::kInvalidBatch, "a cached input has no valid description");
    }
    for (int index = 1; index < batches.size(); ++index) {
        upload->batches.push_back(reader.ReadBatch(batches[index]));
    }
    auto input = std::make_shared<EncodedInput>(std::move(upload));
    for (const auto& [column_index, dictionary] : stored_input.dictionaries()) {
        input->dictionaries[column_index] = std::make_shared<IdDictionary>(dictionary);
    }
    return input;
}

void WriteInput(CacheEntryWriter& writer, const EncodedInput& input) {
    proto::StoredInput stored_input;
    stored_input.set_description(input.upload->description.SerializeAsString());
    for (const auto& [column_index, dictionary] : input.dictionaries) {
        (*stored_input.mutable_dictionaries())[column_index] = dictionary->ExportDictionary();
    }
    proto::ParsedFileBlock block;
    *block.add_batches() = writer.AppendBytes(stored_input.SerializeAsString());
    for (const auto& batch : input.upload->batches) {
        *block.add_batches() = writer.AppendBytes(batch);
    }
    writer.AddBlock(0, std::move(block));
}

}  // namespace

std::shared_ptr<const InputGroup> TryReadInputEntry(const std::filesystem::path& path) {
    try {
        const CacheEntryReader reader(path);
        auto group = std::make_shared<InputGroup>();
        for (const proto::ParsedFileBlock& block : reader.GetFooter().blocks()) {
            group->inputs.push_back(ReadInput(reader, block));
        }
        return group;
    } catch (const std::exception&) {
        return nullptr;
    }
}

bool TryWriteInputEntry(const std::filesystem::path& path, uint64_t capacity_bytes, const InputGroup& group) {
    try {
        CacheEntryWriter writer(path, capacity_bytes, {});
        for (const auto& input : group.inputs) {
            WriteInput(writer, *input);
        }
        writer.PublishEntry();
        return true;
    } catch (const std::exception&) {
        return false;
    }
}

}  // namespace splitplan
