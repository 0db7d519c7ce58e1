#include "ingest/csv_reader.hpp"

#include <duckdb/execution/partition_info.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <mutex>
#include <span>

#include "ingest/compressed_input.hpp"
#include "ingest/csv_parser.hpp"
#include "ingest/input_file.hpp"

namespace splitplan {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;

constexpr const char* kReaderName = "read_csv_text";

struct ReaderArguments final : duckdb::TableFunctionData {
    std::vector<std::string> paths;
    CsvDialect dialect;
};

/// One thread's block.
struct BlockCursor final : duckdb::LocalTableFunctionState {
    CsvBlock block;
    size_t row_index = 0;
    uint64_t file_index = 0;
    uint64_t block_index = 0;
};

/// Threads take turns to read a block, and split their blocks into fields in parallel.
class BlockQueue final : public duckdb::GlobalTableFunctionState {
public:
    [[nodiscard]] duckdb::idx_t MaxThreads() const override { return MAX_THREADS; }
    [[nodiscard]] double GetProgressPercent() const { return progress_percent_; }

    /// Returns false after the last block.
    bool TakeBlock(ClientContext& context, const ReaderArguments& arguments, BlockCursor& cursor) {
        const std::scoped_lock lock(mutex_);
        const CsvDialect& dialect = arguments.dialect;
        for (; file_index_ < arguments.paths.size(); ++file_index_, reader_.reset()) {
            const bool is_first_block = !reader_;
            if (is_first_block) {
                reader_.emplace(
                    OpenDecompressedFile(duckdb::FileSystem::GetFileSystem(context), arguments.paths[file_index_]),
                    dialect.delimiter, dialect.skipped_line_count, dialect.has_header);
            }
            cursor.block = ReadBlock();
            cursor.row_index = is_first_block && dialect.has_header ? 1 : 0;
            if (!cursor.block.rows.empty()) {
                cursor.file_index = file_index_;
                cursor.block_index = block_count_++;
                auto& file = reader_->GetFile();
                const double file_share =
                    static_cast<double>(file.CanSeek() ? file.SeekPosition() : file.GetProgress()) /
                    static_cast<double>(std::max<uint64_t>(file.GetFileSize(), 1));
                progress_percent_ =
                    100 * (static_cast<double>(file_index_) + file_share) / static_cast<double>(arguments.paths.size());
                return true;
            }
        }
        return false;
    }

private:
    /// After a failure, other threads must not continue from the middle of a row and report another error.
    CsvBlock ReadBlock() {
        if (error_.HasError()) {
            error_.Throw();
        }
        try {
            return reader_->ReadBlock();
        } catch (const std::exception& exception) {
            error_ = duckdb::ErrorData(exception);
            throw;
        }
    }

