// Table functions whose few rows are computed at once.
#pragma once

#include <duckdb/function/table_function.hpp>

#include <functional>
#include <string>
#include <vector>

namespace splitplan {

using ValueRow = duckdb::vector<duckdb::Value>;
using RowProducer = std::function<std::vector<ValueRow>(duckdb::ClientContext& context, const ValueRow& arguments)>;

/// Returns a function that calls `produce_rows` once per execution. The values are cast to the types of `columns`.
duckdb::TableFunction MakeRowFunction(const std::string& name,
                                      const duckdb::vector<duckdb::LogicalType>& argument_types,
                                      duckdb::child_list_t<duckdb::LogicalType> columns, RowProducer produce_rows);

/// Returns NULL for an empty `text`.
inline duckdb::Value MakeOptionalText(const std::string& text) {
    return text.empty() ? duckdb::Value(duckdb::LogicalType::VARCHAR) : duckdb::Value(text);
}

}  // namespace splitplan
