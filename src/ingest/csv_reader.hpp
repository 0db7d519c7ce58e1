// The table function that reads the fields of a load's CSV files as text.
#pragma once

#include "ingest/csv/file_profile.hpp"
#include "ingest/ingest_session.hpp"

namespace splitplan {

struct CsvInput {
    ProfiledCsv file;
    size_t named_column_count = 0;        ///< Further columns must be NULL.
    std::vector<std::string> null_texts;  ///< In addition to an empty field.
    bool keeps_quoted_empty_fields = false;
    /// If false, a line of whitespace in a file of one column is refused, because it could be a value.
    bool accepts_whitespace_lines = false;
};

/// Lets the session's queries read `input` by its path.
void RegisterCsvInput(IngestSession& session, std::shared_ptr<const CsvInput> input);

/// Returns a FROM item with the named columns as VARCHAR, `file_path` and `file_index`. Its rows are in the order of
/// the files. A blank line is NULL in a file of one column, and is otherwise omitted.
std::string BuildCsvReaderSql(const std::vector<std::string>& paths);

/// Returns the spool in the session's directory.
std::shared_ptr<CsvSpool> GetSessionSpool(IngestSession& session);

[[noreturn]] void ThrowRowError(const std::string& path, uint64_t line_number, std::string_view cause,
                                std::string_view excerpt);

}  // namespace splitplan
