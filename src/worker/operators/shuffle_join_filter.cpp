#include "worker/operators/shuffle_join_filter.hpp"

#include <hwy/cache_control.h>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::DataChunk;
/// DuckDB builds its hash table on the right child.
constexpr size_t kProbeSide = kLeftSide;
constexpr size_t kFilterSide = kRightSide;

/// Limits a filter to 16 MiB.
constexpr uint64_t kMaxKeyCount = 16 << 20;
/// With more, buffering the probe side costs more than a smaller hash table saves.
constexpr uint64_t kMaxProbeRowsPerBuildRow = 4;
/// A filter that passes more than half of this many rows is no longer applied.
constexpr uint64_t kSampleRowCount = 1 << 16;

/// A Bloom filter in which each key sets 4 bits of one word.
class BloomFilter {
public:
    explicit BloomFilter(uint64_t key_count) : words_(std::bit_ceil(key_count / kMaxKeysPerWord)) {}

    void InsertKeys(DataChunk& chunk, duckdb::vector<duckdb::idx_t>& key_columns) {
        VisitKeys(chunk, key_columns, [](size_t /*index*/, uint64_t& word, uint64_t bits) { word |= bits; });
        key_count_ += chunk.size();
    }

    void RemoveAbsentKeys(DataChunk& chunk, duckdb::vector<duckdb::idx_t>& key_columns) {
        if (tested_row_count_ >= kSampleRowCount && passed_row_count_ > tested_row_count_ / 2) {
            return;
        }
        duckdb::SelectionVector selection(chunk.size());
        size_t count = 0;
        VisitKeys(chunk, key_columns, [&, indexes = selection.data()](size_t index, uint64_t word, uint64_t bits) {
            indexes[count] = index;
            count += static_cast<size_t>((word & bits) == bits);
        });
        tested_row_count_ += chunk.size();
        passed_row_count_ += count;
        chunk.Slice(selection, count);
    }

    /// Halves the filter while it is sparse, so that it fits in a faster cache.
    void ShrinkToFit() {
        for (size_t size = words_.size() / 2; size > 0 && key_count_ <= size * kMaxKeysPerShrunkWord; size /= 2) {
            std::ranges::transform(words_, std::span(words_).subspan(size), words_.begin(), std::bit_or());
            words_.resize(size);
        }
    }

private:
    static constexpr uint64_t kMaxKeysPerWord = 8;
    static constexpr uint64_t kMaxKeysPerShrunkWord = 3;

    template <typename Function>
    void VisitKeys(DataChunk& chunk, duckdb::vector<duckdb::idx_t>& key_columns, const Function& visit) {
        constexpr size_t kPrefetchKeyCount = 32;
        const size_t count = chunk.size();
        duckdb::Vector hash_vector(duckdb::LogicalTypeId::UBIGINT);
        chunk.Hash(key_columns, hash_vector);
        hash_vector.Flatten(count);
        const auto* hashes = duckdb::FlatVector::GetData<duckdb::hash_t>(hash_vector);
        const auto get_word = [hashes, words = words_.data(), mask = words_.size() - 1](size_t index) {
            return words + ((hashes[index] >> 32) & mask);
        };
        for (size_t index = 0; index < count; ++index) {
            hwy::Prefetch(get_word(std::min(index + kPrefetchKeyCount, count - 1)));
            const auto get_bit = [hash = hashes[index]](int shift) { return uint64_t{1} << ((hash >> shift) % 64); };
            visit(index, *get_word(index), get_bit(0) | get_bit(6) | get_bit(12) | get_bit(18));
        }
    }

    std::vector<uint64_t> words_;
    uint64_t key_count_ = 0;
    uint64_t tested_row_count_ = 0;
    uint64_t passed_row_count_ = 0;
};

struct JoinInput {
    uint32_t input_id = 0;
    duckdb::vector<duckdb::LogicalType> types;
    duckdb::vector<duckdb::idx_t> key_columns;
    uint64_t row_count = 0;
    bool keeps_unmatched_rows = false;
};

/// Not thread-safe.
class FilteredJoinInputs {
public:
    FilteredJoinInputs(JoinInput probe, JoinInput build, const PartitionedInputs& inputs)
        : probe_(std::move(probe)),
          build_(std::move(build)),
          yield_cpu_(inputs.yield_cpu),
          read_probe_batch_(inputs.open_batches(probe_.input_id)),
          read_probe_(MakeDecodingReader(probe_.types, std::ref(read_probe_batch_))),
          read_build_(MakeDecodingReader(build_.types, inputs.open_batches(build_.input_id))),
          probe_batches_(inputs.batch_storage) {
        if (!probe_.keeps_unmatched_rows && build_.row_count <= kMaxKeyCount) {
            build_keys_.emplace(build_.row_count);
        }
    }

