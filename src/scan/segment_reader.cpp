#include "scan/segment_reader.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/main/connection.hpp>
#include <parquet_reader.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "scan/column_encoder.hpp"
#include "scan/load_queue.hpp"
#include "scan/pooling_allocator.hpp"
#include "scan/row_group_statistics.hpp"

namespace splitplan {

struct SegmentFooter {
    duckdb::shared_ptr<duckdb::ParquetFileMetadataCache> content;

    [[nodiscard]] uint64_t GetMemoryBytes() const {
        constexpr uint64_t kBytesPerColumnChunk = 1024;
        return content->metadata->row_groups.size() * content->metadata->schema.size() * kBytesPerColumnChunk;
    }
};

namespace {

/// All segments share one path, because an instance never frees its per-path state.
constexpr const char* kSegmentPath = "segment://current";
constexpr const char* kFileOption = "segment_file";
/// A load holds the fetched blocks, a decompressed page and the encoder's copy of the values.
constexpr uint64_t kLoadBytesPerPageByte = 3;

class SegmentHandle final : public duckdb::FileHandle {
public:
    SegmentHandle(duckdb::FileSystem& file_system, duckdb::FileOpenFlags flags, SegmentFile& file)
        : FileHandle(file_system, kSegmentPath, flags), file(file) {}
    void Close() override {}

    SegmentFile& file;
};

/// Serves the SegmentFile that the open option kFileOption points to.
class SegmentFileSystem final : public duckdb::FileSystem {
public:
    [[nodiscard]] std::string GetName() const override { return "SegmentFileSystem"; }
    bool CanHandleFile(const std::string& path) override { return path == kSegmentPath; }
    bool CanSeek() override { return true; }
    bool OnDiskFile(duckdb::FileHandle& handle) override { return true; }  // Disables the reader's own prefetching.
    duckdb::timestamp_t GetLastModifiedTime(duckdb::FileHandle& handle) override { return duckdb::timestamp_t(0); }

    int64_t GetFileSize(duckdb::FileHandle& handle) override {
        return static_cast<int64_t>(handle.Cast<SegmentHandle>().file.GetSegment().byte_count());
    }

    using FileSystem::Read;
    void Read(duckdb::FileHandle& handle, void* buffer, int64_t byte_count, duckdb::idx_t offset) override {
        handle.Cast<SegmentHandle>().file.ReadBytes(offset, std::span(static_cast<char*>(buffer), byte_count));
    }

protected:
    [[nodiscard]] bool SupportsOpenFileExtended() const override { return true; }

