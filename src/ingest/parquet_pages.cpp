#include "ingest/parquet_pages.hpp"

#include <zlib.h>
#include <duckdb/common/bswap.hpp>
#include <lz4.hpp>
#include <parquet_reader.hpp>
#include <thrift_tools.hpp>

#include "base/digest.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

namespace thrift = duckdb_apache::thrift;
using duckdb_parquet::ColumnMetaData;
using duckdb_parquet::CompressionCodec;
using duckdb_parquet::PageHeader;
using duckdb_parquet::PageType;

constexpr std::string_view kMagicNumber = "PAR1";

/// Iterates over the pages of a column chunk that DuckDB's reader would decode.
class PageReader {
public:
    PageReader(duckdb::ParquetReader& reader, const ColumnMetaData& column)
        : column_(column),
          transport_(std::make_shared<duckdb::ThriftFileTransport>(reader.GetHandle(), false)),
          protocol_(transport_),
          remaining_value_count_(column.num_values) {
        const bool has_dictionary =
            column.__isset.dictionary_page_offset && column.dictionary_page_offset >= std::ssize(kMagicNumber);
        next_offset_ = has_dictionary ? column.dictionary_page_offset : column.data_page_offset;
    }

    /// Returns nullopt after the last page.
    std::optional<PageHeader> ReadHeader() {
        constexpr uint64_t kTypicalHeaderBytes = 256;
        if (remaining_value_count_ <= 0) {
            return std::nullopt;
        }
        page_offset_ = next_offset_;
        PageHeader header;
        try {
            transport_->SetLocation(page_offset_);
            transport_->Prefetch(page_offset_, std::min(kTypicalHeaderBytes, transport_->GetSize() - page_offset_));
            header.read(&protocol_);
            transport_->ClearPrefetch();
        } catch (const std::exception& exception) {
            ThrowDamagedPage(std::format("has an unreadable header ({})", duckdb::ErrorData(exception).RawMessage()));
        }
        next_offset_ = transport_->GetLocation() + header.compressed_page_size;
        if (header.compressed_page_size < 0 || header.uncompressed_page_size < 0 ||
            next_offset_ > transport_->GetSize()) {
            ThrowDamagedPage("has an invalid size");
        }
        if (header.type == PageType::DATA_PAGE) {
            remaining_value_count_ -= header.data_page_header.num_values;
        } else if (header.type == PageType::DATA_PAGE_V2) {
            remaining_value_count_ -= header.data_page_header_v2.num_values;
        }
        return header;
    }

    /// Returns the stored bytes that follow the header.
    std::string ReadContent() {
        std::string content(next_offset_ - transport_->GetLocation(), '\0');
        transport_->read(duckdb::data_ptr_cast(content.data()), content.size());
        return content;
    }

    [[noreturn]] void ThrowDamagedPage(std::string_view cause) const {
        throw Error(ErrorCode::kInvalidInput, "column '{}': the page at offset {} {}; copy or write the file again",
                    duckdb::StringUtil::Join(column_.path_in_schema, "."), page_offset_, cause);
    }

private:
    const ColumnMetaData& column_;
    std::shared_ptr<duckdb::ThriftFileTransport> transport_;
    thrift::protocol::TCompactProtocolT<duckdb::ThriftFileTransport> protocol_;
    int64_t remaining_value_count_;
    uint64_t page_offset_ = 0;
    uint64_t next_offset_ = 0;
};

/// Each Hadoop frame is its decompressed size and one or more LZ4 blocks, each after its own size. Sizes are 32 bits,
/// big-endian. Returns false unless `input` fills `output` exactly.
bool DecompressHadoopFrames(std::string_view input, std::span<char> output) {
    for (size_t frame_bytes = 0; input.size() >= sizeof(uint32_t);) {
        const size_t size = duckdb::BSwap(duckdb::Load<uint32_t>(duckdb::const_data_ptr_cast(input.data())));
        input.remove_prefix(sizeof(uint32_t));
        if (frame_bytes == 0) {
            frame_bytes = size;
            continue;
        }
        if (size > input.size() || frame_bytes > output.size()) {
            return false;
        }
        const int block_bytes = duckdb_lz4::LZ4_decompress_safe(input.data(), output.data(), size, frame_bytes);
        if (block_bytes < 0) {
            return false;
        }
        input.remove_prefix(size);
        output = output.subspan(block_bytes);
        frame_bytes -= block_bytes;
    }
    return output.empty();
}

/// Returns the content of the current page of `pages` as one LZ4 block.
std::string RemoveHadoopFrames(PageReader& pages, const PageHeader& header) {
    std::string content = pages.ReadContent();
    size_t level_bytes = 0;  // Version 2 does not compress the levels.
    if (header.type == PageType::DATA_PAGE_V2) {
        const auto& details = header.data_page_header_v2;
        if (details.__isset.is_compressed && !details.is_compressed) {
            return content;
        }
        level_bytes = int64_t{details.repetition_levels_byte_length} + details.definition_levels_byte_length;
    }
    if (level_bytes > std::min<size_t>(content.size(), header.uncompressed_page_size)) {
        pages.ThrowDamagedPage("has an invalid size");
    }
    std::string values(header.uncompressed_page_size - level_bytes, '\0');
    if (!DecompressHadoopFrames(std::string_view(content).substr(level_bytes), values)) {
        return content;  // Early releases of Arrow wrote a plain block. DuckDB refuses anything else.
    }
    const int capacity = duckdb_lz4::LZ4_compressBound(values.size());
    content.resize(level_bytes + capacity);
    content.resize(level_bytes +
                   duckdb_lz4::LZ4_compress_default(values.data(), &content[level_bytes], values.size(), capacity));
    return content;
}

