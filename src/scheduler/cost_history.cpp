#include "scheduler/cost_history.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace splitplan {
namespace {

/// Counts the rows that remain after pruning, and the uploaded ones. Returns at least 1.
double CountQueryInputRows(const ExecutableQuery& query) {
    uint64_t row_count = 1;
    for (const SegmentCover& segments : query.stage_segments) {
        row_count += segments.GetRowCount();
    }
    for (const proto::Upload& upload : std::views::values(query.uploads_by_digest)) {
        row_count += upload.row_count();
    }
    return static_cast<double>(row_count);
}

}  // namespace

std::chrono::microseconds CostHistory::EstimateService(const ExecutableQuery& query) {
    const double row_count = CountQueryInputRows(query);
    const std::scoped_lock lock(mutex_);
    const std::vector<Sample>* samples = query.plan.has_shape_hash() ? FindSamples(query.plan.shape_hash()) : nullptr;
    if (samples == nullptr) {
        return {};
    }
    std::vector<double> estimates(samples->size());
    std::ranges::transform(*samples, estimates.begin(), [&](const Sample& sample) {
        return sample.microseconds * std::min(row_count / sample.row_count, options_.max_row_ratio);
    });
    std::ranges::sort(estimates);
    return std::chrono::microseconds(std::llround(estimates[(estimates.size() - 1) / 4]));
}

void CostHistory::RecordQuery(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics,
                              bool has_finished) {
    const auto microseconds = static_cast<double>(statistics.cpu_microseconds() + statistics.disk_load_microseconds());
    if (!query.plan.has_shape_hash() ||
        (!has_finished && microseconds <= static_cast<double>(query.expected_service.count()))) {
        return;
    }
    const double row_count = CountQueryInputRows(query);
    const std::scoped_lock lock(mutex_);
    std::vector<Sample>* known_samples = FindSamples(query.plan.shape_hash());
    std::vector<Sample>& samples = known_samples != nullptr ? *known_samples : AddShape(query.plan.shape_hash(), {});
    samples.push_back({.row_count = row_count, .microseconds = microseconds});
    if (samples.size() > options_.max_sample_count) {
        samples.erase(samples.begin());
    }
}

std::vector<CostHistory::Sample>* CostHistory::FindSamples(uint64_t shape_hash) {
    if (const auto position = recent_samples_.find(shape_hash); position != recent_samples_.end()) {
        return &position->second;
    }
    auto node = older_samples_.extract(shape_hash);
    return node ? &AddShape(shape_hash, std::move(node.mapped())) : nullptr;
}

std::vector<CostHistory::Sample>& CostHistory::AddShape(uint64_t shape_hash, std::vector<Sample> samples) {
    if (2 * recent_samples_.size() >= options_.max_shape_count) {
        older_samples_ = std::exchange(recent_samples_, {});
    }
    return recent_samples_[shape_hash] = std::move(samples);
}

}  // namespace splitplan
