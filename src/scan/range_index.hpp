// Finds the rows of an input that have a key and satisfy up to two inequalities, in logarithmic time per row found.
#pragma once

#include <duckdb/common/enums/expression_type.hpp>

#include "scan/key_index.hpp"

namespace splitplan {

/// The condition `probe value <comparison> column`, where the comparison is <, <=, > or >=.
struct RangeBound {
    uint32_t column_index = 0;
    duckdb::ExpressionType comparison = duckdb::ExpressionType::INVALID;

    auto operator<=>(const RangeBound&) const = default;
};

/// Values are mapped to integer *codes*, such that a row satisfies a bound if its code is at most the probe's. The rows
/// of a key are sorted by their first code, so a binary search finds the prefix that satisfies the first bound. A
/// Fenwick tree of minima skips the rows of that prefix that fail the second. Immutable. Thread-safe.
class RangeIndex {
public:
    /// The unvisited rows of one probe. If there are any, the one before `end` matches.
    struct Cursor {
        uint32_t begin = 0;
        uint32_t end = 0;
        int64_t second_code = 0;

        [[nodiscard]] bool HasRow() const { return begin < end; }
    };

    RangeIndex(const ColumnList& columns, const std::vector<RangeBound>& bounds, const KeyRows& groups,
               const BuildScheduler& scheduler);

    /// Writes a cursor for each of `key_ids`, which can be kNoMatch. `values` has a vector for each bound.
    void OpenCursors(std::span<const uint32_t> key_ids, std::span<duckdb::Vector* const> values, Cursor* cursors) const;

    /// Returns the next matching row, starting with the nearest by the first bound. Requires `cursor.HasRow()`.
    uint32_t ReadRow(Cursor& cursor) const {
        const uint32_t row = rows_[--cursor.end];
        SkipMismatches(cursor);
        return row;
    }

    [[nodiscard]] uint64_t GetMemoryBytes() const;

private:
    /// Maps the values of one bound to codes.
    struct Coder {
        bool is_reversed = false;
        std::vector<std::string> sort_keys;  ///< The column's distinct values, if they do not map to integers.

        void EncodeValues(duckdb::Vector& values, size_t count, IntegerVector& codes) const;
    };

    struct SecondCode {
        int64_t value = 0;
        int64_t prefix_minimum = 0;  ///< Among the key's rows up to this one.
        int64_t node_minimum = 0;    ///< Among the rows of this row's node in the key's Fenwick tree.
    };

    /// Returns the code of each row. Clears `is_matchable` for the rows that satisfy the bound for no probe.
    std::vector<int64_t> EncodeColumn(const EncodedColumn& column, duckdb::ExpressionType comparison,
                                      std::vector<bool>& is_matchable, const BuildScheduler& scheduler);
    /// Appends the second code of the last row of `rows_`, whose key's rows start at `begin`.
    void AppendSecondCode(int64_t code, size_t begin);

    void SkipMismatches(Cursor& cursor) const {
        while (!second_codes_.empty() && cursor.HasRow()) {
            const SecondCode& code = second_codes_[cursor.end - 1];
            if (code.value <= cursor.second_code) {
                return;
            }
            const uint32_t count = cursor.end - cursor.begin;
            if (code.prefix_minimum > cursor.second_code) {
                cursor.end = cursor.begin;
            } else {
                cursor.end -= code.node_minimum > cursor.second_code ? count & -count : 1;
            }
        }
    }

    std::vector<Coder> coders_;
    HugePageVector<uint32_t> offsets_;  ///< As in KeyRows.
    HugePageVector<uint32_t> rows_;
    HugePageVector<int64_t> first_codes_;      ///< Parallel to `rows_`.
    HugePageVector<SecondCode> second_codes_;  ///< Likewise, or empty.
    uint64_t sort_key_bytes_ = 0;
};

}  // namespace splitplan
