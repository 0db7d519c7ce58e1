#include "worker/heap_usage.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <sstream>

#include "base/file.hpp"
#include "containment/shared_heap.hpp"
#include "scan/huge_page_allocator.hpp"

namespace splitplan {

namespace {

struct ResidentSize {
    uint64_t anonymous_bytes = 0;
    uint64_t file_bytes = 0;
};

ResidentSize ReadResidentSize() {
    uint64_t virtual_pages = 0;
    uint64_t resident_pages = 0;
    uint64_t file_pages = 0;
    // Opening the file costs more than reading it, which even an idle worker does many times a second.
    static const File kStatistics("/proc/self/statm", O_RDONLY);
    constexpr size_t kMaxFieldBytes = 21;
    std::string text(3 * kMaxFieldBytes, '\0');
    text.resize(kStatistics.ReadAt(0, text));
    std::istringstream(text) >> virtual_pages >> resident_pages >> file_pages;
    const uint64_t page_bytes = sysconf(_SC_PAGESIZE);
    return {.anonymous_bytes = (resident_pages - file_pages) * page_bytes, .file_bytes = file_pages * page_bytes};
}

}  // namespace

uint64_t GetAnonymousResidentBytes() { return ReadResidentSize().anonymous_bytes; }

uint64_t GetFileResidentBytes() { return ReadResidentSize().file_bytes; }

void ConfigureMalloc(uint32_t thread_count) {
    ShareHeapArenas(thread_count);
    // glibc ignores this limit if more than 8 arenas already exist. Setting it earlier was part of a change that slowed
    // workers with small caches; see journal/cold-and-capped-caches.md.
    mallopt(M_ARENA_MAX, static_cast<int>(4 * thread_count));
    mallopt(M_MMAP_THRESHOLD, 4 << 20);
    mallopt(M_TRIM_THRESHOLD, 8 << 20);
}

bool TryShrinkResidentMemory(uint64_t limit_bytes) {
    if (GetAnonymousResidentBytes() <= limit_bytes) {
        return true;
    }
    ReleaseFreeHeapPages();
    ReleaseFreeHugePages();
    malloc_trim(0);
    return GetAnonymousResidentBytes() <= limit_bytes;
}

}  // namespace splitplan
