// A materialized local relation and its encoding for upload.
#pragma once

#include "extension/bridge/upload_encoder.hpp"

namespace splitplan {

using SharedRows = std::shared_ptr<duckdb::ColumnDataCollection>;
using ValueNumberings = std::map<const IdSpace*, ValueNumbering>;

struct InputRows {
    std::shared_ptr<const RowBuffer> rows;
    std::vector<UploadColumn> columns;
    std::optional<size_t> sort_column;  ///< See EncodeUpload.
};

struct EncodedInput {
    SharedUpload upload;
    IdDictionaries dictionaries;

    [[nodiscard]] uint64_t GetByteCount() const;
};

using SharedInput = std::shared_ptr<const EncodedInput>;

duckdb::vector<duckdb::LogicalType> ListRemoteTypes(const std::vector<UploadColumn>& columns);

/// Replaces the values of opaque columns with their numbers. Not thread-safe, but several can share `numberings`.
class ChunkNumberer {
public:
    /// Adds the id spaces of `columns` to `numberings`. Both must outlive this object.
    ChunkNumberer(const std::vector<UploadColumn>& columns, ValueNumberings& numberings);

    /// The result is valid until the next call or a change of `chunk`.
    duckdb::DataChunk& NumberChunk(duckdb::DataChunk& chunk);

private:
    const std::vector<UploadColumn>& columns_;
    std::map<size_t, std::pair<ValueNumbering*, ValueNumbering::ThreadCache>> numberings_;  ///< By column index.
    duckdb::DataChunk numbered_chunk_;
};

/// Encodes `inputs`, which hold the output of ChunkNumberers and every column of their id spaces.
std::vector<SharedInput> EncodeNumberedInputs(duckdb::ClientContext& context, const std::vector<InputRows>& inputs,
                                              ValueNumberings numberings);

/// Like EncodeNumberedInputs, for inputs that still hold their values.
std::vector<SharedInput> EncodeInputs(duckdb::ClientContext& context, std::vector<InputRows> inputs);

}  // namespace splitplan
