// A key index is a view whose rows are the hash of a key and its *locators*: the columns by which segments are pruned.
// See docs/key-indexes.md.
#pragma once

#include "proto/manifest.pb.h"
#include "pruning/value_set.hpp"

namespace splitplan::views {

/// The alias of the first column, which tells the query of a key index from that of a projection.
inline constexpr std::string_view kKeyHashName = "__key_hash";

/// A scan with more keys does not use an index.
inline constexpr size_t kMaxLookupKeyCount = 16'384;

/// Needs no definition. It is also true for a projection whose first column has the name kKeyHashName.
inline bool IsKeyIndex(const proto::ViewState& view) { return view.schema().columns(0).name() == kKeyHashName; }

/// Returns true for VARCHAR and the integer types whose values are all BIGINTs.
bool IsIndexableType(const duckdb::LogicalType& type);

/// Returns the SQL for the hash of a column. Indexes store it, so it is part of the storage format.
std::string FormatKeyHash(const std::string& column_name, const duckdb::LogicalType& type);
/// Returns the value of that SQL for a finite `key`.
int64_t HashKey(const pruning::Point& key);

/// Returns the query of the index of a column. Throws INVALID_ARGUMENT or UNSUPPORTED.
std::string MakeKeyIndexQuery(const proto::TableSchema& table, const std::string& column_name);

/// Returns the only values that pass the filter `range`, or nothing if they are many.
std::vector<pruning::Point> ListRangeKeys(const proto::ColumnRange& range);

}  // namespace splitplan::views
