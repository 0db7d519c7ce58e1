#include "extension/csv/utf16_byte_order.hpp"

#include <duckdb/execution/operator/csv_scanner/encode/csv_encoder.hpp>
#include <duckdb/function/encoding_function.hpp>

#include <atomic>

#include "ingest/transcoding.hpp"

namespace splitplan {
namespace {

/// DuckDB's decoder, which is the same for all instances.
std::atomic<duckdb::encode_t>& GetLittleEndianDecoder() {
    static std::atomic<duckdb::encode_t> decoder;
    return decoder;
}

void DecodeUtf16(duckdb::CSVEncoderBuffer& input, char* output, duckdb::idx_t& output_offset, duckdb::idx_t output_size,
                 char* remaining_bytes, duckdb::idx_t& remaining_byte_count, duckdb::EncodingFunction* function) {
    if (input.cur_pos == 0 && IsBigEndianUtf16({input.Ptr(), input.GetSize()})) {
        throw duckdb::InvalidInputException(
            "the CSV file is big-endian UTF-16, but encoding = 'utf-16' reads little-endian; "
            "convert it with iconv -f UTF-16BE -t UTF-8");
    }
    GetLittleEndianDecoder().load()(input, output, output_offset, output_size, remaining_bytes, remaining_byte_count,
                                    function);
}

}  // namespace

void RegisterUtf16ByteOrderCheck(duckdb::DBConfig& config) {
    duckdb::EncodingFunction& function = *config.GetEncodeFunction("utf-16");
    GetLittleEndianDecoder() = function.GetFunction();
    function = {function.GetName(), DecodeUtf16, function.GetBytesPerIteration(), function.GetLookupBytes()};
}

}  // namespace splitplan
