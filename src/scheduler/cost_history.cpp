#include "scheduler/cost_history.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/digest.hpp"

namespace splitplan {
namespace {

/// A query is deferred if it is expected to exceed this quantile of the recent ones by this factor.
constexpr double kDeferralQuantile = 0.95;
constexpr double kDeferralMargin = 1.5;
constexpr size_t kArrivalsPerQuantileUpdate = 256;
/// A query is routine up to this multiple of its user's median.
constexpr double kRoutineMargin = 2;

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

uint64_t HashQueryVariant(const ExecutableQuery& query) {
    uint64_t hash = query.plan.shape_hash() + query.plan.constants_hash();
    for (const std::string& digest : std::views::keys(query.uploads_by_digest)) {
        hash = ComputeChecksum(digest, hash);
    }
    return hash;
}

uint64_t HashQueryUser(const ExecutableQuery& query) { return ComputeChecksum(query.request_prototype.user(), 0); }

/// Rounds the index down. Returns infinity if there are no `values`.
double SelectCostQuantile(std::vector<double> values, double quantile) {
    if (values.empty()) {
        return std::numeric_limits<double>::infinity();
    }
    const auto position = values.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(values.size() - 1));
    std::ranges::nth_element(values, position);
    return *position;
}

}  // namespace

void CostHistory::EstimateCost(ExecutableQuery& query) {
    const Sample sample{.variant_hash = HashQueryVariant(query), .row_count = CountQueryInputRows(query)};
    const std::scoped_lock lock(mutex_);
    const std::vector<Sample>& user_samples = samples_by_user_.GetSamples(HashQueryUser(query), options_);
    const double microseconds =
        query.plan.has_shape_hash()
            ? EstimateMicroseconds(sample, samples_by_shape_.GetSamples(query.plan.shape_hash(), options_),
                                   user_samples)
            : 0;
    query.expected_service = std::chrono::microseconds(std::llround(microseconds));
    const auto user_costs = user_samples | std::views::transform(&Sample::microseconds);
    if (!user_costs.empty()) {
        query.routine_service = std::chrono::microseconds(
            std::llround(kRoutineMargin * SelectCostQuantile({user_costs.begin(), user_costs.end()}, 0.5)));
    }
    query.is_deferred = microseconds > min_deferred_microseconds_ &&
                        query.expected_service > query.routine_service.value_or(std::chrono::microseconds(0));
    if (microseconds > 0 && !query.request_prototype.is_background()) {
        RecordArrival(microseconds);
    }
}

void CostHistory::RecordQuery(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics,
                              bool has_finished) {
    const Sample sample{
        .variant_hash = HashQueryVariant(query),
        .row_count = CountQueryInputRows(query),
        .microseconds = static_cast<double>(statistics.cpu_microseconds() + statistics.disk_load_microseconds())};
    if (!has_finished && sample.microseconds <= static_cast<double>(query.expected_service.count())) {
        return;
    }
    const auto add_sample = [&](std::vector<Sample>& samples) {
        samples.push_back(sample);
        if (samples.size() > options_.max_sample_count) {
            samples.erase(samples.begin());
        }
    };
    const std::scoped_lock lock(mutex_);
    add_sample(samples_by_user_.GetSamples(HashQueryUser(query), options_));
    if (query.plan.has_shape_hash()) {
        add_sample(samples_by_shape_.GetSamples(query.plan.shape_hash(), options_));
    }
}

double CostHistory::EstimateMicroseconds(const Sample& query, const std::vector<Sample>& shape_samples,
                                         const std::vector<Sample>& user_samples) const {
    const auto select_quartile = [&](const std::vector<Sample>& samples, bool is_for_variant) {
        std::vector<double> estimates;
        for (const Sample& sample : samples) {
            if (!is_for_variant || sample.variant_hash == query.variant_hash) {
                estimates.push_back(sample.microseconds *
                                    std::min(query.row_count / sample.row_count, options_.max_row_ratio));
            }
        }
        return SelectCostQuantile(std::move(estimates), 0.25);
    };
    const double shape_estimate = select_quartile(shape_samples, /*is_for_variant=*/false);
    const double variant_estimate = std::min(select_quartile(shape_samples, /*is_for_variant=*/true),
                                             select_quartile(user_samples, /*is_for_variant=*/true));
    if (std::isfinite(variant_estimate)) {
        // A variant has few samples, and its first one can include the indexing of its uploads.
        return std::clamp(shape_estimate, variant_estimate / 2, variant_estimate);
    }
    const bool has_several_variants = std::ranges::any_of(
        shape_samples, [&](const Sample& sample) { return sample.variant_hash != shape_samples[0].variant_hash; });
    return has_several_variants ? shape_estimate : 0;
}

void CostHistory::RecordArrival(double expected_microseconds) {
    arrival_microseconds_.push_back(expected_microseconds);
    if (arrival_microseconds_.size() % kArrivalsPerQuantileUpdate != 0) {
        return;
    }
    min_deferred_microseconds_ = kDeferralMargin * SelectCostQuantile(arrival_microseconds_, kDeferralQuantile);
    if (arrival_microseconds_.size() >= options_.arrival_count) {
        arrival_microseconds_.erase(arrival_microseconds_.begin(),
                                    arrival_microseconds_.begin() + kArrivalsPerQuantileUpdate);
    }
}

std::vector<CostHistory::Sample>& CostHistory::SampleStore::GetSamples(uint64_t key,
                                                                       const CostHistoryOptions& options) {
    if (const auto position = recent_samples_.find(key); position != recent_samples_.end()) {
        return position->second;
    }
    auto node = older_samples_.extract(key);
    if (2 * recent_samples_.size() >= options.max_key_count) {
        older_samples_ = std::exchange(recent_samples_, {});
    }
    return recent_samples_[key] = node ? std::move(node.mapped()) : std::vector<Sample>();
}

}  // namespace splitplan
