#include "worker/operators/rank_filter.hpp"

#include <absl/container/inlined_vector.h>
#include <hwy/base.h>
#include <hwy/cache_control.h>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include <algorithm>

#include "planner/staging/range_partitioning.hpp"
#include "planner/staging/rank_limit.hpp"
#include "scan/string_table.hpp"

namespace splitplan {
namespace {

using duckdb::DataChunk;
using duckdb::LogicalOperatorType;

/// The first 16 bytes of a sort key. A row with a greater prefix sorts later.
using KeyPrefix = hwy::uint128_t;

/// Applies to the buffered rows, and again to the partitions.
constexpr uint64_t kMaxMemoryBytes = 16 << 20;
constexpr size_t kPrefetchRowCount = 32;

/// A sort key of up to 8 bytes is a BIGINT, and any other a BLOB.
std::string_view GetKeyBytes(duckdb::Vector& keys, size_t index) {
    if (keys.GetType().InternalType() == duckdb::PhysicalType::INT64) {
        return {duckdb::const_char_ptr_cast(keys.GetData()) + (index * sizeof(int64_t)), sizeof(int64_t)};
    }
    const duckdb::string_t& key = duckdb::FlatVector::GetDataUnsafe<duckdb::string_t>(keys)[index];
    return {key.GetData(), key.GetSize()};
}

KeyPrefix GetPrefix(duckdb::Vector& keys, size_t index) {
    const std::string_view bytes = GetKeyBytes(keys, index);
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), bytes.data(), std::min(bytes.size(), sizeof(words)));
    if (keys.GetType().InternalType() == duckdb::PhysicalType::INT64) {
        return {.lo = 0, .hi = words[0] ^ (uint64_t{1} << 63)};
    }
    return {.lo = __builtin_bswap64(words[1]), .hi = __builtin_bswap64(words[0])};
}

/// Keeps a heap of the `max_rank` smallest prefixes of each partition. It buffers the rows that pass on arrival, and
/// tests them again on output, so that few remain even if the input is sorted the other way.
class RankFilterState final : public duckdb::OperatorState {
public:
    /// `keys` are the sort keys of the partition and of the order.
    RankFilterState(duckdb::ClientContext& context, const ExpressionList& keys, size_t max_rank,
                    const duckdb::vector<duckdb::LogicalType>& types)
        : executor_(context, keys), max_rank_(max_rank), rows_(context, types) {
        keys_.Initialize(context, {keys[0]->return_type, keys[1]->return_type});
    }

    [[nodiscard]] bool IsFull() const {
        return is_reading_ || HasFullHeaps() ||
               rows_.AllocationSize() + std::span(candidates_).size_bytes() > kMaxMemoryBytes;
    }

    void AddRows(DataChunk& input) {
        keys_.Reset();
        executor_.Execute(input, keys_);
        keys_.Flatten();
        VectorArray<uint32_t> partitions;
        FindPartitions({partitions.data(), input.size()});
        duckdb::SelectionVector selection(input.size());
        size_t count = 0;
        for (size_t index = 0; index < input.size(); ++index) {
            hwy::Prefetch(&heaps_[partitions[std::min(index + kPrefetchRowCount, input.size() - 1)]]);
            const Candidate candidate{.prefix = GetPrefix(keys_.data[1], index), .partition = partitions[index]};
            if (CanQualify(candidate)) {
                InsertPrefix(candidate);
                candidates_.push_back(candidate);
                selection.set_index(count++, index);
            }
        }
        DataChunk selected_rows;
        selected_rows.InitializeEmpty(input.GetTypes());
        selected_rows.Slice(input, selection, count);
        rows_.Append(selected_rows);
    }

    /// Fills `output` with the next buffered rows. After the last, it returns false and empties the buffer.
    bool ReadRows(DataChunk& output) {
        if (!std::exchange(is_reading_, true)) {
            rows_.InitializeScan(scan_state_, duckdb::ColumnDataScanProperties::DISALLOW_ZERO_COPY);
            read_count_ = 0;
        }
        while (rows_.Scan(scan_state_, output)) {
            duckdb::SelectionVector selection(output.size());
            size_t count = 0;
            for (size_t index = 0; index < output.size(); ++index) {
                selection.set_index(count, index);
                count += CanQualify(candidates_[read_count_++]) ? 1 : 0;
            }
            if (count > 0) {
                output.Slice(selection, count);
                return true;
            }
        }
        is_reading_ = false;
        scan_state_.current_chunk_state.handles.clear();
        rows_.Reset();
        candidates_.clear();
        if (HasFullHeaps()) {
            partitions_ = {};
            heaps_.clear();
            prefix_count_ = 0;
        }
        return false;
    }

private:
    struct Candidate {
        KeyPrefix prefix;
        uint32_t partition;
    };

    void FindPartitions(std::span<uint32_t> partitions) {
        for (size_t index = 0; index < partitions.size(); ++index) {
            partitions[index] = StringTable::HashBytes(GetKeyBytes(keys_.data[0], index));
        }
        for (size_t index = 0; index < partitions.size(); ++index) {
            if (index % kPrefetchRowCount == 0) {
                partitions_.PrefetchEntries(
                    partitions.subspan(index, std::min(kPrefetchRowCount, partitions.size() - index)));
            }
            partitions[index] = partitions_.InsertEntry(GetKeyBytes(keys_.data[0], index), partitions[index]);
        }
        heaps_.resize(partitions_.GetEntryCount());
    }

