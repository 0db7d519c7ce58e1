// Loads files into a local directory of segments, and reads the segments as a worker's scan does.
#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "ingest/input_query.hpp"
#include "ingest/schema_inference.hpp"
#include "ingest/segment_writer.hpp"
#include "ingest/temporary_directory.hpp"

namespace splitplan {

/// Matches a function that throws an Error with `code` whose message contains each of `values`.
template <typename... Values>
auto FailsWith(ErrorCode code, const Values&... values) {
    return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::GetCode, code),
                                                 testing::Property(&Error::what, testing::HasSubstr(values))...));
}

class IngestFixture : public testing::Test {
public:
    std::string WriteTextFile(const std::string& name, const std::string& content) const {
        std::ofstream(directory.GetPath() / name) << content;
        return directory.GetPath() / name;
    }

    std::string WriteParquetFile(const std::string& query) {
        std::string path = directory.GetPath() / (GenerateRandomId() + ".parquet");
        session.RunQuery(std::format("COPY ({}) TO '{}'", query, path));
        return path;
    }

    /// Gives `table` the columns of `query`.
    void DefineTable(const std::string& query) {
        const auto result = session.RunQuery(std::format("FROM ({}) LIMIT 0", query));
        table.set_name("events");
        table.clear_columns();
        for (size_t index = 0; index < result->ColumnCount(); ++index) {
            auto& column = *table.add_columns();
            column.set_column_id(index + 1);
            column.set_name(result->names[index]);
            column.set_type(result->types[index].ToString());
        }
    }

    void WriteRows(const std::string& query) {
        const auto store_file = [](const std::filesystem::path& path) {
            proto::Segment segment;
            segment.set_object_key(path.string() + ".stored");
            segment.set_byte_count(std::filesystem::file_size(path));
            std::filesystem::create_hard_link(path, segment.object_key());
            return segment;
        };
        segments = WriteSegments(session, table, query, store_file, {}, limits);
    }

    /// Infers `table` unless it is defined.
    void LoadPaths(const std::vector<std::string>& paths) {
        std::vector<InputFile> files;
        for (const auto& path : ExpandInputPatterns(session, paths)) {
            files.push_back(InspectInputFile(session, path, csv_options));
        }
        if (table.columns().empty()) {
            table = InferTableSchema(session, table_options, files, csv_options);
        }
        WriteRows(BuildInputQuery(session, table, files, csv_options, false));
    }

    /// Returns the stored rows.
    std::string LoadCsv(const std::string& content) {
        LoadPaths({WriteTextFile("input.csv", content)});
        return FormatRows(BuildStoredRowsQuery());
    }

    [[nodiscard]] std::string BuildStoredRowsQuery() const {
        std::vector<std::string> paths;
        std::ranges::transform(segments, std::back_inserter(paths), &proto::Segment::object_key);
        std::vector<std::string> columns;
        for (const auto& column : table.columns()) {
            columns.push_back(std::format("{0}: {0}::{1}", QuoteSqlIdentifier(column.name()), column.type()));
        }
        return std::format("SELECT {} FROM read_parquet({})", JoinSqlList(columns), QuoteSqlPaths(paths));
    }

    /// Separates values by '|' and ends each row with ';'.
    std::string FormatRows(const std::string& query) {
        const auto result = session.RunQuery(query);
        std::string text;
        for (const auto& row : result->Collection().Rows()) {
            for (size_t index = 0; index < result->ColumnCount(); ++index) {
                text += row.GetValue(index).ToString() + (index + 1 < result->ColumnCount() ? "|" : ";");
            }
        }
        return text;
    }

    TemporaryDirectory directory{testing::TempDir()};
    IngestSession session{{.directory = directory.GetPath(), .thread_count = 3}};
    proto::TableSchema table;
    TableOptions table_options{.name = "events"};
    CsvOptions csv_options;
    SegmentLimits limits;
    std::vector<proto::Segment> segments;
};

}  // namespace splitplan
