// One task's copy of the pages of a column image that it has needed so far.
#pragma once

#include <functional>
#include <memory>

#include "scan/image_file.hpp"

namespace splitplan {

/// Each page lies at its offset in the image, so kernels read the buffer as they read a complete image. The other
/// bytes are readable, but their values are unspecified. Not thread-safe.
class PageBuffer {
public:
    /// Copies the ascending `ranges` into `image`, or throws. If it throws, it can retain `image` and still write them.
    using PageReader = std::function<void(std::span<const PageRange> ranges, const std::shared_ptr<char>& image)>;

    explicit PageBuffer(uint64_t image_bytes) : states_((image_bytes + kImagePageBytes - 1) / kImagePageBytes) {}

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
    /// Waits for the requested pages. After an exception, the buffer must not be used.
    void LoadPages(const PageReader& read_pages);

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
};

}  // namespace splitplan
