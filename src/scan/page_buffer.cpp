#include "scan/page_buffer.hpp"

#include <algorithm>

#include "scan/load_memory.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMinSequentialBytes = 64 << 10;
/// Bounds the bytes that are read in vain at the end of a sequence.
constexpr uint64_t kSequentialBytesPerReadAheadByte = 2;

/// A task that has loaded this much of an image is scanning it.
constexpr uint64_t kMinScannedBytes = 1 << 20;

constinit thread_local uint64_t thread_page_bytes = 0;
constinit thread_local uint64_t thread_expected_bytes = 0;

void AppendRange(PageRange range, std::vector<PageRange>& ranges) {
    if (!ranges.empty() && ranges.back().end >= range.begin) {
        ranges.back().end = std::max(ranges.back().end, range.end);
    } else {
        ranges.push_back(range);
    }
}

}  // namespace

uint64_t GetThreadPageBytes() { return thread_page_bytes; }

uint64_t GetThreadExpectedPageBytes() { return thread_expected_bytes; }

void ResetThreadPageBytes() {
    thread_page_bytes = 0;
    thread_expected_bytes = 0;
}

PageBuffer::~PageBuffer() {
    thread_page_bytes -= std::min(thread_page_bytes, counted_bytes_);
    thread_expected_bytes -= std::min(thread_expected_bytes, expected_bytes_);
}

void AppendPages(uint64_t begin, uint64_t end, std::vector<PageRange>& ranges) {
    if (begin < end) {
        AppendRange({.begin = static_cast<uint32_t>(begin / kImagePageBytes),
                     .end = static_cast<uint32_t>(((end - 1) / kImagePageBytes) + 1)},
                    ranges);
    }
}

void PageBuffer::RequestFollowingPages(const ImageSection& section) {
    if (!HasRequests()) {
        return;
    }
    const uint64_t begin = std::ranges::min(requested_pages_) * kImagePageBytes;
    const auto [loaded_begin, loaded_end] = FindLoadedExtent(begin - 1);
    const uint64_t loaded_bytes = loaded_end - std::min(loaded_end, std::max(loaded_begin, section.offset));
    if (loaded_bytes >= kMinSequentialBytes) {
        RequestBytes(begin, std::min(section.offset + section.GetByteCount(),
                                     begin + (loaded_bytes / kSequentialBytesPerReadAheadByte)));
    }
}

void PageBuffer::LoadPages(absl::FunctionRef<void(std::span<const PageRange>, char*)> fill_pages) {
    std::ranges::sort(requested_pages_);
    std::vector<PageRange> ranges;
    for (const uint32_t page : requested_pages_) {
        AppendRange({.begin = page, .end = page + 1}, ranges);
    }
    GetImage();
    if (states_.size() * kImagePageBytes >= kMinLargeLoadBytes) {
        counted_bytes_ += requested_pages_.size() * kImagePageBytes;
        thread_page_bytes += requested_pages_.size() * kImagePageBytes;
        thread_expected_bytes -= std::min(thread_expected_bytes, expected_bytes_);
        expected_bytes_ = counted_bytes_ < kMinScannedBytes ? 0 : (states_.size() * kImagePageBytes) - counted_bytes_;
        thread_expected_bytes += expected_bytes_;
    }
    fill_pages(ranges, image_.get());
    requested_pages_.clear();

    const auto middle = ranges.insert(ranges.end(), loaded_ranges_.begin(), loaded_ranges_.end());
    std::ranges::inplace_merge(ranges, middle, {}, &PageRange::begin);
    loaded_ranges_.clear();
    for (const PageRange range : ranges) {
        AppendRange(range, loaded_ranges_);
    }
}

std::pair<uint64_t, uint64_t> PageBuffer::FindLoadedExtent(uint64_t offset) const {
    const uint64_t page = offset / kImagePageBytes;
    const auto range = std::ranges::upper_bound(loaded_ranges_, page, {}, &PageRange::end);
    if (range == loaded_ranges_.end() || range->begin > page) {
        return {0, 0};
    }
    return {range->begin * kImagePageBytes, range->end * kImagePageBytes};
}

const char* PageBuffer::GetImage() {
    if (!image_) {
        image_ = AllocateSparseBuffer(states_.size() * kImagePageBytes);
    }
    return image_.get();
}

}  // namespace splitplan
