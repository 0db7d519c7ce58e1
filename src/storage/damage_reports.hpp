// The view segments that this process has found missing or corrupt.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <utility>

#include "base/error.hpp"
#include "base/mutex.hpp"
#include "storage/segment_list.hpp"

namespace splitplan {

inline bool IsDataLoss(const Error& error) {
    return error.GetCode() == ErrorCode::kObjectNotFound || error.GetCode() == ErrorCode::kCorruptObject;
}

/// Holds each key until view maintenance takes it to discard its part. Thread-safe.
class DamageReports {
public:
    void AddKey(std::string object_key) {
        const MutexLock lock(mutex_);
        object_keys_.insert(std::move(object_key));
    }

    /// If `error` reports that one of `segments` is missing or corrupt, adds its key and returns true.
    bool AddLostSegment(const Error& error, const SegmentList& segments) {
        const auto lost = std::ranges::find_if(segments, [&](const proto::Segment& segment) {
            return IsDataLoss(error) && error.GetMessage().find(segment.object_key()) != std::string_view::npos;
        });
        if (lost != segments.end()) {
            AddKey(static_cast<const proto::Segment&>(*lost).object_key());
        }
        return lost != segments.end();
    }

    std::set<std::string> TakeKeys() {
        const MutexLock lock(mutex_);
        return std::exchange(object_keys_, {});
    }

private:
    Mutex mutex_;
    std::set<std::string> object_keys_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace splitplan
