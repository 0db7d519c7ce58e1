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

/// A column's rows in a dictionary.
struct ColumnIds {
    std::shared_ptr<const IdDictionary> dictionary;
    uint64_t first_row = 0;
};

struct InputRows {
    SharedRows rows;
    std::vector<UploadColumn> columns;
};

struct EncodedInput {
    SharedUpload upload;
    std::map<size_t, ColumnIds> ids;  ///< By column index.

    [[nodiscard]] uint64_t GetByteCount() const;
};

using SharedInput = std::shared_ptr<const EncodedInput>;

/// Replaces the opaque columns of `inputs` with ids and compresses the result on all threads. `inputs` must have every
/// column of their id spaces. Equal sequences of chunks give equal digests.
std::vector<SharedInput> EncodeInputs(duckdb::ClientContext& context, const std::vector<InputRows>& inputs);

/// Encodes `rows` as they are.
SharedUpload EncodeRows(duckdb::ClientContext& context, const duckdb::ColumnDataCollection& rows);

/// Returns the rows of `upload` as the cluster would read them.
SharedRows DecodeUpload(duckdb::ClientContext& context, const EncodedUpload& upload,
                        const duckdb::vector<duckdb::LogicalType>& types);

}  // namespace splitplan
