#include "cli/script_runner/result_writer.hpp"

#include <duckdb/common/exception/conversion_exception.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/main/client_context.hpp>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <format>
#include <optional>

namespace splitplan {
namespace {

using OptionalText = std::optional<std::string_view>;

void AppendCsvField(OptionalText field, std::string& output) {
    const auto needs_quotes = [](unsigned char character) {
        return character < ' ' || character >= 0x7f || character == '"' || character == '\'' || character == ',';
    };
    if (!field || (!field->empty() && std::ranges::none_of(*field, needs_quotes))) {
        output += field.value_or("");
        return;
    }
    output += '"';
    for (const char character : *field) {
        output.append(character == '"' ? 2 : 1, character);
    }
    output += '"';
}

void AppendJsonString(std::string_view text, std::string& output) {
    constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t";
    constexpr std::string_view kEscapeLetters = "\"\\bfnrt";
    output += '"';
    for (const char character : text) {
        if (static_cast<unsigned char>(character) >= ' ' && character != '"' && character != '\\') {
            output += character;
        } else if (const size_t index = kEscapedCharacters.find(character); index != std::string_view::npos) {
            output += {'\\', kEscapeLetters[index]};
        } else {
            output += std::format("\\u{:04x}", static_cast<int>(character));
        }
    }
    output += '"';
}

/// JSON has no NaN, no infinity, and no number that starts with its decimal point.
void AppendJsonNumber(std::string_view text, std::string& output) {
    if (text.ends_with("nan")) {
        output += "null";
        return;
    }
    if (text.starts_with('-')) {
        output += '-';
        text.remove_prefix(1);
    }
    output += text.starts_with('.') ? "0" : "";
    output += text == "inf" ? "1e999" : text;
}

void AppendJsonValue(const duckdb::LogicalType& type, OptionalText value, std::string& output) {
    if (!value || type.id() == duckdb::LogicalTypeId::BOOLEAN || type.IsJSONType()) {
        output += value.value_or("null");
    } else if (type.IsNumeric() || type.id() == duckdb::LogicalTypeId::BIGNUM) {
        AppendJsonNumber(*value, output);
    } else {
        AppendJsonString(*value, output);
    }
}

/// Returns flat VARCHAR vectors.
std::vector<duckdb::Vector> ConvertToText(duckdb::ClientContext& context, duckdb::DataChunk& rows) {
    std::vector<duckdb::Vector> columns;
    for (duckdb::Vector& column : rows.data) {
        auto& text = columns.emplace_back(duckdb::LogicalType::VARCHAR, rows.size());
        try {
            duckdb::VectorOperations::Cast(context, column, text, rows.size());
        } catch (const std::exception& exception) {
            throw duckdb::ConversionException(
                "a value in column %d of the result cannot be printed: %s; exclude its row or select it as another "
                "type",
                columns.size(), duckdb::ErrorData(exception).RawMessage());
        }
        text.Flatten(rows.size());
    }
    return columns;
}

OptionalText GetText(const duckdb::Vector& column, duckdb::idx_t row_index) {
    if (duckdb::FlatVector::IsNull(column, row_index)) {
        return std::nullopt;
    }
    const auto& text = duckdb::FlatVector::GetData<duckdb::string_t>(column)[row_index];
    return std::string_view(text.GetData(), text.GetSize());
}

/// Appends the line of the fields that `get_field` returns for each column index.
template <typename GetField>
void AppendCsvLine(size_t column_count, const GetField& get_field, std::string& output) {
    for (size_t index = 0; index < column_count; ++index) {
        AppendCsvField(get_field(index), output);
        output += index + 1 < column_count ? ',' : '\n';
    }
}

void WriteStandardOutput(std::string_view text) {
    if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
        throw duckdb::IOException("cannot write the result to standard output: %s",
                                  std::generic_category().message(errno));
    }
}

}  // namespace

void WriteQueryResult(duckdb::ClientContext& context, duckdb::QueryResult& result, ResultFormat format) {
    const bool is_explain = result.statement_type == duckdb::StatementType::EXPLAIN_STATEMENT;
    const size_t column_count = result.ColumnCount();
    std::vector<std::string> json_keys;
    for (const std::string& name : result.names) {
        AppendJsonString(name, json_keys.emplace_back(json_keys.empty() ? "{" : ","));
        json_keys.back() += ':';
    }
    bool is_first_row = true;
    std::string output;
    while (const auto rows = result.Fetch()) {
        if (context.interrupted) {
            throw duckdb::InterruptException();
        }
        const auto columns = ConvertToText(context, *rows);
        for (duckdb::idx_t row_index = 0; row_index < rows->size(); ++row_index, is_first_row = false) {
            const auto get_value = [&](size_t index) { return GetText(columns[index], row_index); };
            if (is_explain) {
                output += get_value(column_count - 1).value_or("");
                output += output.ends_with('\n') ? "" : "\n";
            } else if (format == ResultFormat::kCsv) {
                if (is_first_row) {
                    AppendCsvLine(
                        column_count, [&](size_t index) { return OptionalText(result.names[index]); }, output);
                }
                AppendCsvLine(column_count, get_value, output);
            } else {
                output += is_first_row ? "[" : ",\n";
                for (size_t index = 0; index < column_count; ++index) {
                    output += json_keys[index];
                    AppendJsonValue(result.types[index], get_value(index), output);
                }
                output += '}';
            }
        }
        WriteStandardOutput(output);
        output.clear();
    }
    if (format == ResultFormat::kJson && !is_explain) {
        WriteStandardOutput(is_first_row ? "[]\n" : "]\n");
    }
}

}  // namespace splitplan
