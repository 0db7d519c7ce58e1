// Computes an expression once if a row group's statistics prove that all its rows have the same value.
#pragma once

#include "worker/operators/row_group_cursor.hpp"
#include "worker/operators/scan_batch.hpp"

namespace splitplan {

/// Covers the functions of one scanned TIMESTAMP that are constant within a bucket, such as its date. Their column is
/// then not loaded, and they are constant in runs as join keys, filters and groups. Not thread-safe.
class RowGroupConstants {
public:
    RowGroupConstants(duckdb::ClientContext& context, ScanBatch& batch, RowGroupCursor& cursor)
        : context_(context), batch_(batch), cursor_(cursor) {}

    /// Registers `slot` if it is such a function. Call it before the iteration.
    void AddColumn(Slot slot);
    /// Sets or clears the constant of each registered column in the batch.
    void StartRowGroup();
    /// Returns true if `slot` depends on the row group only through constants that the next row group has too.
    /// Requires a next row group.
    [[nodiscard]] bool IsUnchangedInNextRowGroup(Slot slot) const;

private:
    struct Constant {
        Slot timestamp_slot = 0;
        int64_t bucket_microseconds = 0;
        int64_t timestamp = 0;               ///< In the bucket of the last row group for which it was constant.
        std::optional<duckdb::Value> value;  ///< At `timestamp`. Computed on first use, because that can fail.

        [[nodiscard]] bool SharesBucket(std::optional<ColumnBounds> bounds) const;
    };

    const duckdb::Value& GetValue(Slot slot);

    duckdb::ClientContext& context_;
    ScanBatch& batch_;
    RowGroupCursor& cursor_;
    std::map<Slot, Constant> constants_;
    bool has_counted_use_ = false;
};

}  // namespace splitplan
