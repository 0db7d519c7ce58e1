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

/// `text` is any sequence of whole code units. U+0D00, which is CR in the other order, is a valid character. So one
/// little-endian line end takes precedence, and that CR counts only if more of the other units are ASCII in its order.
bool IsBigEndian(std::string_view text) {
    bool has_big_endian_unit = text.starts_with("\xfe\xff");
    bool has_big_endian_cr = false;
    int64_t big_endian_excess = 0;
    for (size_t offset = 0; offset + 1 < text.size(); offset += 2) {
        const char first_byte = text[offset];
        const char second_byte = text[offset + 1];
        if (second_byte == '\0') {
            if (first_byte == '\n' || first_byte == '\r') {
                return false;
            }
            --big_endian_excess;
        } else if (first_byte == '\0' && second_byte == '\r') {
            has_big_endian_cr = true;
        } else if (first_byte == '\0') {
            has_big_endian_unit |= second_byte == '\n';
            big_endian_excess += second_byte >= ' ' && second_byte <= '~' ? 1 : 0;
        }
    }
    return has_big_endian_unit || (has_big_endian_cr && big_endian_excess > 0);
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
