// A materialized local relation and its encoding for upload.
#pragma once

#include <duckdb/main/client_context.hpp>

#include <map>
#include <memory>

#include "extension/bridge/id_dictionary.hpp"
#include "extension/client/remote_query.hpp"
#include "planner/placement/remote_fragment.hpp"

namespace splitplan {

using SharedRows = std::shared_ptr<duckdb::ColumnDataCollection>;

struct EncodedInput {
    EncodedUpload upload;
    std::map<size_t, IdDictionary> dictionaries;  ///< By column index.
};

/// Replaces the opaque `columns` of `rows` with ids and compresses the result on all threads. Equal sequences of chunks
/// give equal digests.
EncodedInput EncodeInput(duckdb::ClientContext& context, uint32_t input_id, const duckdb::ColumnDataCollection& rows,
                         const std::vector<UploadColumn>& columns);

}  // namespace splitplan
