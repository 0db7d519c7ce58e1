#include "extension/bridge/value_store.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <numeric>
#include <utility>

#include "bridge/batch_codec.hpp"
#include "plan/plan_codec.hpp"
#include "scan/vector_memory.hpp"

namespace splitplan {
namespace {

using duckdb::ListVector;

std::string EncodeBlock(int32_t first_number, duckdb::Vector& values, uint64_t value_count) {
    constexpr int32_t kUncompressedValueCount = 1 << 18;
    duckdb::DataChunk chunk;
    chunk.data.emplace_back(values);
    chunk.SetCardinality(value_count);
    BatchEncoder encoder({values.GetType()},
                         first_number < kUncompressedValueCount ? BatchCompression::kFast : BatchCompression::kCompact);
    encoder.AppendChunk(chunk);
    std::string batch = encoder.FinishBatch();
    batch.shrink_to_fit();
    return batch;
}

}  // namespace

duckdb::Vector MakeSortKeys(duckdb::Vector& values, uint64_t value_count) {
    duckdb::Vector sort_keys(duckdb::LogicalType::BLOB, value_count);
    duckdb::CreateSortKeyHelpers::CreateSortKey(
        values, value_count, {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_FIRST}, sort_keys);
    return sort_keys;
}

ValueStore::ValueStore(const duckdb::LogicalType& type)
    : type_(type), decoded_values_(duckdb::LogicalType::LIST(type)) {
    ListVector::PushBack(decoded_values_, duckdb::Value(type));
}

ValueStore::ValueStore(const proto::StoredValues& stored) : ValueStore(DeserializeTypes(stored.type())[0]) {
    for (const auto& [first_number, batch] : stored.batches()) {
        blocks_[first_number].batch = batch;
        byte_count_ += batch.size();
    }
}

proto::StoredValues ValueStore::ExportValues() {
    proto::StoredValues stored;
    stored.set_type(SerializeTypes({type_}));
    const std::scoped_lock lock(mutex_);
    for (const auto& [first_number, block] : blocks_) {
        std::string& batch = (*stored.mutable_batches())[first_number] = block.batch;
        if (block.decoded_offset != 0) {
            duckdb::Vector values(ListVector::GetEntry(decoded_values_), block.decoded_offset,
                                  block.decoded_offset + block.decoded_count);
            batch = EncodeBlock(first_number, values, block.decoded_count);
        }
    }
    return stored;
}

void ValueStore::AddValues(int32_t first_number, duckdb::Vector& values, uint64_t value_count) {
    std::string batch = EncodeBlock(first_number, values, value_count);
    byte_count_ += batch.size();
    const std::scoped_lock lock(mutex_);
    blocks_[first_number].batch = std::move(batch);
}

void ValueStore::DecodeBlock(Block& block) {
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), {type_});
    BatchDecoder({type_}, block.batch).ReadChunk(chunk);
    ListVector::Append(decoded_values_, chunk.data[0], chunk.size());
    block.decoded_offset = ListVector::GetListSize(decoded_values_) - chunk.size();
    block.decoded_count = chunk.size();
    byte_count_ += MeasureVectorBytes(chunk.data[0], chunk.size()) - std::exchange(block.batch, {}).size();
}

duckdb::SelectionVector ValueStore::LocateValues(std::span<const int32_t> numbers) {
    duckdb::SelectionVector positions(numbers.size());
    for (size_t index = 0; index < numbers.size(); ++index) {
        if (numbers[index] == kNullNumber) {
            positions.set_index(index, 0);
            continue;
        }
        auto& [first_number, block] = *blocks_.lower_bound(numbers[index]);
        if (block.decoded_offset == 0) {
            DecodeBlock(block);
        }
        positions.set_index(index, block.decoded_offset + numbers[index] - first_number);
    }
    return positions;
}

void ValueStore::ReadValues(std::span<const int32_t> numbers, duckdb::Vector& values) {
    const std::scoped_lock lock(mutex_);
    const auto positions = LocateValues(numbers);
    duckdb::VectorOperations::Copy(ListVector::GetEntry(decoded_values_), values, positions, numbers.size(), 0, 0);
}

std::vector<int32_t> ValueStore::SortNumbers(uint64_t number_count) {
    std::vector<int32_t> numbers(number_count);
    std::iota(numbers.begin(), numbers.end(), 0);
    const std::scoped_lock lock(mutex_);
    const auto positions = LocateValues(numbers);
    auto sort_keys = MakeSortKeys(ListVector::GetEntry(decoded_values_), number_count + 1);
    const auto* keys = duckdb::FlatVector::GetData<duckdb::string_t>(sort_keys);
    std::ranges::sort(numbers, [&](int32_t left, int32_t right) {
        return keys[positions.get_index(left)] < keys[positions.get_index(right)];
    });
    return numbers;
}

}  // namespace splitplan
