#include "ingest/csv/source.hpp"

#include <unistd.h>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "ingest/compressed_input.hpp"
#include "ingest/transcoding.hpp"

namespace splitplan {

File CreateUnnamedFile(const std::filesystem::path& directory) {
    const std::filesystem::path path = directory / ("splitplan-" + GenerateRandomId(8));
    File file(path, O_RDWR | O_CREAT | O_EXCL);
    unlink(path.c_str());
    return file;
}

uint64_t CsvSpool::AppendBytes(std::string_view bytes) {
    std::call_once(creation_flag_, [this] {
        file_ = CreateUnnamedFile(directory_.empty() ? std::filesystem::temp_directory_path() : directory_);
    });
    const uint64_t offset = byte_count_.fetch_add(bytes.size());
    file_->WriteAt(offset, bytes);
    return offset;
}

CsvSource::CsvSource(duckdb::FileSystem& file_system, std::string path, const CsvSourceOptions& options)
    : file_system_(file_system), path_(std::move(path)), is_interrupted_(options.is_interrupted) {
    constexpr size_t kPrefixBytes = 4096;
    const auto file = options.compression == duckdb::FileCompressionType::AUTO_DETECT
                          ? OpenDecompressedFile(file_system, path_)
                          : file_system.OpenFile(path_, duckdb::FileFlags::FILE_FLAGS_READ | options.compression);
    std::string prefix(kPrefixBytes, '\0');
    prefix.resize(file->Read(prefix.data(), prefix.size()));
    const std::string encoding = ChooseEncoding(prefix, options.encoding);
    if (encoding == "utf-8" && file->GetFileCompressionType() == duckdb::FileCompressionType::UNCOMPRESSED &&
        file->CanSeek() && file->OnDiskFile() && file->GetFileSize() > 0) {
        byte_count_ = file->GetFileSize();
        return;
    }
    spool_ = options.spool;
    const auto append_text = [this](std::string_view text) {
        CheckInterrupt();
        byte_count_ += text.size();
        parts_.push_back({.text_end = byte_count_, .spool_end = spool_->AppendBytes(text) + text.size()});
    };
    try {
        TranscodeText(prefix, *file, encoding, append_text);
    } catch (const Error& error) {
        throw Error(error.GetCode(), "file '{}': {}", path_, error.GetMessage());
    }
}

std::string_view CsvSource::ReadText(uint64_t offset, uint64_t byte_count, std::string& buffer) const {
    byte_count = std::min(byte_count, byte_count_ - std::min(offset, byte_count_));
    buffer.resize(std::max<size_t>(buffer.size(), byte_count));
    if (!spool_) {
        // A descriptor for each file of a large glob could exceed the process's limit.
        file_system_.OpenFile(path_, duckdb::FileFlags::FILE_FLAGS_READ)->Read(buffer.data(), byte_count, offset);
        return {buffer.data(), byte_count};
    }
    auto part = std::ranges::upper_bound(parts_, offset, {}, &SpooledPart::text_end);
    for (auto output = std::span(buffer).first(byte_count); !output.empty(); ++part) {
        const uint64_t part_bytes = part->text_end - offset;
        const size_t read_bytes =
            spool_->GetFile().ReadAt(part->spool_end - part_bytes, output.first(std::min(part_bytes, output.size())));
        output = output.subspan(read_bytes);
        offset += read_bytes;
    }
    return {buffer.data(), byte_count};
}

void CsvSource::CheckInterrupt() const {
    if (is_interrupted_ != nullptr && *is_interrupted_) {
        throw duckdb::InterruptException();
    }
}

}  // namespace splitplan
