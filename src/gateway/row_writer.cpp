#include "gateway/row_writer.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/function/cast_rules.hpp>

namespace splitplan {
namespace {

[[noreturn]] void ThrowChangedResultType() {
    throw SqlError(sqlstate::kFeatureNotSupported, "{}", kChangedResultTypeMessage);
}

/// A result's types can depend on the values of its parameters, which a description of the statement lacks.
bool CanSendAs(const duckdb::LogicalType& type, ColumnType expected_type) {
    const duckdb::LogicalTypeId target = expected_type.element->value_type;
    if (ChooseColumnType(type).GetOid() == expected_type.GetOid() || expected_type.GetOid() == kTextOid) {
        return true;
    }
    return !expected_type.is_array && type.IsIntegral() &&
           (target == duckdb::LogicalTypeId::DECIMAL ||
            (duckdb::LogicalType(target).IsIntegral() && duckdb::CastRules::ImplicitCast(type, target) >= 0));
}

void AppendRowFields(const std::vector<ValueEncoder>& encoders, size_t row_index, std::string& output) {
    AppendInteger(static_cast<int16_t>(encoders.size()), output);
    for (const ValueEncoder& encoder : encoders) {
        encoder.AppendField(row_index, output);
    }
}

void AppendCopyField(std::string_view text, const CopyOutCommand& command, std::string& output) {
    if (command.format == CopyOutCommand::Format::kCsv) {
        const bool needs_quotes =
            text == command.null_text || text == "\\." ||
            text.find_first_of(std::string{command.delimiter, '"', '\n', '\r'}) != std::string_view::npos;
        output += needs_quotes ? "\"" : "";
        for (const char character : text) {
            output.append(character == '"' ? 2 : 1, character);
        }
        output += needs_quotes ? "\"" : "";
        return;
    }
    constexpr std::string_view kEscapedCharacters = "\\\n\r\t";
    for (const char character : text) {
        if (const size_t index = kEscapedCharacters.find(character); index != std::string_view::npos) {
            output.append({'\\', "\\nrt"[index]});
        } else {
            output.append(character == command.delimiter ? "\\" : "") += character;
        }
    }
}

void RequireColumnLimit(size_t column_count) {
    if (column_count > INT16_MAX) {
        throw SqlError(sqlstate::kProgramLimitExceeded, "the result has {} columns; the protocol's limit is {}",
                       column_count, INT16_MAX);
    }
}

}  // namespace

void RowWriter::WriteDescription(const std::optional<ResultColumns>& columns, const ValueFormats& formats) {
    if (!columns) {
        writer_.WriteMessage(BackendMessage::kNoData);
        return;
    }
    RequireColumnLimit(columns->types.size());
    formats.CheckCount(columns->types.size());
    writer_.WriteMessage(BackendMessage::kRowDescription, [&](std::string& output) {
        AppendInteger(static_cast<int16_t>(columns->types.size()), output);
        for (size_t index = 0; index < columns->types.size(); ++index) {
            const ColumnType type = ChooseColumnType(columns->types[index]);
            AppendString(columns->names[index], output);
            AppendInteger<uint32_t>(0, output);  // The column's table.
            AppendInteger<int16_t>(0, output);   // Its number in that table.
            AppendInteger(type.GetOid(), output);
            AppendInteger(type.GetLength(), output);
            AppendInteger(type.modifier, output);
            AppendInteger<int16_t>(formats.IsBinary(index), output);
        }
    });
}

template <typename Function>
uint64_t RowWriter::VisitRows(ResultCursor& cursor, const duckdb::vector<duckdb::LogicalType>& types,
                              const ValueFormats& formats, uint64_t max_row_count, const Function& write_row) {
    if (cursor.GetResult().types.size() != types.size()) {
        ThrowChangedResultType();
    }
    RequireColumnLimit(types.size());
    formats.CheckCount(types.size());
    uint64_t row_count = 0;
    for (duckdb::unique_ptr<duckdb::DataChunk> rows;
         row_count < max_row_count && (rows = cursor.FetchRows(max_row_count - row_count)); row_count += rows->size()) {
        control_.CheckCancellation();
        Encoders encoders;
        encoders.reserve(types.size());
        for (size_t index = 0; index < types.size(); ++index) {
            const ColumnType type = ChooseColumnType(types[index]);
            std::optional<duckdb::Vector> nulls;
            if (!CanSendAs(rows->data[index].GetType(), type)) {
                if (duckdb::VectorOperations::HasNotNull(rows->data[index], rows->size())) {
                    ThrowChangedResultType();
                }
                nulls.emplace(duckdb::Value(types[index]));
            }
            encoders.emplace_back(database_.GetContext(), nulls ? *nulls : rows->data[index], rows->size(), type,
                                  formats.IsBinary(index));
        }
        for (size_t row_index = 0; row_index < rows->size(); ++row_index) {
            write_row(encoders, row_index);
        }
    }
    return row_count;
}

uint64_t RowWriter::WriteRows(ResultCursor& cursor, const ResultColumns& columns, const ValueFormats& formats,
                              uint64_t max_row_count) {
    return VisitRows(cursor, columns.types, formats, max_row_count, [&](const Encoders& encoders, size_t row_index) {
        writer_.WriteMessage(BackendMessage::kDataRow,
                             [&](std::string& output) { AppendRowFields(encoders, row_index, output); });
    });
}

uint64_t RowWriter::WriteCopyRows(ResultCursor& cursor, const CopyOutCommand& command) {
    const duckdb::QueryResult& result = cursor.GetResult();
    const size_t column_count = result.types.size();
    const bool is_binary = command.format == CopyOutCommand::Format::kBinary;
    RequireColumnLimit(column_count);
    writer_.WriteMessage(BackendMessage::kCopyOutResponse, [&](std::string& output) {
        AppendInteger<int8_t>(is_binary, output);
        AppendInteger(static_cast<int16_t>(column_count), output);
        for (size_t index = 0; index < column_count; ++index) {
            AppendInteger<int16_t>(is_binary, output);
        }
    });
    const auto write_line = [&](const auto& append_field) {
        writer_.WriteMessage(BackendMessage::kCopyData, [&](std::string& output) {
            for (size_t index = 0; index < column_count; ++index) {
                append_field(index, output);
                output += index + 1 < column_count ? command.delimiter : '\n';
            }
        });
    };
    if (command.has_header && !is_binary) {
        write_line([&](size_t index, std::string& output) { AppendCopyField(result.names[index], command, output); });
    }
    // Clients expect the signature, the flags and the length of the extension area in the message of the first row.
    std::string binary_header("PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0", 19);
    std::string text;
    const uint64_t row_count =
        VisitRows(cursor, result.types, {{is_binary}}, UINT64_MAX, [&](const Encoders& encoders, size_t row_index) {
            if (is_binary) {
                writer_.WriteMessage(BackendMessage::kCopyData, [&](std::string& output) {
                    AppendRowFields(encoders, row_index, output += std::exchange(binary_header, ""));
                });
                return;
            }
            write_line([&](size_t index, std::string& output) {
                if (encoders[index].IsNull(row_index)) {
                    output += command.null_text;
                } else {
                    text.clear();
                    encoders[index].AppendValue(row_index, text);
                    AppendCopyField(text, command, output);
                }
            });
        });
    if (is_binary) {
        writer_.WriteMessage(BackendMessage::kCopyData, binary_header + "\377\377");
    }
    writer_.WriteMessage(BackendMessage::kCopyDone);
    return row_count;
}

}  // namespace splitplan
