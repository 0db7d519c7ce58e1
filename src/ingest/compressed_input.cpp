#include "ingest/compressed_input.hpp"

#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

constexpr uint32_t kBufferBytes = 1 << 20;

bool IsIntactGzipFile(const std::string& path, const std::stop_token& stop_token) {
    const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rbe"), gzclose);
    if (!file) {
        ThrowSystemError("open", path);
    }
    std::string buffer(kBufferBytes, '\0');
    int status = Z_OK;
    while (status == Z_OK && gzeof(file.get()) == 0 && !stop_token.stop_requested()) {
        gzread(file.get(), buffer.data(), kBufferBytes);
        gzerror(file.get(), &status);  // The next read would clear the error for a truncated file.
    }
    return status == Z_OK;
}

bool IsIntactZstdFile(const std::string& path, const std::stop_token& stop_token) {
    const File file(path, O_RDONLY);
    const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    std::string input_buffer(kBufferBytes, '\0');
    std::string output_buffer(kBufferBytes, '\0');
    size_t status = 0;  // 0 at the end of a frame.
    for (uint64_t offset = 0; offset < file.GetSize() && !stop_token.stop_requested(); offset += kBufferBytes) {
        ZSTD_inBuffer input{.src = input_buffer.data(), .size = file.ReadAt(offset, input_buffer)};
        while (input.pos < input.size) {
            ZSTD_outBuffer output{.dst = output_buffer.data(), .size = kBufferBytes};
            status = ZSTD_decompressStream(context.get(), &output, &input);
            if (ZSTD_isError(status) != 0) {
                return false;
            }
        }
    }
    return status == 0;
}

}  // namespace

void VerifyCompressedInput(const std::string& path, const std::stop_token& stop_token) {
    if ((path.ends_with(".gz") && !IsIntactGzipFile(path, stop_token)) ||
        (path.ends_with(".zst") && !IsIntactZstdFile(path, stop_token))) {
        throw Error(ErrorCode::kInvalidInput, "file '{}' is truncated or corrupt; copy or compress it again", path);
    }
}

}  // namespace splitplan
