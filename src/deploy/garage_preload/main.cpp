// An LD_PRELOAD library that makes Garage safe on a full disk (see journal/object-store-durability.md), and keeps it
// from waiting for a silent peer (see peer_monitor.hpp).
//
// Garage 2.2.0 ignores a failed write(2) of a block, but not a failed fsync(2), so this library reports the write's
// error again from fsync. It also preallocates space for the metadata database, which deletions need, and
// syncs the entries of new directories, which Garage omits.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <mutex>
#include <unordered_map>

#include "deploy/garage_preload/peer_monitor.hpp"

namespace {

constexpr off_t kMaxReserveBytes = 64 << 20;
constexpr off_t kDiskBytesPerReserveByte = 8;

/// The errno of the last failed write to each open descriptor. Thread-safe.
class WriteErrors {
public:
    void SetError(int descriptor, int error_number) {
        const std::scoped_lock lock(mutex_);
        errors_[descriptor] = error_number;
    }

    /// Returns 0 if `descriptor` has no error.
    int TakeError(int descriptor) {
        const std::scoped_lock lock(mutex_);
        const auto entry = errors_.extract(descriptor);
        return entry ? entry.mapped() : 0;
    }

private:
    std::mutex mutex_;
    std::unordered_map<int, int> errors_;
};

WriteErrors& GetWriteErrors() {
    static auto* errors = new WriteErrors;  // Other threads can close files during exit.
    return *errors;
}

template <typename Function>
Function* FindOriginal(Function* /*replacement*/, const char* name) {
    return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

/// Allocates space beyond the end of the file. On a full disk this fails, and the file grows into the earlier reserve.
void ExtendReserve(int descriptor) {
    struct stat file{};
    struct statvfs disk{};
    if (fstat(descriptor, &file) != 0 || fstatvfs(descriptor, &disk) != 0) {
        return;
    }
    const off_t reserve_bytes =
        std::min(kMaxReserveBytes, static_cast<off_t>(disk.f_blocks * disk.f_frsize) / kDiskBytesPerReserveByte);
    if (file.st_blocks * S_BLKSIZE < file.st_size + (reserve_bytes / 2)) {
        fallocate(descriptor, FALLOC_FL_KEEP_SIZE, 0, file.st_size + reserve_bytes);
    }
}

/// Returns false and sets errno on failure.
bool SyncDirectory(const std::filesystem::path& path) {
    const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) {
        return false;
    }
    const bool is_synced = fsync(descriptor) == 0;
    close(descriptor);
    return is_synced;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): glibc's parameter names are reserved.
extern "C" {

[[gnu::visibility("default")]] ssize_t write(int descriptor, const void* data, size_t byte_count) {
    static auto* const original = FindOriginal(write, "write");
    const ssize_t result = original(descriptor, data, byte_count);
    if (const int error_number = errno; result < 0 && error_number != EAGAIN && error_number != EINTR) {
        GetWriteErrors().SetError(descriptor, error_number);
        errno = error_number;
    }
    return result;
}

[[gnu::visibility("default")]] int fsync(int descriptor) {
    static auto* const original = FindOriginal(fsync, "fsync");
    if (const int error_number = GetWriteErrors().TakeError(descriptor); error_number != 0) {
        errno = error_number;
        return -1;
    }
    return original(descriptor);
}

/// A block lies two directories deep, and the thread that created the outer one may not have synced it yet.
[[gnu::visibility("default")]] int mkdir(const char* path, mode_t mode) {
    static auto* const original = FindOriginal(mkdir, "mkdir");
    if (original(path, mode) != 0) {
        return -1;
    }
    const auto parent_path = std::filesystem::path(path) / "..";
    if (SyncDirectory(parent_path)) {
        SyncDirectory(parent_path / "..");  // It can lie outside Garage's volume, and be unreadable.
        return 0;
    }
    // Garage would take an existing directory for a durable one.
    const int error_number = errno;
    rmdir(path);
    errno = error_number;
    return -1;
}

[[gnu::visibility("default")]] int close(int descriptor) {
    static auto* const original = FindOriginal(close, "close");
    GetWriteErrors().TakeError(descriptor);
    splitplan::RemovePeerConnection(descriptor);
    return original(descriptor);
}

[[gnu::visibility("default")]] int connect(int descriptor, const sockaddr* address, socklen_t address_size) {
    static auto* const original = FindOriginal(connect, "connect");
    splitplan::MonitorPeerConnection(descriptor, address, address_size);
    return original(descriptor, address, address_size);
}

/// In Garage, only LMDB calls this function.
[[gnu::visibility("default")]] int fdatasync(int descriptor) {
    static auto* const original = FindOriginal(fdatasync, "fdatasync");
    ExtendReserve(descriptor);
    return original(descriptor);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
