// SQL that converts input values to a column's type without the rounding and truncation of DuckDB's casts.
#pragma once

#include <string>

#include "ingest/csv_options.hpp"
#include "ingest/ingest_session.hpp"

namespace splitplan {

struct ValueConversion {
    std::string cast_sql;      ///< The converted value, or NULL if there is none.
    std::string is_exact_sql;  ///< Whether a non-NULL converted value equals the input value.
    std::string remedy;
};

/// Registers the functions that a ValueConversion calls.
void RegisterConversionFunctions(IngestSession& session);

/// `input` and `output` are the SQL names of the input value and of the result of `cast_sql`.
ValueConversion BuildValueConversion(const std::string& input, const duckdb::LogicalType& input_type,
                                     const std::string& output, const duckdb::LogicalType& output_type,
                                     const CsvOptions& options);

}  // namespace splitplan
