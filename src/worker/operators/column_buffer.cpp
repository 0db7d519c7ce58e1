#include "worker/operators/column_buffer.hpp"

#include <algorithm>

namespace splitplan {

ColumnBuffer::ColumnBuffer(const duckdb::LogicalType& type)
    : width_(duckdb::GetTypeIdSize(type.InternalType())), values_(width_), string_owner_(type, nullptr) {}

void ColumnBuffer::AppendVector(duckdb::Vector& vector, size_t row_count) {
    vector.Flatten(row_count);
    const size_t offset = null_flags_.size();
    values_.insert(values_.end(), vector.GetData(), vector.GetData() + (row_count * width_));
    null_flags_.resize(offset + row_count);
    if (const auto& validity = duckdb::FlatVector::Validity(vector); !validity.CheckAllValid(row_count)) {
        has_nulls_ = true;
        for (size_t index = 0; index < row_count; ++index) {
            null_flags_[offset + index] = static_cast<uint8_t>(!validity.RowIsValidUnsafe(index));
        }
    }
    if (GetType().InternalType() != duckdb::PhysicalType::VARCHAR) {
        return;
    }
    auto* strings = reinterpret_cast<duckdb::string_t*>(values_.data());
    for (size_t index = offset; index < offset + row_count; ++index) {
        if (null_flags_[index] != 0) {
            strings[index] = duckdb::string_t("", 0);
        } else if (!strings[index].IsInlined()) {
            strings[index] = duckdb::StringVector::AddStringOrBlob(string_owner_, strings[index]);
            string_bytes_ += strings[index].GetSize();
        }
    }
}

template <size_t kWidth>
void ColumnBuffer::GatherValues(std::span<const uint32_t> rows, uint8_t* output) const {
    if constexpr (kWidth > 1) {
        if (width_ < kWidth) {
            return GatherValues<kWidth / 2>(rows, output);
        }
    }
    for (const uint8_t* values = values_.data(); const uint32_t row : rows) {
        std::memcpy(output, values + ((row + 1U) * kWidth), kWidth);
        output += kWidth;
    }
}

void ColumnBuffer::GatherRows(std::span<const uint32_t> rows, duckdb::Vector& output) {
    GatherValues(rows, output.GetData());
    if (string_bytes_ > 0) {
        duckdb::StringVector::AddHeapReference(output, string_owner_);
    }
    if (!has_nulls_ && std::ranges::count(rows, UINT32_MAX) == 0) {
        return;
    }
    auto& validity = duckdb::FlatVector::Validity(output);
    validity.EnsureWritable();
    for (size_t begin = 0; begin < rows.size(); begin += 64) {
        uint64_t null_bits = 0;
        for (size_t bit = 0; bit < std::min<size_t>(64, rows.size() - begin); ++bit) {
            null_bits |= uint64_t{null_flags_[rows[begin + bit] + 1U]} << bit;
        }
        validity.GetData()[begin / 64] = ~null_bits;
    }
}

}  // namespace splitplan
