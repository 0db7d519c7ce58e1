#include "gateway/types/value_encoder.hpp"

#include <duckdb/common/types/uuid.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/main/client_context.hpp>

#include <bit>
#include <charconv>
#include <cmath>
#include <ranges>

#include "gateway/protocol/bytes.hpp"
#include "gateway/types/numeric_format.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;

/// Casts without the session's time zone if `context` is null.
std::unique_ptr<duckdb::Vector> CastToFlatVector(duckdb::ClientContext* context, duckdb::Vector& values,
                                                 size_t row_count, const duckdb::LogicalType& type) {
    const bool has_type = values.GetType() == type;
    auto result = has_type ? std::make_unique<duckdb::Vector>(values)
                           : std::make_unique<duckdb::Vector>(type, std::max<size_t>(row_count, 1));
    if (!has_type && context != nullptr) {
        duckdb::VectorOperations::Cast(*context, values, *result, row_count);
    } else if (!has_type) {
        duckdb::VectorOperations::DefaultCast(values, *result, row_count);
    }
    result->Flatten(row_count);
    return result;
}

void RejectNanoseconds(duckdb::Vector& values, size_t row_count) {
    duckdb::UnifiedVectorFormat format;
    values.ToUnifiedFormat(row_count, format);
    for (size_t row_index = 0; row_index < row_count; ++row_index) {
        const auto index = format.sel->get_index(row_index);
        const auto value = duckdb::UnifiedVectorFormat::GetData<duckdb::timestamp_t>(format)[index];
        if (format.validity.RowIsValid(index) && duckdb::Timestamp::IsFinite(value) && value.value % 1000 != 0) {
            throw SqlError(sqlstate::kDatetimeFieldOverflow,
                           "PostgreSQL's timestamp cannot hold the nanoseconds of {}; cast it to TIMESTAMP or VARCHAR",
                           values.GetValue(row_index).ToString());
        }
    }
}

bool HasUtcTimeZone(duckdb::ClientContext& context) {
    duckdb::Value name;
    context.TryGetCurrentSetting("TimeZone", name);
    return name.ToString() == "UTC" || name.ToString() == "Etc/UTC";
}

std::string_view GetStringView(const duckdb::string_t& text) { return {text.GetData(), text.GetSize()}; }

template <typename Number>
void AppendNumber(Number value, std::string& output) {
    std::array<char, 32> text;
    output.append(text.data(), std::to_chars(text.begin(), text.end(), value).ptr - text.data());
}

template <typename Float>
void AppendFloat(Float value, std::string& output) {
    if (!std::isfinite(value)) {
        output += std::isnan(value) ? "NaN" : value > 0 ? "Infinity" : "-Infinity";
        return;
    }
    const Float magnitude = std::abs(value);
    const bool is_fixed = value == 0 || (magnitude >= Float(1e-4) && magnitude < (sizeof(Float) == 8 ? 1e15 : 1e6));
    std::array<char, 32> text;
    const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
    output.append(text.data(), std::to_chars(text.begin(), text.end(), value, format).ptr - text.data());
}

/// DuckDB omits the zero before the point of a DECIMAL whose scale equals its width.
void AppendDecimalText(std::string_view text, std::string& output) {
    const size_t sign_length = text.starts_with('-') ? 1 : 0;
    if (text[sign_length] == '.') {
        output.append(text.substr(0, sign_length)) += '0';
        text.remove_prefix(sign_length);
    }
    output += text;
}

/// DuckDB writes the era after the date, and PostgreSQL at the end.
void AppendDateText(std::string_view text, std::string& output) {
    constexpr std::string_view kEra = " (BC)";
    const size_t era_offset = text.find('(');
    if (era_offset == std::string_view::npos) {
        output += text;
    } else {
        output.append(text.substr(0, era_offset - 1)).append(text.substr(era_offset - 1 + kEra.size())) += " BC";
    }
}

void AppendIntervalText(const duckdb::interval_t& interval, std::string& output) {
    const size_t start_offset = output.size();
    bool follows_negative_field = false;
    const auto start_field = [&](bool is_negative) {
        output += output.size() > start_offset ? " " : "";
        output += is_negative ? "-" : follows_negative_field ? "+" : "";
        follows_negative_field = is_negative;
    };
    for (const auto& [count, unit] : {std::pair<int64_t, const char*>{interval.months / 12, "year"},
                                      {interval.months % 12, "mon"},
                                      {interval.days, "day"}}) {
        if (count != 0) {
            start_field(count < 0);
            output += std::format("{} {}{}", std::abs(count), unit, count == 1 ? "" : "s");
        }
    }
    if (interval.micros != 0 || output.size() == start_offset) {
        start_field(interval.micros < 0);
        const int64_t seconds = std::abs(interval.micros / 1'000'000);
        output += std::format("{:02}:{:02}:{:02}.{:06}", seconds / 3600, seconds / 60 % 60, seconds % 60,
                              std::abs(interval.micros % 1'000'000));
        output.erase(output.find_last_not_of('0') + 1);
        output.erase(output.find_last_not_of('.') + 1);
    }
}

