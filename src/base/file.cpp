#include "base/file.hpp"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <random>
#include <utility>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr std::array kRetryableErrorNumbers{ENOSPC, EDQUOT, EIO, EROFS, EMFILE, ENFILE, ENOMEM, EAGAIN};

size_t CheckSystemResult(ssize_t result, std::string_view operation, const std::filesystem::path& path) {
    if (result < 0) {
        ThrowSystemError(operation, path.native());
    }
    return static_cast<size_t>(result);
}

}  // namespace

void ThrowSystemError(std::string_view operation, std::string_view argument) {
    const int error_number = errno;
    const bool is_retryable = std::ranges::count(kRetryableErrorNumbers, error_number) > 0;
    throw Error(is_retryable ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument, "cannot {} \"{}\": {}", operation,
                argument, std::generic_category().message(error_number));
}

bool IsDiskFullMessage(std::string_view message) {
    return message.find(std::generic_category().message(ENOSPC)) != std::string_view::npos;
}

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    CheckSystemResult(descriptor_, "open", path_);
}

File::File(File&& other) noexcept : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
    std::swap(path_, other.path_);
    std::swap(descriptor_, other.descriptor_);
    return *this;
}

File::~File() {
    if (descriptor_ >= 0) {
        close(descriptor_);
    }
}

File File::CreateInMemory(const std::string& name) {
    File file;
    file.path_ = name;
    file.descriptor_ = memfd_create(name.c_str(), MFD_CLOEXEC);
    CheckSystemResult(file.descriptor_, "create", name);
    return file;
}

uint64_t File::GetSize() const {
    struct stat status{};
    CheckSystemResult(fstat(descriptor_, &status), "stat", path_);
    return status.st_size;
}

size_t File::ReadAt(uint64_t offset, std::span<char> buffer) const {
    size_t total_byte_count = 0;
    while (total_byte_count < buffer.size()) {
        const auto remainder = buffer.subspan(total_byte_count);
        const ssize_t result = TEMP_FAILURE_RETRY(
            pread(descriptor_, remainder.data(), remainder.size(), static_cast<off_t>(offset + total_byte_count)));
        if (result == 0) {
            break;
        }
        total_byte_count += CheckSystemResult(result, "read", path_);
    }
    return total_byte_count;
}

void File::WriteAt(uint64_t offset, std::string_view content) const {
    while (!content.empty()) {
        const size_t byte_count = CheckSystemResult(
            TEMP_FAILURE_RETRY(pwrite(descriptor_, content.data(), content.size(), static_cast<off_t>(offset))),
            "write", path_);
        content.remove_prefix(byte_count);
        offset += byte_count;
    }
}

void File::Sync() const { CheckSystemResult(fsync(descriptor_), "sync", path_); }

std::string ReadFile(const std::filesystem::path& path) {
    const File file(path, O_RDONLY);
    std::string content;
    content.reserve(file.GetSize());
    std::array<char, 1 << 16> buffer{};
    while (const ssize_t result = TEMP_FAILURE_RETRY(read(file.GetDescriptor(), buffer.data(), buffer.size()))) {
        content.append(buffer.data(), CheckSystemResult(result, "read", path));
    }
    return content;
}

void WriteFileAtomically(const std::filesystem::path& path, std::string_view content) {
    // GenerateRandomId would link OpenSSL into bin/splitplan.
    const std::string temporary_path = std::format("{}.{:08x}.tmp", path.native(), std::random_device()());
    const File file(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
    absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
    file.WriteAt(0, content);
    file.Sync();
    CheckSystemResult(rename(temporary_path.c_str(), path.c_str()), "replace", path);
    std::move(remove_temporary_file).Cancel();
    File(std::filesystem::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).Sync();
}

void CreatePrivateDirectory(const std::filesystem::path& path) {
    std::error_code error;
    if (std::filesystem::create_directories(path, error)) {
        std::filesystem::permissions(path, std::filesystem::perms::owner_all, error);
    }
    if (error) {
        errno = error.value();
        ThrowSystemError("create the directory", path.native());
    }
}

}  // namespace splitplan
