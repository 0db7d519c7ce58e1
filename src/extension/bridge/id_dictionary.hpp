// The mapping between the values of a local column and the opaque ids that are uploaded instead.
#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>

#include <vector>

namespace splitplan {

/// Ids are dense from 0, in order of first occurrence or of value. Identical values share an id, except those of nested
/// types. Immutable after construction.
class IdDictionary {
public:
    IdDictionary(const duckdb::ColumnDataCollection& rows, size_t column_index, bool is_ranked);

    /// Writes the ids of `row_count` rows from `first_row` to the flat vector `ids`.
    void ReadIds(uint64_t first_row, uint64_t row_count, duckdb::Vector& ids) const;
    /// Writes the values of the flat vector `ids` to `values`. Throws INVALID_BATCH for an unknown id.
    void DecodeIds(duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) const;

private:
    static constexpr int32_t kNullId = -1;

    [[nodiscard]] uint64_t GetIdCount() const { return duckdb::ListVector::GetListSize(values_) - 1; }
    void AssignIds(const duckdb::ColumnDataCollection& rows, size_t column_index);
    void SortIds();

    /// A list vector, used for its growable child: NULL, then the value of each id.
    duckdb::Vector values_;
    std::vector<int32_t> row_ids_;
};

}  // namespace splitplan
