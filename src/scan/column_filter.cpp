#include "scan/column_filter.hpp"

#include <duckdb/common/error_data.hpp>

#include <algorithm>
#include <cstring>
#include <ranges>

#include "scan/secondary_index.hpp"

namespace splitplan {
namespace {

/// The number of rows that SelectRows tests in the time of one lookup in an exact or a bucketed run index.
constexpr uint64_t kRowsPerExactLookup = 8;
constexpr uint64_t kRowsPerBucketSearch = 32;

/// Evaluating a predicate on the dictionary pays off with this number of rows per entry, since DuckDB would evaluate it
/// only on the rows that remain after the key filters.
constexpr uint64_t kMinRowsPerEntry = 32;

/// Requires `value` >= `frame.base`.
uint64_t GetDistance(const FrameOfReference& frame, int64_t value) { return static_cast<uint64_t>(value) - frame.base; }

ColumnBounds GetBounds(const EncodedColumn& column) {
    return {.range = column.GetFrame().GetRange(), .can_have_nulls = column.HasNulls()};
}

bool IsRunIndexCheaper(const EncodedColumn& column, size_t key_count) {
    return key_count * (column.HasExactRunIndex() ? kRowsPerExactLookup : kRowsPerBucketSearch) <= column.GetRowCount();
}

struct CodeInterval {
    uint64_t begin = 0;
    uint64_t end = 0;
    uint32_t key_id = 0;
};

/// Appends the rows of each of `ranges` that has any. Requires a run index.
void AppendRuns(const EncodedColumn& column, std::span<const CodeInterval> ranges, std::vector<RowRun>& runs) {
    std::vector<uint64_t> bounds(2 * ranges.size());
    for (size_t index = 0; index < ranges.size(); ++index) {
        bounds[2 * index] = ranges[index].begin;
        bounds[(2 * index) + 1] = ranges[index].end;
    }
    column.FindFirstRows(bounds);
    for (size_t index = 0; index < ranges.size(); ++index) {
        const RowRun run{.begin = static_cast<uint32_t>(bounds[2 * index]),
                         .end = static_cast<uint32_t>(bounds[(2 * index) + 1]),
                         .key_id = ranges[index].key_id};
        if (run.begin < run.end) {
            runs.push_back(run);
        }
    }
}

class RangeFilter final : public ColumnFilter {
public:
    RangeFilter(int64_t minimum, int64_t maximum) : minimum_(minimum), maximum_(maximum) {}

    [[nodiscard]] std::optional<CodeRange> FindCodeRange() const override {
        return {{.minimum = static_cast<uint32_t>(minimum_code_), .maximum = static_cast<uint32_t>(maximum_code_)}};
    }

    [[nodiscard]] FilterOutcome TestBounds(const ColumnBounds& bounds) const override {
        if (maximum_ < bounds.range.minimum || bounds.range.maximum < minimum_) {
            return FilterOutcome::kNoRows;
        }
        const bool covers_range = minimum_ <= bounds.range.minimum && bounds.range.maximum <= maximum_;
        return covers_range && !bounds.can_have_nulls ? FilterOutcome::kAllRows : FilterOutcome::kSomeRows;
    }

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
        return minimum_code_ > maximum_code_ ? FilterOutcome::kNoRows : TestBounds(GetBounds(column));
    }

    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        return SelectCodesInRange(column.GetCodes(selection), selection, minimum_code_, maximum_code_, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        AppendRuns(column, std::array{GetCodeRange()}, runs);
        return true;
    }

    [[nodiscard]] std::vector<uint32_t> ListFingerprints(const EncodedColumn& column, size_t max_count) const override {
        if (minimum_ != maximum_ || max_count == 0 || column.GetEncoding() != ColumnEncoding::kFrameOfReference) {
            return {};
        }
        return {ComputeIntegerFingerprint(minimum_)};
    }

    [[nodiscard]] CodeInterval GetCodeRange() const { return {.begin = minimum_code_, .end = maximum_code_ + 1}; }

private:
    int64_t minimum_;
    int64_t maximum_;
    uint64_t minimum_code_ = 0;
    uint64_t maximum_code_ = 0;
};

class RangeSetFilter final : public ColumnFilter {
public:
    RangeSetFilter(std::vector<ValueRange> ranges, bool tests_rows)
        : ranges_(std::move(ranges)), tests_rows_(tests_rows) {}

    [[nodiscard]] std::optional<CodeRange> FindCodeRange() const override { return envelope_->FindCodeRange(); }

