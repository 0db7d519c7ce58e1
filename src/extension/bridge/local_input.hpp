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
    SharedUpload upload;
    std::map<size_t, IdDictionary> dictionaries;  ///< By column index.

    [[nodiscard]] uint64_t GetByteCount() const;
};

using SharedInput = std::shared_ptr<const EncodedInput>;

/// Replaces the opaque `columns` of `rows` with ids and compresses the result on all threads. Equal sequences of chunks
/// give equal digests.
EncodedInput EncodeInput(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows,
                         const std::vector<UploadColumn>& columns);

/// Encodes `rows` as they are.
SharedUpload EncodeRows(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows);

/// Returns the rows of `upload` as the cluster would read them.
SharedRows DecodeUpload(duckdb::ClientContext& context, const EncodedUpload& upload,
                        const duckdb::vector<duckdb::LogicalType>& types);

}  // namespace splitplan
