// Decodes the format that batch_encoder.cpp describes.

#include <utf8proc_wrapper.hpp>

#include <algorithm>
#include <span>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "bridge/byte_stream.hpp"
#include "bridge/column_layout.hpp"

namespace splitplan {
namespace {

using duckdb::FlatVector;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;

/// Holds the decoded streams of one column and copies them, in order, into vectors.
/// Rejects values that DuckDB would use as an index or length without a bounds check.
class ColumnReader {
public:
    ColumnReader(const duckdb::LogicalType& type, uint64_t row_count, ByteStreamReader& reader)
        : type_(type), width_(GetStoredWidth(type)), validity_(reader.ReadBytes(row_count)) {
        const uint64_t valid_count = row_count - std::ranges::count(validity_, 0);
        has_nulls_ = valid_count < row_count;
        if (width_ > 0) {
            values_ = reader.ReadValues(valid_count, width_);
        }
        uint64_t child_row_count = valid_count;
        if (type.InternalType() == PhysicalType::VARCHAR) {
            string_bytes_ = reader.ReadBytes(SumLengths());
        } else if (type.InternalType() == PhysicalType::LIST) {
            child_row_count = SumLengths();
        } else if (type.InternalType() == PhysicalType::ARRAY) {
            child_row_count *= duckdb::ArrayType::GetSize(type);
        }
        for (const auto& child_type : GetChildTypes(type)) {
            children_.emplace_back(child_type, child_row_count, reader);
        }
        if (type.id() == LogicalTypeId::BOOLEAN) {
            CheckValuesBelow(2);
        } else if (type.id() == LogicalTypeId::ENUM) {
            CheckValuesBelow(duckdb::EnumType::GetSize(type));
        } else if (type.id() == LogicalTypeId::UNION) {
            children_[0].CheckValuesBelow(duckdb::UnionType::GetMemberCount(type));
        }
    }

    /// `rows` must be ascending.
    void ReadRows(duckdb::Vector& vector, std::span<const uint32_t> rows) {
        const auto valid_rows = ReadValidity(vector, rows);
        switch (type_.InternalType()) {
            case PhysicalType::VARCHAR:
                ReadStrings(vector, valid_rows);
                break;
            case PhysicalType::LIST:
                ReadLists(vector, valid_rows);
                break;
            case PhysicalType::ARRAY:
                children_[0].ReadRows(duckdb::ArrayVector::GetEntry(vector), ListArrayElements(type_, valid_rows));
                break;
            case PhysicalType::STRUCT:
                for (size_t index = 0; index < children_.size(); ++index) {
                    children_[index].ReadRows(*duckdb::StructVector::GetEntries(vector)[index], valid_rows);
                }
                break;
            default:
                ReadFixedValues(FlatVector::GetData(vector), valid_rows);
        }
    }

private:
    [[nodiscard]] uint32_t GetLength(size_t offset) const {
        uint32_t length = 0;
        std::memcpy(&length, &values_[offset], sizeof(length));
        return length;
    }

    uint32_t ReadLength() { return GetLength(std::exchange(value_offset_, value_offset_ + width_)); }

    [[nodiscard]] uint64_t SumLengths() const {
        uint64_t total_length = 0;
        for (size_t offset = 0; offset < values_.size(); offset += width_) {
            total_length += GetLength(offset);
        }
        return total_length;
    }

    void CheckValue(bool is_valid) const {
        if (!is_valid) {
            throw Error(ErrorCode::kInvalidBatch, "batch holds a malformed {} value",
                        duckdb::LogicalTypeIdToString(type_.id()));
        }
    }

    void CheckValuesBelow(uint64_t limit) const {
        for (size_t offset = 0; offset < values_.size(); offset += width_) {
            uint64_t value = 0;
            std::memcpy(&value, &values_[offset], width_);
            CheckValue(value < limit);
        }
    }

    std::span<const uint32_t> ReadValidity(duckdb::Vector& vector, std::span<const uint32_t> rows) {
        if (!has_nulls_) {
            return rows;
        }
        const size_t vector_width = duckdb::GetTypeIdSize(type_.InternalType());
        valid_rows_.clear();
        for (const uint32_t row : rows) {
            if (validity_[row_offset_++] != 0) {
                valid_rows_.push_back(row);
            } else {
                FlatVector::SetNull(vector, row, true);
                std::fill_n(FlatVector::GetData(vector) + row * vector_width, vector_width, 0);
            }
        }
        return valid_rows_;
    }

