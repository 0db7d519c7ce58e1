// Conversion of CSV files to UTF-8. DuckDB's own decoders lack Windows-1252 and big-endian UTF-16.
#pragma once

#include <absl/functional/function_ref.h>
#include <duckdb/common/file_system.hpp>

namespace splitplan {

/// `text` is any sequence of whole UTF-16 code units.
bool IsBigEndianUtf16(std::string_view text);

/// Returns the iconv name of the encoding of a file that starts with `prefix`. Only a byte-order mark overrides
/// `stated_encoding`.
std::string ChooseEncoding(std::string_view prefix, const std::string& stated_encoding);

/// Passes `prefix` and the rest of `file` to `write_text` in UTF-8. Throws INVALID_INPUT or duckdb::Exception.
void TranscodeText(std::string_view prefix, duckdb::FileHandle& file, const std::string& encoding,
                   absl::FunctionRef<void(std::string_view)> write_text);

}  // namespace splitplan
