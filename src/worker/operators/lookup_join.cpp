#include "worker/operators/lookup_join.hpp"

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
    const auto source = [&](const VectorConsumer& consume) { consume(values, kNullRow); };
    return std::make_shared<EncodedColumn>(values.GetType(), EncodeColumn(values.GetType(), kNullRow, source));
}

/// A join with duplicate keys, in which one batch of the child can yield any number of batches.
class ExpandingJoin final : public ScanStep {
public:
    ExpandingJoin(ScanPipeline& pipeline, JoinProbe probe, const KeyIndex& index, bool keeps_unmatched_rows)
        : child_(pipeline.PrepareLastStep()),
          pipeline_(pipeline),
          probe_(std::move(probe)),
          index_(index),
          keeps_unmatched_rows_(keeps_unmatched_rows),
          child_rows_(pipeline.GetBatch().GetSourceCount() - 1) {}

    bool ReadBatch() override {
        ScanBatch& batch = pipeline_.GetBatch();
        VectorArray<uint32_t> child_indexes;
        size_t row_count = 0;
        while (row_count == 0) {
            if (next_entry_ == end_entry_ && next_child_index_ == child_row_count_ && !ReadChildBatch()) {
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
        probe_.LookUpKeys(ordinals_.data());
        next_child_index_ = 0;
        child_row_count_ = batch.GetRowCount();
        for (size_t source_index = 0; source_index < child_rows_.size(); ++source_index) {
            std::copy_n(batch.GetRows(source_index), child_row_count_, child_rows_[source_index].data());
        }
        return true;
    }

    size_t EnumerateMatches(uint32_t* child_indexes, uint32_t* entries) {
        size_t row_count = 0;
        while (row_count < kVectorSize) {
            if (next_entry_ < end_entry_) {
                child_indexes[row_count] = next_child_index_ - 1;
                entries[row_count++] = next_entry_++;
            } else if (next_child_index_ == child_row_count_) {
                break;
            } else if (const uint32_t ordinal = ordinals_[next_child_index_++]; ordinal != kNoMatch) {
                next_entry_ = index_.GetFirstEntry(ordinal);
                end_entry_ = index_.GetFirstEntry(ordinal + 1);
            } else if (keeps_unmatched_rows_) {
                next_entry_ = index_.GetEntryRows().size();
                end_entry_ = next_entry_ + 1;
            }
        }
        return row_count;
    }

    ScanStep& child_;
    ScanPipeline& pipeline_;
    JoinProbe probe_;
    const KeyIndex& index_;
    bool keeps_unmatched_rows_;
    std::vector<VectorArray<uint32_t>> child_rows_;  ///< By source. The join's own source follows them.
    VectorArray<uint32_t> ordinals_{};
    size_t child_row_count_ = 0;
    size_t next_child_index_ = 0;
    size_t next_entry_ = 0;  ///< With `end_entry_`, the remaining matches of the row before `next_child_index_`.
    size_t end_entry_ = 0;
};

}  // namespace

void JoinProbe::LookUpKeys(uint32_t* ordinals) const {
    ScanBatch& batch = pipeline_.GetBatch();
    if (const uint32_t* known_ordinals = pipeline_.GetSelector().FindKeyOrdinals(key_slots_[0], index_)) {
        std::copy_n(known_ordinals, batch.GetRowCount(), ordinals);
    } else if (index_.HasIntegerKeys()) {
        IntegerColumns keys;
        for (const Slot slot : key_slots_) {
            keys.push_back(&batch.GetIntegers(slot));
        }
        index_.LookUpIntegers(keys, batch.GetRowCount(), ordinals);
    } else if (!TryLookUpCodes(ordinals)) {
        duckdb::DataChunk keys;
        for (const Slot slot : key_slots_) {
            keys.data.emplace_back(batch.GetVector(slot));
        }
        keys.SetCardinality(batch.GetRowCount());
        index_.LookUpVectors(keys, ordinals);
    }
}

bool JoinProbe::TryLookUpCodes(uint32_t* ordinals) const {
    constexpr uint32_t kUnknownOrdinal = kNoMatch - 1;
    ScanBatch& batch = pipeline_.GetBatch();
    const Slot slot = key_slots_[0];
    if (key_slots_.size() > 1 || batch.GetExpression(slot) != nullptr || batch.GetType(slot).IsFloating()) {
        return false;
    }
    const EncodedColumn& column = batch.GetStorage(slot);
    if (column.GetEncoding() != ColumnEncoding::kDictionary || column.GetFrame().null_code > column.GetRowCount() / 2) {
        return false;
    }
    std::vector<uint32_t>& code_ordinals = dictionary_->ordinals;
    if (dictionary_->column.get() != &column) {
        dictionary_->column = column.shared_from_this();
        code_ordinals.assign(column.GetFrame().null_code, kUnknownOrdinal);
        code_ordinals.push_back(kNoMatch);
    }
    const std::span codes(ordinals, batch.GetRowCount());
    UnpackCodes(column.GetCodes(), batch.GetSelection(slot), codes.data());
    VectorArray<uint32_t> new_codes;
    size_t new_code_count = 0;
    for (const uint32_t code : codes) {
        if (code_ordinals[code] == kUnknownOrdinal) {
            code_ordinals[code] = kNoMatch;
            new_codes[new_code_count++] = code;
        }
    }
    index_.LookUpEntries(column, {new_codes.data(), new_code_count}, code_ordinals);
    std::ranges::transform(codes, ordinals, [&](uint32_t code) { return code_ordinals[code]; });
    return true;
}

size_t JoinProbe::AddMatchingJoin(bool keeps_unmatched_rows) const {
    ScanBatch& batch = pipeline_.GetBatch();
    const size_t source_index = batch.AddSource(/*has_null_row=*/keeps_unmatched_rows);
    if (!index_.IsUnique()) {
        pipeline_.AddStep(std::make_unique<ExpandingJoin>(pipeline_, *this, index_, keeps_unmatched_rows));
        return source_index;
    }
    const auto null_row = static_cast<uint32_t>(index_.GetEntryRows().size());
    pipeline_.AddPredicate([probe = *this, &batch, source_index, keeps_unmatched_rows, null_row](uint32_t* indexes) {
        const std::span entries(batch.GetRows(source_index), batch.GetRowCount());
        probe.LookUpKeys(entries.data());
        if (!keeps_unmatched_rows) {
            return SelectMatches(entries, indexes);
        }
        for (uint32_t& entry : entries) {
            entry = std::min(entry, uint32_t{null_row});
        }
        return entries.size();
    });
    return source_index;
}

void JoinProbe::AddFilteringJoin(bool keeps_unmatched_rows) const {
    pipeline_.AddPredicate([probe = *this, &batch = pipeline_.GetBatch(), keeps_unmatched_rows](uint32_t* indexes) {
        VectorArray<uint32_t> buffer;
        const std::span ordinals(buffer.data(), batch.GetRowCount());
        probe.LookUpKeys(ordinals.data());
        return keeps_unmatched_rows ? SelectValuesInRange(ordinals, kNoMatch, kNoMatch, indexes)
                                    : SelectMatches(ordinals, indexes);
    });
}

Slot JoinProbe::AddMarkJoin() const {
    ScanBatch& batch = pipeline_.GetBatch();
    const size_t source_index = batch.AddSource(/*has_null_row=*/true);
    const uint32_t unmatched_row = index_.HasNullKeys() ? kNullRow : kFalseRow;
    const uint32_t null_key_row = index_.GetEntryRows().empty() ? unmatched_row : kNullRow;
    pipeline_.AddPredicate([probe = *this, &batch, source_index, unmatched_row, null_key_row](uint32_t* /*indexes*/) {
        uint32_t* marks = batch.GetRows(source_index);
        probe.LookUpKeys(marks);
        duckdb::UnifiedVectorFormat keys;
        batch.GetVector(probe.key_slots_[0]).ToUnifiedFormat(batch.GetRowCount(), keys);
        for (size_t index = 0; index < batch.GetRowCount(); ++index) {
            const uint32_t mark = marks[index] == kNoMatch ? unmatched_row : kTrueRow;
            marks[index] = keys.validity.RowIsValid(keys.sel->get_index(index)) ? mark : null_key_row;
        }
        return batch.GetRowCount();
    });
    return batch.AddStoredColumn(duckdb::LogicalType::BOOLEAN, source_index, EncodeMarkValues);
}

}  // namespace splitplan
