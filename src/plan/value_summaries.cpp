#include "plan/value_summaries.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <core_functions/aggregate/quantile_helpers.hpp>
#include <duckdb/common/operator/interpolate.hpp>
#include <duckdb/function/function_set.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <algorithm>
#include <bit>
#include <span>

#include "plan/set_encoding.hpp"

namespace splitplan {
namespace {

using duckdb::AggregateInputData;
using duckdb::idx_t;
using duckdb::LogicalTypeId;
using duckdb::Vector;
using Integers = std::span<const int64_t>;
/// A small group needs no allocation. The type holds no pointer to itself, so DuckDB can move a state with memcpy.
using StateIntegers = absl::InlinedVector<int64_t, 6>;

constexpr SummaryFunctions kSetFunctions{.kind = SummaryKind::kSet,
                                         .summarize_name = "__splitplan_collect_set",
                                         .merge_name = "__splitplan_merge_sets",
                                         .finalize_name = "__splitplan_count_set",
                                         .max_distinct_count = 1 << 21};
constexpr SummaryFunctions kHistogramFunctions{.kind = SummaryKind::kHistogram,
                                               .summarize_name = "__splitplan_collect_histogram",
                                               .merge_name = "__splitplan_merge_histograms",
                                               .finalize_name = "__splitplan_finalize_median",
                                               .max_distinct_count = 1 << 20};

/// Quadruples a small buffer, whose reallocation costs more than its unused capacity.
void ReserveIntegers(StateIntegers& buffer, size_t added_count) {
    constexpr size_t kMaxSmallSize = 96;
    if (const size_t size = buffer.size() + added_count; size > buffer.capacity() && size <= kMaxSmallSize) {
        buffer.reserve(std::max(size, 4 * buffer.capacity()));
    }
}

/// Its list is described in set_encoding.hpp. Values are appended and deduplicated in bulk, so that
/// consecutive rows of different groups do not each miss the CPU cache. Once a bitmap of their range is smaller
/// than the buffer, it takes the values in that range.
class ValueSet {
public:
    void AddValues(Integers values) {
        if (bitmap_) {
            SetBits(values);
        } else {
            ReserveIntegers(values_, values.size());
            values_.insert(values_.end(), values.begin(), values.end());
        }
        if (values_.size() >= (2 * unique_count_) + kMinBufferedValueCount) {
            RemoveDuplicates();
        }
    }
    void MergeList(Integers list) {
        const DecodedSet set = DecodeSet(list);
        if (set.bitmap.word_count > 0 && !TryMergeBitmap(set.bitmap)) {
            std::vector<uint64_t> words(set.bitmap.word_count);
            set.bitmap.MergeWords(words);
            std::vector<int64_t> values;
            SetBitmap{.first_word = set.bitmap.first_word, .words = words}.VisitValues(
                [&](int64_t value) { values.push_back(value); });
            AddValues(values);
        }
        AddValues(set.values);
    }
    [[nodiscard]] const StateIntegers& GetBuffer() const { return values_; }
    size_t PrepareList() {
        RemoveDuplicates();
        return (bitmap_ ? SetBitmapEncoder(bitmap_->GetView()).GetLength() : 0) + values_.size();
    }
    int64_t* WriteList(int64_t* output) const {
        return std::ranges::copy(values_, bitmap_ ? SetBitmapEncoder(bitmap_->GetView()).WriteList(output) : output)
            .out;
    }

private:
    static constexpr size_t kMinBufferedValueCount = 4096;

    struct Bitmap {
        int64_t first_word = 0;
        std::vector<uint64_t> words;

        [[nodiscard]] SetBitmap GetView() const { return {.first_word = first_word, .words = words}; }
    };

