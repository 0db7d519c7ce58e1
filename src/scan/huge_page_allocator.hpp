// Places large arrays on transparent huge pages. A selective scan reads a few cache lines of each 4 KiB, so
// with ordinary pages it spends a third of its time on page table walks; see journal/scan-roofline.md.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace splitplan {

/// Throws std::bad_alloc. Small and very large sizes are passed to operator new. Thread-safe.
void* AllocateOnHugePages(size_t byte_count);
/// `byte_count` must equal the allocated size. Thread-safe.
void FreeOnHugePages(void* pointer, size_t byte_count);
/// Returns a buffer of which the caller writes only parts. It is not cleared, and it does not count as the calling
/// thread's memory. Of a large one, only the written pages are resident. Throws std::bad_alloc. Thread-safe.
std::shared_ptr<char> AllocateSparseBuffer(size_t byte_count);
/// Returns the freed memory that is retained for reuse to the kernel. Thread-safe.
void ReleaseFreeHugePages();

// NOLINTBEGIN(readability-identifier-naming): the standard library defines these names.
template <typename Element>
struct HugePageAllocator {
    using value_type = Element;

    Element* allocate(size_t count) { return static_cast<Element*>(AllocateOnHugePages(count * sizeof(Element))); }
    void deallocate(Element* elements, size_t count) { FreeOnHugePages(elements, count * sizeof(Element)); }
    bool operator==(const HugePageAllocator&) const = default;
};
// NOLINTEND(readability-identifier-naming)

template <typename Element>
using HugePageVector = std::vector<Element, HugePageAllocator<Element>>;

}  // namespace splitplan
