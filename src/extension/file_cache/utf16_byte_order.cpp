#include "extension/file_cache/utf16_byte_order.hpp"

#include <duckdb/execution/operator/csv_scanner/encode/csv_encoder.hpp>
#include <duckdb/function/encoding_function.hpp>

#include <atomic>
#include <string_view>

namespace splitplan {
namespace {

/// DuckDB's decoder, which is the same for all instances.
std::atomic<duckdb::encode_t>& GetLittleEndianDecoder() {
    static std::atomic<duckdb::encode_t> decoder;
    return decoder;
}

/// `text` is any sequence of whole code units. U+0D00, which is CR in the other order, is a valid character, so one
/// little-endian line end takes precedence.
bool IsBigEndian(std::string_view text) {
    const auto is_line_end = [](char low_byte, char high_byte) {
        return high_byte == '\0' && (low_byte == '\n' || low_byte == '\r');
    };
    bool has_big_endian_unit = text.starts_with("\xfe\xff");
    for (size_t offset = 0; offset + 1 < text.size(); offset += 2) {
        if (is_line_end(text[offset], text[offset + 1])) {
            return false;
        }
        has_big_endian_unit |= is_line_end(text[offset + 1], text[offset]);
    }
    return has_big_endian_unit;
}

void DecodeUtf16(duckdb::CSVEncoderBuffer& input, char* output, duckdb::idx_t& output_offset, duckdb::idx_t output_size,
                 char* remaining_bytes, duckdb::idx_t& remaining_byte_count, duckdb::EncodingFunction* function) {
    if (input.cur_pos == 0 && IsBigEndian({input.Ptr(), input.GetSize()})) {
        throw duckdb::InvalidInputException(
            "the CSV file is big-endian UTF-16, but encoding = 'utf-16' reads little-endian; omit the reader options "
            "if the file has a byte-order mark, or convert it with iconv -f UTF-16BE -t UTF-8");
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
