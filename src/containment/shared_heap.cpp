#include "containment/shared_heap.hpp"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <format>
#include <mutex>
#include <span>

#include "base/error.hpp"
#include "base/memory_clearing.hpp"
#include "containment/allocation_hooks.hpp"

// NOLINTBEGIN(readability-identifier-naming): DuckDB's copy of jemalloc defines these names, and ships no header.
extern "C" {
void* duckdb_je_malloc(size_t byte_count);
void* duckdb_je_calloc(size_t element_count, size_t element_bytes);
void* duckdb_je_realloc(void* pointer, size_t byte_count);
void duckdb_je_free(void* pointer);
size_t duckdb_je_malloc_usable_size(void* pointer);
int duckdb_je_mallctl(const char* name, void* old_value, size_t* old_bytes, void* new_value, size_t new_bytes);
extern size_t duckdb_je_opt_lg_extent_max_active_fit;  // NOLINT(*-avoid-non-const-global-variables)
}
// NOLINTEND(readability-identifier-naming)

namespace splitplan {
namespace {

constexpr uint32_t kThreadsPerArena = 4;
constexpr uint32_t kMaxArenaCount = 64;
constexpr ssize_t kDecayMilliseconds = 60'000;
constexpr unsigned kAllArenas = 4096;  ///< jemalloc's MALLCTL_ARENAS_ALL.

/// jemalloc's extent_hooks_t.
struct ExtentHooks {
    void* (*allocate)(ExtentHooks* hooks, void* address, size_t byte_count, size_t alignment, bool* is_zero,
                      bool* is_committed, unsigned arena);
    std::array<void*, 8> other_hooks;
};

ExtentHooks* default_hooks = nullptr;
ExtentHooks huge_page_hooks;
std::array<unsigned, kMaxArenaCount> arenas;
constinit std::atomic<uint32_t> arena_count = 0;
constinit std::atomic<uint32_t> bound_thread_count = 0;
[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_thread_bound = false;

void* AllocateHugePageExtent(ExtentHooks* /*hooks*/, void* address, size_t byte_count, size_t alignment, bool* is_zero,
                             bool* is_committed, unsigned arena) {
    void* extent = default_hooks->allocate(default_hooks, address, byte_count, alignment, is_zero, is_committed, arena);
    if (extent != nullptr) {
        madvise(extent, byte_count, MADV_HUGEPAGE);
    }
    return extent;
}

template <typename Value>
std::span<std::byte> GetBytes(Value& value) {
    return std::as_writable_bytes(std::span(&value, 1));
}

void ControlHeap(const std::string& name, std::span<std::byte> output = {}, std::span<std::byte> input = {}) {
    size_t output_bytes = output.size();
    const int error_number = [&] {
        const AllocatorScope scope;
        return duckdb_je_mallctl(name.c_str(), output.data(), output.empty() ? nullptr : &output_bytes, input.data(),
                                 input.size());
    }();
    if (error_number != 0) {
        throw Error(ErrorCode::kInternal, "mallctl with name={} failed with errno={}", name, error_number);
    }
}

void CreateArenas(uint32_t count) {
    // By default, jemalloc maps new pages instead of dividing a free range that is over 64 times too large.
    duckdb_je_opt_lg_extent_max_active_fit = 64;
    ControlHeap("arena.0.extent_hooks", GetBytes(default_hooks));
    huge_page_hooks = {.allocate = AllocateHugePageExtent, .other_hooks = default_hooks->other_hooks};
    for (unsigned& arena : std::span(arenas).first(count)) {
        ExtentHooks* hooks = &huge_page_hooks;
        ControlHeap("arenas.create", GetBytes(arena), GetBytes(hooks));
        ssize_t decay_milliseconds = kDecayMilliseconds;
        ControlHeap(std::format("arena.{}.dirty_decay_ms", arena), {}, GetBytes(decay_milliseconds));
        // jemalloc releases a larger free range at once.
        size_t oversize_bytes = SIZE_MAX;
        ControlHeap(std::format("arena.{}.oversize_threshold", arena), {}, GetBytes(oversize_bytes));
    }
    arena_count = count;
}

void BindThread() {
    if (const uint32_t count = arena_count; count > 0) {
        is_thread_bound = true;
        unsigned arena = arenas[bound_thread_count++ % count];
        duckdb_je_mallctl("thread.arena", nullptr, nullptr, &arena, sizeof(arena));
    }
}

}  // namespace

void ShareHeapArenas(uint32_t running_thread_count) {
    static std::once_flag flag;
    std::call_once(flag, CreateArenas, std::clamp(running_thread_count / kThreadsPerArena, 1U, kMaxArenaCount));
}

void ReleaseExpiredHeapPages() {
    for (const unsigned arena : std::span(arenas).first(arena_count)) {
        ControlHeap(std::format("arena.{}.decay", arena));
    }
}

void ReleaseFreeHeapPages() { ControlHeap(std::format("arena.{}.purge", kAllArenas)); }

void* AllocateHeapBlock(size_t byte_count) {
    if (!is_thread_bound) [[unlikely]] {
        BindThread();
    }
    // calloc leaves newly mapped pages untouched, but has no fast path.
    constexpr size_t kMinCallocBytes = 1 << 20;
    if (byte_count >= kMinCallocBytes && allocation_fill_byte == 0) {
        return duckdb_je_calloc(1, byte_count);
    }
    return ClearAllocation(duckdb_je_malloc(byte_count), byte_count);
}

void* ResizeHeapBlock(void* pointer, size_t byte_count) { return duckdb_je_realloc(pointer, byte_count); }

void FreeHeapBlock(void* pointer) { duckdb_je_free(pointer); }

size_t GetHeapBlockBytes(void* pointer) { return duckdb_je_malloc_usable_size(pointer); }

}  // namespace splitplan
