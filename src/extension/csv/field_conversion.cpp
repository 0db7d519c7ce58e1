#include "extension/csv/field_conversion.hpp"

#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <bit>
#include <format>

namespace splitplan {
namespace {

using duckdb::FlatVector;
using duckdb::LogicalTypeId;

struct ColumnConverter {
    void ConvertColumn() {
        switch (output.GetType().id()) {
            case LogicalTypeId::BIGINT:
                ConvertFields<int64_t>([&](std::string_view text, int64_t& value) {
                    return TryParseDigits(text, value) || TryCastNumber(text, value);
                });
                break;
            case LogicalTypeId::DOUBLE:
                ConvertFields<double>([&](std::string_view text, double& value) { return TryCastNumber(text, value); });
                break;
            case LogicalTypeId::DATE:
                ConvertFields<duckdb::date_t>(
                    [&, is_iso = !notation.HasDateFormat() && column.reading.date_formats == 0](std::string_view text,
                                                                                                duckdb::date_t& value) {
                        return (is_iso && TryParseIsoDate(text, value)) || TryConvertDate(text, value);
                    });
                break;
            case LogicalTypeId::TIMESTAMP:
            case LogicalTypeId::TIMESTAMP_TZ:
                ConvertFields<duckdb::timestamp_t>([&](std::string_view text, duckdb::timestamp_t& value) {
                    return TryConvertTimestamp(text, value);
                });
                break;
            default:
                CastTexts();
        }
    }

    template <typename Value, typename Convert>
    void ConvertFields(const Convert& convert) {
        auto* values = FlatVector::GetData<Value>(output);
        for (size_t row_index = 0; row_index < rows.GetRowCount(); ++row_index) {
            const CsvField& field = rows.GetField(row_index, field_index);
            const std::string_view text = TrimSpaces(field.GetText());
            if (text.empty() || IsNull(field)) {
                FlatVector::SetNull(output, row_index, true);
            } else if (!convert(text, values[row_index])) {
                ThrowConversionError(row_index);
            }
        }
    }

    [[nodiscard]] bool IsNull(const CsvField& field) const {
        return (field.byte_count == 0 || has_null_text) && notation.IsNull(field);
    }

    template <typename Number>
    bool TryCastNumber(std::string_view text, Number& value) const {
        std::string normalized_text;
        if (notation.HasNumberSeparators()) {
            text = normalized_text = notation.NormalizeNumber(text);
        }
        return duckdb::TryCast::Operation(duckdb::string_t(text.data(), text.size()), value, false);
    }

    [[nodiscard]] std::optional<ParsedTimestamp> ParseTimestamp(std::string_view text) const {
        return column.reading.date_formats == 0
                   ? ParseStandardTimestamp(text, notation)
                   : ParseFormattedTimestamp(text, std::countr_zero(column.reading.date_formats));
    }

    /// The cast of a vector applies a named zone to its later values too, so this casts one value.
    template <typename Value>
    bool TryCastValue(std::string_view text, Value& value) const {
        duckdb::Value result;
        std::string error;
        // The cast would read the day of 01-02-03 as the year.
        const bool can_be_misread = (column.reading.ambiguity == Ambiguity::kDateFormat || notation.HasDateFormat()) &&
                                    text.find_first_of("-/. ") <= 2 && !text.starts_with('-');
        if (can_be_misread || !duckdb::Value(std::string(text)).TryCastAs(context, output.GetType(), result, &error)) {
            return false;
        }
        value = result.GetValueUnsafe<Value>();
        return true;
    }

    bool TryConvertDate(std::string_view text, duckdb::date_t& value) const {
        const auto parsed = ParseTimestamp(text);
        if (!parsed || parsed->kind == kZonedTimestamp) {
            return TryCastValue(text, value);
        }
        value = duckdb::Timestamp::GetDate(parsed->timestamp);
        return true;
    }