    void ReadFixedValues(uint8_t* output, std::span<const uint32_t> rows) {
        while (!rows.empty()) {
            size_t run_length = rows.back() - rows.front() < rows.size() ? rows.size() : 1;
            while (run_length < rows.size() && rows[run_length] == rows.front() + run_length) {
                ++run_length;
            }
            std::memcpy(output + rows.front() * width_, &values_[value_offset_], run_length * width_);
            value_offset_ += run_length * width_;
            rows = rows.subspan(run_length);
        }
    }

    void ReadStrings(duckdb::Vector& vector, std::span<const uint32_t> rows) {
        auto* output = FlatVector::GetData<duckdb::string_t>(vector);
        for (const uint32_t row : rows) {
            const uint32_t length = ReadLength();
            const char* bytes = &string_bytes_[string_offset_];
            string_offset_ += length;
            if (type_.id() == LogicalTypeId::VARCHAR) {
                CheckValue(duckdb::Utf8Proc::IsValid(bytes, length));
            } else if (type_.id() == LogicalTypeId::BIT) {
                CheckValue(length >= 2 && static_cast<uint8_t>(bytes[0]) < 8);  // The first byte counts padding bits.
            } else if (type_.id() == LogicalTypeId::BIGNUM) {
                CheckValue(length >= 4);  // A three-byte header and at least one digit.
            }
            output[row] = duckdb::StringVector::AddStringOrBlob(vector, bytes, length);
        }
    }

    void ReadLists(duckdb::Vector& vector, std::span<const uint32_t> rows) {
        auto* output = FlatVector::GetData<duckdb::list_entry_t>(vector);
        std::vector<uint32_t> elements;
        for (const uint32_t row : rows) {
            output[row] = {elements.size(), ReadLength()};
            AppendIndexRange(elements, output[row].offset, output[row].length);
        }
        duckdb::ListVector::Reserve(vector, elements.size());
        duckdb::ListVector::SetListSize(vector, elements.size());
        children_[0].ReadRows(duckdb::ListVector::GetEntry(vector), elements);
    }

    duckdb::LogicalType type_;
    size_t width_;
    std::string validity_;
    bool has_nulls_;
    std::string values_;
    std::string string_bytes_;
    std::vector<ColumnReader> children_;
    size_t row_offset_ = 0;
    size_t value_offset_ = 0;
    size_t string_offset_ = 0;
    std::vector<uint32_t> valid_rows_;
};

}  // namespace

struct BatchDecoder::State {
    std::vector<ColumnReader> columns;
    std::vector<uint32_t> rows;
    uint32_t remaining_row_count = 0;
};

BatchDecoder::BatchDecoder(const duckdb::vector<duckdb::LogicalType>& types, std::string_view batch)
    : state_(std::make_unique<State>()) {
    ByteStreamReader reader(batch);
    uint32_t& row_count = state_->remaining_row_count;
    std::memcpy(&row_count, reader.ReadBytes(sizeof(row_count)).data(), sizeof(row_count));
    state_->columns.reserve(types.size());
    for (const auto& type : types) {
        state_->columns.emplace_back(type, row_count, reader);
    }
    if (reader.GetRemainingBytes() > 0) {
        throw Error(ErrorCode::kInvalidBatch, "batch has {} bytes after its last column", reader.GetRemainingBytes());
    }
    AppendIndexRange(state_->rows, 0, std::min<uint32_t>(row_count, STANDARD_VECTOR_SIZE));
}

BatchDecoder::BatchDecoder(BatchDecoder&&) noexcept = default;
BatchDecoder::~BatchDecoder() = default;

bool BatchDecoder::ReadChunk(duckdb::DataChunk& chunk) {
    chunk.Reset();
    const auto rows =
        std::span(state_->rows).first(std::min<size_t>(state_->remaining_row_count, STANDARD_VECTOR_SIZE));
    for (size_t index = 0; index < state_->columns.size(); ++index) {
        state_->columns[index].ReadRows(chunk.data[index], rows);
    }
    chunk.SetCardinality(rows.size());
    state_->remaining_row_count -= rows.size();
    return !rows.empty();
}

}  // namespace splitplan