    /// Returns false if `source` lies so far from `bitmap_` that one bitmap of both would be mostly empty.
    bool TryMergeBitmap(const PackedSetBitmap& source) {
        if (!bitmap_) {
            bitmap_ = std::make_unique<Bitmap>(source.first_word);
        }
        auto& [first_word, words] = *bitmap_;
        const int64_t begin = std::min(first_word, source.first_word);
        const int64_t end = std::max(first_word + std::ssize(words), source.first_word + source.word_count);
        if (end - begin > std::ssize(words) + (2 * source.word_count)) {
            return false;
        }
        if (end - begin > std::ssize(words)) {
            words.insert(words.begin(), first_word - begin, 0);
            words.resize(end - begin);
            first_word = begin;
            unique_count_ = 0;
            SetBits(std::exchange(values_, {}));
        }
        source.MergeWords(std::span(words).subspan(source.first_word - first_word, source.word_count));
        return true;
    }

    void SetBits(Integers values) {
        const uint64_t base = static_cast<uint64_t>(bitmap_->first_word) * 64;
        const std::span words(bitmap_->words);
        for (const int64_t value : values) {
            if (const uint64_t bit = static_cast<uint64_t>(value) - base; bit / 64 < words.size()) {
                words[bit / 64] |= uint64_t{1} << (bit % 64);
            } else {
                values_.push_back(value);
            }
        }
    }

    void RemoveDuplicates() {
        constexpr uint64_t kBitmapBits = 1 << 22;
        if (values_.size() == unique_count_) {
            return;
        }
        int64_t minimum = INT64_MAX;
        int64_t maximum = INT64_MIN;
        for (const int64_t value : values_) {  // std::ranges::minmax has an unpredictable branch.
            minimum = std::min(minimum, value);
            maximum = std::max(maximum, value);
        }
        const uint64_t width = static_cast<uint64_t>(maximum) - minimum;
        if (!bitmap_ && values_.size() >= kMinBufferedValueCount && width / 64 < values_.size()) {
            bitmap_ =
                std::make_unique<Bitmap>(minimum >> 6, std::vector<uint64_t>((maximum >> 6) - (minimum >> 6) + 1));
            unique_count_ = 0;
            SetBits(std::exchange(values_, {}));
        } else if (width < kBitmapBits) {
            // It is all zeros between calls, so the cost does not depend on `width`.
            // It outlives the query, so it must not come from operator new, whose blocks an ExecutionGuard can free.
            thread_local const std::unique_ptr<uint64_t, decltype(&free)> kBitmap(
                static_cast<uint64_t*>(calloc(kBitmapBits / 64, sizeof(uint64_t))), free);
            if (!kBitmap) {
                throw std::bad_alloc();
            }
            const auto get_word = [words = kBitmap.get(), minimum](int64_t value) -> uint64_t& {
                return words[static_cast<uint64_t>(value - minimum) / 64];
            };
            KeepValues([&](int64_t value) {
                const uint64_t mask = uint64_t{1} << (static_cast<uint64_t>(value) % 64);
                return (std::exchange(get_word(value), get_word(value) | mask) & mask) == 0;
            });
            for (const int64_t value : values_) {
                get_word(value) = 0;
            }
        } else {
            absl::flat_hash_set<int64_t> seen_values;
            seen_values.reserve(values_.size());
            KeepValues([&](int64_t value) { return seen_values.insert(value).second; });
        }
    }

    /// Unlike std::erase_if, it does not branch on the predicate.
    template <typename Predicate>
    void KeepValues(const Predicate& is_first_occurrence) {
        size_t count = 0;
        for (int64_t* output = values_.data(); const int64_t value : values_) {
            output[count] = value;
            count += static_cast<size_t>(is_first_occurrence(value));
        }
        values_.resize(count);
        unique_count_ = count;
    }

