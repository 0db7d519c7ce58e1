// One task's copy of the pages of a column image that it has needed so far.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>

#include "scan/image_file.hpp"

namespace splitplan {

/// `bytes` is valid during the call.
using PageVisitor = absl::FunctionRef<void(uint32_t page, std::string_view bytes)>;
/// Visits the pages of the ascending `ranges` in order, or throws.
using PageReader = std::function<void(std::span<const PageRange> ranges, PageVisitor visit)>;

/// Adds the pages of the bytes from `begin` to `end` to `ranges`. `begin` must not be below that of an earlier call.
void AppendPages(uint64_t begin, uint64_t end, std::vector<PageRange>& ranges);

/// Returns the loaded bytes of the calling thread's buffers for large images. They are not part of any heap.
uint64_t GetThreadPageBytes();
/// Returns the bytes that those buffers have not loaded yet, of the ones that have loaded more than a few pages.
uint64_t GetThreadExpectedPageBytes();
/// Forgets the buffers of earlier tasks, which an abandoned call can have kept alive.
void ResetThreadPageBytes();

/// Each page lies at its offset in the image, so kernels read the buffer as they read a complete image. The other
/// bytes are readable, but their values are unspecified. Not thread-safe.
class PageBuffer {
public:
    explicit PageBuffer(uint64_t image_bytes) : states_((image_bytes + kImagePageBytes - 1) / kImagePageBytes) {}
    PageBuffer(const PageBuffer&) = delete;
    PageBuffer& operator=(const PageBuffer&) = delete;
    ~PageBuffer();

    /// Adds the pages of the bytes from `begin` to `end` to the next load.
    void RequestBytes(uint64_t begin, uint64_t end) {
        for (uint64_t page = begin / kImagePageBytes; page * kImagePageBytes < end; ++page) {
            if (states_[page] == PageState::kAbsent) {
                states_[page] = PageState::kRequestedOrLoaded;
                requested_pages_.push_back(page);
            }
        }
    }
    [[nodiscard]] bool HasRequests() const { return !requested_pages_.empty(); }
    /// If the requests continue a long sequence of loaded pages of `section`, adds pages that follow them.
    void RequestFollowingPages(const ImageSection& section);
    /// `fill_pages` writes the requested pages. After an exception, the buffer must not be used.
    void LoadPages(absl::FunctionRef<void(std::span<const PageRange> ranges, char* image)> fill_pages);

    /// Returns the offsets of the first and after the last byte of the loaded pages that are contiguous with `offset`.
    [[nodiscard]] std::pair<uint64_t, uint64_t> FindLoadedExtent(uint64_t offset) const;
    /// The address never changes.
    const char* GetImage();

private:
    enum class PageState : uint8_t { kAbsent, kRequestedOrLoaded };

    std::vector<PageState> states_;
    std::vector<uint32_t> requested_pages_;
    std::vector<PageRange> loaded_ranges_;  ///< Ascending and not adjacent.
    std::shared_ptr<char> image_;
    uint64_t counted_bytes_ = 0;
    uint64_t expected_bytes_ = 0;
};

}  // namespace splitplan
