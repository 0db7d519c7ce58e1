// A sequence of segments that shares them with the tree nodes that hold them.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "proto/table.pb.h"

namespace splitplan {

/// Copying a Segment takes several allocations per column, so lists hold references. Concurrent reads are safe.
class SegmentList {
public:
    /// `owner` must keep `segment` alive.
    void AddSegment(const proto::Segment& segment, const std::shared_ptr<const void>& owner) {
        segments_.emplace_back(segment);
        if (owners_.empty() || owners_.back() != owner) {
            owners_.push_back(owner);
        }
    }

    void RemoveSegments(const auto& should_remove) { std::erase_if(segments_, should_remove); }

    [[nodiscard]] std::vector<proto::Segment> CopySegments() const { return {begin(), end()}; }

    // NOLINTBEGIN(readability-identifier-naming)
    using Iterator = std::vector<std::reference_wrapper<const proto::Segment>>::const_iterator;
    [[nodiscard]] Iterator begin() const { return segments_.begin(); }
    [[nodiscard]] Iterator end() const { return segments_.end(); }
    [[nodiscard]] size_t size() const { return segments_.size(); }
    // NOLINTEND(readability-identifier-naming)

private:
    std::vector<std::reference_wrapper<const proto::Segment>> segments_;
    std::vector<std::shared_ptr<const void>> owners_;
};

}  // namespace splitplan