void AppendHexBytes(std::string_view bytes, std::string& output) {
    constexpr std::string_view kHexDigits = "0123456789abcdef";
    output += "\\x";
    for (const unsigned char byte : bytes) {
        output.append({kHexDigits[byte >> 4], kHexDigits[byte & 15]});
    }
}

/// Moves a date or timestamp to the epoch of the binary format. The extremes of `Integer` are the infinities.
template <typename Integer>
void AppendShiftedTime(Integer value, Integer epoch, std::string& output) {
    constexpr Integer kInfinity = std::numeric_limits<Integer>::max();
    if (value != -kInfinity && value <= -kInfinity + epoch) {
        throw SqlError(sqlstate::kDatetimeFieldOverflow, "a date is too early for PostgreSQL; cast it to VARCHAR");
    }
    AppendInteger<Integer>(value == kInfinity ? value : value == -kInfinity ? value - 1 : value - epoch, output);
}

void AppendArrayElement(std::string_view text, std::string& output) {
    if (!text.empty() && text.find_first_of("{},\"\\ \t\n\r\v\f") == std::string_view::npos &&
        !duckdb::StringUtil::CIEquals(text.data(), text.size(), "null", 4)) {
        output += text;
        return;
    }
    output += '"';
    for (const char character : text) {
        output.append(character == '"' || character == '\\' ? "\\" : "") += character;
    }
    output += '"';
}

}  // namespace

ValueEncoder::ValueEncoder(duckdb::ClientContext& context, duckdb::Vector& values, size_t row_count, ColumnType type,
                           bool is_binary)
    : type_(type), is_binary_(is_binary) {
    const duckdb::LogicalType& source_type = values.GetType();
    const LogicalTypeId value_type = type.element->value_type;
    if (source_type.id() == LogicalTypeId::TIMESTAMP_NS && value_type == LogicalTypeId::TIMESTAMP) {
        RejectNanoseconds(values, row_count);
    }
    if (type.is_array) {
        values_ = CastToFlatVector(&context, values, row_count, duckdb::ArrayType::ConvertToList(source_type));
        element_encoder_ = std::make_unique<ValueEncoder>(context, duckdb::ListVector::GetEntry(*values_),
                                                          duckdb::ListVector::GetListSize(*values_),
                                                          ColumnType{.element = type.element}, is_binary);
    } else if (type.element->oid == kJsonOid) {
        values_ = CastToFlatVector(&context, values, row_count, duckdb::LogicalType::JSON());
    } else {
        values_ = CastToFlatVector(&context, values, row_count,
                                   value_type == LogicalTypeId::DECIMAL ? LogicalTypeId::VARCHAR : value_type);
        if (!is_binary && (type.element->category == 'D' || value_type == LogicalTypeId::UUID)) {
            const bool is_zoned = value_type == LogicalTypeId::TIMESTAMP_TZ && !HasUtcTimeZone(context);
            texts_ = CastToFlatVector(is_zoned ? &context : nullptr, *values_, row_count, LogicalTypeId::VARCHAR);
        }
    }
    validity_ = &duckdb::FlatVector::Validity(*values_);
    data_ = values_->GetData();
}

void ValueEncoder::AppendValue(size_t row_index, std::string& output) const {
    if (type_.is_array) {
        AppendArray(row_index, output);
    } else if (is_binary_) {
        AppendBinary(row_index, output);
    } else {
        AppendText(row_index, output);
    }
}

void ValueEncoder::AppendField(size_t row_index, std::string& output) const {
    if (IsNull(row_index)) {
        AppendInteger<int32_t>(-1, output);
    } else {
        AppendWithLength(output, [&] { AppendValue(row_index, output); });
    }
}

