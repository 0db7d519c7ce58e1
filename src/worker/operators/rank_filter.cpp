#include "worker/operators/rank_filter.hpp"

#include <absl/container/inlined_vector.h>
#include <hwy/base.h>
#include <hwy/cache_control.h>
#include <duckdb/common/radix.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include <algorithm>

#include "plan/value_summaries.hpp"
#include "staging/range_partitioning.hpp"
#include "staging/rank_limit.hpp"
#include "worker/operators/group_index.hpp"
#include "worker/operators/row_sorter.hpp"

namespace splitplan {
namespace {

using duckdb::DataChunk;
using duckdb::LogicalOperatorType;

/// Two words for the leading sort keys. A row with a greater prefix sorts later.
using KeyPrefix = hwy::uint128_t;

/// Applies to the buffered rows, and again to the partitions.
constexpr uint64_t kMaxRankFilterBytes = 16 << 20;
constexpr size_t kRankPrefetchRowCount = 32;

struct RankDefinition {
    ExpressionList keys;          ///< Those of `orders`, and then those of the partition.
    std::vector<SortKey> orders;  ///< One or two, without values.
    size_t max_rank = 0;
};

/// Writes one word per row, of which a greater one implies a later row. For a string, it holds 8 bytes from `offset`.
void EncodeWords(duckdb::Vector& values, const SortKey& order, size_t offset, std::span<uint64_t> words) {
    constexpr uint64_t kSignBit = uint64_t{1} << 63;
    const auto& validity = duckdb::FlatVector::Validity(values);
    const uint64_t null_word = order.has_nulls_first ? 0 : UINT64_MAX;
    const uint64_t inverted_bits = order.is_descending ? UINT64_MAX : 0;
    const auto encode_rows = [&](const auto* data, const auto& encode) {
        for (size_t index = 0; index < words.size(); ++index) {
            words[index] = validity.RowIsValid(index) ? encode(data[index]) ^ inverted_bits : null_word;
        }
    };
    switch (values.GetType().InternalType()) {
        case duckdb::PhysicalType::VARCHAR:
            return encode_rows(
                duckdb::FlatVector::GetData<duckdb::string_t>(values), [&](const duckdb::string_t& text) {
                    uint64_t word = 0;
                    if (text.GetSize() > offset) {
                        std::memcpy(&word, text.GetData() + offset, std::min(text.GetSize() - offset, sizeof(word)));
                    }
                    return __builtin_bswap64(word);
                });
        case duckdb::PhysicalType::DOUBLE:
            return encode_rows(duckdb::FlatVector::GetData<double>(values), duckdb::Radix::EncodeDouble);
        case duckdb::PhysicalType::INT128:
            return encode_rows(duckdb::FlatVector::GetData<duckdb::hugeint_t>(values), [](duckdb::hugeint_t number) {
                return static_cast<uint64_t>(
                           std::clamp<__int128_t>(std::bit_cast<__int128_t>(number), INT64_MIN, INT64_MAX)) ^
                       kSignBit;
            });
        default:
            IntegerVector integers;
            TryWidenVector(values, words.size(), integers);
            return encode_rows(integers.values.data(), [](uint64_t value) { return value ^ kSignBit; });
    }
}

void ComputePrefixes(DataChunk& keys, const std::vector<SortKey>& orders, KeyPrefix* prefixes) {
    VectorArray<uint64_t> high_words;
    VectorArray<uint64_t> low_words{};
    EncodeWords(keys.data[0], orders[0], /*offset=*/0, {high_words.data(), keys.size()});
    if (keys.data[0].GetType().InternalType() == duckdb::PhysicalType::VARCHAR) {
        EncodeWords(keys.data[0], orders[0], sizeof(uint64_t), {low_words.data(), keys.size()});
    } else if (orders.size() > 1) {
        EncodeWords(keys.data[1], orders[1], /*offset=*/0, {low_words.data(), keys.size()});
    }
    for (size_t index = 0; index < keys.size(); ++index) {
        // An extreme word can stand for several values, so the next key says nothing about the order.
        const bool is_extreme = high_words[index] == 0 || high_words[index] == UINT64_MAX;
        prefixes[index] = {.lo = is_extreme ? 0 : low_words[index], .hi = high_words[index]};
    }
}

/// Keeps a heap of the `max_rank` smallest prefixes of each partition. It buffers the rows that pass on arrival, and
/// tests them again on output, so that few remain even if the input is sorted the other way.
class RankFilterState final : public duckdb::OperatorState {
public:
    RankFilterState(duckdb::ClientContext& context, const RankDefinition& definition,
                    const duckdb::vector<duckdb::LogicalType>& types)
        : context_(context),
          executor_(context, definition.keys),
          orders_(definition.orders),
          max_rank_(definition.max_rank),
          rows_(context, types) {
        duckdb::vector<duckdb::LogicalType> key_types;
        std::ranges::transform(definition.keys, std::back_inserter(key_types), &duckdb::Expression::return_type);
        keys_.Initialize(context, key_types);
    }

