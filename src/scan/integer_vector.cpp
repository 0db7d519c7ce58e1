#include "scan/integer_vector.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace splitplan {
namespace {

/// Calls `function` with a value of the integer type that has the layout of `type`.
template <typename Function>
void VisitWordType(const duckdb::LogicalType& type, const Function& function) {
    using enum duckdb::PhysicalType;
    switch (type.InternalType()) {
        case BOOL:
        case UINT8:
            function(uint8_t{});
            break;
        case INT8:
            function(int8_t{});
            break;
        case UINT16:
            function(uint16_t{});
            break;
        case INT16:
            function(int16_t{});
            break;
        case UINT32:
            function(uint32_t{});
            break;
        case INT32:
        case FLOAT:
            function(int32_t{});
            break;
        case INT64:
        case UINT64:
        case DOUBLE:
            function(int64_t{});
            break;
        default:
            throw Error(ErrorCode::kInternal, "type={} does not fit in 8 bytes", type.ToString());
    }
}

bool TryTruncateWideIntegers(duckdb::Vector& vector, size_t row_count, IntegerVector& output) {
    const auto* values = duckdb::FlatVector::GetData<duckdb::hugeint_t>(vector);
    for (size_t index = 0; index < row_count; ++index) {
        output.values[index] = static_cast<int64_t>(values[index].lower);
        if (values[index].upper != output.values[index] >> 63 && !duckdb::FlatVector::IsNull(vector, index)) {
            return false;
        }
    }
    return true;
}

}  // namespace

std::span<const int64_t> IntegerVector::GetNonNullValues(size_t count, VectorArray<int64_t>& buffer) const {
    if (!has_null_flags) {
        return {values.data(), count};
    }
    size_t value_count = 0;
    for (size_t index = 0; index < count; ++index) {
        buffer[value_count] = values[index];
        value_count += 1 - null_flags[index];
    }
    return {buffer.data(), value_count};
}

bool IsWordType(const duckdb::LogicalType& type) {
    return duckdb::TypeIsConstantSize(type.InternalType()) && duckdb::GetTypeIdSize(type.InternalType()) <= 8;
}

bool IsIntegerOrdered(const duckdb::LogicalType& type) {
    using enum duckdb::PhysicalType;
    const auto physical_type = type.InternalType();
    return IsWordType(type) && physical_type != FLOAT && physical_type != DOUBLE && physical_type != UINT64 &&
           type.id() != duckdb::LogicalTypeId::TIME_TZ;
}

bool IsWideInteger(const duckdb::LogicalType& type) {
    return type.InternalType() == duckdb::PhysicalType::INT128 && type.IsNumeric();
}

bool TryWidenVector(duckdb::Vector& vector, size_t row_count, IntegerVector& output) {
    vector.Flatten(row_count);
    if (IsWordType(vector.GetType())) {
        VisitWordType(vector.GetType(), [&]<typename Word>(Word) {
            std::copy_n(duckdb::FlatVector::GetDataUnsafe<Word>(vector), row_count, output.values.data());
        });
    } else if (!IsWideInteger(vector.GetType()) || !TryTruncateWideIntegers(vector, row_count, output)) {
        return false;
    }
    const auto& validity = duckdb::FlatVector::Validity(vector);
    output.has_null_flags = !validity.AllValid();
    if (output.has_null_flags) {
        for (size_t index = 0; index < row_count; ++index) {
            const bool is_valid = validity.RowIsValidUnsafe(index);
            output.null_flags[index] = static_cast<uint8_t>(!is_valid);
            output.values[index] *= static_cast<int64_t>(is_valid);
        }
    }
    return true;
}

void NarrowVector(const IntegerVector& integers, size_t row_count, duckdb::Vector& output) {
    if (IsWideInteger(output.GetType())) {
        std::transform(integers.values.data(), integers.values.data() + row_count,
                       duckdb::FlatVector::GetData<duckdb::hugeint_t>(output),
                       [](int64_t value) { return duckdb::hugeint_t(value >> 63, value); });
    } else {
        VisitWordType(output.GetType(), [&]<typename Word>(Word) {
            std::transform(integers.values.data(), integers.values.data() + row_count,
                           duckdb::FlatVector::GetDataUnsafe<Word>(output),
                           [](int64_t value) { return static_cast<Word>(value); });
        });
    }
    if (integers.has_null_flags) {
        auto& validity = duckdb::FlatVector::Validity(output);
        validity.EnsureWritable();
        for (size_t begin = 0; begin < row_count; begin += 64) {
            uint64_t null_bits = 0;
            for (size_t bit = 0; bit < std::min<size_t>(64, row_count - begin); ++bit) {
                null_bits |= uint64_t{integers.null_flags[begin + bit]} << bit;
            }
            validity.GetData()[begin / 64] = ~null_bits;
        }
    }
}

}  // namespace splitplan
