// Converts the fields of CSV rows to the values of a column.
#pragma once

#include "extension/csv/csv_table.hpp"

namespace splitplan {

/// Fills `output`, a flat vector of any type, with one column of the current batch of `rows`, which belong to `file`.
/// Throws duckdb::ConversionException with the file, column and line of a value that a stated type does not accept.
void ConvertCsvColumn(duckdb::ClientContext& context, const CsvTable& table, const CsvTableFile& file,
                      size_t column_index, const CsvRowReader& rows, duckdb::Vector& output);

}  // namespace splitplan
