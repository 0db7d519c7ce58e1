#include "ingest/parquet_variant.hpp"

#include <duckdb/main/extension/extension_loader.hpp>
#include <nlohmann/json.hpp>

#include <cmath>
#include <cstring>
#include <map>

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;
using duckdb::Value;

// The names and numbers are those of VariantEncoding.md and VariantShredding.md in the Parquet specification.
enum class BasicType : uint8_t { kPrimitive, kShortString, kObject, kArray };
enum class PrimitiveType : uint8_t {
    kNull,
    kTrue,
    kFalse,
    kInt8,
    kInt16,
    kInt32,
    kInt64,
    kDouble,
    kDecimal4,
    kDecimal8,
    kDecimal16,
    kFloat = 14,
    kString = 16
};

constexpr int kMaxDepth = 1000;

using JsonFields = std::map<std::string_view, std::string>;

[[noreturn]] void ThrowMalformedVariant() {
    throw Error(ErrorCode::kInvalidInput, "a VARIANT value is malformed; write the file again");
}

[[noreturn]] void ThrowNonJsonValue() {
    throw Error(ErrorCode::kInvalidInput,
                "a VARIANT value has a type that JSON lacks, such as a date, time, UUID, binary, NaN or infinity; "
                "write the column as JSON text");
}

std::string_view ConsumeBytes(std::string_view& bytes, uint64_t byte_count) {
    if (byte_count > bytes.size()) {
        ThrowMalformedVariant();
    }
    return std::exchange(bytes, bytes.substr(byte_count)).substr(0, byte_count);
}

/// Numbers are little-endian.
template <typename Number = uint64_t>
Number ConsumeNumber(std::string_view& bytes, size_t byte_count = sizeof(Number)) {
    Number number{};
    std::memcpy(&number, ConsumeBytes(bytes, byte_count).data(), byte_count);
    return number;
}

std::string FormatString(std::string_view text) {
    try {
        return nlohmann::json(text).dump();
    } catch (const nlohmann::json::type_error&) {  // `text` is not UTF-8.
        ThrowMalformedVariant();
    }
}

template <typename Float>
std::string FormatFloat(Float number) {
    if (!std::isfinite(number)) {
        ThrowNonJsonValue();
    }
    const std::string text = std::format("{}", number);
    return text.find_first_of(".e") == std::string::npos ? text + ".0" : text;
}

template <typename Integer>
std::string FormatVariantDecimal(std::string_view bytes) {
    const auto scale = ConsumeNumber<uint8_t>(bytes);
    std::string text = duckdb::hugeint_t(ConsumeNumber<Integer>(bytes)).ToString();
    const bool is_negative = text.starts_with('-');
    text = std::format("{:0>{}}", text.substr(is_negative ? 1 : 0), scale + 1);
    text.insert(text.size() - scale, scale > 0 ? "." : "");
    return is_negative ? "-" + text : text;
}

std::string FormatPrimitive(PrimitiveType type, std::string_view bytes) {
    switch (type) {
        case PrimitiveType::kNull:
            return "null";
        case PrimitiveType::kTrue:
            return "true";
        case PrimitiveType::kFalse:
            return "false";
        case PrimitiveType::kInt8:
            return std::to_string(ConsumeNumber<int8_t>(bytes));
        case PrimitiveType::kInt16:
            return std::to_string(ConsumeNumber<int16_t>(bytes));
        case PrimitiveType::kInt32:
            return std::to_string(ConsumeNumber<int32_t>(bytes));
        case PrimitiveType::kInt64:
            return std::to_string(ConsumeNumber<int64_t>(bytes));
        case PrimitiveType::kDouble:
            return FormatFloat(ConsumeNumber<double>(bytes));
        case PrimitiveType::kFloat:
            return FormatFloat(ConsumeNumber<float>(bytes));
        case PrimitiveType::kDecimal4:
            return FormatVariantDecimal<int32_t>(bytes);
        case PrimitiveType::kDecimal8:
            return FormatVariantDecimal<int64_t>(bytes);
        case PrimitiveType::kDecimal16:
            return FormatVariantDecimal<duckdb::hugeint_t>(bytes);
        case PrimitiveType::kString: {
            const auto size = ConsumeNumber<uint32_t>(bytes);
            return FormatString(ConsumeBytes(bytes, size));
        }
    }
    ThrowNonJsonValue();
}

