// Reads DuckDB's binary serialization format from an untrusted source.
#pragma once

#include <duckdb/common/serializer/deserializer.hpp>

#include <optional>
#include <string_view>
#include <vector>

namespace splitplan {

/// DuckDB binds functions and builds types while it deserializes them, and trusts every length. This reader therefore
/// checks operator types, function names, type descriptions, lengths and nesting depth before it returns them.
/// Throws INVALID_PLAN or LIMIT_EXCEEDED. Not thread-safe.
class PlanDeserializer final : public duckdb::Deserializer {
public:
    /// Begins the outermost object. `bytes` must outlive the deserializer.
    PlanDeserializer(std::string_view bytes, size_t max_depth)
        : remaining_bytes_(bytes), max_depth_(max_depth), open_objects_(1) {}

    /// Ends the outermost object, which must end the input.
    void FinishMessage();

private:
    struct OpenObject {
        std::string_view field_name;  ///< Of the field that is being read.
        duckdb::field_id_t field_id = 0;
        duckdb::LogicalTypeId type_id = duckdb::LogicalTypeId::INVALID;  ///< Set in a LogicalType.
        std::optional<uint64_t> enum_value_count;                        ///< Set in an EnumTypeInfo.
    };

    void OnPropertyBegin(duckdb::field_id_t field_id, const char* tag) override;
    void OnPropertyEnd() override {}
    bool OnOptionalPropertyBegin(duckdb::field_id_t field_id, const char* tag) override;
    void OnOptionalPropertyEnd(bool present) override {}
    void OnObjectBegin() override;
    void OnObjectEnd() override;
    duckdb::idx_t OnListBegin() override;
    void OnListEnd() override {}
    bool OnNullableBegin() override { return ReadBool(); }
    void OnNullableEnd() override {}

    bool ReadBool() override { return ReadChar() != 0; }
    char ReadChar() override { return ReadBytes(1)[0]; }
    int8_t ReadSignedInt8() override { return static_cast<int8_t>(ReadSignedInt64()); }
    uint8_t ReadUnsignedInt8() override { return ReadUnsigned(UINT8_MAX); }
    int16_t ReadSignedInt16() override { return static_cast<int16_t>(ReadSignedInt64()); }
    uint16_t ReadUnsignedInt16() override { return ReadUnsigned(UINT16_MAX); }
    int32_t ReadSignedInt32() override { return static_cast<int32_t>(ReadSignedInt64()); }
    uint32_t ReadUnsignedInt32() override { return ReadUnsigned(UINT32_MAX); }
    int64_t ReadSignedInt64() override;
    uint64_t ReadUnsignedInt64() override { return ReadUnsigned(UINT64_MAX); }
    duckdb::hugeint_t ReadHugeInt() override { return {ReadSignedInt64(), ReadUnsignedInt64()}; }
    duckdb::uhugeint_t ReadUhugeInt() override { return {ReadUnsignedInt64(), ReadUnsignedInt64()}; }
    float ReadFloat() override;
    double ReadDouble() override;
    std::string ReadString() override;
    void ReadDataPtr(duckdb::data_ptr_t& target, duckdb::idx_t count) override;

    std::string_view ReadBytes(size_t count);
    /// Returns the bytes of one LEB128 integer.
    duckdb::const_data_ptr_t ReadVarintBytes();
    uint64_t ReadUnsigned(uint64_t maximum);
    /// Checks the `value` of the current unsigned field.
    void CheckUnsignedField(uint64_t value);

    std::string_view remaining_bytes_;
    size_t max_depth_;
    std::vector<OpenObject> open_objects_;
    /// The value of the last field named "type", which precedes the children of an operator.
    uint64_t last_type_code_ = 0;
};

}  // namespace splitplan
