// Runs a remote fragment on materialized local inputs.
#pragma once

#include <optional>

#include "bridge/batch_codec.hpp"
#include "extension/bridge/local_input.hpp"
#include "extension/connection_state.hpp"

namespace splitplan {

/// Encodes the inputs of `fragment`, which are ordered by input_id.
std::vector<EncodedInput> EncodeInputs(duckdb::ClientContext& context, const RemoteFragment& fragment,
                                       const std::vector<SharedRows>& inputs);

/// Streams a fragment's result with its opaque ids decoded. Nothing is sent before the first ReadChunk. Destruction
/// cancels the remote work and adds its statistics to the connection's. Not thread-safe.
class FragmentReader {
public:
    /// `fragment` must outlive the reader.
    FragmentReader(duckdb::ClientContext& context, const RemoteFragment& fragment, std::vector<EncodedInput> inputs);
    FragmentReader(const FragmentReader&) = delete;
    FragmentReader& operator=(const FragmentReader&) = delete;
    ~FragmentReader();

    /// Fills the empty `chunk`. Returns false at the end of the result.
    bool ReadChunk(duckdb::DataChunk& chunk);

private:
    std::optional<std::string> ReadBatch();

    duckdb::ClientContext& context_;
    const RemoteFragment& fragment_;
    duckdb::shared_ptr<ConnectionState> connection_state_;
    uint64_t query_number_;
    std::vector<EncodedInput> inputs_;  ///< Their uploads have moved to `query_`.
    RemoteQuery query_;
    std::string batch_;
    std::optional<BatchDecoder> decoder_;
    duckdb::DataChunk remote_chunk_;
    uint64_t row_count_ = 0;
    uint64_t catalog_round_trip_count_;
};

}  // namespace splitplan
