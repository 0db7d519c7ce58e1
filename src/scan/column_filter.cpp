#include "scan/column_filter.hpp"

#include <duckdb/common/error_data.hpp>

#include <algorithm>

namespace splitplan {
namespace {

/// The number of rows that SelectRows tests in the time of one lookup in an exact or a bucketed run index.
constexpr uint64_t kRowsPerExactLookup = 8;
constexpr uint64_t kRowsPerBucketSearch = 32;

/// Evaluating a predicate on the dictionary pays off with this number of rows per entry. A key filter is assumed to
/// see all rows, and another predicate only those that remain after the key filters.
constexpr uint64_t kKeyFilterRowsPerEntry = 2;
constexpr uint64_t kPredicateRowsPerEntry = 32;

int64_t GetMaximumValue(const FrameOfReference& frame) { return frame.DecodeValue(frame.null_code - 1); }

/// Requires `value` >= `frame.base`.
uint64_t GetDistance(const FrameOfReference& frame, int64_t value) { return static_cast<uint64_t>(value) - frame.base; }

size_t SelectMatches(const VectorArray<uint32_t>& ordinals, size_t count, uint32_t* indexes) {
    return SelectValuesInRange({ordinals.data(), count}, 0, kNoMatch - 1, indexes);
}

class RangeFilter final : public ColumnFilter {
public:
    RangeFilter(int64_t minimum, int64_t maximum) : minimum_(minimum), maximum_(maximum) {}

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        if (column.GetEncoding() != ColumnEncoding::kFrameOfReference) {
            return FilterOutcome::kNotApplicable;
        }
        const FrameOfReference& frame = column.GetFrame();
        if (frame.null_code == 0 || maximum_ < frame.base) {
            return FilterOutcome::kNoRows;
        }
        minimum_code_ = minimum_ <= frame.base ? 0 : ((GetDistance(frame, minimum_) - 1) / frame.step) + 1;
        maximum_code_ = std::min(GetDistance(frame, maximum_) / frame.step, frame.null_code - 1);
        if (minimum_code_ > maximum_code_) {
            return FilterOutcome::kNoRows;
        }
        const bool covers_column = maximum_code_ - minimum_code_ == frame.null_code - 1 && !column.HasNulls();
        return covers_column ? FilterOutcome::kAllRows : FilterOutcome::kSomeRows;
    }

    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        return SelectCodesInRange(column.GetCodes(), selection, minimum_code_, maximum_code_, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        runs.push_back({.begin = column.FindFirstRow(minimum_code_), .end = column.FindFirstRow(maximum_code_ + 1)});
        return true;
    }

private:
    int64_t minimum_;
    int64_t maximum_;
    uint64_t minimum_code_ = 0;
    uint64_t maximum_code_ = 0;
};

class IntegerKeyFilter final : public ColumnFilter {
public:
    explicit IntegerKeyFilter(const KeyIndex& index) : index_(index) {}

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        if (column.GetEncoding() != ColumnEncoding::kFrameOfReference) {
            return FilterOutcome::kSomeRows;
        }
        const FrameOfReference& frame = column.GetFrame();
        if (frame.null_code == 0) {
            return FilterOutcome::kNoRows;
        }
        const auto keys = index_.GetIntegerKeys().GetSortedKeys();
        keys_in_range_ = {std::ranges::lower_bound(keys, frame.base),
                          std::ranges::upper_bound(keys, GetMaximumValue(frame))};
        return keys_in_range_.empty() ? FilterOutcome::kNoRows : FilterOutcome::kSomeRows;
    }

    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        const IntegerKeySet& keys = index_.GetIntegerKeys();
        const FrameOfReference& frame = column.GetFrame();
        alignas(64) VectorArray<uint32_t> buffer;
        // Both domains span at most 2^30 values and they overlap, so bit indexes do not alias modulo 2^32.
        if (!keys.GetBitmap().empty() && column.HasNarrowCodes() && frame.step == 1 && frame.null_code <= 1 << 30) {
            UnpackCodes(column.GetCodes(), selection, buffer.data());
            const auto bit_offset = static_cast<uint32_t>(frame.base - keys.GetSortedKeys().front());
            return SelectCodesInBitmap({buffer.data(), selection.count}, frame.null_code, keys.GetBitmap(), bit_offset,
                                       indexes);
        }
        IntegerVector values;
        column.ReadIntegers(selection, values);
        index_.LookUpIntegers({&values}, selection.count, buffer.data());
        return SelectMatches(buffer, selection.count, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        const uint64_t rows_per_key = column.HasExactRunIndex() ? kRowsPerExactLookup : kRowsPerBucketSearch;
        if (keys_in_range_.size() * rows_per_key > column.GetRowCount()) {
            return false;
        }
        const FrameOfReference frame = column.GetFrame();
        auto ordinal = static_cast<uint32_t>(keys_in_range_.data() - index_.GetIntegerKeys().GetSortedKeys().data());
        size_t run_count = runs.size();
        runs.resize(run_count + keys_in_range_.size());
        for (const int64_t key : keys_in_range_) {
            const uint64_t distance = GetDistance(frame, key);
            const uint64_t code = frame.step == 1 ? distance : distance / frame.step;
            const RowRun run{
                .begin = column.FindFirstRow(code), .end = column.FindFirstRow(code + 1), .key_ordinal = ordinal++};
            runs[run_count] = run;
            run_count += static_cast<size_t>(run.begin < run.end) & static_cast<size_t>(code * frame.step == distance);
        }
        runs.resize(run_count);
        return true;
    }