    std::unique_ptr<Bitmap> bitmap_;
    StateIntegers values_;     ///< Those outside the range of `bitmap_`.
    size_t unique_count_ = 0;  ///< The size after the last deduplication.
};

/// The count of each value of a large group.
class ValueCounts {
public:
    void AddCount(int64_t value, int64_t count) {
        if (static_cast<uint64_t>(value) < small_value_counts_.size()) {
            small_value_counts_[value] += count;
            return;
        }
        counts_[value] += count;
        constexpr size_t kMaxCountersPerEntry = 8;
        if (static_cast<uint64_t>(value) < counts_.size() * kMaxCountersPerEntry) {
            small_value_counts_.resize(value + 1);
        }
    }
    void AddValues(Integers values) {
        for (std::span small_counts(small_value_counts_); const int64_t value : values) {
            if (static_cast<uint64_t>(value) < small_counts.size()) [[likely]] {
                ++small_counts[value];
            } else {
                AddCount(value, 1);
                small_counts = small_value_counts_;
            }
        }
    }
    void MergeList(Integers list) {
        for (size_t index = 1; index < list.size(); index += 2) {
            AddCount(list[index - 1], list[index]);
        }
    }
    [[nodiscard]] size_t GetListLength() const {
        return 2 *
               (counts_.size() + std::ranges::count_if(small_value_counts_, [](int64_t count) { return count > 0; }));
    }
    int64_t* WriteList(int64_t* output) const {
        const auto append_entry = [&](int64_t value, int64_t count) {
            *output++ = value;
            *output++ = count;
        };
        for (int64_t value = 0; value < std::ssize(small_value_counts_); ++value) {
            if (small_value_counts_[value] > 0) {
                append_entry(value, small_value_counts_[value]);
            }
        }
        for (const auto& [value, count] : counts_) {
            append_entry(value, count);
        }
        return output;
    }

private:
    /// The count of a value is the sum of its entries in both.
    std::vector<int64_t> small_value_counts_;
    absl::flat_hash_map<int64_t, int64_t> counts_;
};

/// Its list alternates between a value and its count, in no particular order. A value can occur several times.
class Histogram {
public:
    void AddValues(Integers values) {
        if (FitsShortList(2 * values.size())) {
            for (const int64_t value : values) {
                short_list_.push_back(value);
                short_list_.push_back(1);
            }
            return;
        }
        counts_->AddValues(values);
    }
    void MergeList(Integers list) {
        if (FitsShortList(list.size())) {
            short_list_.insert(short_list_.end(), list.begin(), list.end());
        } else {
            counts_->MergeList(list);
        }
    }
    [[nodiscard]] size_t PrepareList() const { return counts_ ? counts_->GetListLength() : short_list_.size(); }
    int64_t* WriteList(int64_t* output) const {
        return counts_ ? counts_->WriteList(output) : std::ranges::copy(short_list_, output).out;
    }
    [[nodiscard]] const StateIntegers& GetBuffer() const { return short_list_; }

private:
    /// Unless it returns true, it replaces `short_list_` with `counts_`.
    bool FitsShortList(size_t added_element_count) {
        constexpr size_t kMaxShortListLength = 4096;
        if (!counts_ && short_list_.size() + added_element_count > kMaxShortListLength) {
            counts_ = std::make_unique<ValueCounts>();
            counts_->MergeList(std::exchange(short_list_, {}));
        } else if (!counts_) {
            ReserveIntegers(short_list_, added_element_count);
        }
        return !counts_;
    }