    [[nodiscard]] bool HasFullHeaps() const {
        return partitions_.GetMemoryBytes() + std::span(heaps_).size_bytes() + (prefix_count_ * sizeof(KeyPrefix)) >
               kMaxMemoryBytes;
    }

    [[nodiscard]] bool CanQualify(const Candidate& candidate) const {
        const auto& heap = heaps_[candidate.partition];
        return heap.size() < max_rank_ || !(heap.front() < candidate.prefix);
    }

    void InsertPrefix(const Candidate& candidate) {
        auto& heap = heaps_[candidate.partition];
        if (heap.size() == max_rank_) {
            if (!(candidate.prefix < heap.front())) {
                return;
            }
            std::ranges::pop_heap(heap, std::less<>());
            heap.back() = candidate.prefix;
        } else {
            heap.push_back(candidate.prefix);
            ++prefix_count_;
        }
        std::ranges::push_heap(heap, std::less<>());
    }

    duckdb::ExpressionExecutor executor_;
    size_t max_rank_;
    DataChunk keys_;
    StringTable partitions_;
    std::vector<absl::InlinedVector<KeyPrefix, 1>> heaps_;  ///< By partition.
    size_t prefix_count_ = 0;
    duckdb::ColumnDataCollection rows_;
    std::vector<Candidate> candidates_;  ///< Parallel to `rows_`.
    bool is_reading_ = false;
    duckdb::ColumnDataScanState scan_state_;
    size_t read_count_ = 0;
};

class PhysicalRankFilter final : public duckdb::PhysicalOperator {
public:
    PhysicalRankFilter(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& child, ExpressionList keys,
                       size_t max_rank)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
          keys_(std::move(keys)),
          max_rank_(max_rank) {
        children.push_back(child);
    }

    [[nodiscard]] std::string GetName() const override { return "RANK_FILTER"; }
    [[nodiscard]] bool RequiresFinalExecute() const override { return true; }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
        return duckdb::make_uniq<RankFilterState>(context.client, keys_, max_rank_, types);
    }

    duckdb::OperatorResultType Execute(duckdb::ExecutionContext& context, DataChunk& input, DataChunk& chunk,
                                       duckdb::GlobalOperatorState& /*global_state*/,
                                       duckdb::OperatorState& state) const override {
        auto& filter = state.Cast<RankFilterState>();
        if (filter.IsFull() && filter.ReadRows(chunk)) {
            return duckdb::OperatorResultType::HAVE_MORE_OUTPUT;
        }
        filter.AddRows(input);
        return duckdb::OperatorResultType::NEED_MORE_INPUT;
    }

    duckdb::OperatorFinalizeResultType FinalExecute(duckdb::ExecutionContext& context, DataChunk& chunk,
                                                    duckdb::GlobalOperatorState& /*global_state*/,
                                                    duckdb::OperatorState& state) const override {
        return state.Cast<RankFilterState>().ReadRows(chunk) ? duckdb::OperatorFinalizeResultType::HAVE_MORE_OUTPUT
                                                             : duckdb::OperatorFinalizeResultType::FINISHED;
    }

private:
    ExpressionList keys_;
    size_t max_rank_;
};

class LogicalRankFilter final : public duckdb::LogicalExtensionOperator {
public:
    LogicalRankFilter(duckdb::ClientContext& context, const duckdb::BoundWindowExpression& call, size_t max_rank)
        : max_rank_(max_rank) {
        staging::OrderList partitions;
        for (const auto& key : call.partitions) {
            partitions.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, key->Copy());
        }
        expressions = MakeExpressionList(
            partitions.empty() ? MakeConstant(duckdb::Value::BLOB("")) : staging::MakeSortKey(context, partitions),
            staging::MakeSortKey(context, call.orders));
    }

    BindingList GetColumnBindings() override { return children[0]->GetColumnBindings(); }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalRankFilter>(planner.CreatePlan(*children[0]), std::move(expressions), max_rank_);
    }

protected:
    void ResolveTypes() override { types = children[0]->types; }

private:
    size_t max_rank_;
};

}  // namespace

void AddRankFilters(duckdb::ClientContext& context, OperatorPointer& plan, bool is_partial) {
    const auto limit = staging::FindRankLimit(*plan);
    for (auto& child : plan->children) {
        AddRankFilters(context, child, is_partial && plan->type == LogicalOperatorType::LOGICAL_PROJECTION);
    }
    if (!limit) {
        return;
    }
    duckdb::LogicalOperator& window = *plan->children[0];
    auto rank_filter = duckdb::make_uniq<LogicalRankFilter>(
        context, window.expressions[0]->Cast<duckdb::BoundWindowExpression>(), limit->max_rank);
    rank_filter->AddChild(std::move(window.children[0]));
    if (is_partial) {
        // The filter remains for its projection map, which selects only columns of the window's input.
        plan->expressions.clear();
        plan->children[0] = std::move(rank_filter);
    } else {
        window.children[0] = std::move(rank_filter);
    }
}

}  // namespace splitplan