    bool ReadBuildChunk(DataChunk& chunk) {
        if (!probe_keys_ && !build_.keeps_unmatched_rows &&
            probe_.row_count <= std::min(kMaxKeyCount, build_.row_count * kMaxProbeRowsPerBuildRow)) {
            BufferProbeRows(probe_keys_.emplace(probe_.row_count));
        }
        is_build_complete_ = !ReadMatchingRows(read_build_, build_, probe_keys_, chunk);
        if (build_keys_ && is_build_complete_) {
            build_keys_->ShrinkToFit();
        } else if (build_keys_) {
            build_keys_->InsertKeys(chunk, build_.key_columns);
        }
        return !is_build_complete_;
    }

    bool ReadProbeChunk(DataChunk& chunk) {
        if (!is_build_complete_) {
            throw Error(ErrorCode::kInternal, "input_id={} was probed before the join was built", probe_.input_id);
        }
        return ReadMatchingRows(read_probe_, probe_, build_keys_, chunk);
    }

private:
    bool ReadMatchingRows(const ChunkReader& read_chunk, JoinInput& input, std::optional<BloomFilter>& filter,
                          DataChunk& chunk) {
        while (read_chunk(chunk)) {
            yield_cpu_();
            if (filter) {
                filter->RemoveAbsentKeys(chunk, input.key_columns);
            }
            if (chunk.size() > 0) {
                return true;
            }
        }
        return false;
    }

    void BufferProbeRows(BloomFilter& keys) {
        DataChunk chunk;
        chunk.Initialize(duckdb::Allocator::DefaultAllocator(), probe_.types);
        while (auto batch = read_probe_batch_()) {
            for (BatchDecoder decoder(probe_.types, *batch); decoder.ReadChunk(chunk); yield_cpu_()) {
                keys.InsertKeys(chunk, probe_.key_columns);
            }
            probe_batches_.AppendBatch(std::move(*batch));
        }
        read_probe_ = MakeDecodingReader(probe_.types, probe_batches_);
    }

    JoinInput probe_;
    JoinInput build_;
    std::function<void()> yield_cpu_;
    BatchReader read_probe_batch_;
    ChunkReader read_probe_;
    ChunkReader read_build_;
    std::optional<BloomFilter> probe_keys_;
    std::optional<BloomFilter> build_keys_;
    BatchBuffer probe_batches_;
    bool is_build_complete_ = false;
};

std::optional<JoinInput> MatchJoinInput(duckdb::LogicalOperator& join, size_t side,
                                        const std::map<uint32_t, uint64_t>& row_counts) {
    const auto* leaf = dynamic_cast<LogicalInput*>(join.children[side].get());
    if (leaf == nullptr || !row_counts.contains(leaf->input_id)) {
        return std::nullopt;
    }
    JoinInput input{.input_id = leaf->input_id,
                    .types = leaf->column_types,
                    .row_count = row_counts.at(leaf->input_id),
                    .keeps_unmatched_rows = PreservesUnmatchedRows(GetJoinType(join), side)};
    for (duckdb::JoinCondition* condition : GetKeyConditions(join)) {
        const auto binding = GetReferencedBinding(*GetOperand(*condition, side));
        const auto column_index = binding ? FindBinding(leaf->bindings, *binding) : std::nullopt;
        if (!column_index) {
            return std::nullopt;
        }
        input.key_columns.push_back(*column_index);
    }
    return input.key_columns.empty() ? std::nullopt : std::optional(input);
}

}  // namespace

void BindShuffleJoinInputs(duckdb::LogicalOperator& plan, const PartitionedInputs& inputs) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& join) {
        if (join.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN ||
            GetJoinType(join) == duckdb::JoinType::MARK) {
            return;
        }
        const auto probe = MatchJoinInput(join, kProbeSide, inputs.row_counts);
        const auto build = MatchJoinInput(join, kFilterSide, inputs.row_counts);
        if (!probe || !build) {
            return;
        }
        const auto filtered_inputs = std::make_shared<FilteredJoinInputs>(*probe, *build, inputs);
        for (const size_t side : {kProbeSide, kFilterSide}) {
            BindInputs(join.children[side], [=](uint32_t /*input_id*/, const auto& /*types*/) -> ChunkReader {
                return std::bind_front(
                    side == kProbeSide ? &FilteredJoinInputs::ReadProbeChunk : &FilteredJoinInputs::ReadBuildChunk,
                    filtered_inputs);
            });
        }
    });
}

}  // namespace splitplan
