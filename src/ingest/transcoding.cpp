#include "ingest/transcoding.hpp"

#include <iconv.h>

#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {

/// U+0D00, which is CR in the other order, is a valid character. So one
/// little-endian line end takes precedence, and that CR counts only if more of the other units are ASCII in its order.
bool IsBigEndianUtf16(std::string_view text) {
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

std::string ChooseEncoding(std::string_view prefix, const std::string& stated_encoding) {
    if (prefix.starts_with("\xef\xbb\xbf")) {
        return "utf-8";
    }
    if (prefix.starts_with("\xff\xfe")) {
        return "utf-16le";
    }
    if (prefix.starts_with("\xfe\xff")) {
        return "utf-16be";
    }
    if (stated_encoding == "utf-16") {
        return IsBigEndianUtf16(prefix) ? "utf-16be" : "utf-16le";
    }
    // Windows-1252 differs from Latin-1 only in control characters that text does not contain.
    return stated_encoding == "latin-1" ? "windows-1252" : stated_encoding;
}

void TranscodeText(std::string_view prefix, duckdb::FileHandle& file, const std::string& encoding,
                   absl::FunctionRef<void(std::string_view)> write_text) {
    constexpr size_t kReadBytes = 256 << 10;
    constexpr size_t kMaxExpansion = 3;
    iconv_t descriptor = iconv_open("UTF-8", encoding.c_str());
    if (reinterpret_cast<intptr_t>(descriptor) == -1) {
        ThrowSystemError("convert from", encoding);
    }
    const std::unique_ptr<void, int (*)(iconv_t)> converter(descriptor, iconv_close);
    std::string input(prefix);
    input.resize(prefix.size() + kReadBytes);
    std::string output(kMaxExpansion * input.size(), '\0');
    size_t input_bytes = 0;  // Between reads, those of an incomplete character.
    for (size_t read_bytes = prefix.size(); read_bytes > 0;
         read_bytes = file.Read(&input[input_bytes], input.size() - input_bytes)) {
        if (encoding == "utf-8") {  // The reader reports an invalid byte with its line.
            write_text({input.data(), read_bytes});
            continue;
        }
        input_bytes += read_bytes;
        char* next_input = input.data();
        char* next_output = output.data();
        size_t free_bytes = output.size();
        if (iconv(descriptor, &next_input, &input_bytes, &next_output, &free_bytes) == SIZE_MAX && errno != EINVAL) {
            break;
        }
        write_text({output.data(), next_output});
        std::memmove(input.data(), next_input, input_bytes);
    }
    if (input_bytes > 0) {
        throw Error(ErrorCode::kInvalidInput,
                    "the text is not valid {}; pass another --encoding to load, or encoding to read_csv", encoding);
    }
}

}  // namespace splitplan
