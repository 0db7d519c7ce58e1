// A batch is its row count followed by its columns. A column is one validity byte per row followed by the content of
// its non-NULL rows: fixed-width values or 32-bit lengths, then string bytes, then child columns. A string column
// can instead have the size, lengths and bytes of a dictionary, followed by one code byte per non-NULL row.

#include <algorithm>
#include <numeric>
#include <optional>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "bridge/byte_stream.hpp"
#include "bridge/column_layout.hpp"
#include "bridge/short_string_dictionary.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalType;

constexpr uint64_t kFullBatchBytes = 1 << 20;
constexpr uint64_t kFullBatchRows = 1 << 17;

/// Accumulates the streams of one column.
class ColumnWriter {
public:
    ColumnWriter(const duckdb::LogicalType& type, BatchCompression compression)
        : width_(GetStoredWidth(type)), physical_type_(type.InternalType()) {
        for (const auto& child_type : GetChildTypes(type)) {
            children_.emplace_back(child_type, compression);
        }
        if (type.InternalType() == PhysicalType::VARCHAR && compression == BatchCompression::kFast) {
            dictionary_ = std::make_unique<ShortStringDictionary>();
        }
    }

    void AppendRows(duckdb::Vector& source, duckdb::idx_t source_size, std::span<const uint32_t> rows) {
        if (rows.empty()) {
            return;
        }
        // A shuffle appends a few rows at a time, for which a UnifiedVectorFormat would be most of the cost.
        if (children_.empty() && source.GetVectorType() == duckdb::VectorType::FLAT_VECTOR &&
            duckdb::FlatVector::Validity(source).AllValid()) {
            row_count_ += rows.size();
            AppendScalars(source.GetData(), rows);
            return;
        }
        std::optional<duckdb::Vector> flat_copy;
        if (width_ == 0) {
            flat_copy.emplace(source).Flatten(source_size);
        }
        duckdb::Vector& vector = flat_copy ? *flat_copy : source;
        duckdb::UnifiedVectorFormat format;
        vector.ToUnifiedFormat(source_size, format);
        const auto indexes = AppendValidity(format, rows);
        switch (vector.GetType().InternalType()) {
            case PhysicalType::LIST:
                AppendLists(vector, format, indexes);
                break;
            case PhysicalType::ARRAY:
                children_[0].AppendRows(duckdb::ArrayVector::GetEntry(vector),
                                        source_size * duckdb::ArrayType::GetSize(vector.GetType()),
                                        ListArrayElements(vector.GetType(), indexes));
                break;
            case PhysicalType::STRUCT:
                for (size_t index = 0; index < children_.size(); ++index) {
                    children_[index].AppendRows(*duckdb::StructVector::GetEntries(vector)[index], source_size, indexes);
                }
                break;
            default:
                AppendScalars(format.data, indexes);
        }
    }

    [[nodiscard]] uint64_t GetByteCount() const {
        uint64_t byte_count =
            row_count_ + values_.size() + string_bytes_.size() + (dictionary_ ? dictionary_->GetCodes().size() : 0);
        for (const auto& child : children_) {
            byte_count += child.GetByteCount();
        }
        return byte_count;
    }