void ValueEncoder::AppendText(size_t row_index, std::string& output) const {
    switch (type_.element->value_type) {
        case LogicalTypeId::BOOLEAN:
            output += GetValue<bool>(row_index) ? 't' : 'f';
            return;
        case LogicalTypeId::SMALLINT:
            return AppendNumber(GetValue<int16_t>(row_index), output);
        case LogicalTypeId::INTEGER:
            return AppendNumber(GetValue<int32_t>(row_index), output);
        case LogicalTypeId::BIGINT:
            return AppendNumber(GetValue<int64_t>(row_index), output);
        case LogicalTypeId::FLOAT:
            return AppendFloat(GetValue<float>(row_index), output);
        case LogicalTypeId::DOUBLE:
            return AppendFloat(GetValue<double>(row_index), output);
        case LogicalTypeId::DECIMAL:
            return AppendDecimalText(GetStringView(GetValue<duckdb::string_t>(row_index)), output);
        case LogicalTypeId::VARCHAR:
            output += GetStringView(GetValue<duckdb::string_t>(row_index));
            return;
        case LogicalTypeId::BLOB:
            return AppendHexBytes(GetStringView(GetValue<duckdb::string_t>(row_index)), output);
        case LogicalTypeId::INTERVAL:
            return AppendIntervalText(GetValue<duckdb::interval_t>(row_index), output);
        case LogicalTypeId::TIMESTAMP_TZ:
            // DuckDB omits the seconds of a zone's offset, which occur until 1972. Such a time is sent in UTC.
            if (constexpr int64_t kStartOf1973 = 94'694'400'000'000; GetValue<int64_t>(row_index) < kStartOf1973) {
                return AppendDateText(values_->GetValue(row_index).ToString(), output);
            }
            [[fallthrough]];
        default:
            return AppendDateText(GetStringView(duckdb::FlatVector::GetData<duckdb::string_t>(*texts_)[row_index]),
                                  output);
    }
}

void ValueEncoder::AppendBinary(size_t row_index, std::string& output) const {
    switch (type_.element->value_type) {
        case LogicalTypeId::BOOLEAN:
            return AppendInteger<uint8_t>(GetValue<bool>(row_index), output);
        case LogicalTypeId::SMALLINT:
            return AppendInteger(GetValue<int16_t>(row_index), output);
        case LogicalTypeId::INTEGER:
            return AppendInteger(GetValue<int32_t>(row_index), output);
        case LogicalTypeId::BIGINT:
        case LogicalTypeId::TIME:
            return AppendInteger(GetValue<int64_t>(row_index), output);
        case LogicalTypeId::FLOAT:
            return AppendInteger(std::bit_cast<int32_t>(GetValue<float>(row_index)), output);
        case LogicalTypeId::DOUBLE:
            return AppendInteger(std::bit_cast<int64_t>(GetValue<double>(row_index)), output);
        case LogicalTypeId::DECIMAL:
            return AppendBinaryNumeric(GetStringView(GetValue<duckdb::string_t>(row_index)), output);
        case LogicalTypeId::DATE:
            return AppendShiftedTime(GetValue<int32_t>(row_index), kWireEpochDays, output);
        case LogicalTypeId::TIMESTAMP:
        case LogicalTypeId::TIMESTAMP_TZ:
            return AppendShiftedTime(GetValue<int64_t>(row_index), kWireEpochMicroseconds, output);
        case LogicalTypeId::TIME_TZ:
            AppendInteger(GetValue<duckdb::dtime_tz_t>(row_index).time().micros, output);
            return AppendInteger(-GetValue<duckdb::dtime_tz_t>(row_index).offset(), output);
        case LogicalTypeId::INTERVAL:
            AppendInteger(GetValue<duckdb::interval_t>(row_index).micros, output);
            AppendInteger(GetValue<duckdb::interval_t>(row_index).days, output);
            return AppendInteger(GetValue<duckdb::interval_t>(row_index).months, output);
        case LogicalTypeId::UUID: {
            const duckdb::uhugeint_t bits = duckdb::UUID::ToUHugeint(GetValue<duckdb::hugeint_t>(row_index));
            AppendInteger(bits.upper, output);
            return AppendInteger(bits.lower, output);
        }
        default:
            output += GetStringView(GetValue<duckdb::string_t>(row_index));
    }
}

void ValueEncoder::AppendArray(size_t row_index, std::string& output) const {
    const auto& list = GetValue<duckdb::list_entry_t>(row_index);
    const auto indexes = std::views::iota(list.offset, list.offset + list.length);
    if (is_binary_) {
        AppendInteger<int32_t>(list.length > 0 ? 1 : 0, output);  // The number of dimensions.
        AppendInteger<int32_t>(
            std::ranges::any_of(indexes, [&](size_t index) { return element_encoder_->IsNull(index); }), output);
        AppendInteger(type_.element->oid, output);
        if (list.length > 0) {
            AppendInteger(static_cast<int32_t>(list.length), output);
            AppendInteger<int32_t>(1, output);  // The lower bound.
        }
        for (const size_t index : indexes) {
            element_encoder_->AppendField(index, output);
        }
        return;
    }
    output += '{';
    std::string text;
    for (const size_t index : indexes) {
        output += index == list.offset ? "" : ",";
        if (element_encoder_->IsNull(index)) {
            output += "NULL";
        } else {
            text.clear();
            element_encoder_->AppendValue(index, text);
            AppendArrayElement(text, output);
        }
    }
    output += '}';
}

}  // namespace splitplan
