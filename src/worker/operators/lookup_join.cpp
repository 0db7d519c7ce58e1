#include "worker/operators/lookup_join.hpp"

#include <hwy/cache_control.h>

#include <algorithm>

#include "scan/column_encoder.hpp"

namespace splitplan {
namespace {

/// Row numbers in the result of EncodeMarkValues.
constexpr uint32_t kFalseRow = 0;
constexpr uint32_t kTrueRow = 1;
constexpr uint32_t kNullRow = 2;

std::shared_ptr<const EncodedColumn> EncodeMarkValues() {
    duckdb::Vector values(duckdb::LogicalType::BOOLEAN);
    values.SetValue(kFalseRow, duckdb::Value::BOOLEAN(false));
    values.SetValue(kTrueRow, duckdb::Value::BOOLEAN(true));
    ColumnEncoder encoder(values.GetType());
    encoder.AppendVector(values, kNullRow);
    return std::make_shared<EncodedColumn>(values.GetType(), encoder.BuildImage());
}

/// Returns true if the CodeArrays of all other columns of `dimension` are small, or take at most one code per value.
/// With sparse keys they would far exceed the memory that was reserved for the relation.
bool FitsCodeArrays(const InputRelation& dimension, uint32_t key_column) {
    constexpr uint64_t kSmallArrayBytes = 4 << 20;
    const EncodedColumn& keys = *dimension.GetColumn(key_column);
    if (!CodeArray::SupportsKeys(keys)) {
        return false;
    }
    const size_t column_count = dimension.GetTypes().size();
    uint64_t bytes_per_key = 0;
    for (uint32_t index = 0; index < column_count; ++index) {
        if (index != key_column) {
            bytes_per_key += dimension.GetColumn(index)->GetFrame().null_code <= UINT8_MAX ? 1 : sizeof(uint32_t);
        }
    }
    return bytes_per_key * GetColumnRange(keys).GetWidth() <=
           std::max(kSmallArrayBytes, sizeof(uint32_t) * column_count * dimension.GetRowCount());
}

/// A join with duplicate keys, in which one batch of the child can yield any number of batches.
class ExpandingJoin final : public ScanStep {
public:
    ExpandingJoin(ScanPipeline& pipeline, JoinProbe probe, const KeyRows& key_rows,
                  std::vector<uint32_t> unmatched_rows)
        : child_(pipeline.PrepareLastStep()),
          pipeline_(pipeline),
          probe_(std::move(probe)),
          key_rows_(key_rows),
          unmatched_rows_(std::move(unmatched_rows)),
          child_rows_(pipeline.GetBatch().GetSourceCount() - 1) {}

    bool ReadBatch() override {
        ScanBatch& batch = pipeline_.GetBatch();
        VectorArray<uint32_t> child_indexes;
        size_t row_count = 0;
        while (row_count == 0) {
            if (pending_rows_.empty() && next_child_index_ == child_row_count_ && !ReadChildBatch()) {
                return false;
            }
            pipeline_.GetTask().yield_cpu();
            row_count = EnumerateMatches(child_indexes.data(), batch.GetRows(child_rows_.size()));
        }
        for (size_t source_index = 0; source_index < child_rows_.size(); ++source_index) {
            std::transform(child_indexes.data(), child_indexes.data() + row_count, batch.GetRows(source_index),
                           [&rows = child_rows_[source_index]](uint32_t index) { return rows[index]; });
        }
        batch.SetRowCount(row_count);
        return true;
    }

private:
    bool ReadChildBatch() {
        if (!child_.ReadBatch()) {
            return false;
        }
        ScanBatch& batch = pipeline_.GetBatch();
        VectorArray<uint32_t> key_ids;
        probe_.LookUpKeys(key_ids.data());
        next_child_index_ = 0;
        child_row_count_ = batch.GetRowCount();
        // Cache misses overlap in this loop, but not among the unpredictable branches of EnumerateMatches.
        for (size_t index = 0; index < child_row_count_; ++index) {
            const uint32_t key_id = key_ids[index];
            matches_[index] =
                key_id == kNoMatch ? std::span<const uint32_t>(unmatched_rows_) : key_rows_.GetRows(key_id);
            hwy::Prefetch(matches_[index].data());
        }
        for (size_t source_index = 0; source_index < child_rows_.size(); ++source_index) {
            std::copy_n(batch.GetRows(source_index), child_row_count_, child_rows_[source_index].data());
        }
        return true;
    }

    size_t EnumerateMatches(uint32_t* child_indexes, uint32_t* input_rows) {
        size_t row_count = 0;
        while (row_count < kVectorSize) {
            if (!pending_rows_.empty()) {
                child_indexes[row_count] = next_child_index_ - 1;
                input_rows[row_count++] = pending_rows_.front();
                pending_rows_ = pending_rows_.subspan(1);
            } else if (next_child_index_ < child_row_count_) {
                pending_rows_ = matches_[next_child_index_++];
            } else {
                break;
            }
        }
        return row_count;
    }

