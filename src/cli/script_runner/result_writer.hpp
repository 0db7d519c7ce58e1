// Writes the result of a query to standard output as CSV or JSON.
#pragma once

#include <duckdb/main/query_result.hpp>

namespace splitplan {

enum class ResultFormat : uint8_t { kCsv, kJson };

/// CSV has a header and leaves NULL empty, and an empty result has no line. JSON is one array with an object for each
/// row. The result of EXPLAIN is its text. Throws if a value has no text or a write fails.
void WriteQueryResult(duckdb::ClientContext& context, duckdb::QueryResult& result, ResultFormat format);

}  // namespace splitplan
