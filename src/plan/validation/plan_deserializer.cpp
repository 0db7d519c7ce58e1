#include "plan/validation/plan_deserializer.hpp"

#include <absl/strings/escaping.h>
#include <duckdb/common/extra_type_info.hpp>
#include <duckdb/common/serializer/encoding_util.hpp>
#include <duckdb/common/types/decimal.hpp>

#include <algorithm>
#include <utility>

#include "plan/validation/allow_list.hpp"
#include "plan/validation/plan_requirement.hpp"

namespace splitplan {
namespace {

using duckdb::ExtraTypeInfoType;

// Field ids from DuckDB's LogicalOperator::Serialize and FunctionSerializer.
constexpr duckdb::field_id_t kOperatorChildrenField = 101;
constexpr duckdb::field_id_t kFunctionNameField = 500;
constexpr duckdb::field_id_t kFunctionCatalogField = 505;
constexpr duckdb::field_id_t kFunctionSchemaField = 506;

/// Returns the class to which DuckDB casts the description of a type, without checking it.
ExtraTypeInfoType GetTypeInfoClass(duckdb::LogicalTypeId type_id) {
    using enum duckdb::LogicalTypeId;
    switch (type_id) {
        case DECIMAL:
            return ExtraTypeInfoType::DECIMAL_TYPE_INFO;
        case LIST:
        case MAP:
            return ExtraTypeInfoType::LIST_TYPE_INFO;
        case STRUCT:
        case UNION:
        case VARIANT:
            return ExtraTypeInfoType::STRUCT_TYPE_INFO;
        case ENUM:
            return ExtraTypeInfoType::ENUM_TYPE_INFO;
        case ARRAY:
            return ExtraTypeInfoType::ARRAY_TYPE_INFO;
        case ANY:
            return ExtraTypeInfoType::ANY_TYPE_INFO;
        case TEMPLATE:
            return ExtraTypeInfoType::TEMPLATE_TYPE_INFO;
        default:
            return ExtraTypeInfoType::GENERIC_TYPE_INFO;
    }
}

void CheckTypeId(duckdb::LogicalTypeId type_id) {
    using enum duckdb::LogicalTypeId;
    RequirePlan(type_id != USER && type_id != AGGREGATE_STATE && type_id != POINTER && type_id != INTEGER_LITERAL,
                "a type is internal to DuckDB");
}

void CheckTypeInfoClass(duckdb::LogicalTypeId type_id, ExtraTypeInfoType info_class) {
    const bool is_collation =
        type_id == duckdb::LogicalTypeId::VARCHAR && info_class == ExtraTypeInfoType::STRING_TYPE_INFO;
    RequirePlan(is_collation || info_class == GetTypeInfoClass(type_id), "a type has the description of another type");
}

template <typename Number>
Number LoadNumber(std::string_view bytes) {
    RequirePlan(bytes.size() >= sizeof(Number), "the plan is truncated");
    return duckdb::Load<Number>(duckdb::const_data_ptr_cast(bytes.data()));
}

template <typename Real>
Real LoadReal(std::string_view bytes, std::string_view field_name) {
    const auto value = LoadNumber<Real>(bytes);
    RequirePlan(field_name != "quantiles" || (value >= 0 && value <= 1), "the fraction of a quantile is out of range");
    return value;
}

}  // namespace

void PlanDeserializer::FinishMessage() {
    OnObjectEnd();
    RequirePlan(remaining_bytes_.empty(), "bytes follow the end of the plan");
}

void PlanDeserializer::OnPropertyBegin(duckdb::field_id_t field_id, const char* tag) {
    if (!OnOptionalPropertyBegin(field_id, tag)) {
        throw Error(ErrorCode::kInvalidPlan, "the required field {} is missing", tag);
    }
}

bool PlanDeserializer::OnOptionalPropertyBegin(duckdb::field_id_t field_id, const char* tag) {
    auto& object = open_objects_.back();
    const bool follows_type = std::exchange(object.field_name, tag) == "type";
    object.field_id = field_id;
    const auto operator_type = static_cast<duckdb::LogicalOperatorType>(last_type_code_);
    if (field_id == kOperatorChildrenField && follows_type && object.field_name == "children" &&
        !IsAllowedOperator(operator_type)) {
        throw Error(ErrorCode::kInvalidPlan, "the cluster does not run the operator {}",
                    duckdb::LogicalOperatorToString(operator_type));
    }
    if (LoadNumber<duckdb::field_id_t>(remaining_bytes_) != field_id) {
        return false;
    }
    ReadBytes(sizeof(field_id));
    return true;
}

void PlanDeserializer::OnObjectBegin() {
    open_objects_.emplace_back();
    CheckPlanLimit("nesting levels", open_objects_.size(), max_depth_);
}

void PlanDeserializer::OnObjectEnd() {
    OnPropertyBegin(duckdb::MESSAGE_TERMINATOR_FIELD_ID, "terminator");
    open_objects_.pop_back();
}

duckdb::idx_t PlanDeserializer::OnListBegin() {
    const auto length = ReadUnsigned(remaining_bytes_.size());
    RequirePlan(open_objects_.back().enum_value_count.value_or(length) == length, "an ENUM has a wrong value count");
    return length;
}

int64_t PlanDeserializer::ReadSignedInt64() {
    int64_t value = 0;
    duckdb::EncodingUtil::DecodeLEB128(ReadVarintBytes(), value);
    return value;
}

float PlanDeserializer::ReadFloat() {
    return LoadReal<float>(ReadBytes(sizeof(float)), open_objects_.back().field_name);
}

double PlanDeserializer::ReadDouble() {
    return LoadReal<double>(ReadBytes(sizeof(double)), open_objects_.back().field_name);
}

std::string PlanDeserializer::ReadString() {
    const auto text = ReadBytes(ReadUnsignedInt32());
    const auto field_id = open_objects_.back().field_id;
    if (field_id == kFunctionNameField && !IsAllowedFunction(text)) {
        constexpr size_t kMaxReportedLength = 100;
        throw Error(ErrorCode::kInvalidPlan, "the cluster does not run the function {}",
                    absl::CHexEscape(text.substr(0, kMaxReportedLength)));
    }
    RequirePlan((field_id != kFunctionCatalogField || text == SYSTEM_CATALOG) &&
                    (field_id != kFunctionSchemaField || text == DEFAULT_SCHEMA),
                "a function is not in the schema system.main");
    return std::string(text);
}

void PlanDeserializer::ReadDataPtr(duckdb::data_ptr_t& target, duckdb::idx_t count) {
    RequirePlan(ReadUnsignedInt64() == count, "a blob has a wrong length");
    std::ranges::copy(ReadBytes(count), target);
}

std::string_view PlanDeserializer::ReadBytes(size_t count) {
    RequirePlan(count <= remaining_bytes_.size(), "the plan is truncated");
    const auto bytes = remaining_bytes_.substr(0, count);
    remaining_bytes_.remove_prefix(count);
    return bytes;
}

duckdb::const_data_ptr_t PlanDeserializer::ReadVarintBytes() {
    constexpr size_t kMaxVarintLength = 10;
    constexpr unsigned char kContinuationBit = 0x80;
    const auto prefix = remaining_bytes_.substr(0, kMaxVarintLength);
    const auto* last = std::ranges::find_if(prefix, [](unsigned char byte) { return byte < kContinuationBit; });
    RequirePlan(last != prefix.end(), "an integer is not terminated");
    return duckdb::const_data_ptr_cast(ReadBytes(last - prefix.begin() + 1).data());
}

uint64_t PlanDeserializer::ReadUnsigned(uint64_t maximum) {
    uint64_t value = 0;
    duckdb::EncodingUtil::DecodeLEB128(ReadVarintBytes(), value);
    RequirePlan(value <= maximum, "an integer or a length is out of range");
    CheckUnsignedField(value);
    return value;
}

void PlanDeserializer::CheckUnsignedField(uint64_t value) {
    auto& object = open_objects_.back();
    if (object.field_name == "id") {
        object.type_id = static_cast<duckdb::LogicalTypeId>(value);
        CheckTypeId(object.type_id);
    } else if (object.field_name == "type") {
        last_type_code_ = value;
        if (open_objects_.size() > 1 && open_objects_.end()[-2].field_name == "type_info") {
            CheckTypeInfoClass(open_objects_.end()[-2].type_id, static_cast<ExtraTypeInfoType>(value));
        }
    } else if (object.field_name == "values_count") {
        RequirePlan(value <= remaining_bytes_.size(), "an ENUM has a wrong value count");
        object.enum_value_count = value;
    } else if (object.field_name == "width" || object.field_name == "scale") {
        RequirePlan(value <= duckdb::Decimal::MAX_WIDTH_DECIMAL, "a DECIMAL has more than 38 digits");
    } else if (object.field_name == "size") {
        RequirePlan(value <= duckdb::ArrayType::MAX_ARRAY_SIZE, "an ARRAY is too long");
    }
}

}  // namespace splitplan