    duckdb::unique_ptr<duckdb::FileHandle> OpenFileExtended(const duckdb::OpenFileInfo& info,
                                                            duckdb::FileOpenFlags flags,
                                                            duckdb::optional_ptr<duckdb::FileOpener> opener) override {
        auto* file = std::bit_cast<SegmentFile*>(info.extended_info->options.at(kFileOption).GetPointer());
        return duckdb::make_uniq<SegmentHandle>(*this, flags, *file);
    }
};

std::unique_ptr<duckdb::ParquetReader> OpenParquetReader(duckdb::ClientContext& context, SegmentFile& file,
                                                         MemoryCache<SegmentFooter>& footers) {
    duckdb::OpenFileInfo info(kSegmentPath);
    info.extended_info = duckdb::make_shared_ptr<duckdb::ExtendedOpenFileInfo>();
    info.extended_info->options[kFileOption] = duckdb::Value::POINTER(std::bit_cast<uintptr_t>(&file));
    const proto::Segment& segment = file.GetSegment();
    const auto footer = footers.GetValue(CacheKey::HashName(segment.object_key()), [&] {
        return std::make_shared<SegmentFooter>(
            SegmentFooter{duckdb::ParquetReader(context, info, duckdb::ParquetOptions()).metadata});
    });
    auto reader = std::make_unique<duckdb::ParquetReader>(context, info, duckdb::ParquetOptions(), footer->content);

    if (std::ssize(reader->columns) != segment.column_ids_size() ||
        !std::ranges::equal(reader->GetFileMetadata()->row_groups, segment.row_group_row_counts(), {},
                            &duckdb_parquet::RowGroup::num_rows)) {
        throw Error(ErrorCode::kCorruptObject, "the columns or row groups of object_key={} differ from its manifest",
                    segment.object_key());
    }
    return reader;
}

int64_t GetChunkOffset(const duckdb_parquet::ColumnChunk& chunk) {
    const auto& metadata = chunk.meta_data;
    return metadata.__isset.dictionary_page_offset ? metadata.dictionary_page_offset : metadata.data_page_offset;
}

/// A nested column has several chunks.
auto ListColumnChunks(const duckdb::ParquetReader& reader, uint32_t row_group_index, size_t column_index) {
    return reader.GetFileMetadata()->row_groups[row_group_index].columns |
           std::views::filter([&name = reader.columns.at(column_index).name](const auto& chunk) {
               return chunk.meta_data.path_in_schema[0] == name;
           });
}

void FetchColumnChunks(const duckdb::ParquetReader& reader, uint32_t row_group_index, SegmentFile& file) {
    for (const duckdb::ColumnIndex& index : reader.column_indexes) {
        for (const auto& chunk : ListColumnChunks(reader, row_group_index, index.GetPrimaryIndex())) {
            file.FetchRange(GetChunkOffset(chunk), chunk.meta_data.total_compressed_size);
        }
    }
}

uint64_t CountChunkPageBytes(const duckdb::ParquetReader& reader, uint32_t row_group_index, size_t column_index) {
    uint64_t byte_count = 0;
    for (const auto& chunk : ListColumnChunks(reader, row_group_index, column_index)) {
        byte_count += chunk.meta_data.total_uncompressed_size;
    }
    return byte_count;
}

void AppendColumnChunk(duckdb::ClientContext& context, duckdb::ParquetReader& reader, const ColumnChunkId& chunk_id,
                       ColumnEncoder& encoder) {
    duckdb::ParquetReaderScanState state;
    reader.InitializeScan(context, state, {chunk_id.row_group_index});
    duckdb::DataChunk chunk;
    chunk.Initialize(context, {reader.columns[reader.column_indexes[0].GetPrimaryIndex()].type});
    for (reader.Scan(context, state, chunk); chunk.size() > 0; reader.Scan(context, state, chunk)) {
        if (chunk.data[0].GetType() == chunk_id.type) {
            encoder.AppendVector(chunk.data[0], chunk.size());
        } else {
            duckdb::Vector cast_values(chunk_id.type);
            duckdb::VectorOperations::Cast(context, chunk.data[0], cast_values, chunk.size());
            encoder.AppendVector(cast_values, chunk.size());
        }
        chunk.Reset();
    }
}

ColumnImage EncodeStatistics(duckdb::ParquetReader& reader, uint32_t row_group_index) {
    const auto& metadata = *reader.GetFileMetadata();
    ColumnEncoder encoder(kStatisticsType);
    for (const auto& column : reader.root_schema->children) {
        const auto& chunks = metadata.row_groups[row_group_index].columns;
        AppendColumnBounds(HasColumnBounds(column.type)
                               ? column.Stats(metadata, reader.parquet_options, row_group_index, chunks).get()
                               : nullptr,
                           encoder);
    }
    return encoder.BuildImage();
}

ColumnImage EncodeNullColumn(const duckdb::LogicalType& type, uint32_t row_count) {
    ColumnEncoder encoder(type);
    for (size_t row = 0; row < row_count; row += kVectorSize) {
        duckdb::Vector nulls{duckdb::Value(type)};
        encoder.AppendVector(nulls, std::min(kVectorSize, row_count - row));
    }
    return encoder.BuildImage();
}

}  // namespace

SegmentReader::SegmentReader(uint32_t decoder_count, uint64_t page_buffer_bytes, uint64_t footer_cache_bytes)
    : footers_(footer_cache_bytes, EvictionOrder::kLeastRecent), free_decoder_count_(decoder_count) {
    duckdb::DBConfig config;
    config.allocator = CreatePoolingAllocator(page_buffer_bytes);
    config.options.maximum_threads = 1;
    config.options.autoinstall_known_extensions = false;
    config.options.autoload_known_extensions = false;
    config.options.enable_external_file_cache = false;
    config.options.use_temporary_directory = false;
    database_ = std::make_unique<duckdb::DuckDB>(nullptr, &config);
    database_->GetFileSystem().RegisterSubSystem(duckdb::make_uniq<SegmentFileSystem>());
}

ColumnImage SegmentReader::ReadColumn(SegmentFile& file, const ColumnChunkId& chunk_id, LoadMemory& memory) {
    const proto::Segment& segment = file.GetSegment();
    const uint32_t row_count = segment.row_group_row_counts(static_cast<int>(chunk_id.row_group_index));
    const auto column = std::ranges::find(segment.column_ids(), chunk_id.column_id);
    const bool is_statistics = chunk_id.column_id == kStatisticsColumnId;
    if (column == segment.column_ids().end() && !is_statistics) {
        return EncodeNullColumn(chunk_id.type, row_count);
    }
    try {
        duckdb::Connection connection(*database_);
        const auto reader = OpenParquetReader(*connection.context, file, footers_);
        if (is_statistics) {
            return EncodeStatistics(*reader, chunk_id.row_group_index);
        }
        const size_t column_index = column - segment.column_ids().begin();
        reader->column_ids.push_back(duckdb::MultiFileLocalColumnId(column_index));
        reader->column_indexes.emplace_back(column_index);
        const uint64_t page_bytes = CountChunkPageBytes(*reader, chunk_id.row_group_index, column_index);
        const bool is_large = page_bytes >= kMinLargeLoadBytes;
        const auto reservation = memory.ReserveAndFetch(is_large ? kLoadBytesPerPageByte * page_bytes : 0, [&] {
            FetchColumnChunks(*reader, chunk_id.row_group_index, file);
        });
        AcquireDecoder();
        const absl::Cleanup release_decoder = [&] { ReleaseDecoder(); };
        // The pages of a nested column do not bound the size of its vectors.
        return memory.RunDecoder(is_large || chunk_id.type.IsNested(), [&] {
            ColumnEncoder encoder(chunk_id.type, /*builds_zone_map=*/true);
            if (is_large && chunk_id.type.InternalType() == duckdb::PhysicalType::VARCHAR) {
                encoder.ReserveDictionary(page_bytes);
            }
            AppendColumnChunk(*connection.context, *reader, chunk_id, encoder);
            file.ReleaseBlocks();
            return encoder.BuildImage();
        });
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kCorruptObject, "cannot decode column_id={} of object_key={}: {}", chunk_id.column_id,
                    segment.object_key(), duckdb::ErrorData(exception).RawMessage());
    }
}