    ScanStep& child_;
    ScanPipeline& pipeline_;
    JoinProbe probe_;
    const KeyRows& key_rows_;
    std::vector<uint32_t> unmatched_rows_;            ///< The input's NULL row in an outer join; otherwise empty.
    std::vector<VectorArray<uint32_t>> child_rows_;   ///< By source. The join's own source follows them.
    VectorArray<std::span<const uint32_t>> matches_;  ///< The input rows of each row of the child.
    size_t child_row_count_ = 0;
    size_t next_child_index_ = 0;
    std::span<const uint32_t> pending_rows_;  ///< The remaining matches of the row before `next_child_index_`.
};

}  // namespace

JoinProbe::JoinProbe(ScanPipeline& pipeline, const KeyIndex& index, std::vector<Slot> key_slots)
    : pipeline_(pipeline), index_(index), key_slots_(std::move(key_slots)), digit_probes_(key_slots_.size()) {
    for (size_t key_column = 0; index.HasIntegerKeys() && key_column < key_slots_.size(); ++key_column) {
        if (const KeyIndex* digit_index = index.GetDigitIndex(key_column)) {
            digit_probes_[key_column] =
                std::make_shared<JoinProbe>(pipeline, *digit_index, std::vector{key_slots_[key_column]});
        }
    }
}

void JoinProbe::LookUpKeys(uint32_t* key_ids) const {
    ScanBatch& batch = pipeline_.GetBatch();
    if (const uint32_t* known_key_ids = pipeline_.GetSelector().FindKeyIds(key_slots_[0], index_)) {
        std::copy_n(known_key_ids, batch.GetRowCount(), key_ids);
    } else if (index_.HasIntegerKeys()) {
        const auto read_integers = [&](size_t key_column) -> const IntegerVector& {
            return batch.GetIntegers(key_slots_[key_column]);
        };
        const auto read_key_ids = [&](size_t key_column, uint32_t* digits) {
            digit_probes_[key_column]->LookUpKeys(digits);
        };
        index_.LookUpDigits({.read_integers = read_integers, .read_key_ids = read_key_ids}, batch.GetRowCount(),
                            key_ids);
    } else if (!TryLookUpCodes(key_ids)) {
        duckdb::DataChunk keys;
        for (const Slot slot : key_slots_) {
            keys.data.emplace_back(batch.GetVector(slot));
        }
        keys.SetCardinality(batch.GetRowCount());
        index_.LookUpVectors(keys, key_ids);
    }
}

bool JoinProbe::TryLookUpCodes(uint32_t* key_ids) const {
    constexpr uint32_t kUnknownKeyId = kNoMatch - 1;
    ScanBatch& batch = pipeline_.GetBatch();
    const Slot slot = key_slots_[0];
    if (key_slots_.size() > 1 || batch.GetExpression(slot) != nullptr || batch.GetType(slot).IsFloating()) {
        return false;
    }
    const EncodedColumn& column = batch.GetStorage(slot);
    if (column.GetEncoding() != ColumnEncoding::kDictionary || column.GetFrame().null_code > column.GetRowCount() / 2) {
        return false;
    }
    std::vector<uint32_t>& code_key_ids = dictionary_->key_ids;
    if (dictionary_->column.get() != &column) {
        dictionary_->column = column.shared_from_this();
        code_key_ids.assign(column.GetFrame().null_code, kUnknownKeyId);
        code_key_ids.push_back(kNoMatch);
    }
    const std::span codes(key_ids, batch.GetRowCount());
    const RowSelection selection = batch.GetSelection(slot);
    UnpackCodes(column.GetCodes(selection), selection, codes.data());
    VectorArray<uint32_t> new_codes;
    size_t new_code_count = 0;
    for (const uint32_t code : codes) {
        if (code_key_ids[code] == kUnknownKeyId) {
            code_key_ids[code] = kNoMatch;
            new_codes[new_code_count++] = code;
        }
    }
    VectorArray<uint32_t> new_key_ids;
    index_.LookUpEntries(column, {.rows = new_codes.data(), .count = new_code_count}, new_key_ids.data());
    for (size_t index = 0; index < new_code_count; ++index) {
        code_key_ids[new_codes[index]] = new_key_ids[index];
    }
    std::ranges::transform(codes, key_ids, [&](uint32_t code) { return code_key_ids[code]; });
    return true;
}

bool JoinProbe::AreAllRowsMatched() const {
    return filter_outcome_ != nullptr && index_.HasIntegerKeys() &&
           (*filter_outcome_ == FilterOutcome::kAllRows || *filter_outcome_ == FilterOutcome::kSomeRows);
}

void JoinProbe::AddProbeStep(ScanPipeline::RowPredicate predicate, std::function<bool()> keeps_all_rows) const {
    pipeline_.AddPredicate(std::move(predicate), [probe = *this, &selector = pipeline_.GetSelector(),
                                                  keeps_all_rows = std::move(keeps_all_rows)] {
        return selector.FindKeyIds(probe.key_slots_[0], probe.index_) != nullptr ||
               selector.AreConstantInRuns(probe.key_slots_) || (keeps_all_rows && keeps_all_rows());
    });
}

size_t JoinProbe::AddMatchingJoin(const KeyRows* key_rows, bool keeps_unmatched_rows) const {
    ScanBatch& batch = pipeline_.GetBatch();
    const size_t source_index = batch.AddSource(/*has_null_row=*/keeps_unmatched_rows);
    if (key_rows != nullptr) {
        const std::vector<uint32_t> unmatched_rows(keeps_unmatched_rows ? 1 : 0, index_.GetRowCount());
        pipeline_.AddStep(std::make_unique<ExpandingJoin>(pipeline_, *this, *key_rows, unmatched_rows));
        return source_index;
    }
    std::function<bool()> keeps_all_rows;
    if (dimension_ != nullptr && index_.HasIntegerKeys() && pipeline_.IsScannedColumn(key_slots_[0]) &&
        FitsCodeArrays(*dimension_, dimension_key_column_)) {
        pipeline_.GetSelector().AddDimensionLookup({.source_index = source_index,
                                                    .key_slot = key_slots_[0],
                                                    .input = dimension_,
                                                    .key_column = dimension_key_column_,
                                                    .index = &index_});
        keeps_all_rows = [probe = *this, &batch, keeps_unmatched_rows] {
            const EncodedColumn& keys = batch.GetStorage(probe.key_slots_[0]);
            return (keeps_unmatched_rows || probe.AreAllRowsMatched()) &&
                   keys.GetEncoding() == ColumnEncoding::kFrameOfReference && keys.HasNarrowCodes();
        };
    }
    const auto look_up_rows = [probe = *this, &batch, source_index, keeps_unmatched_rows](uint32_t* indexes) {
        const std::span input_rows(batch.GetRows(source_index), batch.GetRowCount());
        probe.LookUpKeys(input_rows.data());
        if (!keeps_unmatched_rows) {
            return SelectMatches(input_rows, indexes);
        }
        const uint32_t null_row = probe.index_.GetRowCount();
        for (uint32_t& row : input_rows) {
            row = std::min(row, null_row);  // Replaces kNoMatch.
        }
        return input_rows.size();
    };
    AddProbeStep(look_up_rows, std::move(keeps_all_rows));
    return source_index;
}

void JoinProbe::AddFilteringJoin(bool keeps_unmatched_rows) const {
    AddProbeStep([probe = *this, &batch = pipeline_.GetBatch(), keeps_unmatched_rows](uint32_t* indexes) {
        VectorArray<uint32_t> buffer;
        const std::span key_ids(buffer.data(), batch.GetRowCount());
        probe.LookUpKeys(key_ids.data());
        return keeps_unmatched_rows ? SelectValuesInRange(key_ids, kNoMatch, kNoMatch, indexes)
                                    : SelectMatches(key_ids, indexes);
    });
}

Slot JoinProbe::AddMarkJoin(bool is_null_unknown) const {
    ScanBatch& batch = pipeline_.GetBatch();
    const size_t source_index = batch.AddSource(/*has_null_row=*/true);
    const uint32_t unmatched_row = index_.HasNullKeys() ? kNullRow : kFalseRow;
    const uint32_t null_key_row = index_.IsEmpty() || !is_null_unknown ? unmatched_row : kNullRow;
    const auto write_marks = [probe = *this, &batch, source_index, unmatched_row, null_key_row](uint32_t* /*indexes*/) {
        uint32_t* marks = batch.GetRows(source_index);
        probe.LookUpKeys(marks);
        duckdb::UnifiedVectorFormat keys;
        batch.GetVector(probe.key_slots_[0]).ToUnifiedFormat(batch.GetRowCount(), keys);
        for (size_t index = 0; index < batch.GetRowCount(); ++index) {
            const uint32_t mark = marks[index] == kNoMatch ? unmatched_row : kTrueRow;
            marks[index] = keys.validity.RowIsValid(keys.sel->get_index(index)) ? mark : null_key_row;
        }
        return batch.GetRowCount();
    };
    // Equal key ids do not suffice: a run of unmatched rows can have both NULL and other keys.
    pipeline_.AddPredicate(write_marks, [&selector = pipeline_.GetSelector(), slots = key_slots_] {
        return selector.AreConstantInRuns(slots);
    });
    return batch.AddStoredColumn(duckdb::LogicalType::BOOLEAN, source_index, EncodeMarkValues);
}

}  // namespace splitplan
