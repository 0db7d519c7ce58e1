// Converts the vectors of a chunk to the integers that tuples hold.
#pragma once

#include "bridge/short_string_dictionary.hpp"
#include "bridge/tuple_layout.hpp"
#include "scan/integer_vector.hpp"

namespace splitplan {

inline ColumnValues GetColumnValues(const IntegerVector& integers, size_t row_count) {
    return {.values = {integers.values.data(), row_count},
            .null_flags = integers.has_null_flags ? integers.null_flags.data() : nullptr};
}

/// Returns the values of `vector`, which has a word type, in `buffer` if necessary. Flattens `vector`.
inline ColumnValues ReadWordColumn(duckdb::Vector& vector, size_t row_count, IntegerVector& buffer) {
    vector.Flatten(row_count);
    if (duckdb::GetTypeIdSize(vector.GetType().InternalType()) == sizeof(int64_t) &&
        duckdb::FlatVector::Validity(vector).AllValid()) {
        return {.values = {duckdb::FlatVector::GetDataUnsafe<int64_t>(vector), row_count}};
    }
    TryWidenVector(vector, row_count, buffer);
    return GetColumnValues(buffer, row_count);
}

/// Sets only the NULL flags of `output`. Flattens `vector`.
inline void ReadNullFlags(duckdb::Vector& vector, size_t row_count, IntegerVector& output) {
    vector.Flatten(row_count);
    const auto& validity = duckdb::FlatVector::Validity(vector);
    output.has_null_flags = !validity.CheckAllValid(row_count);
    for (size_t index = 0; output.has_null_flags && index < row_count; ++index) {
        output.null_flags[index] = static_cast<uint8_t>(!validity.RowIsValidUnsafe(index));
    }
}

/// Returns false if the strings do not fit in `dictionary`. Flattens `vector`.
inline bool TryReadStringCodes(duckdb::Vector& vector, size_t row_count, ShortStringDictionary& dictionary,
                               IntegerVector& codes) {
    ReadNullFlags(vector, row_count, codes);
    return dictionary.TryEncodeStrings({duckdb::FlatVector::GetData<duckdb::string_t>(vector), row_count},
                                       GetColumnValues(codes, row_count).null_flags, codes.values.data());
}

}  // namespace splitplan
