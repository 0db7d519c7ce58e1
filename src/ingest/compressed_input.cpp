#include "ingest/compressed_input.hpp"

#include <absl/strings/match.h>
#include <zlib.h>
#include <zstd.h>
#include <duckdb/common/gzip_file_system.hpp>
#include <zstd_file_system.hpp>

#include <atomic>
#include <format>
#include <span>

namespace splitplan {
namespace {

using duckdb::FileCompressionType;
using duckdb::FileHandle;

constexpr size_t kBufferBytes = 256 << 10;

enum class DecoderState : uint8_t { kWithinFrame, kAtFrameEnd, kCorrupt };

/// Decodes consecutive frames, which gzip calls members.
class Decoder {
public:
    virtual ~Decoder() = default;
    /// Removes the consumed bytes from `input`, and the written bytes from `output`.
    virtual DecoderState DecodeBytes(std::span<char>& input, std::span<char>& output) = 0;
};

class GzipDecoder final : public Decoder {
public:
    GzipDecoder() {
        constexpr int kGzipFormat = 16;
        if (inflateInit2(&stream_, kGzipFormat + MAX_WBITS) != Z_OK) {
            throw std::bad_alloc();
        }
    }
    GzipDecoder(const GzipDecoder&) = delete;
    GzipDecoder& operator=(const GzipDecoder&) = delete;
    ~GzipDecoder() override { inflateEnd(&stream_); }

    DecoderState DecodeBytes(std::span<char>& input, std::span<char>& output) override {
        if (status_ == Z_STREAM_END) {
            // Block devices and archives pad a file with zeros.
            input = {std::ranges::find_if(input, std::identity()), input.end()};
            if (input.empty()) {
                return DecoderState::kAtFrameEnd;
            }
            inflateReset(&stream_);
        }
        stream_.next_in = reinterpret_cast<Bytef*>(input.data());
        stream_.avail_in = input.size();
        stream_.next_out = reinterpret_cast<Bytef*>(output.data());
        stream_.avail_out = std::min<size_t>(output.size(), UINT32_MAX);
        status_ = inflate(&stream_, Z_NO_FLUSH);
        input = input.last(stream_.avail_in);
        output = output.subspan(reinterpret_cast<char*>(stream_.next_out) - output.data());
        if (status_ == Z_STREAM_END) {
            return DecoderState::kAtFrameEnd;
        }
        return status_ == Z_OK || status_ == Z_BUF_ERROR ? DecoderState::kWithinFrame : DecoderState::kCorrupt;
    }

private:
    z_stream stream_{};
    int status_ = Z_OK;
};

class ZstdDecoder final : public Decoder {
public:
    DecoderState DecodeBytes(std::span<char>& input, std::span<char>& output) override {
        ZSTD_inBuffer source{.src = input.data(), .size = input.size()};
        ZSTD_outBuffer target{.dst = output.data(), .size = output.size()};
        const size_t status = ZSTD_decompressStream(context_.get(), &target, &source);
        if (ZSTD_isError(status) != 0) {
            return DecoderState::kCorrupt;
        }
        input = input.subspan(source.pos);
        output = output.subspan(target.pos);
        return status == 0 ? DecoderState::kAtFrameEnd : DecoderState::kWithinFrame;
    }

private:
    std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

class DecompressedFile final : public FileHandle {
public:
    DecompressedFile(duckdb::FileSystem& owner, duckdb::unique_ptr<FileHandle> source, FileCompressionType compression)
        : FileHandle(owner, source->path, source->GetFlags()), source_(std::move(source)), compression_(compression) {
        RestartDecoder();
    }

    FileHandle& GetSource() { return *source_; }
    FileCompressionType GetFileCompressionType() override { return compression_; }
    duckdb::idx_t GetProgress() override { return source_offset_; }
    void Close() override { source_->Close(); }

    void RestartDecoder() {
        if (compression_ == FileCompressionType::GZIP) {
            decoder_ = std::make_unique<GzipDecoder>();
        } else {
            decoder_ = std::make_unique<ZstdDecoder>();
        }
        state_ = DecoderState::kWithinFrame;
        input_ = {};
        source_offset_ = 0;
    }

