// Converts the values of a result to PostgreSQL's text and binary formats.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include <memory>

#include "gateway/types/wire_types.hpp"

namespace splitplan {

/// Encodes the values of one vector. Text follows DateStyle=ISO, IntervalStyle=postgres and bytea_output=hex.
class ValueEncoder {
public:
    /// `type` is the result of ChooseColumnType for the type of `values` or for a wider one.
    ValueEncoder(duckdb::ClientContext& context, duckdb::Vector& values, size_t row_count, ColumnType type,
                 bool is_binary);

    [[nodiscard]] bool IsNull(size_t row_index) const { return !validity_->RowIsValid(row_index); }
    /// The value must not be NULL.
    void AppendValue(size_t row_index, std::string& output) const;
    /// Appends the value after its length, which is -1 for NULL.
    void AppendField(size_t row_index, std::string& output) const;

private:
    template <typename Value>
    [[nodiscard]] const Value& GetValue(size_t row_index) const {
        return reinterpret_cast<const Value*>(data_)[row_index];
    }
    void AppendText(size_t row_index, std::string& output) const;
    void AppendBinary(size_t row_index, std::string& output) const;
    void AppendArray(size_t row_index, std::string& output) const;

    ColumnType type_;
    bool is_binary_;
    std::unique_ptr<duckdb::Vector> values_;  ///< Flat.
    std::unique_ptr<duckdb::Vector> texts_;   ///< DuckDB's text of `values_`, if the encoding starts from that.
    const duckdb::ValidityMask* validity_;
    duckdb::const_data_ptr_t data_;
    std::unique_ptr<ValueEncoder> element_encoder_;
};

}  // namespace splitplan