std::string FormatShreddedPrimitive(const Value& value) {
    switch (value.type().id()) {
        case LogicalTypeId::FLOAT:
            return FormatFloat(value.GetValue<float>());
        case LogicalTypeId::DOUBLE:
            return FormatFloat(value.GetValue<double>());
        case LogicalTypeId::VARCHAR:
            return FormatString(duckdb::StringValue::Get(value));
        case LogicalTypeId::DECIMAL: {
            // DuckDB omits the zero before the point if all digits of the type follow the point.
            std::string text = value.ToString();
            const size_t start = text.starts_with('-') ? 1 : 0;
            return text.insert(start, text[start] == '.' ? "0" : "");
        }
        default:
            if (!value.type().IsIntegral() && value.type().id() != LogicalTypeId::BOOLEAN) {
                ThrowNonJsonValue();
            }
            return value.ToString();
    }
}

std::string FormatObject(const JsonFields& fields) {
    std::vector<std::string> members;
    for (const auto& [key, text] : fields) {
        members.push_back(FormatString(key) + ":" + text);
    }
    return "{" + JoinSqlList(members, ",") + "}";
}

std::string FormatArray(const std::vector<std::string>& items) { return "[" + JoinSqlList(items, ",") + "]"; }

/// Returns nullptr if `group` or its field is NULL, or if it has no such field.
const Value* FindField(const Value& group, std::string_view name) {
    if (group.type().id() != LogicalTypeId::STRUCT) {
        ThrowMalformedVariant();
    }
    for (size_t index = 0; !group.IsNull() && index < duckdb::StructType::GetChildCount(group.type()); ++index) {
        const Value& field = duckdb::StructValue::GetChildren(group)[index];
        if (duckdb::StructType::GetChildName(group.type(), index) == name && !field.IsNull()) {
            return &field;
        }
    }
    return nullptr;
}

std::string_view GetValueBytes(const Value* value) {
    if (value == nullptr || value->type().id() != LogicalTypeId::BLOB) {
        ThrowMalformedVariant();
    }
    return duckdb::StringValue::Get(*value);
}

/// Decodes the VARIANT of one row.
class VariantDecoder {
public:
    explicit VariantDecoder(std::string_view metadata) {
        const auto header = ConsumeNumber<uint8_t>(metadata);
        const size_t offset_size = (header >> 6) + 1;
        const uint64_t key_count = ConsumeNumber(metadata, offset_size);
        if ((header & 0xf) != 1) {
            ThrowMalformedVariant();
        }
        std::string_view offsets = ConsumeBytes(metadata, (key_count + 1) * offset_size);
        for (uint64_t start = 0; !offsets.empty();) {
            const uint64_t end = ConsumeNumber(offsets, offset_size);
            strings_.push_back(ConsumeBytes(metadata, end - std::exchange(start, end)));
        }
        strings_.erase(strings_.begin());  // The bytes before the first offset.
    }

