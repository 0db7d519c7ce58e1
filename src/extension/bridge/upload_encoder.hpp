// Compresses materialized rows into the batches of an upload, on all threads.
#pragma once

#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/main/client_context.hpp>

#include "extension/bridge/id_dictionary.hpp"
#include "extension/client/remote_query.hpp"

namespace splitplan {

/// By column index.
using IdDictionaries = std::map<size_t, std::shared_ptr<const IdDictionary>>;

/// Replaces the numbers in the columns of `dictionaries` with ids. Sorts nearby rows by the integer `sort_column` if
/// that makes the first rows smaller. Equal sequences of chunks give equal digests.
SharedUpload EncodeUpload(duckdb::ClientContext& context, const RowBuffer& rows, const IdDictionaries& dictionaries,
                          std::optional<size_t> sort_column);

SharedUpload EncodeUpload(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows);

}  // namespace splitplan