    bool TryConvertTimestamp(std::string_view text, duckdb::timestamp_t& value) const {
        const auto parsed = ParseTimestamp(text);
        const bool has_zone = output.GetType().id() == LogicalTypeId::TIMESTAMP_TZ;
        if (!parsed || parsed->has_zone_name ||
            (!has_zone && parsed->kind == kZonedTimestamp && !notation.HasDateFormat())) {
            return TryCastValue(text, value);
        }
        if (has_zone && parsed->kind != kZonedTimestamp) {  // The session's zone applies.
            return TryCastValue(duckdb::Timestamp::ToString(parsed->timestamp), value);
        }
        value = parsed->timestamp;
        return true;
    }

    void CastTexts() {
        const duckdb::LogicalType& type = output.GetType();
        const bool is_text = type == duckdb::LogicalType::VARCHAR;
        const bool is_trimmed = type.IsNumeric() || type.IsTemporal() || type.id() == LogicalTypeId::BOOLEAN;
        std::optional<duckdb::Vector> cast_input;
        duckdb::Vector& texts = is_text ? output : cast_input.emplace(duckdb::LogicalType::VARCHAR);
        auto* values = FlatVector::GetData<duckdb::string_t>(texts);
        std::string rewritten_text;
        for (size_t row_index = 0; row_index < rows.GetRowCount(); ++row_index) {
            const CsvField& field = rows.GetField(row_index, field_index);
            std::string_view text = is_trimmed ? TrimSpaces(field.GetText()) : field.GetText();
            if ((is_trimmed && text.empty()) || IsNull(field)) {
                FlatVector::SetNull(texts, row_index, true);
                continue;
            }
            if (is_trimmed && type.IsNumeric() && notation.HasNumberSeparators()) {
                text = rewritten_text = notation.NormalizeNumber(text);
            } else if (is_trimmed && type.IsTemporal() &&
                       (column.reading.date_formats != 0 || notation.HasDateFormat())) {
                if (const auto parsed = ParseTimestamp(text); parsed && parsed->nanoseconds == 0) {
                    text = rewritten_text = duckdb::Timestamp::ToString(parsed->timestamp);
                }
            }
            values[row_index] = text.size() <= duckdb::string_t::INLINE_LENGTH
                                    ? duckdb::string_t(text.data(), text.size())
                                    : duckdb::StringVector::AddStringOrBlob(texts, text.data(), text.size());
        }
        if (std::string error;
            !is_text && !duckdb::VectorOperations::TryCast(context, texts, output, rows.GetRowCount(), &error)) {
            for (size_t row_index = 0; row_index < rows.GetRowCount(); ++row_index) {
                if (duckdb::Value result; !texts.GetValue(row_index).TryCastAs(context, type, result, &error)) {
                    ThrowConversionError(row_index);
                }
            }
            throw duckdb::ConversionException(std::format("file '{}', column '{}': {}", path, name, error));
        }
    }

    [[noreturn]] void ThrowConversionError(size_t row_index) const {
        throw duckdb::ConversionException(std::format(
            "file '{}', column '{}', line {}: value '{:.200}' cannot be converted to {}; correct it, or pass another "
            "type, nullstr, thousands, decimal_separator or dateformat to read_csv",
            path, name, rows.GetLineNumber(row_index), rows.GetField(row_index, field_index).GetText(),
            output.GetType().ToString()));
    }

    duckdb::ClientContext& context;
    const CsvNotation& notation;
    bool has_null_text;
    const std::string& path;
    const std::string& name;
    const CsvFileColumn& column;
    size_t field_index;
    const CsvRowReader& rows;
    duckdb::Vector& output;
};

}  // namespace

void ConvertCsvColumn(duckdb::ClientContext& context, const CsvTable& table, const CsvTableFile& file,
                      size_t column_index, const CsvRowReader& rows, duckdb::Vector& output) {
    const CsvFileColumn& column = file.columns[column_index];
    if (!column.field_index) {
        output.Reference(column.constant.CastAs(context, output.GetType()));
        return;
    }
    ColumnConverter{.context = context,
                    .notation = table.notation,
                    .has_null_text = !std::ranges::all_of(table.notation.null_texts, &std::string::empty),
                    .path = file.csv.source.GetPath(),
                    .name = table.names[column_index],
                    .column = column,
                    .field_index = *column.field_index,
                    .rows = rows,
                    .output = output}
        .ConvertColumn();
}

}  // namespace splitplan