    void FlushStreams(ByteStreamWriter& writer) {
        // A repeated byte has the same stream for every length.
        validity_.resize(validity_.empty() ? std::min<size_t>(row_count_, 1) : row_count_, 1);
        writer.WriteBytes(validity_);
        const bool has_codes = dictionary_ && !dictionary_->GetCodes().empty();
        if (has_codes) {
            std::vector<uint32_t> codes;
            AppendIndexRange(codes, 0, dictionary_->GetEntries().size());
            writer.WriteDictionarySize(codes.size());
            AppendPlainStrings(dictionary_->GetEntries().data(), codes);
        }
        if (width_ > 0) {
            writer.WriteValues(values_, width_, physical_type_ == PhysicalType::DOUBLE);
        }
        writer.WriteBytes(string_bytes_);
        if (has_codes) {
            writer.WriteBytes(std::exchange(*dictionary_, {}).GetCodes());
        }
        for (auto& child : children_) {
            child.FlushStreams(writer);
        }
        row_count_ = 0;
        validity_.clear();
        values_.clear();
        string_bytes_.clear();
    }

private:
    /// Returns the indexes into `format.data` of the non-NULL `rows`.
    std::span<const uint32_t> AppendValidity(const duckdb::UnifiedVectorFormat& format,
                                             std::span<const uint32_t> rows) {
        const size_t offset = std::exchange(row_count_, row_count_ + rows.size());
        if (format.validity.AllValid() && !format.sel->IsSet()) {
            return rows;
        }
        if (format.validity.AllValid()) {
            valid_indexes_.resize(rows.size());
            std::ranges::transform(rows, valid_indexes_.begin(),
                                   [selection = format.sel->data()](uint32_t row) { return selection[row]; });
            return valid_indexes_;
        }
        validity_.resize(row_count_, 1);
        valid_indexes_.resize(rows.size());
        const uint64_t* valid_bits = format.validity.GetData();
        const duckdb::sel_t* selection = format.sel->data();
        uint32_t* output = valid_indexes_.data();
        for (char* flags = validity_.data() + offset; const uint32_t row : rows) {
            const uint32_t index = *output = selection != nullptr ? selection[row] : row;
            const uint64_t is_valid = (valid_bits[index / 64] >> (index % 64)) & 1;
            *flags++ = static_cast<char>(is_valid);
            output += is_valid;
        }
        valid_indexes_.resize(output - valid_indexes_.data());
        return valid_indexes_;
    }

    void AppendScalars(const uint8_t* values, std::span<const uint32_t> indexes) {
        if (physical_type_ == PhysicalType::VARCHAR) {
            AppendStrings(reinterpret_cast<const duckdb::string_t*>(values), indexes);
        } else {
            AppendFixedValues(values, indexes);
        }
    }

    template <size_t kWidth = 16>
    void AppendFixedValues(const uint8_t* values, std::span<const uint32_t> indexes) {
        if constexpr (kWidth > 1) {
            if (width_ < kWidth) {
                AppendFixedValues<kWidth / 2>(values, indexes);
                return;
            }
        }
        const size_t offset = values_.size();
        values_.resize(offset + indexes.size() * kWidth);
        char* output = values_.data() + offset;
        for (const uint32_t index : indexes) {
            std::memcpy(output, values + index * kWidth, kWidth);
            output += kWidth;
        }
    }

    void AppendLength(uint32_t length) { values_.append(reinterpret_cast<const char*>(&length), sizeof(length)); }

    void AppendStrings(const duckdb::string_t* strings, std::span<const uint32_t> indexes) {
        if (dictionary_ && dictionary_->TryAppendStrings(strings, indexes)) {
            return;
        }
        if (const auto dictionary = std::move(dictionary_)) {
            const auto* codes = duckdb::const_data_ptr_cast(dictionary->GetCodes().data());
            AppendPlainStrings(dictionary->GetEntries().data(),
                               std::vector<uint32_t>(codes, codes + dictionary->GetCodes().size()));
        }
        AppendPlainStrings(strings, indexes);
    }

    void AppendPlainStrings(const duckdb::string_t* strings, std::span<const uint32_t> indexes) {
        const size_t values_offset = values_.size();
        values_.resize(values_offset + (indexes.size() * sizeof(uint32_t)));
        auto* lengths = duckdb::data_ptr_cast(values_.data()) + values_offset;
        const size_t begin = string_bytes_.size();
        size_t end = begin;
        for (const uint32_t index : indexes) {
            duckdb::Store<uint32_t>(strings[index].GetSize(), std::exchange(lengths, lengths + sizeof(uint32_t)));
            end += strings[index].GetSize();
        }
        // Every string has this many readable bytes, and a copy of constant length needs no call.
        constexpr size_t kInlineLength = duckdb::string_t::INLINE_LENGTH;
        string_bytes_.resize(end + kInlineLength);
        char* output = string_bytes_.data() + begin;
        for (const uint32_t index : indexes) {
            const duckdb::string_t& text = strings[index];
            if (text.IsInlined()) {
                std::memcpy(output, text.GetData(), kInlineLength);
            } else {
                std::memcpy(output, text.GetData(), text.GetSize());
            }
            output += text.GetSize();
        }
        string_bytes_.resize(end);
    }

