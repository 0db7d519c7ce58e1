#include "write/compaction/run_merger.hpp"

#include <endian.h>
#include <duckdb/common/vector_operations/vector_operations.hpp>

namespace splitplan {
namespace {

/// An output chunk keeps the strings of its input chunks in memory, and each of those can take a whole batch.
constexpr size_t kMaxInputChunkCount = 8;

absl::uint128 LoadKeyPrefix(const duckdb::string_t& key) {
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), key.GetData(), std::min<size_t>(key.GetSize(), sizeof(words)));
    return absl::MakeUint128(be64toh(words[0]), be64toh(words[1]));
}

template <typename Value>
void ScatterValues(const duckdb::Vector& source, size_t offset, std::span<const duckdb::sel_t> indexes,
                   duckdb::Vector& target) {
    const auto* source_bytes = source.GetData() + (offset * sizeof(Value));
    auto* target_bytes = target.GetData();
    for (size_t index = 0; index < indexes.size(); ++index) {
        std::memcpy(target_bytes + (indexes[index] * sizeof(Value)), source_bytes + (index * sizeof(Value)),
                    sizeof(Value));
    }
}

/// Copies the values of the flat `source` from `offset` on to `indexes` in `target`. Strings are shared.
void ScatterVector(duckdb::Vector& source, size_t offset, std::span<const duckdb::sel_t> indexes,
                   duckdb::Vector& target) {
    static constexpr std::array kFunctions{ScatterValues<uint8_t>, ScatterValues<uint16_t>, ScatterValues<uint32_t>,
                                           ScatterValues<uint64_t>, ScatterValues<absl::uint128>};
    const duckdb::PhysicalType type = source.GetType().InternalType();
    kFunctions.at(std::countr_zero(duckdb::GetTypeIdSize(type)))(source, offset, indexes, target);
    if (type == duckdb::PhysicalType::VARCHAR) {
        duckdb::StringVector::AddHeapReference(target, source);
    }
    const duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(source);
    for (size_t index = 0; !validity.AllValid() && index < indexes.size(); ++index) {
        if (!validity.RowIsValid(offset + index)) {
            duckdb::FlatVector::Validity(target).SetInvalid(indexes[index]);
        }
    }
}

}  // namespace

RunMerger::RunMerger(const MergeSource& source, std::vector<std::deque<InputRowGroup>> runs) : tree_(runs.size()) {
    duckdb::vector<bool> is_staged;
    for (const duckdb::LogicalType& type : source.types) {
        is_staged.push_back(type.IsNested());
    }
    staged_rows_.Initialize(duckdb::Allocator::DefaultAllocator(), source.types, is_staged);
    for (auto& row_groups : runs) {
        ReadInputChunk(inputs_.emplace_back(std::make_unique<RunCursor>(source, std::move(row_groups))));
    }
    if (!tree_.empty()) {
        tree_.front() = BuildTree(1);
    }
}

void RunMerger::ReadInputChunk(Input& input) {
    input.next_row_index = 0;
    input.is_exhausted = !input.cursor->ReadChunk();
    if (input.is_exhausted) {
        input.cursor.reset();  // Frees its buffers before the last row group is encoded.
        input.key_prefixes = {absl::Uint128Max()};
        return;
    }
    input.key_prefixes.resize(input.cursor->GetKeys().size());
    std::ranges::transform(input.cursor->GetKeys(), input.key_prefixes.begin(), LoadKeyPrefix);
}

bool RunMerger::Precedes(const TreeEntry& left, const TreeEntry& right) const {
    if (left.key_prefix != right.key_prefix) [[likely]] {
        return left.key_prefix < right.key_prefix;
    }
    const Input& left_input = inputs_[left.input_index];
    const Input& right_input = inputs_[right.input_index];
    if (left_input.is_exhausted || right_input.is_exhausted) {
        return !left_input.is_exhausted;
    }
    return left_input.cursor->GetPosition(left_input.next_row_index) <
           right_input.cursor->GetPosition(right_input.next_row_index);
}

