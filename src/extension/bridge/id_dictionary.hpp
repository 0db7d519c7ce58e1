// The mapping between the values of a local column and the opaque ids that are uploaded instead.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <duckdb/common/types/column/column_data_collection.hpp>

#include <vector>

#include "planner/placement/remote_fragment.hpp"

namespace splitplan {

struct ColumnRows {
    const duckdb::ColumnDataCollection* rows;
    size_t column_index;
};

/// Ids are consecutive from 0, in order of first occurrence or of value. Identical values share an id, except nested
/// ones without binary equality. Immutable after construction.
class IdDictionary {
public:
    /// `column` describes any one of `columns`. The dictionary's rows are its id space's constants, then `columns`.
    IdDictionary(const std::vector<ColumnRows>& columns, const UploadColumn& column);

    /// Requires that the value of `row` is not NULL.
    [[nodiscard]] int32_t GetId(uint64_t row) const { return row_ids_[row]; }

    /// Writes the ids of `row_count` rows from `first_row` to the flat vector `ids`.
    void ReadIds(uint64_t first_row, uint64_t row_count, duckdb::Vector& ids) const;
    /// Writes the values of the flat vector `ids` to `values`. Throws INVALID_BATCH for an unknown id.
    void DecodeIds(duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) const;

    [[nodiscard]] uint64_t GetByteCount() const { return value_bytes_ + (row_ids_.size() * sizeof(int32_t)); }

private:
    static constexpr int32_t kNullId = -1;
    using IdsByValue = absl::flat_hash_map<std::string, int32_t>;

    [[nodiscard]] uint64_t GetIdCount() const { return duckdb::ListVector::GetListSize(values_) - 1; }
    void AppendRows(duckdb::Vector& column, uint64_t row_count, IdsByValue& ids_by_value);
    void SortIds();

    /// A list vector, used for its growable child: NULL, then the value of each id.
    duckdb::Vector values_;
    std::vector<int32_t> row_ids_;
    uint64_t value_bytes_ = 0;  ///< An estimate of the size of `values_`.
};

}  // namespace splitplan
