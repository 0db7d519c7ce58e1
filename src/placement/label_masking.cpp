#include "placement/label_masking.hpp"

#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>

#include <optional>
#include <unordered_map>

#include "plan/plan_codec.hpp"

namespace splitplan {
namespace {

/// A serializer sees every type, including those in the private bind data of functions. It wraps BinarySerializer
/// because that class's methods are final.
class LabelMaskingSerializer final : public duckdb::Serializer {
public:
    LabelMaskingSerializer(duckdb::WriteStream& stream, const LabelCollector& collect_labels)
        : output_(stream, GetPlanSerializationOptions()), collect_labels_(collect_labels) {
        options = output_.options;
    }

    void WritePlan(const duckdb::LogicalOperator& plan) {
        output_.Begin();
        plan.Serialize(*this);
        output_.End();
    }

private:
    class Output final : public duckdb::BinarySerializer {
        using BinarySerializer::BinarySerializer;
        friend LabelMaskingSerializer;
    };

    std::string MaskLabel(std::string label) {
        if (!required_labels_) {
            required_labels_ = collect_labels_();
        }
        if (required_labels_->contains(label)) {
            return label;
        }
        auto& placeholder = placeholders_[std::move(label)];
        while (placeholder.empty() || required_labels_->contains(placeholder)) {
            placeholder = "#" + std::to_string(next_placeholder_number_++);
        }
        return placeholder;
    }

    void OnPropertyBegin(duckdb::field_id_t field_id, const char* tag) override {
        // Only EnumTypeInfo has this field, and only its labels follow it.
        constexpr duckdb::field_id_t kLabelCountFieldId = 200;
        is_writing_labels_ |= field_id == kLabelCountFieldId && std::string_view(tag) == "values_count";
        output_.OnPropertyBegin(field_id, tag);
    }

    void WriteValue(duckdb::string_t value) override {
        if (is_writing_labels_) {
            output_.WriteValue(MaskLabel(value.GetString()));
        } else {
            output_.WriteValue(value);
        }
    }

    void OnObjectEnd() override {
        is_writing_labels_ = false;
        output_.OnObjectEnd();
    }

    void OnObjectBegin() override { output_.OnObjectBegin(); }
    void OnPropertyEnd() override { output_.OnPropertyEnd(); }
    void OnOptionalPropertyBegin(duckdb::field_id_t field_id, const char* tag, bool present) override {
        output_.OnOptionalPropertyBegin(field_id, tag, present);
    }
    void OnOptionalPropertyEnd(bool present) override { output_.OnOptionalPropertyEnd(present); }
    void OnListBegin(duckdb::idx_t count) override { output_.OnListBegin(count); }
    void OnListEnd() override { output_.OnListEnd(); }
    void OnNullableBegin(bool present) override { output_.OnNullableBegin(present); }
    void OnNullableEnd() override { output_.OnNullableEnd(); }
    void WriteNull() override { output_.WriteNull(); }
    void WriteValue(bool value) override { output_.WriteValue(value); }
    void WriteValue(char value) override { output_.WriteValue(value); }
    void WriteValue(uint8_t value) override { output_.WriteValue(value); }
    void WriteValue(int8_t value) override { output_.WriteValue(value); }
    void WriteValue(uint16_t value) override { output_.WriteValue(value); }
    void WriteValue(int16_t value) override { output_.WriteValue(value); }
    void WriteValue(uint32_t value) override { output_.WriteValue(value); }
    void WriteValue(int32_t value) override { output_.WriteValue(value); }
    void WriteValue(uint64_t value) override { output_.WriteValue(value); }
    void WriteValue(int64_t value) override { output_.WriteValue(value); }
    void WriteValue(duckdb::hugeint_t value) override { output_.WriteValue(value); }
    void WriteValue(duckdb::uhugeint_t value) override { output_.WriteValue(value); }
    void WriteValue(float value) override { output_.WriteValue(value); }
    void WriteValue(double value) override { output_.WriteValue(value); }
    void WriteValue(const std::string& value) override { output_.WriteValue(value); }
    void WriteValue(const char* value) override { output_.WriteValue(value); }
    void WriteDataPtr(duckdb::const_data_ptr_t bytes, duckdb::idx_t count) override {
        output_.WriteDataPtr(bytes, count);
    }

    Output output_;
    const LabelCollector& collect_labels_;
    std::optional<LabelSet> required_labels_;
    std::unordered_map<std::string, std::string> placeholders_;  ///< By label.
    uint64_t next_placeholder_number_ = 0;
    bool is_writing_labels_ = false;
};

}  // namespace

std::string SerializeWithMaskedLabels(duckdb::LogicalOperator& plan, const LabelCollector& collect_labels) {
    duckdb::MemoryStream stream;
    LabelMaskingSerializer(stream, collect_labels).WritePlan(plan);
    return {duckdb::const_char_ptr_cast(stream.GetData()), stream.GetPosition()};
}

}  // namespace splitplan
