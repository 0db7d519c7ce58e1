#include "extension/bridge/input_entry.hpp"

#include "extension/file_cache/cache_entry.hpp"

namespace splitplan {

SharedInput TryReadInputEntry(const std::filesystem::path& path) {
    try {
        const CacheEntryReader reader(path);
        const auto& batches = reader.GetFooter().blocks(0).batches();
        proto::StoredInput stored_input;
        auto upload = std::make_shared<EncodedUpload>();
        if (!stored_input.ParseFromString(reader.ReadBatch(batches[0])) ||
            !upload->description.ParseFromString(stored_input.description())) {
            return nullptr;
        }
        for (int index = 1; index < batches.size(); ++index) {
            upload->batches.push_back(reader.ReadBatch(batches[index]));
        }
        auto input = std::make_shared<EncodedInput>(std::move(upload));
        for (const auto& [column_index, dictionary] : stored_input.dictionaries()) {
            input->dictionaries[column_index] = std::make_shared<IdDictionary>(dictionary);
        }
        return input;
    } catch (const std::exception&) {
        return nullptr;
    }
}

bool TryWriteInputEntry(const std::filesystem::path& path, uint64_t capacity_bytes, const EncodedInput& input) {
    try {
        proto::StoredInput stored_input;
        stored_input.set_description(input.upload->description.SerializeAsString());
        for (const auto& [column_index, dictionary] : input.dictionaries) {
            (*stored_input.mutable_dictionaries())[column_index] = dictionary->ExportDictionary();
        }
        CacheEntryWriter writer(path, capacity_bytes, {});
        proto::ParsedFileBlock block;
        *block.add_batches() = writer.AppendBytes(stored_input.SerializeAsString());
        for (const auto& batch : input.upload->batches) {
            *block.add_batches() = writer.AppendBytes(batch);
        }
        writer.AddBlock(0, std::move(block));
        writer.PublishEntry();
        return true;
    } catch (const std::exception&) {
        return false;
    }
}

}  // namespace splitplan
