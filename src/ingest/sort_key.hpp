// The order of the rows in a sorted run.
#pragma once

#include <set>

#include "ingest/ingest_session.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// The cluster columns, then the other columns of the partition expression. Empty without a cluster key. Thread-safe.
class RunSortKey {
public:
    RunSortKey(IngestSession& session, const proto::TableSchema& table);
    /// `partition_column_indexes` are the columns that the table's partition_by reads.
    RunSortKey(const proto::TableSchema& table, const std::set<size_t>& partition_column_indexes);

    [[nodiscard]] const std::vector<size_t>& GetColumnIndexes() const { return column_indexes_; }

    /// Returns a flat BLOB vector whose values compare by their bytes as `rows` sort. RunMembership stores them, so the
    /// encoding, which is that of create_sort_key in DuckDB 1.4, is part of the storage format.
    [[nodiscard]] duckdb::Vector EncodeKeys(duckdb::DataChunk& rows) const;

private:
    std::vector<size_t> column_indexes_;
};

/// DuckDB restores a column that is itself a sort key from that key, which lacks the sign of zero and of NaN.
bool NeedsSeparateSortKey(const duckdb::LogicalType& type);

/// Returns the item of ORDER BY for the output column at `position`, which counts from 1.
std::string FormatSortKey(const duckdb::LogicalType& type, size_t position);

}  // namespace splitplan
