// The mapping between the values of a local column and the opaque ids that are uploaded instead.
#pragma once

#include "extension/bridge/row_buffer.hpp"
#include "extension/bridge/value_numbering.hpp"

namespace splitplan {

struct ColumnRows {
    const RowBuffer* rows;
    size_t column_index;
};

/// Ids are consecutive from 0, in order of first occurrence or of value, so they do not depend on thread scheduling.
/// Thread-safe.
class IdDictionary {
public:
    /// `columns` are all columns of an id space, and hold the numbers that `numbering` assigned.
    IdDictionary(const ValueNumbering& numbering, const std::vector<ColumnRows>& columns);
    /// Restores the result of ExportDictionary, which does not support ConvertNumbers.
    explicit IdDictionary(const proto::StoredDictionary& stored);

    [[nodiscard]] proto::StoredDictionary ExportDictionary() const;
    [[nodiscard]] uint64_t GetIdCount() const { return numbers_by_id_.size(); }
    [[nodiscard]] int32_t GetConstantId(size_t constant_index) const { return constant_ids_[constant_index]; }
    /// Writes the ids of the flat vector `numbers` to the flat vector `ids`.
    void ConvertNumbers(duckdb::Vector& numbers, uint64_t row_count, duckdb::Vector& ids) const;
    /// Writes the values of the flat vector `ids` to `values`. Throws INVALID_BATCH for an unknown id.
    void DecodeIds(duckdb::Vector& ids, uint64_t row_count, duckdb::Vector& values) const;

    [[nodiscard]] uint64_t GetByteCount() const {
        return values_->GetByteCount() + (2 * GetIdCount() * sizeof(int32_t));
    }

private:
    void AssignNextId(int32_t number);
    void AssignNextIds(duckdb::Vector& numbers, uint64_t row_count);

    std::shared_ptr<ValueStore> values_;
    std::vector<int32_t> constant_ids_;
    std::vector<int32_t> ids_by_number_;
    std::vector<int32_t> numbers_by_id_;
};

}  // namespace splitplan