void SegmentReader::ReadRowGroup(SegmentFile& file, uint32_t row_group_index, std::span<const size_t> column_indexes,
                                 const std::function<void(duckdb::DataChunk&)>& consume_rows) {
    const duckdb::Connection connection(*database_);
    duckdb::ClientContext& context = *connection.context;
    const auto reader = OpenParquetReader(context, file, footers_);
    duckdb::vector<duckdb::LogicalType> types;
    for (const size_t column_index : column_indexes) {
        reader->column_ids.push_back(duckdb::MultiFileLocalColumnId(column_index));
        reader->column_indexes.emplace_back(column_index);
        types.push_back(reader->columns[column_index].type);
    }
    if (column_indexes.size() < reader->columns.size()) {
        FetchColumnChunks(*reader, row_group_index, file);
    } else {
        const auto& chunks = reader->GetFileMetadata()->row_groups[row_group_index].columns;
        const int64_t offset = GetChunkOffset(chunks.front());
        file.FetchRange(offset, GetChunkOffset(chunks.back()) + chunks.back().meta_data.total_compressed_size - offset);
    }
    duckdb::ParquetReaderScanState state;
    reader->InitializeScan(context, state, {row_group_index});
    duckdb::DataChunk rows;
    rows.Initialize(context, types);
    for (reader->Scan(context, state, rows); rows.size() > 0; reader->Scan(context, state, rows)) {
        consume_rows(rows);
        rows.Reset();
    }
}

void SegmentReader::InspectFile(SegmentFile& file, const std::function<void(duckdb::ParquetReader&)>& inspect) {
    const duckdb::Connection connection(*database_);
    inspect(*OpenParquetReader(*connection.context, file, footers_));
}

uint64_t SegmentReader::CountPageBytes(SegmentFile& file, uint32_t row_group_index, size_t column_index) {
    const duckdb::Connection connection(*database_);
    const auto reader = OpenParquetReader(*connection.context, file, footers_);
    return CountChunkPageBytes(*reader, row_group_index, column_index);
}

void SegmentReader::AcquireDecoder() {
    const std::function<uint64_t()> get_rank = LoadQueue::GetRankSource();
    std::unique_lock lock(mutex_);
    if (free_decoder_count_ > 0) {
        --free_decoder_count_;
        return;
    }
    waiting_ranks_.push_back(&get_rank);
    decoder_released_.wait(lock, [&] { return std::ranges::count(waiting_ranks_, &get_rank) == 0; });
}

void SegmentReader::ReleaseDecoder() {
    const std::scoped_lock lock(mutex_);
    if (waiting_ranks_.empty()) {
        ++free_decoder_count_;
        return;
    }
    waiting_ranks_.erase(
        std::ranges::min_element(waiting_ranks_, {}, [](const auto* get_rank) { return (*get_rank)(); }));
    decoder_released_.notify_all();
}

}  // namespace splitplan