    [[nodiscard]] FilterOutcome TestBounds(const ColumnBounds& bounds) const override {
        const auto ranges = FindOverlappingRanges(bounds.range);
        if (ranges.empty()) {
            return FilterOutcome::kNoRows;
        }
        const bool covers_range =
            ranges[0].minimum <= bounds.range.minimum && bounds.range.maximum <= ranges[0].maximum;
        return covers_range || !tests_rows_ ? FilterOutcome::kAllRows : FilterOutcome::kSomeRows;
    }

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        if (column.GetEncoding() != ColumnEncoding::kFrameOfReference) {
            return FilterOutcome::kNotApplicable;
        }
        if (const FilterOutcome outcome = TestBounds(GetBounds(column)); outcome != FilterOutcome::kSomeRows) {
            return outcome;
        }
        bound_ranges_ = FindOverlappingRanges(column.GetFrame().GetRange());
        const FilterOutcome outcome =
            envelope_.emplace(bound_ranges_.front().minimum, bound_ranges_.back().maximum).BindColumn(column);
        return outcome == FilterOutcome::kAllRows && column.HasRunIndex() ? FilterOutcome::kSomeRows : outcome;
    }

    /// Passes the gaps between the ranges too.
    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        return envelope_->SelectRows(column, selection, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        std::vector<CodeInterval> code_ranges;
        for (const ValueRange range : bound_ranges_) {
            if (RangeFilter filter(range.minimum, range.maximum); filter.BindColumn(column) != FilterOutcome::kNoRows) {
                code_ranges.push_back(filter.GetCodeRange());
            }
        }
        AppendRuns(column, code_ranges, runs);
        return true;
    }

private:
    [[nodiscard]] std::span<const ValueRange> FindOverlappingRanges(ValueRange values) const {
        const auto first = std::ranges::lower_bound(ranges_, values.minimum, {}, &ValueRange::maximum);
        return {first, std::ranges::upper_bound(first, ranges_.end(), values.maximum, {}, &ValueRange::minimum)};
    }

    std::vector<ValueRange> ranges_;
    bool tests_rows_;
    std::span<const ValueRange> bound_ranges_;  ///< Those that overlap the bound column.
    std::optional<RangeFilter> envelope_;
};

class IntegerKeyFilter final : public ColumnFilter {
public:
    explicit IntegerKeyFilter(const KeyIndex& index) : index_(index) {}