    std::mutex mutex_;
    std::optional<CsvBlockReader> reader_;
    duckdb::ErrorData error_;
    uint64_t file_index_ = 0;
    uint64_t block_count_ = 0;
    std::atomic<double> progress_percent_ = 0;
};

void AppendFields(const CsvDialect& dialect, const CsvFieldSplitter& splitter,
                  const std::vector<std::string_view>& fields, duckdb::DataChunk& output) {
    const auto is_null = [&](std::string_view field) {
        return field.empty() || std::ranges::find(dialect.null_texts, field) != dialect.null_texts.end();
    };
    const size_t expected_count = dialect.column_count + dialect.unnamed_column_count;
    if (fields.size() < expected_count || !std::ranges::all_of(std::span(fields).subspan(expected_count), is_null)) {
        splitter.ThrowRowError(
            std::format("the row has {} fields, but the first row has {}; skip a title with --skip-rows, delete a "
                        "footer, or pass --delimiter",
                        fields.size(), expected_count));
    }
    for (size_t index = 0; index < expected_count; ++index) {
        const std::string_view field = fields[index];
        if (index >= dialect.column_count) {
            if (!is_null(field)) {
                splitter.ThrowRowError(std::format(
                    "value '{:.200}' is in a column without a name; name the column, or skip a title with --skip-rows",
                    field));
            }
        } else if (auto& column = output.data[index]; is_null(field)) {
            duckdb::FlatVector::SetNull(column, output.size(), true);
        } else {
            duckdb::FlatVector::GetData<duckdb::string_t>(column)[output.size()] =
                duckdb::StringVector::AddString(column, field.data(), field.size());
        }
    }
    output.SetCardinality(output.size() + 1);
}

void SplitRows(const ReaderArguments& arguments, BlockCursor& cursor, duckdb::DataChunk& output) {
    const CsvDialect& dialect = arguments.dialect;
    CsvFieldSplitter splitter(arguments.paths[cursor.file_index], dialect.delimiter);
    for (; cursor.row_index < cursor.block.rows.size() && output.size() < STANDARD_VECTOR_SIZE; ++cursor.row_index) {
        const CsvBlock::Row& row = cursor.block.rows[cursor.row_index];
        const std::string_view text = cursor.block.GetText(row);
        const auto& fields = splitter.SplitRow(text, row.line_number);
        if (!IsBlankRow(text, dialect.delimiter)) {
            AppendFields(dialect, splitter, fields, output);
        } else if (dialect.column_count + dialect.unnamed_column_count == 1) {
            if (!text.empty() && !dialect.accepts_whitespace_lines) {
                splitter.ThrowRowError(
                    "the row has only whitespace, which could be a value of the only column; quote it, or pass "
                    "--skip-empty-rows, or --keep-empty-rows to load it as NULL");
            }
            AppendFields(dialect, splitter, {std::string_view()}, output);
        }
    }
}

void ReadChunk(ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    const auto& arguments = input.bind_data->Cast<ReaderArguments>();
    auto& cursor = input.local_state->Cast<BlockCursor>();
    while (output.size() == 0) {
        if (cursor.row_index >= cursor.block.rows.size() &&
            !input.global_state->Cast<BlockQueue>().TakeBlock(context, arguments, cursor)) {
            return;
        }
        SplitRows(arguments, cursor, output);
    }
    output.data[arguments.dialect.column_count].Reference(duckdb::Value(arguments.paths[cursor.file_index]));
    output.data.back().Reference(duckdb::Value::UBIGINT(cursor.file_index));
}

std::vector<std::string> GetStrings(const duckdb::Value& list) {
    std::vector<std::string> strings;
    std::ranges::transform(duckdb::ListValue::GetChildren(list), std::back_inserter(strings),
                           [](const duckdb::Value& value) { return value.ToString(); });
    return strings;
}

std::string BuildStringListSql(const std::vector<std::string>& strings) {
    std::vector<std::string> literals;
    std::ranges::transform(strings, std::back_inserter(literals), QuoteSqlString);
    return std::format("[{}]::VARCHAR[]", JoinSqlList(literals));
}

duckdb::unique_ptr<duckdb::FunctionData> BindReader(ClientContext& /*context*/, duckdb::TableFunctionBindInput& input,
                                                    duckdb::vector<LogicalType>& types,
                                                    duckdb::vector<std::string>& names) {
    auto arguments = duckdb::make_uniq<ReaderArguments>();
    arguments->paths = GetStrings(input.inputs[0]);
    arguments->dialect = {.delimiter = input.inputs[1].ToString(),
                          .skipped_line_count = input.inputs[2].GetValue<uint64_t>(),
                          .has_header = input.inputs[3].GetValue<bool>(),
                          .null_texts = GetStrings(input.inputs[4]),
                          .accepts_whitespace_lines = input.inputs[5].GetValue<bool>(),
                          .column_count = input.inputs[6].GetValue<uint64_t>(),
                          .unnamed_column_count = input.inputs[7].GetValue<uint64_t>()};
    for (size_t index = 0; index < arguments->dialect.column_count; ++index) {
        names.push_back(GetInputColumnAlias(index));
    }
    names.insert(names.end(), {"file_path", "file_index"});
    types.assign(names.size(), LogicalType::VARCHAR);
    types.back() = LogicalType::UBIGINT;
    return arguments;
}

}  // namespace

void RegisterCsvReader(IngestSession& session) {
    duckdb::ExtensionLoader loader(*session.GetDatabase().instance, "splitplan");
    if (loader.TryGetTableFunction(kReaderName)) {
        return;
    }
    using enum duckdb::LogicalTypeId;
    const auto list_type = LogicalType::LIST(VARCHAR);
    duckdb::TableFunction function(kReaderName,
                                   {list_type, VARCHAR, UBIGINT, BOOLEAN, list_type, BOOLEAN, UBIGINT, UBIGINT},
                                   ReadChunk, BindReader);
    function.init_global = [](ClientContext&, auto&) -> duckdb::unique_ptr<duckdb::GlobalTableFunctionState> {
        return duckdb::make_uniq<BlockQueue>();
    };
    function.init_local = [](auto&, auto&, auto*) -> duckdb::unique_ptr<duckdb::LocalTableFunctionState> {
        return duckdb::make_uniq<BlockCursor>();
    };
    function.get_partition_data = [](ClientContext&, duckdb::TableFunctionGetPartitionInput& input) {
        return duckdb::OperatorPartitionData(input.local_state->Cast<BlockCursor>().block_index);
    };
    function.table_scan_progress = [](ClientContext&, const auto*, const duckdb::GlobalTableFunctionState* queue) {
        return queue->Cast<BlockQueue>().GetProgressPercent();
    };
    loader.RegisterFunction(std::move(function));
}

std::string BuildCsvReaderSql(const std::vector<std::string>& paths, const CsvDialect& dialect) {
    return std::format("{}({}, {}, {}::UBIGINT, {}, {}, {}, {}::UBIGINT, {}::UBIGINT)", kReaderName,
                       BuildStringListSql(paths), QuoteSqlString(dialect.delimiter), dialect.skipped_line_count,
                       dialect.has_header, BuildStringListSql(dialect.null_texts), dialect.accepts_whitespace_lines,
                       dialect.column_count, dialect.unnamed_column_count);
}

}  // namespace splitplan