RunMerger::TreeEntry RunMerger::BuildTree(size_t node_index) {
    if (node_index >= tree_.size()) {
        const size_t input_index = node_index - tree_.size();
        return {.key_prefix = inputs_[input_index].key_prefixes.front(), .input_index = input_index};
    }
    TreeEntry winner = BuildTree(2 * node_index);
    tree_[node_index] = BuildTree((2 * node_index) + 1);
    if (Precedes(tree_[node_index], winner)) {
        std::swap(tree_[node_index], winner);
    }
    return winner;
}

SortPosition RunMerger::GetNextPosition() const {
    const Input& input = inputs_[tree_.front().input_index];
    return input.cursor->GetPosition(input.next_row_index);
}

void RunMerger::UpdateTree() {
    TreeEntry winner = tree_.front();
    const Input& input = inputs_[winner.input_index];
    winner.key_prefix = input.key_prefixes[input.next_row_index];
    for (size_t node_index = (winner.input_index + tree_.size()) / 2; node_index > 0; node_index /= 2) {
        if (Precedes(tree_[node_index], winner)) {
            std::swap(tree_[node_index], winner);
        }
    }
    tree_.front() = winner;
}

void RunMerger::SkipRow() {
    Input& input = inputs_[tree_.front().input_index];
    if (++input.next_row_index == input.key_prefixes.size()) {
        ReadInputChunk(input);
    }
    UpdateTree();
}

void RunMerger::CopyRows(Input& input, duckdb::DataChunk& output) {
    const size_t row_count = input.output_indexes.size();
    const size_t offset = staged_rows_.size();
    for (size_t index = 0; row_count > 0 && index < staged_rows_.ColumnCount(); ++index) {
        duckdb::Vector& values = input.cursor->GetRows().data[index];
        const size_t first_row_index = input.next_row_index - row_count;
        if (values.GetType().IsNested()) {
            duckdb::VectorOperations::Copy(values, staged_rows_.data[index], input.next_row_index, first_row_index,
                                           offset);
        } else {
            ScatterVector(values, first_row_index, input.output_indexes, output.data[index]);
        }
    }
    for (size_t index = 0; index < row_count; ++index) {
        staged_indexes_.set_index(input.output_indexes[index], offset + index);
    }
    staged_rows_.SetCardinality(offset + row_count);
    input.output_indexes.clear();
}

duckdb::unique_ptr<duckdb::DataChunk> RunMerger::ReadChunk(size_t max_row_count) {
    max_row_count = std::min<size_t>(max_row_count, STANDARD_VECTOR_SIZE);
    auto rows = duckdb::make_uniq<duckdb::DataChunk>();
    rows->Initialize(duckdb::Allocator::DefaultAllocator(), staged_rows_.GetTypes(), max_row_count);
    staged_rows_.Reset();
    size_t input_chunk_count = 0;
    for (duckdb::sel_t output_index = 0;
         output_index < max_row_count && input_chunk_count < kMaxInputChunkCount && HasRows(); ++output_index) {
        Input& input = inputs_[tree_.front().input_index];
        input.output_indexes.push_back(output_index);
        if (++input.next_row_index == input.key_prefixes.size()) {
            CopyRows(input, *rows);
            ReadInputChunk(input);
            ++input_chunk_count;
        }
        UpdateTree();
    }
    for (Input& input : inputs_) {
        CopyRows(input, *rows);
    }
    rows->SetCardinality(staged_rows_.size());
    for (size_t index = 0; index < rows->ColumnCount(); ++index) {
        if (rows->data[index].GetType().IsNested()) {
            duckdb::VectorOperations::Copy(staged_rows_.data[index], rows->data[index], staged_indexes_, rows->size(),
                                           0, 0);
        }
    }
    return rows;
}

}  // namespace splitplan