    [[nodiscard]] FilterOutcome TestBounds(const ColumnBounds& bounds) const override {
        const uint32_t key_count = FindKeys(bounds.range).second;
        if (key_count == 0) {
            return FilterOutcome::kNoRows;
        }
        return key_count > bounds.range.GetWidth() && !bounds.can_have_nulls ? FilterOutcome::kAllRows
                                                                             : FilterOutcome::kSomeRows;
    }

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        if (column.GetEncoding() != ColumnEncoding::kFrameOfReference) {
            return FilterOutcome::kNotApplicable;
        }
        const FrameOfReference& frame = column.GetFrame();
        if (frame.null_code == 0) {
            return FilterOutcome::kNoRows;
        }
        std::tie(first_rank_, key_count_) = FindKeys(frame.GetRange());
        return TestBounds(GetBounds(column));
    }

    size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) override {
        const IntegerKeySet& keys = index_.GetIntegerKeys();
        const FrameOfReference& frame = column.GetFrame();
        alignas(64) VectorArray<uint32_t> buffer;
        // Both domains span at most 2^30 values and they overlap, so bit indexes do not alias modulo 2^32.
        if (!keys.GetBitmap().empty() && column.HasNarrowCodes() && frame.step == 1 && frame.null_code <= 1 << 30) {
            UnpackCodes(column.GetCodes(selection), selection, buffer.data());
            const auto bit_offset = static_cast<uint32_t>(frame.base - keys.GetBitmapBase());
            return SelectCodesInBitmap({buffer.data(), selection.count}, frame.null_code, keys.GetBitmap(), bit_offset,
                                       indexes);
        }
        IntegerVector values;
        column.ReadIntegers(selection, values);
        index_.LookUpIntegers(values, selection.count, buffer.data());
        return SelectMatches({buffer.data(), selection.count}, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        // With a step, an exact index can have far fewer entries than there are keys in its range.
        const bool skips_values = column.HasExactRunIndex() && column.GetFrame().step > 1;
        const uint64_t run_count = skips_values ? column.GetFrame().null_code : column.GetListedRunCount();
        if (run_count > 0 &&
            run_count <= std::min(key_count_ * kRowsPerBucketSearch, column.GetRowCount() / kRowsPerExactLookup)) {
            AppendMatchingRuns(column, run_count, runs);
            return true;
        }
        if (!IsRunIndexCheaper(column, key_count_)) {
            return false;
        }
        const FrameOfReference& frame = column.GetFrame();
        const auto keys = index_.GetIntegerKeys().GetSortedKeys().subspan(first_rank_, key_count_);
        if (column.HasExactRunIndex() && frame.step == 1) {
            AppendExactRuns(column, keys, runs);
            return true;
        }
        std::vector<CodeInterval> code_ranges;
        for (size_t index = 0; index < keys.size(); ++index) {
            const uint64_t distance = GetDistance(frame, keys[index]);
            if (const uint64_t code = distance / frame.step; code * frame.step == distance) {
                code_ranges.push_back({.begin = code, .end = code + 1, .key_id = index_.GetKeyId(first_rank_ + index)});
            }
        }
        AppendRuns(column, code_ranges, runs);
        return true;
    }

    [[nodiscard]] const KeyIndex* GetKeyIndex() const override { return &index_; }

    [[nodiscard]] std::vector<uint32_t> ListFingerprints(const EncodedColumn& column, size_t max_count) const override {
        const auto [first_rank, key_count] = FindKeys(column.GetFrame().GetRange());
        if (key_count > max_count || column.GetEncoding() != ColumnEncoding::kFrameOfReference) {
            return {};
        }
        std::vector<uint32_t> fingerprints(key_count);
        std::ranges::transform(index_.GetIntegerKeys().GetSortedKeys().subspan(first_rank, key_count),
                               fingerprints.begin(), ComputeIntegerFingerprint);
        return fingerprints;
    }

private:
    /// Returns the rank of the first key within `range`, and the number of such keys.
    [[nodiscard]] std::pair<uint32_t, uint32_t> FindKeys(ValueRange range) const {
        const IntegerKeySet& keys = index_.GetIntegerKeys();
        const uint32_t first_rank = range.minimum == INT64_MIN ? 0 : keys.CountKeysThrough(range.minimum - 1);
        return {first_rank, keys.CountKeysThrough(range.maximum) - first_rank};
    }

    /// Looks up the value of each run among the keys.
    void AppendMatchingRuns(const EncodedColumn& column, uint64_t run_count, std::vector<RowRun>& runs) const {
        const PackedArray run_codes = column.GetRunCodes();
        const PackedArray run_starts = column.GetRunIndex();
        IntegerVector values;
        values.has_null_flags = column.HasNulls() && column.GetListedRunCount() > 0;
        VectorArray<uint32_t> key_ids;
        VectorArray<uint32_t> indexes;
        for (size_t first_run = 0; first_run < run_count; first_run += kVectorSize) {
            const size_t count = std::min(kVectorSize, run_count - first_run);
            const RowSelection selection = SelectRange(first_run, count, indexes);
            if (column.GetListedRunCount() > 0) {
                DecodeIntegers(run_codes, column.GetFrame(), selection, values);
            } else {
                std::transform(indexes.data(), indexes.data() + count, values.values.data(),
                               std::bind_front(&FrameOfReference::DecodeValue, column.GetFrame()));
            }
            index_.LookUpIntegers(values, count, key_ids.data());
            const size_t match_count = SelectMatches({key_ids.data(), count}, indexes.data());
            for (const uint32_t index : std::span(indexes).first(match_count)) {
                const RowRun run{.begin = static_cast<uint32_t>(run_starts.GetValue(first_run + index)),
                                 .end = static_cast<uint32_t>(run_starts.GetValue(first_run + index + 1)),
                                 .key_id = key_ids[index]};
                if (run.begin < run.end) {
                    runs.push_back(run);
                }
            }
        }
    }

    void AppendExactRuns(const EncodedColumn& column, std::span<const int64_t> keys, std::vector<RowRun>& runs) const {
        VectorArray<uint32_t> key_ids;
        VectorArray<RowRun> found_runs;
        for (size_t offset = 0; offset < keys.size(); offset += kMaxRunLookupCount) {
            const size_t key_count = std::min(kMaxRunLookupCount, keys.size() - offset);
            index_.GetKeyIds(first_rank_ + offset, key_count, key_ids.data());
            const size_t run_count = FindKeyRuns(column.GetRunIndex(), column.GetFrame().base,
                                                 keys.subspan(offset, key_count), key_ids.data(), found_runs.data());
            runs.insert(runs.end(), found_runs.data(), found_runs.data() + run_count);
        }
    }

    const KeyIndex& index_;
    uint32_t first_rank_ = 0;  ///< With `key_count_`, the keys within the column's range.
    uint32_t key_count_ = 0;
};