    [[nodiscard]] const KeyIndex* GetKeyIndex() const override { return &index_; }

private:
    const KeyIndex& index_;
    std::span<const int64_t> keys_in_range_;
};

/// Evaluates a predicate on the dictionary if it is small enough. Otherwise a key filter evaluates it on each row.
class ValueFilter final : public ColumnFilter {
public:
    ValueFilter(const duckdb::LogicalType& type, ValuePredicate predicate, const KeyIndex* index)
        : predicate_(std::move(predicate)), index_(index) {
        values_.Initialize(duckdb::Allocator::DefaultAllocator(), {type});
    }

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        const uint64_t entry_count = column.GetFrame().null_code;
        const uint64_t rows_per_entry = index_ != nullptr ? kKeyFilterRowsPerEntry : kPredicateRowsPerEntry;
        bitmap_.clear();
        if (column.GetEncoding() != ColumnEncoding::kDictionary ||
            entry_count * rows_per_entry > column.GetRowCount()) {
            return index_ != nullptr ? FilterOutcome::kSomeRows : FilterOutcome::kNotApplicable;
        }
        const uint64_t code_count = entry_count + (column.HasNulls() ? 1 : 0);
        try {
            EvaluateDictionary(column, code_count);
        } catch (const duckdb::Exception& exception) {
            if (index_ != nullptr || duckdb::Exception::InvalidatesDatabase(duckdb::ErrorData(exception).Type())) {
                throw;
            }
            return FilterOutcome::kNotApplicable;  // Other operators can still remove every row with the failing value.
        }
        if (matches_.empty()) {
            return FilterOutcome::kNoRows;
        }
        return matches_.size() == code_count ? FilterOutcome::kAllRows : FilterOutcome::kSomeRows;
    }

    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        alignas(64) VectorArray<uint32_t> buffer;
        if (!bitmap_.empty()) {
            UnpackCodes(column.GetCodes(), selection, buffer.data());
            return SelectCodesInBitmap({buffer.data(), selection.count}, kNoMatch, bitmap_, 0, indexes);
        }
        values_.Reset();
        values_.SetCardinality(selection.count);
        column.ReadVector(selection, values_.data[0]);
        predicate_(values_, buffer.data());
        return SelectMatches(buffer, selection.count, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        if (bitmap_.empty()) {
            return false;
        }
        for (const auto [code, result] : matches_) {
            runs.push_back(
                {.begin = column.FindFirstRow(code), .end = column.FindFirstRow(code + 1), .key_ordinal = result});
        }
        return true;
    }

    [[nodiscard]] const KeyIndex* GetKeyIndex() const override { return index_; }

private:
    struct Match {
        uint32_t code = 0;
        uint32_t result = 0;
    };

    void EvaluateDictionary(const EncodedColumn& column, size_t code_count) {
        bitmap_.resize((code_count / 32) + 1);
        matches_.clear();
        VectorArray<uint32_t> codes;
        VectorArray<uint32_t> results;
        for (size_t first_code = 0; first_code < code_count; first_code += kVectorSize) {
            values_.Reset();
            values_.SetCardinality(std::min(kVectorSize, code_count - first_code));
            FillSequence(first_code, values_.size(), codes.data());
            column.ReadDictionary({codes.data(), values_.size()}, values_.data[0]);
            predicate_(values_, results.data());
            for (size_t index = 0; index < values_.size(); ++index) {
                if (results[index] != kNoMatch) {
                    bitmap_[codes[index] / 32].bits |= 1U << (codes[index] % 32);
                    matches_.push_back({.code = codes[index], .result = results[index]});
                }
            }
        }
    }

    ValuePredicate predicate_;
    const KeyIndex* index_;
    duckdb::DataChunk values_;
    std::vector<RankWord> bitmap_;  ///< Empty unless the dictionary has been evaluated.
    std::vector<Match> matches_;
};

}  // namespace

std::unique_ptr<ColumnFilter> CreateRangeFilter(int64_t minimum, int64_t maximum) {
    return std::make_unique<RangeFilter>(minimum, maximum);
}

std::unique_ptr<ColumnFilter> CreateKeyFilter(const KeyIndex& index, const duckdb::LogicalType& type) {
    if (index.HasIntegerKeys()) {
        return std::make_unique<IntegerKeyFilter>(index);
    }
    return std::make_unique<ValueFilter>(type, std::bind_front(&KeyIndex::LookUpVectors, &index), &index);
}

std::unique_ptr<ColumnFilter> CreateDictionaryFilter(const duckdb::LogicalType& type, ValuePredicate predicate) {
    return std::make_unique<ValueFilter>(type, std::move(predicate), nullptr);
}

}  // namespace splitplan