    [[nodiscard]] bool IsFull() const {
        return is_reading_ || HasFullHeaps() ||
               rows_.AllocationSize() + std::span(candidates_).size_bytes() > kMaxRankFilterBytes;
    }

    void AddRows(DataChunk& input) {
        keys_.Reset();
        executor_.Execute(input, keys_);
        keys_.Flatten();
        VectorArray<uint32_t> partitions;
        FindPartitions({partitions.data(), input.size()});
        VectorArray<KeyPrefix> prefixes;
        ComputePrefixes(keys_, orders_, prefixes.data());
        duckdb::SelectionVector selection(input.size());
        size_t count = 0;
        for (size_t index = 0; index < input.size(); ++index) {
            hwy::Prefetch(&heaps_[partitions[std::min(index + kRankPrefetchRowCount, input.size() - 1)]]);
            const Candidate candidate{.prefix = prefixes[index], .partition = partitions[index]};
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
            partitions_.reset();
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
        DataChunk keys;
        for (duckdb::Vector& key : std::span(keys_.data).subspan(orders_.size())) {
            keys.data.emplace_back(key);
        }
        keys.SetCardinality(partitions.size());
        if (!partitions_) {
            partitions_ = std::make_unique<GroupIndex>(context_, keys.GetTypes(), /*value_word_count=*/0);
        }
        partitions_->FindGroups(keys, /*adds_groups=*/true, partitions.data());
        heaps_.resize(partitions_->GetGroupCount());
    }

    [[nodiscard]] bool HasFullHeaps() const {
        return partitions_ &&
               partitions_->GetMemoryBytes() + std::span(heaps_).size_bytes() + (prefix_count_ * sizeof(KeyPrefix)) >
                   kMaxRankFilterBytes;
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

    duckdb::ClientContext& context_;
    duckdb::ExpressionExecutor executor_;
    std::vector<SortKey> orders_;
    size_t max_rank_;
    DataChunk keys_;
    std::unique_ptr<GroupIndex> partitions_;                ///< A row's value is its number.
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
    PhysicalRankFilter(duckdb::PhysicalPlan& plan, duckdb::PhysicalOperator& child, RankDefinition definition)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality),
          definition_(std::move(definition)) {
        children.push_back(child);
    }

    [[nodiscard]] std::string GetName() const override { return "RANK_FILTER"; }
    [[nodiscard]] bool RequiresFinalExecute() const override { return true; }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
        return duckdb::make_uniq<RankFilterState>(context.client, definition_, types);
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
    RankDefinition definition_;
};

class LogicalRankFilter final : public duckdb::LogicalExtensionOperator {
public:
    LogicalRankFilter(duckdb::ClientContext& context, const duckdb::BoundWindowExpression& call, size_t max_rank)
        : max_rank_(max_rank) {
        AddOrderKeys(context, call.orders);
        for (const auto& key : call.partitions) {
            staging::OrderList order;
            order.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, key->Copy());
            expressions.push_back(HasBitwiseEquality(key->return_type) ? key->Copy()
                                                                       : staging::MakeSortKey(context, order));
        }
        if (call.partitions.empty()) {
            expressions.push_back(MakeConstant(duckdb::Value::BOOLEAN(true)));
        }
    }

    BindingList GetColumnBindings() override { return children[0]->GetColumnBindings(); }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalRankFilter>(
            planner.CreatePlan(*children[0]),
            RankDefinition{.keys = std::move(expressions), .orders = orders_, .max_rank = max_rank_});
    }

protected:
    void ResolveTypes() override { types = children[0]->types; }

private:
    void AddOrderKeys(duckdb::ClientContext& context, const staging::OrderList& orders) {
        const auto leading_orders = std::span(orders).first(std::min<size_t>(2, orders.size()));
        // A sort key is slower to compute, but holds more than two narrow keys in a prefix, and all bits of a UUID.
        const bool needs_sort_key = std::ranges::any_of(leading_orders, [&](const duckdb::BoundOrderByNode& order) {
            const duckdb::LogicalType& type = order.expression->return_type;
            return !IsSortableType(context, type) || type.id() == duckdb::LogicalTypeId::UUID ||
                   (orders.size() > 2 && duckdb::GetTypeIdSize(type.InternalType()) < sizeof(int64_t));
        });
        if (needs_sort_key) {
            expressions.push_back(staging::MakeSortKey(context, orders));
            orders_.emplace_back();
            return;
        }
        for (const duckdb::BoundOrderByNode& order : leading_orders) {
            expressions.push_back(order.expression->Copy());
            orders_.push_back({.is_descending = order.type == duckdb::OrderType::DESCENDING,
                               .has_nulls_first = order.null_order == duckdb::OrderByNullType::NULLS_FIRST});
        }
    }

    size_t max_rank_;
    std::vector<SortKey> orders_;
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