    StateIntegers short_list_;
    std::unique_ptr<ValueCounts> counts_;
};

/// Calls `visit(row_index, integers)` for each row of a BIGINT or BIGINT[] vector that is not NULL.
template <typename Function>
void VisitIntegers(Vector& vector, idx_t row_count, const Function& visit) {
    vector.Flatten(row_count);
    const bool is_list = vector.GetType().id() == LogicalTypeId::LIST;
    Vector& elements = is_list ? duckdb::ListVector::GetEntry(vector) : vector;
    if (is_list) {
        elements.Flatten(duckdb::ListVector::GetListSize(vector));
        if (!duckdb::FlatVector::Validity(elements).CheckAllValid(duckdb::ListVector::GetListSize(vector))) {
            throw duckdb::InvalidInputException("a value summary must not contain NULL");
        }
    }
    const auto* integers = duckdb::FlatVector::GetData<int64_t>(elements);
    for (idx_t index = 0; index < row_count; ++index) {
        if (duckdb::FlatVector::Validity(vector).RowIsValid(index)) {
            const auto entry = is_list ? duckdb::ListVector::GetData(vector)[index] : duckdb::list_entry_t(index, 1);
            visit(index, Integers(integers + entry.offset, entry.length));
        }
    }
}

/// The callbacks of an aggregate whose state is a `Summary`. Its PrepareList returns the length that WriteList writes.
template <typename Summary>
class SummaryAggregate {
public:
    static void RegisterFunctions(duckdb::ExtensionLoader& loader, const SummaryFunctions& names) {
        const auto list_type = duckdb::LogicalType::LIST(LogicalTypeId::BIGINT);
        const auto make_function = [&](const char* name, const duckdb::vector<duckdb::LogicalType>& argument_types,
                                       duckdb::aggregate_update_t update) {
            return duckdb::AggregateFunction(
                name, argument_types, list_type, duckdb::AggregateFunction::StateSize<Summary>, InitializeState, update,
                CombineStates, FinalizeStates, /*simple_update=*/nullptr, /*bind=*/nullptr, DestroyStates);
        };
        duckdb::AggregateFunctionSet overloads(names.summarize_name);
        overloads.AddFunction(
            make_function(names.summarize_name, {LogicalTypeId::BIGINT}, UpdateStates<&Summary::AddValues>));
        overloads.AddFunction(make_function(names.summarize_name, {list_type, list_type}, AddValuesAndSummaries));
        loader.RegisterFunction(overloads);
        loader.RegisterFunction(make_function(names.merge_name, {list_type}, UpdateStates<&Summary::MergeList>));
    }

private:
    /// The pages of a whole vector's states would not stay in the TLB.
    static constexpr idx_t kPrefetchStateCount = 64;

    static Summary& GetState(Vector& states, idx_t index) {
        const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
        return *duckdb::FlatVector::GetData<Summary*>(states)[is_constant ? 0 : index];
    }

    /// Overlaps the cache misses of the states, and then those of the buffers that they point to.
    static void PrefetchStates(Vector& states, idx_t first_index, idx_t count) {
        count = std::min(count, first_index + kPrefetchStateCount);
        for (idx_t index = first_index; index < count; ++index) {
            const auto* state = duckdb::const_data_ptr_cast(&GetState(states, index));
            __builtin_prefetch(state);
            __builtin_prefetch(state + sizeof(Summary) - 1);  // Most states span two cache lines.
        }
        for (idx_t index = first_index; index < count; ++index) {
            const StateIntegers& buffer = GetState(states, index).GetBuffer();
            __builtin_prefetch(buffer.begin());
            __builtin_prefetch(buffer.end());
        }
    }

    static void InitializeState(const duckdb::AggregateFunction& /*function*/, duckdb::data_ptr_t state) {
        new (state) Summary();
    }

    template <void (Summary::*kAddIntegers)(Integers)>
    static void UpdateStates(Vector* arguments, AggregateInputData& /*data*/, idx_t /*argument_count*/, Vector& states,
                             idx_t count) {
        Vector flat_states(states);  // A FILTER clause makes `states` a dictionary vector.
        flat_states.Flatten(count);
        idx_t prefetched_count = 0;
        VisitIntegers(arguments[0], count, [&](idx_t index, Integers integers) {
            if (index >= prefetched_count) {
                PrefetchStates(flat_states, index, count);
                prefetched_count = index + kPrefetchStateCount;
            }
            std::invoke(kAddIntegers, GetState(flat_states, index), integers);
        });
    }

    static void AddValuesAndSummaries(Vector* arguments, AggregateInputData& data, idx_t /*argument_count*/,
                                      Vector& states, idx_t count) {
        UpdateStates<&Summary::MergeList>(&arguments[1], data, 1, states, count);
        UpdateStates<&Summary::AddValues>(&arguments[0], data, 1, states, count);
    }

    static void CombineStates(Vector& sources, Vector& targets, AggregateInputData& /*data*/, idx_t count) {
        std::vector<int64_t> list;
        for (idx_t index = 0; index < count; ++index) {
            list.resize(GetState(sources, index).PrepareList());
            GetState(sources, index).WriteList(list.data());
            GetState(targets, index).MergeList(list);
        }
    }

