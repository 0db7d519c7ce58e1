// Predicates on one column that are evaluated on its codes.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scan/encoded_column.hpp"
#include "scan/key_index.hpp"
#include "scan/mask_kernels.hpp"
#include "scan/row_group_statistics.hpp"

namespace splitplan {

/// The rows of a row group that pass a filter.
enum class FilterOutcome : uint8_t {
    kNoRows,
    kSomeRows,
    kAllRows,
    kNotApplicable,  ///< The filter is not evaluated for this encoding.
};

/// A filter throws for no value, so filters can run in any order. Not thread-safe.
class ColumnFilter {
public:
    virtual ~ColumnFilter() = default;

    /// Returns kSomeRows unless `bounds` decide the outcome without the column's values.
    [[nodiscard]] virtual FilterOutcome TestBounds(const ColumnBounds& bounds) const {
        return FilterOutcome::kSomeRows;
    }
    /// Translates the predicate to the codes of `column`. The other methods require the outcome kSomeRows.
    virtual FilterOutcome BindColumn(const EncodedColumn& column) = 0;
    /// Writes the indexes into `selection` of the rows that pass. Returns their count.
    virtual size_t SelectRows(const EncodedColumn& column, RowSelection selection, uint32_t* indexes) = 0;
    /// Appends all rows that pass, in ascending order. Returns false, without a change, if SelectRows is cheaper.
    /// Requires a run index.
    virtual bool TryFindRuns(const EncodedColumn& column, std::vector<RowRun>& runs) = 0;
    /// Returns the fingerprints of the values of `column` that can pass, for its secondary index, or none if they are
    /// unknown, more than `max_count` or include NULL. Does not require BindColumn.
    [[nodiscard]] virtual std::vector<uint32_t> ListFingerprints(const EncodedColumn& column, size_t max_count) const {
        return {};
    }
    /// Returns the codes that pass, if they form one range. Requires narrow codes.
    [[nodiscard]] virtual std::optional<CodeRange> FindCodeRange() const { return std::nullopt; }
    [[nodiscard]] virtual const KeyIndex* GetKeyIndex() const { return nullptr; }
};

/// Passes the values from `minimum` to `maximum`. Requires an integer-ordered column.
std::unique_ptr<ColumnFilter> CreateRangeFilter(int64_t minimum, int64_t maximum);

/// Passes at least the values in the ascending `ranges`. Unless `tests_rows`, it only skips whole row groups.
std::unique_ptr<ColumnFilter> CreateRangeSetFilter(std::vector<ValueRange> ranges, bool tests_rows);

/// Passes the keys of `index`, which has one column. The filtered column has the same type, or both are integers.
std::unique_ptr<ColumnFilter> CreateKeyFilter(const KeyIndex& index);

/// Writes kNoMatch for the rows of the one-column chunk that fail, and any other number for those that pass.
using ValuePredicate = std::function<void(duckdb::DataChunk& values, uint32_t* results)>;

/// States that a predicate has the same result for all strings that do not contain `text`.
struct RequiredSubstring {
    std::string text;
    bool passes_other_strings = false;
};

/// Evaluates `predicate` once per dictionary entry and for NULL. Applies only to small dictionaries on which it does
/// not throw. With `substring`, it applies at any size, and evaluates only the entries that one search finds.
std::unique_ptr<ColumnFilter> CreateDictionaryFilter(ValuePredicate predicate,
                                                     std::optional<RequiredSubstring> substring = std::nullopt);

}  // namespace splitplan