    void AppendLists(duckdb::Vector& vector, const duckdb::UnifiedVectorFormat& format,
                     std::span<const uint32_t> indexes) {
        const auto* entries = duckdb::UnifiedVectorFormat::GetData<duckdb::list_entry_t>(format);
        std::vector<uint32_t> elements;
        for (const uint32_t index : indexes) {
            AppendLength(entries[index].length);
            AppendIndexRange(elements, entries[index].offset, entries[index].length);
        }
        children_[0].AppendRows(duckdb::ListVector::GetEntry(vector), duckdb::ListVector::GetListSize(vector),
                                elements);
    }

    size_t width_;
    PhysicalType physical_type_;
    size_t row_count_ = 0;
    std::string validity_;  ///< The rows beyond its end are valid.
    std::string values_;
    std::string string_bytes_;
    std::unique_ptr<ShortStringDictionary> dictionary_;  ///< Null once a string has not fit.
    std::vector<ColumnWriter> children_;
    std::vector<uint32_t> valid_indexes_;
};

}  // namespace

struct BatchEncoder::State {
    BatchCompression compression;
    std::vector<ColumnWriter> columns;
    uint32_t row_count = 0;

    [[nodiscard]] uint64_t GetByteCount() const {
        return std::transform_reduce(columns.begin(), columns.end(), uint64_t{sizeof(row_count)}, std::plus(),
                                     std::mem_fn(&ColumnWriter::GetByteCount));
    }
};

BatchEncoder::BatchEncoder(const duckdb::vector<duckdb::LogicalType>& types, BatchCompression compression)
    : state_(std::make_unique<State>(compression)) {
    state_->columns.reserve(types.size());
    for (const auto& type : types) {
        state_->columns.emplace_back(type, compression);
    }
}

BatchEncoder::BatchEncoder(BatchEncoder&&) noexcept = default;
BatchEncoder::~BatchEncoder() = default;

void BatchEncoder::AppendChunk(duckdb::DataChunk& chunk) {
    std::vector<uint32_t> rows;
    AppendIndexRange(rows, 0, chunk.size());
    AppendRows(chunk, rows);
}

void BatchEncoder::AppendRows(duckdb::DataChunk& chunk, std::span<const uint32_t> rows) {
    for (size_t index = 0; index < state_->columns.size(); ++index) {
        state_->columns[index].AppendRows(chunk.data[index], chunk.size(), rows);
    }
    state_->row_count += rows.size();
}

uint64_t BatchEncoder::GetRowCount() const { return state_->row_count; }

uint64_t BatchEncoder::GetByteCount() const { return state_->GetByteCount(); }

bool BatchEncoder::IsFull() const {
    return state_->row_count >= kFullBatchRows || state_->GetByteCount() >= kFullBatchBytes;
}

std::string BatchEncoder::FinishBatch() {
    if (state_->GetByteCount() > ByteStreamReader::kMaxDecodedBytes) {
        throw Error(ErrorCode::kLimitExceeded,
                    "row_count={} consecutive rows take byte_count={}, above max_batch_bytes={}; select shorter values",
                    state_->row_count, state_->GetByteCount(), ByteStreamReader::kMaxDecodedBytes);
    }
    ByteStreamWriter writer(state_->compression == BatchCompression::kCompact);
    writer.WriteBytes({reinterpret_cast<const char*>(&state_->row_count), sizeof(state_->row_count)});
    for (auto& column : state_->columns) {
        column.FlushStreams(writer);
    }
    state_->row_count = 0;
    return writer.TakeOutput();
}

}  // namespace splitplan
