// A materialized local relation and its encoding for upload.
#pragma once

#include "extension/bridge/upload_encoder.hpp"

namespace splitplan {

using SharedRows = std::shared_ptr<duckdb::ColumnDataCollection>;
using ValueNumberings = std::map<const IdSpace*, std::shared_ptr<ValueNumbering>>;

struct InputRows {
    std::shared_ptr<const RowBuffer> rows;
    std::vector<UploadColumn> columns;
    std::optional<size_t> sort_column;  ///< See EncodeUpload.
    ValueNumberings numberings;         ///< Of the id spaces that no other input has.
};

struct EncodedInput {
    SharedUpload upload;
    IdDictionaries dictionaries;

    [[nodiscard]] uint64_t GetByteCount() const;
};

using SharedInput = std::shared_ptr<const EncodedInput>;

/// Inputs that share id spaces, or one input that shares none. Ids are comparable only within one such object.
struct InputGroup {
    std::vector<SharedInput> inputs;

    [[nodiscard]] uint64_t GetByteCount() const;
};

bool SharesIds(const UploadColumn& column);
duckdb::vector<duckdb::LogicalType> ListRemoteTypes(const std::vector<UploadColumn>& columns);
/// Returns `columns`, changed so that a ChunkNumberer keeps the values of those that share ids with other inputs.
std::vector<UploadColumn> ExcludeSharedIds(std::vector<UploadColumn> columns);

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

/// Encodes `inputs`, which hold every column of their id spaces, as the output of ChunkNumberers for ExcludeSharedIds.
InputGroup EncodeInputs(duckdb::ClientContext& context, std::vector<InputRows> inputs);

}  // namespace splitplan