/// libduckdb does not export Thrift's TMemoryBuffer.
struct StringTransport final : thrift::transport::TTransport {
    void write_virt(const uint8_t* data, uint32_t size) override {
        bytes.append(duckdb::const_char_ptr_cast(data), size);
    }

    std::string bytes;
};

std::string SerializeThrift(const thrift::TBase& object) {
    const auto buffer = std::make_shared<StringTransport>();
    thrift::protocol::TCompactProtocolT<StringTransport> protocol(buffer);
    object.write(&protocol);
    return buffer->bytes;
}

/// Appends the pages of `column` to `copy`, and updates `column` to describe them.
void CopyColumnChunk(duckdb::ParquetReader& reader, ColumnMetaData& column, const File& copy) {
    const uint64_t chunk_offset = copy.GetSize();
    PageReader pages(reader, column);
    while (auto header = pages.ReadHeader()) {
        const std::string content =
            column.codec == CompressionCodec::LZ4 ? RemoveHadoopFrames(pages, *header) : pages.ReadContent();
        header->compressed_page_size = content.size();
        header->__isset.crc = false;
        copy.WriteAt(copy.GetSize(), SerializeThrift(*header) + content);
    }
    // DuckDB reads a dictionary page wherever it finds one.
    column.data_page_offset = chunk_offset;
    column.__isset.dictionary_page_offset = column.__isset.index_page_offset = false;
    column.total_compressed_size = copy.GetSize() - chunk_offset;
    column.codec = column.codec == CompressionCodec::LZ4 ? CompressionCodec::LZ4_RAW : column.codec;
}

}  // namespace

void VerifyPageChecksums(duckdb::ParquetReader& reader) {
    for (const auto& row_group : reader.GetFileMetadata()->row_groups) {
        for (const auto& column : row_group.columns) {
            PageReader pages(reader, column.meta_data);
            while (const auto header = pages.ReadHeader()) {
                if (!header->__isset.crc) {
                    continue;
                }
                const std::string content = pages.ReadContent();
                if (crc32_z(0, duckdb::const_data_ptr_cast(content.data()), content.size()) !=
                    static_cast<uint32_t>(header->crc)) {
                    pages.ThrowDamagedPage("does not match its checksum");
                }
            }
        }
    }
}

void VerifySegmentEncodings(duckdb::ParquetReader& reader) {
    using duckdb_parquet::Encoding;
    constexpr std::array kEncodings{Encoding::PLAIN, Encoding::PLAIN_DICTIONARY, Encoding::RLE_DICTIONARY};
    for (const auto& row_group : reader.GetFileMetadata()->row_groups) {
        for (const auto& column : row_group.columns) {
            PageReader pages(reader, column.meta_data);
            if (column.meta_data.num_values < row_group.num_rows) {  // DuckDB would decode pages after the last one.
                pages.ThrowDamagedPage("starts a column chunk with fewer values than rows");
            }
            while (const auto header = pages.ReadHeader()) {
                const bool is_version_2 = header->type == PageType::DATA_PAGE_V2;
                const auto encoding =
                    is_version_2 ? header->data_page_header_v2.encoding : header->data_page_header.encoding;
                if ((is_version_2 || header->type == PageType::DATA_PAGE) &&
                    std::ranges::count(kEncodings, encoding) == 0) {
                    pages.ThrowDamagedPage(
                        std::format("has encoding={}, not a plain or dictionary encoding", static_cast<int>(encoding)));
                }
            }
        }
    }
}

std::optional<std::string> TranscodeLz4Pages(IngestSession& session, duckdb::ParquetReader& reader) {
    if (std::ranges::none_of(reader.GetFileMetadata()->row_groups, [](const auto& row_group) {
            return std::ranges::any_of(
                row_group.columns, [](const auto& column) { return column.meta_data.codec == CompressionCodec::LZ4; });
        })) {
        return std::nullopt;
    }
    std::string copy_path = session.GetResources().directory / (GenerateRandomId() + ".lz4_raw");
    const File copy(copy_path, O_WRONLY | O_CREAT | O_EXCL);
    copy.WriteAt(0, kMagicNumber);
    auto metadata = *reader.GetFileMetadata();
    for (auto& row_group : metadata.row_groups) {
        for (auto& column : row_group.columns) {
            CopyColumnChunk(reader, column.meta_data, copy);
        }
    }
    const std::string footer = SerializeThrift(metadata);
    std::string footer_size(sizeof(uint32_t), '\0');
    duckdb::Store<uint32_t>(footer.size(), duckdb::data_ptr_cast(footer_size.data()));
    copy.WriteAt(copy.GetSize(), footer + footer_size + std::string(kMagicNumber));
    return copy_path;
}

}  // namespace splitplan
