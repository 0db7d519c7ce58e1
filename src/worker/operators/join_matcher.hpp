// Computes the pairs of rows of a join by the lookups of a LookupPlan, one batch of probe rows at a time.
#pragma once

#include <deque>

#include "scan/input_relation.hpp"
#include "worker/operators/join_lookups.hpp"

namespace splitplan {

/// The probe indexes ascend. A probe row without a match has the build side's row count as its build row.
struct RowPairs {
    VectorArray<uint32_t> probe_indexes;
    VectorArray<uint32_t> build_rows;
    size_t count = 0;
};

/// Evaluates the expressions of a LookupPlan that read the probe side, for one batch of probe rows.
class ProbeBatch {
public:
    virtual ~ProbeBatch() = default;

    /// Writes the id in `index` of each row's key, or kNoMatch.
    virtual void LookUpKeys(size_t lookup_index, const KeyIndex& index, uint32_t* key_ids) = 0;
    virtual duckdb::Vector& EvaluateBound(size_t lookup_index, size_t bound_index) = 0;
    /// Writes the ascending indexes of the `pairs` that satisfy the lookup's residual. Returns their count.
    virtual size_t SelectPairs(size_t lookup_index, const RowPairs& pairs, uint32_t* indexes) = 0;
};

/// The columns of a join's build side.
struct BuildSide {
    const InputRelation* input = nullptr;
    duckdb::column_binding_map_t<uint32_t> column_indexes;

    /// Returns the column of `input` if `expression` is a column reference.
    [[nodiscard]] std::optional<uint32_t> FindColumn(const duckdb::Expression& expression) const;
};

/// Returns a copy of `expression` that refers to the columns of a chunk instead of bindings.
ExpressionPointer ResolveColumns(const duckdb::Expression& expression,
                                 const duckdb::column_binding_map_t<uint32_t>& column_indexes);

/// Returns true if the indexes of `lookup` are on an expression, so that the build side's relation cannot cache them.
bool HasComputedOperand(const JoinLookup& lookup);

/// Not thread-safe.
class JoinMatcher {
public:
    /// Builds the indexes that the build side lacks. Its relation must outlive the matcher.
    JoinMatcher(duckdb::ClientContext& context, const LookupPlan& plan, const BuildSide& build_side,
                const BuildScheduler& scheduler);

    /// Returns nullptr if the lookup has no keys.
    [[nodiscard]] const KeyIndex* GetKeyIndex(size_t lookup_index) const { return lookups_[lookup_index].key_index; }

    /// This is the only call that uses LookUpKeys and EvaluateBound.
    void StartBatch(ProbeBatch& batch, size_t row_count);
    /// Returns the next pairs, or nullptr at the end of the batch. It omits the unmatched build rows of an outer join.
    const RowPairs* FindPairs(ProbeBatch& batch);

private:
    struct Lookup {
        std::unique_ptr<InputRelation> computed_operands;
        const KeyIndex* key_index = nullptr;
        const RangeIndex* range_index = nullptr;
        size_t bound_count = 0;
        bool has_residual = false;
        VectorArray<RangeIndex::Cursor> cursors;
        std::vector<uint32_t> open_indexes;  ///< The probe rows that can have further matches.
    };

    /// Reads an equal share of a vector from each open cursor, so that a row's first match ends its search early.
    void ReadCandidates(Lookup& lookup);
    /// Lists the rows whose result is known only after all lookups.
    void ListRemainingRows();

    duckdb::JoinType join_type_;
    bool needs_one_match_;
    uint32_t null_row_;
    std::function<void()> yield_cpu_;
    std::deque<Lookup> lookups_;
    size_t lookup_index_ = 0;
    size_t row_count_ = 0;  ///< 0 after the last pairs of a batch.
    VectorArray<uint32_t> first_matches_{};
    RowPairs pairs_{};
};

}  // namespace splitplan
