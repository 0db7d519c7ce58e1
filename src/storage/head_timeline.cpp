#include "storage/head_timeline.hpp"

#include <algorithm>
#include <format>
#include <sstream>
#include <utility>

namespace splitplan {
namespace {

/// A sample is dropped once its neighbors are closer than this fraction of their age, so the number of samples grows
/// with the logarithm of the uptime.
constexpr int kAgeResolution = 100;

}  // namespace

void HeadTimeline::RecordHead(uint64_t snapshot_id, Clock::time_point time) {
    const MutexLock lock(mutex_);
    if (!samples_.empty() && samples_.back().snapshot_id >= snapshot_id) {
        return;
    }
    samples_.push_back({.time = time, .snapshot_id = snapshot_id});
    size_t kept_count = 1;
    for (size_t index = 1; index < samples_.size(); ++index) {
        if (index + 1 == samples_.size() || samples_[index + 1].time - samples_[kept_count - 1].time >=
                                                (time - samples_[index + 1].time) / kAgeResolution) {
            samples_[kept_count++] = samples_[index];
        }
    }
    samples_.resize(kept_count);
}

std::optional<uint64_t> HeadTimeline::FindSnapshotOfAge(std::chrono::seconds age, Clock::time_point now) {
    const MutexLock lock(mutex_);
    const auto first_younger = std::ranges::find_if(samples_, [&](const Sample& sample) {
        return std::chrono::floor<std::chrono::seconds>(now - sample.time) < age;
    });
    return first_younger == samples_.begin() ? std::nullopt : std::optional(std::prev(first_younger)->snapshot_id);
}

std::string HeadTimeline::FormatAges(Clock::time_point now) {
    const MutexLock lock(mutex_);
    std::string ages;
    for (const Sample& sample : samples_) {
        ages += std::format("{} {} ", sample.snapshot_id,
                            std::chrono::floor<std::chrono::milliseconds>(now - sample.time).count());
    }
    return ages;
}

void HeadTimeline::MergeAges(const std::string& ages, Clock::time_point now) {
    const MutexLock lock(mutex_);
    std::vector<Sample> samples = std::exchange(samples_, {});
    std::istringstream stream(ages);
    uint64_t snapshot_id = 0;
    for (int64_t age_milliseconds = 0; stream >> snapshot_id >> age_milliseconds;) {
        samples.push_back({.time = now - std::chrono::milliseconds(age_milliseconds), .snapshot_id = snapshot_id});
    }
    std::ranges::sort(samples, {}, &Sample::time);
    for (const Sample& sample : samples) {
        if (samples_.empty() || samples_.back().snapshot_id < sample.snapshot_id) {
            samples_.push_back(sample);
        }
    }
}

}  // namespace splitplan
