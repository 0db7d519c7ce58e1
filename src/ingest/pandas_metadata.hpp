// pandas records some of a frame only in a Parquet file's key-value metadata.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// `text` is the value of the key "pandas". Throws UNSUPPORTED if the file would lose a named index or a duration.
void RejectPandasOnlyColumns(const std::string& text, const std::vector<InputColumn>& columns, int64_t row_count);

}  // namespace splitplan
