#include "ingest/transcoding.hpp"

#include <iconv.h>

#include "base/digest.hpp"
#include "base/file.hpp"

namespace splitplan {

std::string TranscodeFile(IngestSession& session, const std::string& path, const std::string& encoding) {
    constexpr size_t kReadBytes = 256 << 10;
    constexpr size_t kMaxExpansion = 3;
    // Windows-1252 differs from Latin-1 only in control characters that text does not contain.
    iconv_t descriptor = iconv_open("UTF-8", encoding == "latin-1" ? "windows-1252" : encoding.c_str());
    if (reinterpret_cast<intptr_t>(descriptor) == -1) {
        ThrowSystemError("convert from", encoding);
    }
    const std::unique_ptr<void, int (*)(iconv_t)> converter(descriptor, iconv_close);
    const auto source = session.OpenDecompressedFile(path);
    std::string copy_path = session.GetResources().directory / (GenerateRandomId() + ".csv");
    const File copy(copy_path, O_WRONLY | O_CREAT | O_EXCL);
    std::string input(kReadBytes, '\0');
    std::string output(kMaxExpansion * kReadBytes, '\0');
    size_t input_bytes = 0;  // Between reads, those of an incomplete character.
    while (const int64_t read_bytes = source->Read(&input[input_bytes], input.size() - input_bytes)) {
        input_bytes += read_bytes;
        char* next_input = input.data();
        char* next_output = output.data();
        size_t free_bytes = output.size();
        if (iconv(descriptor, &next_input, &input_bytes, &next_output, &free_bytes) == SIZE_MAX && errno != EINVAL) {
            break;
        }
        copy.WriteAt(copy.GetSize(), {output.data(), next_output});
        std::memmove(input.data(), next_input, input_bytes);
    }
    if (input_bytes > 0) {
        throw Error(ErrorCode::kInvalidInput, "the text is not valid {}; pass another --encoding", encoding);
    }
    return copy_path;
}

}  // namespace splitplan