    /// Returns nullopt if the value is missing, which means an absent field in an object, and null elsewhere.
    std::optional<std::string> DecodeGroup(const Value& group) {
        const Value* value = FindField(group, "value");
        const Value* typed_value = FindField(group, "typed_value");
        remaining_value_count_ += value == nullptr ? 0 : GetValueBytes(value).size();
        if (typed_value == nullptr) {
            return value == nullptr ? std::nullopt : std::optional(DecodeValue(GetValueBytes(value), 0));
        }
        const auto& type = typed_value->type();
        if (type.id() == LogicalTypeId::STRUCT) {
            JsonFields fields = value == nullptr ? JsonFields() : DecodeObject(GetValueBytes(value), 0);
            for (size_t index = 0; const Value& field : duckdb::StructValue::GetChildren(*typed_value)) {
                const std::string& key = duckdb::StructType::GetChildName(type, index++);
                if (auto text = DecodeGroup(field); text && !fields.emplace(key, std::move(*text)).second) {
                    ThrowMalformedVariant();
                }
            }
            return FormatObject(fields);
        }
        if (value != nullptr) {
            ThrowMalformedVariant();
        }
        if (type.id() != LogicalTypeId::LIST) {
            return FormatShreddedPrimitive(*typed_value);
        }
        std::vector<std::string> items;
        for (const Value& item : duckdb::ListValue::GetChildren(*typed_value)) {
            items.push_back(DecodeGroup(item).value_or("null"));
        }
        return FormatArray(items);
    }

private:
    std::string DecodeValue(std::string_view bytes, int depth) {
        if (depth > kMaxDepth) {
            throw Error(ErrorCode::kInvalidInput, "a VARIANT value is nested over {} levels deep", kMaxDepth);
        }
        if (remaining_value_count_-- == 0) {
            ThrowMalformedVariant();
        }
        std::string_view content = bytes;
        const auto header = ConsumeNumber<uint8_t>(content);
        switch (static_cast<BasicType>(header & 3)) {
            case BasicType::kPrimitive:
                return FormatPrimitive(static_cast<PrimitiveType>(header >> 2), content);
            case BasicType::kShortString:
                return FormatString(ConsumeBytes(content, header >> 2));
            case BasicType::kObject:
                return FormatObject(DecodeObject(bytes, depth));
            default: {
                const uint64_t item_count = ConsumeNumber(content, (header & 0x10) != 0 ? 4 : 1);
                return FormatArray(DecodeItems(header, item_count, content, depth));
            }
        }
    }

    JsonFields DecodeObject(std::string_view bytes, int depth) {
        const auto header = ConsumeNumber<uint8_t>(bytes);
        if (static_cast<BasicType>(header & 3) != BasicType::kObject) {
            ThrowMalformedVariant();
        }
        const uint64_t field_count = ConsumeNumber(bytes, (header & 0x40) != 0 ? 4 : 1);
        const size_t id_size = ((header >> 4) & 3) + 1;
        std::string_view ids = ConsumeBytes(bytes, field_count * id_size);
        JsonFields fields;
        for (auto& text : DecodeItems(header, field_count, bytes, depth)) {
            const uint64_t id = ConsumeNumber(ids, id_size);
            if (id >= strings_.size() || !fields.emplace(strings_[id], std::move(text)).second) {
                ThrowMalformedVariant();
            }
        }
        return fields;
    }

    /// `bytes` starts with the offsets of an object or array.
    std::vector<std::string> DecodeItems(uint8_t header, uint64_t item_count, std::string_view bytes, int depth) {
        const size_t offset_size = ((header >> 2) & 3) + 1;
        std::string_view offsets = ConsumeBytes(bytes, item_count * offset_size);
        const uint64_t total_size = ConsumeNumber(bytes, offset_size);
        const std::string_view values = ConsumeBytes(bytes, total_size);
        std::vector<std::string> items;
        while (!offsets.empty()) {
            std::string_view item = values;
            ConsumeBytes(item, ConsumeNumber(offsets, offset_size));
            items.push_back(DecodeValue(item, depth + 1));
        }
        return items;
    }

    std::vector<std::string_view> strings_;
    /// Each value takes a byte. Without this bound, offsets that share a value could take exponential time.
    uint64_t remaining_value_count_ = 0;
};

void DecodeVariants(duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
    for (size_t row = 0; row < arguments.size(); ++row) {
        const Value group = arguments.GetValue(0, row);
        if (group.IsNull()) {
            duckdb::FlatVector::SetNull(result, row, true);
            continue;
        }
        try {
            duckdb::FlatVector::GetData<duckdb::string_t>(result)[row] = duckdb::StringVector::AddString(
                result,
                VariantDecoder(GetValueBytes(FindField(group, "metadata"))).DecodeGroup(group).value_or("null"));
        } catch (const Error& error) {
            throw duckdb::InvalidInputException(arguments.GetValue(1, row).ToString() +
                                                std::string(error.GetMessage()));
        }
    }
}

}  // namespace

void RegisterVariantFunction(IngestSession& session) {
    duckdb::ScalarFunction function("decode_variant", {LogicalTypeId::ANY, LogicalTypeId::VARCHAR},
                                    duckdb::LogicalType::JSON(), DecodeVariants);
    function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    duckdb::ExtensionLoader(*session.GetDatabase().instance, "splitplan").RegisterFunction(std::move(function));
}

}  // namespace splitplan