/// Evaluates a predicate once per dictionary entry.
class DictionaryFilter : public ColumnFilter {
public:
    [[nodiscard]] std::optional<CodeRange> FindCodeRange() const override {
        const CodeRange range{.minimum = matches_.front().code, .maximum = matches_.back().code};
        return range.maximum - range.minimum == matches_.size() - 1 ? std::optional(range) : std::nullopt;
    }

    FilterOutcome BindColumn(const EncodedColumn& column) override {
        matches_.clear();
        const uint64_t code_count = column.GetFrame().null_code + (column.HasNulls() ? 1 : 0);
        if (column.GetEncoding() != ColumnEncoding::kDictionary || !TryFindMatches(column, code_count)) {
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
            return SelectCodesInRange(column.GetCodes(selection), selection, matches_.front().code,
                                      matches_.back().code, indexes);
        }
        alignas(64) VectorArray<uint32_t> codes;
        UnpackCodes(column.GetCodes(selection), selection, codes.data());
        return SelectCodesInBitmap({codes.data(), selection.count}, kNoMatch, bitmap_, 0, indexes);
    }

    bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) override {
        if (!IsRunIndexCheaper(column, matches_.size())) {
            return false;
        }
        std::vector<CodeInterval> code_ranges;
        code_ranges.reserve(matches_.size());
        for (const auto [code, result] : matches_) {
            code_ranges.push_back({.begin = code, .end = code + 1, .key_id = result});
        }
        AppendRuns(column, code_ranges, runs);
        return true;
    }

protected:
    /// Calls EvaluateCodes, or returns false. `code_count` includes the code of NULL if the column has one.
    virtual bool TryFindMatches(const EncodedColumn& column, uint64_t code_count) = 0;

    /// `evaluate` writes kNoMatch for each selected code that fails.
    void EvaluateCodes(uint64_t code_count,
                       const std::function<void(RowSelection codes, uint32_t* results)>& evaluate) {
        VectorArray<uint32_t> codes;
        VectorArray<uint32_t> results;
        VectorArray<uint32_t> indexes;
        for (uint64_t first_code = 0; first_code < code_count; first_code += kVectorSize) {
            const size_t count = std::min(kVectorSize, code_count - first_code);
            evaluate(SelectRange(first_code, count, codes), results.data());
            const size_t match_count = SelectMatches({results.data(), count}, indexes.data());
            for (const uint32_t index : std::span(indexes).first(match_count)) {
                matches_.push_back({.code = codes[index], .result = results[index]});
            }
        }
    }

private:
    struct Match {
        uint32_t code = 0;
        uint32_t result = 0;
    };

    std::vector<Match> matches_;
    std::vector<RankWord> bitmap_;
};

class DictionaryKeyFilter final : public DictionaryFilter {
public:
    explicit DictionaryKeyFilter(const KeyIndex& index) : index_(index) {}

    [[nodiscard]] const KeyIndex* GetKeyIndex() const override { return &index_; }

    [[nodiscard]] std::vector<uint32_t> ListFingerprints(const EncodedColumn& column, size_t max_count) const override {
        const ByteKeySet& keys = index_.GetByteKeys();
        if (keys.GetEntryCount() > max_count || column.GetEncoding() != ColumnEncoding::kDictionary ||
            column.GetType().IsFloating()) {
            return {};
        }
        std::vector<uint32_t> fingerprints(keys.GetEntryCount());
        for (size_t index = 0; index < fingerprints.size(); ++index) {
            fingerprints[index] = keys.GetFingerprints().GetValue(index);
        }
        return fingerprints;
    }

protected:
    bool TryFindMatches(const EncodedColumn& column, uint64_t /*code_count*/) override {
        if (column.GetType().IsFloating()) {
            return false;
        }
        if (column.IsPaged()) {
            LoadCandidateEntries(column);
        }
        EvaluateCodes(column.GetFrame().null_code,
                      std::bind_front(&KeyIndex::LookUpEntries, &index_, std::cref(column)));
        return true;
    }

private:
    /// One batch of reads is faster than one for each vector.
    void LoadCandidateEntries(const EncodedColumn& column) const {
        std::vector<uint32_t> candidate_codes;
        VectorArray<uint32_t> codes;
        VectorArray<uint32_t> indexes;
        for (uint64_t first_code = 0; first_code < column.GetFrame().null_code; first_code += kVectorSize) {
            const RowSelection entries =
                SelectRange(first_code, std::min(kVectorSize, column.GetFrame().null_code - first_code), codes);
            const size_t count = index_.SelectCandidateEntries(column, entries, indexes.data());
            for (const uint32_t index : std::span(indexes).first(count)) {
                candidate_codes.push_back(codes[index]);
            }
        }
        column.LoadHeapEntries(candidate_codes);
    }