    static void FinalizeStates(Vector& states, AggregateInputData& /*data*/, Vector& result, idx_t count,
                               idx_t offset) {
        idx_t element_count = duckdb::ListVector::GetListSize(result);
        duckdb::list_entry_t* lists = duckdb::ListVector::GetData(result) + offset;
        for (idx_t index = 0; index < count; ++index) {
            if (index % kPrefetchStateCount == 0) {
                PrefetchStates(states, index, count);
            }
            lists[index] = {element_count, GetState(states, index).PrepareList()};
            element_count += lists[index].length;
        }
        duckdb::ListVector::Reserve(result, element_count);
        duckdb::ListVector::SetListSize(result, element_count);
        auto* elements = duckdb::FlatVector::GetData<int64_t>(duckdb::ListVector::GetEntry(result));
        for (idx_t index = 0; index < count; ++index) {
            GetState(states, index).WriteList(elements + lists[index].offset);
        }
    }

    static void DestroyStates(Vector& states, AggregateInputData& /*data*/, idx_t count) {
        for (idx_t index = 0; index < count; ++index) {
            if (index % kPrefetchStateCount == 0) {
                PrefetchStates(states, index, count);
            }
            std::destroy_at(&GetState(states, index));
        }
    }
};

using HistogramEntry = std::pair<int64_t, uint64_t>;

/// Returns the value that has `rank` values before it, which must exist. It reorders `entries`.
int64_t SelectValue(std::span<HistogramEntry> entries, uint64_t rank) {
    while (entries.size() > 1) {
        const size_t middle = entries.size() / 2;
        std::ranges::nth_element(entries, entries.begin() + static_cast<ptrdiff_t>(middle), {}, &HistogramEntry::first);
        uint64_t lower_count = 0;
        for (const auto& [value, count] : entries.first(middle)) {
            lower_count += count;
        }
        if (rank < lower_count) {
            entries = entries.first(middle);
        } else {
            rank -= lower_count;
            entries = entries.subspan(middle, rank < entries[middle].second ? 1 : std::dynamic_extent);
        }
    }
    return entries[0].first;
}

/// Interpolates as DuckDB's quantile_cont does. Returns nullopt for an empty histogram. `entries` is a buffer.
std::optional<double> ComputeQuantile(Integers histogram, double fraction, std::vector<HistogramEntry>& entries) {
    entries.clear();
    uint64_t total_count = 0;
    for (size_t index = 1; index < histogram.size(); index += 2) {
        if (histogram[index] > 0) {
            total_count += entries.emplace_back(histogram[index - 1], histogram[index]).second;
        }
    }
    if (total_count == 0 || total_count > INT64_MAX || !(fraction >= 0 && fraction <= 1)) {
        return std::nullopt;
    }
    const double position = static_cast<double>(total_count - 1) * fraction;
    const auto rank = static_cast<uint64_t>(position);
    const int64_t lower_value = SelectValue(entries, rank);
    if (position == static_cast<double>(rank)) {
        return static_cast<double>(lower_value);
    }
    uint64_t covered_count = 0;
    int64_t next_value = INT64_MAX;
    for (const auto& [value, count] : entries) {
        covered_count += value <= lower_value ? count : 0;
        next_value = std::min(next_value, value <= lower_value ? INT64_MAX : value);
    }
    return duckdb::InterpolateOperator::Operation<double>(
        static_cast<double>(lower_value), position - static_cast<double>(rank),
        static_cast<double>(rank + 1 < covered_count ? lower_value : next_value));
}

void CountSetValues(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, Vector& result) {
    auto& validity = duckdb::FlatVector::Validity(result);
    validity.SetAllInvalid(arguments.size());
    VisitIntegers(arguments.data[0], arguments.size(), [&](idx_t index, Integers list) {
        const DecodedSet set = DecodeSet(list);
        duckdb::FlatVector::GetData<int64_t>(result)[index] =
            static_cast<int64_t>(set.bitmap.CountValues() + set.values.size());
        validity.SetValid(index);
    });
}

void FinalizeMedian(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, Vector& result) {
    auto& validity = duckdb::FlatVector::Validity(result);
    validity.SetAllInvalid(arguments.size());
    std::vector<HistogramEntry> entries;
    VisitIntegers(arguments.data[0], arguments.size(), [&](idx_t index, Integers histogram) {
        const duckdb::Value fraction = arguments.ColumnCount() > 1 ? arguments.GetValue(1, index) : duckdb::Value(0.5);
        if (const auto median = fraction.IsNull()
                                    ? std::nullopt
                                    : ComputeQuantile(histogram, duckdb::DoubleValue::Get(fraction), entries)) {
            duckdb::FlatVector::GetData<double>(result)[index] = *median;
            validity.SetValid(index);
        }
    });
}

}  // namespace

const SummaryFunctions* FindSummaryFunctions(const duckdb::BoundAggregateExpression& aggregate) {
    if (aggregate.children.size() != 1 || aggregate.order_bys) {
        return nullptr;
    }
    const duckdb::LogicalType& type = aggregate.children[0]->return_type;
    if (type != LogicalTypeId::BIGINT &&
        (!type.IsIntegral() || type.HasAlias() || duckdb::GetTypeIdSize(type.InternalType()) >= sizeof(int64_t))) {
        return nullptr;
    }
    if (aggregate.IsDistinct()) {
        return aggregate.function.name == "count" ? &kSetFunctions : nullptr;
    }
    return aggregate.function.name == "median" || FindQuantileFraction(aggregate) ? &kHistogramFunctions : nullptr;
}

std::optional<double> FindQuantileFraction(const duckdb::BoundAggregateExpression& aggregate) {
    if (aggregate.function.name != "quantile_cont" || aggregate.return_type != LogicalTypeId::DOUBLE ||
        !aggregate.bind_info) {
        return std::nullopt;
    }
    const auto& data = aggregate.bind_info->Cast<duckdb::QuantileBindData>();
    return data.quantiles.size() == 1 && !data.desc ? std::optional(data.quantiles[0].dbl) : std::nullopt;
}

const SummaryFunctions* FindSummaryFunctions(std::string_view name) {
    for (const SummaryFunctions* functions : {&kSetFunctions, &kHistogramFunctions}) {
        if (name == functions->summarize_name || name == functions->merge_name || name == functions->finalize_name) {
            return functions;
        }
    }
    return nullptr;
}

bool IsPartialSummary(const duckdb::BoundAggregateExpression& aggregate) {
    const SummaryFunctions* functions = FindSummaryFunctions(aggregate.function.name);
    return functions != nullptr && aggregate.function.name == functions->summarize_name;
}

bool HasBitwiseEquality(const duckdb::LogicalType& type) {
    using enum duckdb::PhysicalType;
    return type.InternalType() == VARCHAR || type.InternalType() == BOOL || duckdb::TypeIsInteger(type.InternalType());
}

void RegisterSummaryFunctions(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan");
    SummaryAggregate<ValueSet>::RegisterFunctions(loader, kSetFunctions);
    SummaryAggregate<Histogram>::RegisterFunctions(loader, kHistogramFunctions);
    loader.RegisterFunction(duckdb::ScalarFunction(kSetFunctions.finalize_name,
                                                   {duckdb::LogicalType::LIST(LogicalTypeId::BIGINT)},
                                                   LogicalTypeId::BIGINT, CountSetValues));
    duckdb::ScalarFunction finalize(kHistogramFunctions.finalize_name,
                                    {duckdb::LogicalType::LIST(LogicalTypeId::BIGINT)}, LogicalTypeId::DOUBLE,
                                    FinalizeMedian);
    duckdb::ScalarFunctionSet overloads(finalize.name);
    overloads.AddFunction(finalize);
    finalize.arguments.emplace_back(LogicalTypeId::DOUBLE);
    overloads.AddFunction(finalize);
    loader.RegisterFunction(overloads);
}

}  // namespace splitplan
