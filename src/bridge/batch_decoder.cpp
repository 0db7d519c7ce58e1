// Decodes the format that batch_encoder.cpp describes, and that of tuple_batch.hpp.

#include <utf8proc_wrapper.hpp>

#include <algorithm>
#include <span>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "bridge/byte_stream.hpp"
#include "bridge/column_layout.hpp"
#include "bridge/string_construction.hpp"
#include "bridge/tuple_batch.hpp"

namespace splitplan {
namespace {

using duckdb::FlatVector;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;

/// The characters of a column, which the vectors that point to them share.
struct StringBuffer final : duckdb::VectorBuffer {
    explicit StringBuffer(std::string bytes)
        : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), bytes(std::move(bytes)) {}

    std::string bytes;
};

bool IsAscii(std::string_view text) {
    uint8_t bits = 0;
    for (const char character : text) {
        bits |= static_cast<uint8_t>(character);
    }
    return bits <= INT8_MAX;
}

template <size_t kWidth = 16>
void ScatterValues(const char* values, size_t width, std::span<const uint32_t> rows, uint8_t* output) {
    if constexpr (kWidth > 1) {
        if (width < kWidth) {
            return ScatterValues<kWidth / 2>(values, width, rows, output);
        }
    }
    for (const uint32_t row : rows) {
        std::memcpy(output + (row * kWidth), std::exchange(values, values + kWidth), kWidth);
    }
}

/// Holds the decoded streams of one column and copies them, in order, into vectors.
/// Rejects values that DuckDB would use as an index or length without a bounds check.
class ColumnReader {
public:
    ColumnReader(const duckdb::LogicalType& type, uint64_t row_count, ByteStreamReader& reader)
        : type_(type), width_(GetStoredWidth(type)) {
        DecodeValidity(row_count, reader);
        uint64_t child_row_count = valid_count_;
        if (type.InternalType() == PhysicalType::VARCHAR) {
            DecodeStrings(reader);
        } else if (type.InternalType() == PhysicalType::LIST) {
            child_row_count = DecodeLengths(valid_count_, reader);
        } else if (type.InternalType() == PhysicalType::ARRAY) {
            child_row_count *= duckdb::ArrayType::GetSize(type);
        } else if (width_ > 0) {
            values_ = reader.ReadValues(valid_count_, width_);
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
    void DecodeValidity(uint64_t row_count, ByteStreamReader& reader) {
        ValueArray validity = reader.ReadValues(row_count, 1);
        if (validity.GetRepeatedByte().value_or(0) == 0) {
            validity_.resize(row_count);
            validity.ReadValues(row_count, validity_.data());
        }
        valid_count_ = row_count - std::ranges::count(validity_, 0);
    }

    /// Returns their sum.
    uint64_t DecodeLengths(uint64_t length_count, ByteStreamReader& reader) {
        ValueArray lengths = reader.ReadValues(length_count, width_);
        lengths_.resize(length_count);
        lengths.ReadValues(length_count, lengths_.data());
        return std::accumulate(lengths_.begin(), lengths_.end(), uint64_t{0});
    }

    void DecodeStrings(ByteStreamReader& reader) {
        const auto entry_count = valid_count_ > 0 ? reader.TryReadDictionarySize() : std::nullopt;
        const uint64_t byte_count = DecodeLengths(entry_count ? *entry_count : valid_count_, reader);
        strings_ = duckdb::make_buffer<StringBuffer>(reader.ReadBytes(byte_count));
        accepts_all_strings_ = type_.id() == LogicalTypeId::VARCHAR && IsAscii(strings_->bytes);
        if (entry_count) {
            std::vector<uint32_t> codes;
            AppendIndexRange(codes, 0, *entry_count);
            dictionary_.resize(codes.size());
            ReadPlainStrings(codes, dictionary_.data());
            CheckValue(!dictionary_.empty() && std::ranges::all_of(dictionary_, &duckdb::string_t::IsInlined));
            values_ = reader.ReadValues(valid_count_, sizeof(uint8_t));
        }
    }

    uint32_t ReadLength() { return lengths_[length_index_++]; }

    void CheckValue(bool is_valid) const {
        if (!is_valid) {
            throw Error(ErrorCode::kInvalidBatch, "batch holds a malformed {} value",
                        duckdb::LogicalTypeIdToString(type_.id()));
        }
    }

    void CheckValuesBelow(uint64_t limit) const {
        std::string values(valid_count_ * width_, '\0');
        ValueArray(values_).ReadValues(valid_count_, values.data());
        for (size_t offset = 0; offset < values.size(); offset += width_) {
            uint64_t value = 0;
            std::memcpy(&value, &values[offset], width_);
            CheckValue(value < limit);
        }
    }

    std::span<const uint32_t> ReadValidity(duckdb::Vector& vector, std::span<const uint32_t> rows) {
        if (validity_.empty()) {
            return rows;
        }
        valid_rows_.resize(rows.size());
        null_rows_.resize(rows.size());
        uint32_t* valid_end = valid_rows_.data();
        uint32_t* null_end = null_rows_.data();
        for (const char* flags = validity_.data() + row_offset_; const uint32_t row : rows) {
            const auto is_valid = static_cast<size_t>(*flags++ != 0);
            *valid_end = *null_end = row;
            valid_end += is_valid;
            null_end += 1 - is_valid;
        }
        row_offset_ += rows.size();
        valid_rows_.resize(valid_end - valid_rows_.data());
        null_rows_.resize(null_end - null_rows_.data());
        if (!null_rows_.empty()) {
            const size_t vector_width = duckdb::GetTypeIdSize(type_.InternalType());
            std::fill(FlatVector::GetData(vector) + (null_rows_.front() * vector_width),
                      FlatVector::GetData(vector) + ((null_rows_.back() + 1) * vector_width), 0);
        }
        for (const uint32_t row : null_rows_) {
            if (children_.empty()) {
                FlatVector::Validity(vector).SetInvalid(row);
            } else {
                FlatVector::SetNull(vector, row, true);
            }
        }
        return valid_rows_;
    }

    void ReadFixedValues(uint8_t* output, std::span<const uint32_t> rows) {
        if (!rows.empty() && rows.back() - rows.front() < rows.size()) {
            values_.ReadValues(rows.size(), output + (rows.front() * width_));
            return;
        }
        std::string values(rows.size() * width_, '\0');
        values_.ReadValues(rows.size(), values.data());
        ScatterValues(values.data(), width_, rows, output);
    }

    void CheckString(const char* bytes, uint32_t length) const {
        if (type_.id() == LogicalTypeId::VARCHAR) {
            CheckValue(duckdb::Utf8Proc::IsValid(bytes, length));
        } else if (type_.id() == LogicalTypeId::BIT) {
            CheckValue(length >= 2 && static_cast<uint8_t>(bytes[0]) < 8);  // The first byte counts padding bits.
        } else if (type_.id() == LogicalTypeId::BIGNUM) {
            CheckValue(length >= 4);  // A three-byte header and at least one digit.
        }
    }

    void ReadPlainStrings(std::span<const uint32_t> rows, duckdb::string_t* output) {
        const uint32_t* lengths = lengths_.data() + std::exchange(length_index_, length_index_ + rows.size());
        const char* bytes = strings_->bytes.data() + string_offset_;
        const char* const end = std::to_address(strings_->bytes.end());
        for (const bool needs_check = !accepts_all_strings_; const uint32_t row : rows) {
            const uint32_t length = *lengths++;
            if (needs_check) {
                CheckString(bytes, length);
            }
            output[row] = MakeString(bytes, length, end);
            bytes += length;
        }
        string_offset_ = bytes - strings_->bytes.data();
    }

    void ReadStrings(duckdb::Vector& vector, std::span<const uint32_t> rows) {
        auto* output = FlatVector::GetData<duckdb::string_t>(vector);
        if (dictionary_.empty()) {
            ReadPlainStrings(rows, output);
            duckdb::StringVector::AddBuffer(vector, strings_);
            return;
        }
        std::vector<uint8_t> codes(rows.size());
        values_.ReadValues(codes.size(), codes.data());
        const std::span entries = dictionary_;
        for (size_t index = 0; index < rows.size(); ++index) {
            CheckValue(codes[index] < entries.size());
            output[rows[index]] = entries[codes[index]];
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
    std::string validity_;  ///< Empty if no row is NULL.
    uint64_t valid_count_ = 0;
    ValueArray values_;  ///< Fixed-width values, or indexes into `dictionary_`.
    std::vector<duckdb::string_t> dictionary_;
    std::vector<uint32_t> lengths_;
    duckdb::buffer_ptr<StringBuffer> strings_;
    bool accepts_all_strings_ = false;
    std::vector<ColumnReader> children_;
    size_t row_offset_ = 0;
    size_t length_index_ = 0;
    size_t string_offset_ = 0;
    std::vector<uint32_t> valid_rows_;
    std::vector<uint32_t> null_rows_;
};

uint32_t ReadRowCount(ByteStreamReader& reader) {
    uint32_t row_count = 0;
    std::memcpy(&row_count, reader.ReadBytes(sizeof(row_count)).data(), sizeof(row_count));
    return row_count;
}

}  // namespace

uint32_t ReadBatchRowCount(std::string_view batch) {
    ByteStreamReader reader(batch);
    return ReadRowCount(reader);
}

struct BatchDecoder::State {
    std::vector<ColumnReader> columns;
    std::optional<TupleBatchReader> tuples;  ///< Replaces `columns` and `rows`.
    std::vector<uint32_t> rows;
    uint32_t remaining_row_count = 0;
};

BatchDecoder::BatchDecoder(const duckdb::vector<duckdb::LogicalType>& types, std::string_view batch)
    : state_(std::make_unique<State>()) {
    ByteStreamReader reader(batch);
    const uint32_t row_count = state_->remaining_row_count = ReadRowCount(reader);
    if (reader.TryReadTupleMode()) {
        state_->tuples.emplace(types, row_count, reader);
    } else {
        state_->columns.reserve(types.size());
        for (const auto& type : types) {
            state_->columns.emplace_back(type, row_count, reader);
        }
        AppendIndexRange(state_->rows, 0, std::min<uint32_t>(row_count, STANDARD_VECTOR_SIZE));
    }
    if (reader.GetRemainingBytes() > 0) {
        throw Error(ErrorCode::kInvalidBatch, "batch has {} bytes after its last column", reader.GetRemainingBytes());
    }
}

BatchDecoder::BatchDecoder(BatchDecoder&&) noexcept = default;
BatchDecoder::~BatchDecoder() = default;

bool BatchDecoder::ReadChunk(duckdb::DataChunk& chunk) {
    chunk.Reset();
    const size_t row_count = std::min<size_t>(state_->remaining_row_count, STANDARD_VECTOR_SIZE);
    if (state_->tuples) {
        state_->tuples->ReadRows(row_count, chunk);
    }
    for (size_t index = 0; index < state_->columns.size(); ++index) {
        state_->columns[index].ReadRows(chunk.data[index], std::span(state_->rows).first(row_count));
    }
    chunk.SetCardinality(row_count);
    state_->remaining_row_count -= row_count;
    return row_count > 0;
}

}  // namespace splitplan