    const KeyIndex& index_;
};

/// Returns those of the consecutive `codes` that stand for NULL or in whose entry an occurrence of `text` starts.
std::vector<uint32_t> FindEntries(const EncodedColumn& column, RowSelection codes, std::string_view text) {
    const auto null_code = static_cast<uint32_t>(column.GetFrame().null_code);
    const auto last_code = static_cast<uint32_t>(codes.rows[0] + codes.count - 1);
    const uint32_t end_code = std::min(null_code, last_code + 1);
    const auto get_entry_end = [&](uint32_t code) { return std::to_address(column.GetHeapEntry(code).end()); };
    column.LoadHeapEntries({codes.rows, codes.count});
    std::vector<uint32_t> found_codes;
    for (uint32_t code = codes.rows[0]; code < end_code; ++code) {
        // The entries are adjacent in memory.
        const char* begin = std::to_address(column.GetHeapEntry(code).begin());
        const auto* match =
            static_cast<const char*>(memmem(begin, get_entry_end(end_code - 1) - begin, text.data(), text.size()));
        if (match == nullptr) {
            break;
        }
        code = *std::ranges::upper_bound(std::views::iota(code, end_code), match, {}, get_entry_end);
        found_codes.push_back(code);
    }
    if (last_code == null_code) {
        found_codes.push_back(null_code);
    }
    return found_codes;
}

class DictionaryPredicateFilter final : public DictionaryFilter {
public:
    DictionaryPredicateFilter(ValuePredicate predicate, std::optional<RequiredSubstring> substring)
        : predicate_(std::move(predicate)), substring_(std::move(substring)) {}

protected:
    bool TryFindMatches(const EncodedColumn& column, uint64_t code_count) override try {
        if (!substring_ && code_count * kMinRowsPerEntry > column.GetRowCount()) {
            return false;
        }
        EvaluateCodes(code_count, [&](RowSelection codes, uint32_t* results) {
            if (!substring_) {
                EvaluateEntries(column, {codes.rows, codes.count}, results);
                return;
            }
            const auto found_codes = FindEntries(column, codes, substring_->text);
            VectorArray<uint32_t> found_results;
            EvaluateEntries(column, found_codes, found_results.data());
            std::fill_n(results, codes.count, substring_->passes_other_strings ? 0 : kNoMatch);
            for (size_t index = 0; index < found_codes.size(); ++index) {
                results[found_codes[index] - codes.rows[0]] = found_results[index];
            }
        });
        return true;
    } catch (const duckdb::Exception& exception) {
        const auto type = duckdb::ErrorData(exception).Type();
        if (type == duckdb::ExceptionType::INTERNAL || duckdb::Exception::InvalidatesDatabase(type)) {
            throw;
        }
        return false;  // Other operators can still remove every row with the failing value.
    }

private:
    void EvaluateEntries(const EncodedColumn& column, std::span<const uint32_t> codes, uint32_t* results) const {
        if (!codes.empty()) {
            duckdb::DataChunk values;
            column.ReadDictionary(codes, values.data.emplace_back(column.GetType()));
            values.SetCardinality(codes.size());
            predicate_(values, results);
        }
    }

    ValuePredicate predicate_;
    std::optional<RequiredSubstring> substring_;
};

}  // namespace

std::unique_ptr<ColumnFilter> CreateRangeFilter(int64_t minimum, int64_t maximum) {
    return std::make_unique<RangeFilter>(minimum, maximum);
}

std::unique_ptr<ColumnFilter> CreateRangeSetFilter(std::vector<ValueRange> ranges, bool tests_rows) {
    return std::make_unique<RangeSetFilter>(std::move(ranges), tests_rows);
}

std::unique_ptr<ColumnFilter> CreateKeyFilter(const KeyIndex& index) {
    if (index.HasIntegerKeys()) {
        return std::make_unique<IntegerKeyFilter>(index);
    }
    return std::make_unique<DictionaryKeyFilter>(index);
}

std::unique_ptr<ColumnFilter> CreateDictionaryFilter(ValuePredicate predicate,
                                                     std::optional<RequiredSubstring> substring) {
    return std::make_unique<DictionaryPredicateFilter>(std::move(predicate), std::move(substring));
}

}  // namespace splitplan
