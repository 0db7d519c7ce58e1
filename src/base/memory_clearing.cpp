#include "base/memory_clearing.hpp"

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <cstdlib>
#include <string>

namespace splitplan {
namespace {

/// Most tasks stay within this depth. Overwriting it is cheaper than faulting in new pages.
constexpr size_t kResidentStackBytes = 128 << 10;

char* GetLowestStackAddress() {
    pthread_attr_t attributes;
    void* address = nullptr;
    size_t byte_count = 0;
    pthread_getattr_np(pthread_self(), &attributes);
    pthread_attr_getstack(&attributes, &address, &byte_count);
    pthread_attr_destroy(&attributes);
    return static_cast<char*>(address);
}

[[gnu::noinline]] void OverwriteResidentStack() {
    std::array<char, kResidentStackBytes> bytes;
    explicit_bzero(bytes.data(), bytes.size());
}

}  // namespace

void EnableMemoryClearing() {
    const char* fill_byte = std::getenv("SPLITPLAN_ALLOCATION_FILL_BYTE");
    allocation_fill_byte = fill_byte == nullptr ? 0 : std::stoi(fill_byte);
}

void ClearUnusedStack() {
    thread_local char* const lowest_address = GetLowestStackAddress();
    OverwriteResidentStack();
    // madvise rounds the length up, so the two ranges overlap.
    const size_t unused_bytes = static_cast<char*>(__builtin_frame_address(0)) - lowest_address;
    madvise(lowest_address, unused_bytes - kResidentStackBytes, MADV_DONTNEED);
}

}  // namespace splitplan
