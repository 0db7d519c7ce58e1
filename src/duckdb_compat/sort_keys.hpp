// Keeps DuckDB 1.4.3's sorts from applying a collation a second time, and from changing the values that they sort by.
#pragma once

#include "plan/pass_context.hpp"

namespace splitplan {

/// Returns true if a sort by a bare column of `type` can change its values. DuckDB decodes such a column from the sort
/// key, which holds a string's collation key, a normalized INTERVAL or TIMETZ, and 0.0 in place of -0.0.
bool IsChangedBySort(duckdb::ClientContext& context, const duckdb::LogicalType& type);

/// If `key` is a string that a collation can apply to, gives it the binary collation in a form that survives
/// serialization. Each binding of create_sort_key, arg_min or arg_max would otherwise collate it again.
void PinBinaryCollation(duckdb::ClientContext& context, ExpressionPointer& key);

/// Applies PinBinaryCollation to the keys of those functions, which the binder has already collated. Also keeps the
/// collation of a list that a function sorts.
void PinCollatedKeys(const PassContext& context, OperatorPointer& plan);

/// Makes each sort, window and ordered aggregate compare its string keys by their bytes, because the binder has applied
/// the requested collations, and keep the key columns for which IsChangedBySort holds in its payload. Also pads
/// the string keys of the joins that sort.
void PreserveSortedValues(const PassContext& context, OperatorPointer& plan);

}  // namespace splitplan
