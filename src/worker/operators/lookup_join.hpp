// Equi-joins of a scan's rows with a KeyIndex that all tasks share, so that no task builds a hash table.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Looks up the key of each row of a pipeline's batch.
class JoinProbe {
public:
    /// `key_slots` correspond to the key columns of `index`.
    JoinProbe(ScanPipeline& pipeline, const KeyIndex& index, std::vector<Slot> key_slots);

    /// States that `outcome` belongs to a filter of the scan on the same keys, so that the join need not remove rows.
    void SetKeyFilter(const FilterOutcome* outcome) { filter_outcome_ = outcome; }
    /// States that `index` is that of `key_column` of `input`. AddMatchingJoin then adds a DimensionLookup if it can.
    void SetDimension(const InputRelation& input, uint32_t key_column) {
        dimension_ = &input;
        dimension_key_column_ = key_column;
    }

    /// Appends an inner or left outer join. Returns the batch source that holds the matching input rows.
    /// `key_rows` is nullptr if the index is unique.
    size_t AddMatchingJoin(const KeyRows* key_rows, bool keeps_unmatched_rows) const;
    /// Appends a semi join or an anti join.
    void AddFilteringJoin(bool keeps_unmatched_rows) const;
    /// Appends a mark join on one key. Returns the column that holds the value of `key IN (keys of the index)`.
    /// Without `is_null_unknown`, a NULL key yields false, and the index must have none.
    Slot AddMarkJoin(bool is_null_unknown) const;

    /// Writes each row's key id, or kNoMatch.
    void LookUpKeys(uint32_t* key_ids) const;

private:
    /// The key ids of a dictionary's entries, each looked up on first use.
    struct DictionaryKeyIds {
        std::shared_ptr<const EncodedColumn> column;
        std::vector<uint32_t> key_ids;
    };

    /// Returns false unless the key is one column whose dictionary is smaller than its rows.
    bool TryLookUpCodes(uint32_t* key_ids) const;

    /// Returns true if the scan's filter has removed all rows of the row group that have no match.
    [[nodiscard]] bool AreAllRowsMatched() const;
    /// `predicate` must depend only on the key ids. `keeps_all_rows`, if set, tells whether it passes every row of the
    /// row group, and later steps can do without its results for each row.
    void AddProbeStep(ScanPipeline::RowPredicate predicate, std::function<bool()> keeps_all_rows = {}) const;

    ScanPipeline& pipeline_;
    const KeyIndex& index_;
    std::vector<Slot> key_slots_;
    const FilterOutcome* filter_outcome_ = nullptr;
    const InputRelation* dimension_ = nullptr;
    uint32_t dimension_key_column_ = 0;
    std::vector<std::shared_ptr<const JoinProbe>> digit_probes_;  ///< By key column; null without a digit index.
    std::shared_ptr<DictionaryKeyIds> dictionary_ = std::make_shared<DictionaryKeyIds>();
};

}  // namespace splitplan
