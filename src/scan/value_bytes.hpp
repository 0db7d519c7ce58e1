// The byte strings that stand for values in dictionaries and key indexes.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include "scan/string_table.hpp"

namespace splitplan {

/// Reads the characters of the strings in a flat vector, or the representation of its fixed-size values.
class ValueBytes {
public:
    explicit ValueBytes(const duckdb::Vector& vector)
        : data_(duckdb::FlatVector::GetDataUnsafe<char>(vector)),
          strings_(vector.GetType().InternalType() == duckdb::PhysicalType::VARCHAR
                       ? duckdb::FlatVector::GetData<duckdb::string_t>(vector)
                       : nullptr),
          value_size_(duckdb::GetTypeIdSize(vector.GetType().InternalType())) {}

    /// The value must not be NULL.
    std::string_view operator[](size_t index) const {
        return strings_ != nullptr ? std::string_view(strings_[index].GetData(), strings_[index].GetSize())
                                   : std::string_view(data_ + (index * value_size_), value_size_);
    }

private:
    const char* data_;
    const duckdb::string_t* strings_;
    size_t value_size_;
};

inline constexpr uint32_t kMaxFingerprint = (1 << 24) - 1;

/// Returns a hash that column images store for each dictionary entry.
inline uint32_t ComputeFingerprint(std::string_view bytes) { return StringTable::HashBytes(bytes) & kMaxFingerprint; }

}  // namespace splitplan
