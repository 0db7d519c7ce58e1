#include "scan/column_filter.hpp"

#include <duckdb/common/error_data.hpp>

#include <algorithm>
#include <numeric>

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

bool IsRunIndexCheaper(const EncodedColumn& column, size_t key_count) {
    return key_count * (column.HasExactRunIndex() ? kRowsPerExactLookup : kRowsPerBucketSearch) <= column.GetRowCount();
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
            return FilterOutcome::kNotApplicable;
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
        return SelectMatches({buffer.data(), selection.count}, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        if (!IsRunIndexCheaper(column, keys_in_range_.size())) {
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

/// Evaluates a predicate on the dictionary's *candidates*: the entries whose fingerprint occurs in `index`, or without
/// an index all entries and NULL.
class DictionaryFilter final : public ColumnFilter {
public:
    DictionaryFilter(const duckdb::LogicalType& type, ValuePredicate predicate, const KeyIndex* index)
        : predicate_(std::move(predicate)), index_(index) {
        values_.Initialize(duckdb::Allocator::DefaultAllocator(), {type});
    }

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        if (column.GetEncoding() != ColumnEncoding::kDictionary || values_.data[0].GetType().IsFloating()) {
            return FilterOutcome::kNotApplicable;
        }
        const uint64_t code_count = column.GetFrame().null_code + (column.HasNulls() ? 1 : 0);
        if (!TryFindCandidates(column, code_count) || !TryEvaluateCandidates(column)) {
            return FilterOutcome::kNotApplicable;
        }
        if (matches_.empty()) {
            return FilterOutcome::kNoRows;
        }
        bitmap_.assign((code_count / 32) + 1, {});
        for (const Match& match : matches_) {
            SetBit(bitmap_, match.code);
        }
        return matches_.size() == code_count ? FilterOutcome::kAllRows : FilterOutcome::kSomeRows;
    }

    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        if (matches_.back().code - matches_.front().code == matches_.size() - 1) {
            return SelectCodesInRange(column.GetCodes(), selection, matches_.front().code, matches_.back().code,
                                      indexes);
        }
        alignas(64) VectorArray<uint32_t> codes;
        UnpackCodes(column.GetCodes(), selection, codes.data());
        return SelectCodesInBitmap({codes.data(), selection.count}, kNoMatch, bitmap_, 0, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        if (!IsRunIndexCheaper(column, matches_.size())) {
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

    /// Returns false if there are too many.
    bool TryFindCandidates(const EncodedColumn& column, uint64_t code_count) {
        if (index_ == nullptr) {
            candidates_.resize(code_count * kPredicateRowsPerEntry <= column.GetRowCount() ? code_count : 0);
            std::iota(candidates_.begin(), candidates_.end(), 0);
            return !candidates_.empty();
        }
        candidates_.clear();
        alignas(64) VectorArray<uint32_t> fingerprints;
        VectorArray<uint32_t> indexes;
        const uint64_t entry_count = column.GetFrame().null_code;
        for (uint32_t first_code = 0; first_code < entry_count; first_code += kVectorSize) {
            const size_t count = std::min(kVectorSize, entry_count - first_code);
            UnpackCodes(column.GetFingerprints(), {.rows = &first_code, .count = count, .is_contiguous = true},
                        fingerprints.data());
            const size_t candidate_count = index_->SelectFingerprints({fingerprints.data(), count}, indexes.data());
            for (const uint32_t index : std::span(indexes).first(candidate_count)) {
                candidates_.push_back(first_code + index);
            }
        }
        return candidates_.size() * kKeyFilterRowsPerEntry <= column.GetRowCount();
    }

    bool TryEvaluateCandidates(const EncodedColumn& column) try {
        matches_.clear();
        VectorArray<uint32_t> results;
        VectorArray<uint32_t> indexes;
        for (size_t begin = 0; begin < candidates_.size(); begin += kVectorSize) {
            const auto codes = std::span(candidates_).subspan(begin, std::min(kVectorSize, candidates_.size() - begin));
            values_.Reset();
            values_.SetCardinality(codes.size());
            column.ReadDictionary(codes, values_.data[0]);
            predicate_(values_, results.data());
            const size_t match_count = SelectMatches({results.data(), codes.size()}, indexes.data());
            for (const uint32_t index : std::span(indexes).first(match_count)) {
                matches_.push_back({.code = codes[index], .result = results[index]});
            }
        }
        return true;
    } catch (const duckdb::Exception& exception) {
        const auto type = duckdb::ErrorData(exception).Type();
        if (type == duckdb::ExceptionType::INTERNAL || duckdb::Exception::InvalidatesDatabase(type)) {
            throw;
        }
        return false;  // Other operators can still remove every row with the failing value.
    }

    ValuePredicate predicate_;
    const KeyIndex* index_;
    duckdb::DataChunk values_;
    std::vector<uint32_t> candidates_;
    std::vector<Match> matches_;
    std::vector<RankWord> bitmap_;
};

}  // namespace

std::unique_ptr<ColumnFilter> CreateRangeFilter(int64_t minimum, int64_t maximum) {
    return std::make_unique<RangeFilter>(minimum, maximum);
}

std::unique_ptr<ColumnFilter> CreateKeyFilter(const KeyIndex& index, const duckdb::LogicalType& type) {
    if (index.HasIntegerKeys()) {
        return std::make_unique<IntegerKeyFilter>(index);
    }
    return std::make_unique<DictionaryFilter>(type, std::bind_front(&KeyIndex::LookUpVectors, &index), &index);
}

std::unique_ptr<ColumnFilter> CreateDictionaryFilter(const duckdb::LogicalType& type, ValuePredicate predicate) {
    return std::make_unique<DictionaryFilter>(type, std::move(predicate), nullptr);
}

}  // namespace splitplan
