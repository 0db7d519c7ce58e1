// The mapping between the values of a local column and the opaque ids that are uploaded instead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <duckdb/common/types/column/column_data_collection.hpp>

#include <vector>

#include "planner/placement/remote_fragment.hpp"

namespace splitplan {

/// Ids are consecutive, in order of first occurrence or of value. Id 0 is that of the column's default value if it has
/// one, otherwise the lowest. Identical values share an id, except those of nested types. Immutable after construction.
class IdDictionary {
public:
    IdDictionary(const duckdb::ColumnDataCollection& rows, size_t column_index, const UploadColumn& column);

    /// Writes the ids of `row_count` rows from `first_row` to the flat vector `ids`.
    void ReadIds(uint64_t first_row, uint64_t row_count, duckdb::Vector& ids) const;
    /// Writes the values of the flat vector `ids` to `values`. Throws INVALID_BATCH for an unknown id.
    void DecodeIds(duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) const;

    [[nodiscard]] uint64_t GetByteCount() const { return value_bytes_ + (row_indexes_.size() * sizeof(int32_t)); }

private:
    static constexpr int32_t kNullIndex = -1;
    using IndexesByValue = absl::flat_hash_map<std::string, int32_t>;

    [[nodiscard]] uint64_t GetIdCount() const { return duckdb::ListVector::GetListSize(values_) - 1; }
    void AppendRows(duckdb::Vector& column, uint64_t row_count, IndexesByValue& indexes_by_value);
    void SortIds();

    /// A list vector, used for its growable child: NULL, then the value of each id.
    duckdb::Vector values_;
    /// For each row, the index of its value among the non-NULL values.
    std::vector<int32_t> row_indexes_;
    int32_t lowest_id_ = 0;
    uint64_t value_bytes_ = 0;  ///< An estimate of the size of `values_`.
};

}  // namespace splitplan