    /// Fills `output` unless the file ends. After a failure every read fails, because DuckDB ignores some exceptions.
    size_t ReadBytes(std::span<char> output) {
        const size_t requested_bytes = output.size();
        while (!output.empty() && state_ != DecoderState::kCorrupt) {
            if (input_.empty()) {
                input_ = std::span(buffer_).first(source_->Read(buffer_.data(), buffer_.size()));
                source_offset_ += input_.size();
            }
            const bool is_source_exhausted = input_.empty();
            if (is_source_exhausted && state_ == DecoderState::kAtFrameEnd) {
                break;
            }
            const size_t free_bytes = output.size();
            state_ = decoder_->DecodeBytes(input_, output);
            if (is_source_exhausted && state_ == DecoderState::kWithinFrame && output.size() == free_bytes) {
                state_ = DecoderState::kCorrupt;
            }
        }
        if (state_ == DecoderState::kCorrupt) {
            throw duckdb::InvalidInputException(
                std::format("file '{}' is truncated or corrupt, or is not in {} format; copy or compress it again",
                            path, compression_ == FileCompressionType::GZIP ? "gzip" : "zstd"));
        }
        return requested_bytes - output.size();
    }

private:
    duckdb::unique_ptr<FileHandle> source_;
    FileCompressionType compression_;
    std::unique_ptr<Decoder> decoder_;
    DecoderState state_ = DecoderState::kWithinFrame;
    std::string buffer_ = std::string(kBufferBytes, '\0');
    std::span<char> input_;  ///< The part of `buffer_` that is not decoded yet.
    std::atomic<uint64_t> source_offset_ = 0;
};

/// The operations on a DecompressedFile.
class DecompressedFileSystem final : public duckdb::FileSystem {
public:
    [[nodiscard]] std::string GetName() const override { return "DecompressedFileSystem"; }
    bool CanSeek() override { return false; }
    bool OnDiskFile(FileHandle& handle) override { return GetSource(handle).OnDiskFile(); }
    int64_t GetFileSize(FileHandle& handle) override { return static_cast<int64_t>(GetSource(handle).GetFileSize()); }

    using FileSystem::Read;
    int64_t Read(FileHandle& handle, void* buffer, int64_t byte_count) override {
        return static_cast<int64_t>(
            handle.Cast<DecompressedFile>().ReadBytes({static_cast<char*>(buffer), static_cast<size_t>(byte_count)}));
    }

    void Reset(FileHandle& handle) override {
        GetSource(handle).Reset();
        handle.Cast<DecompressedFile>().RestartDecoder();
    }

private:
    static FileHandle& GetSource(FileHandle& handle) { return handle.Cast<DecompressedFile>().GetSource(); }
};

template <typename Base, FileCompressionType Compression>
class CompressionFormat final : public Base {
public:
    duckdb::unique_ptr<FileHandle> OpenCompressedFile(duckdb::QueryContext context,
                                                      duckdb::unique_ptr<FileHandle> handle, bool writes) override {
        if (writes) {
            return Base::OpenCompressedFile(context, std::move(handle), writes);
        }
        static DecompressedFileSystem file_system;  // A handle can outlive the registration of this format.
        return duckdb::make_uniq<DecompressedFile>(file_system, std::move(handle), Compression);
    }
};

}  // namespace

void RegisterDecompressors(duckdb::FileSystem& file_system) {
    using enum FileCompressionType;
    file_system.RegisterSubSystem(GZIP, duckdb::make_uniq<CompressionFormat<duckdb::GZipFileSystem, GZIP>>());
    file_system.RegisterSubSystem(ZSTD, duckdb::make_uniq<CompressionFormat<duckdb::ZStdFileSystem, ZSTD>>());
}

duckdb::unique_ptr<FileHandle> OpenDecompressedFile(duckdb::FileSystem& file_system, const std::string& path) {
    auto compression = FileCompressionType::UNCOMPRESSED;
    if (absl::EndsWithIgnoreCase(path, ".gz")) {
        compression = FileCompressionType::GZIP;
    } else if (absl::EndsWithIgnoreCase(path, ".zst")) {
        compression = FileCompressionType::ZSTD;
    }
    return file_system.OpenFile(path, duckdb::FileFlags::FILE_FLAGS_READ | compression);
}

}  // namespace splitplan
