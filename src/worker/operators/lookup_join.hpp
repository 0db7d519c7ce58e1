// Equi-joins of a scan's rows with a KeyIndex that all tasks share, so that no task builds a hash table.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Looks up the key of each row of a pipeline's batch.
class JoinProbe {
public:
    /// `key_slots` correspond to the key columns of `index`.
    JoinProbe(ScanPipeline& pipeline, const KeyIndex& index, std::vector<Slot> key_slots)
        : pipeline_(pipeline), index_(index), key_slots_(std::move(key_slots)) {}

    /// Appends an inner or left outer join. Returns the batch source that holds the matching entries.
    size_t AddMatchingJoin(bool keeps_unmatched_rows) const;
    /// Appends a semi join or an anti join.
    void AddFilteringJoin(bool keeps_unmatched_rows) const;
    /// Appends a mark join on one key. Returns the column that holds the value of `key IN (keys of the index)`.
    Slot AddMarkJoin() const;

    /// Writes each row's key ordinal, or kNoMatch.
    void LookUpKeys(uint32_t* ordinals) const;

private:
    /// The ordinals of a dictionary's entries, each looked up on first use.
    struct DictionaryOrdinals {
        std::shared_ptr<const EncodedColumn> column;
        std::vector<uint32_t> ordinals;
    };

    /// Returns false unless the key is one column whose dictionary is smaller than its rows.
    bool TryLookUpCodes(uint32_t* ordinals) const;

    ScanPipeline& pipeline_;
    const KeyIndex& index_;
    std::vector<Slot> key_slots_;
    std::shared_ptr<DictionaryOrdinals> dictionary_ = std::make_shared<DictionaryOrdinals>();
};

}  // namespace splitplan
