#include "views/matching/matching_rules.hpp"

#include <absl/base/no_destructor.h>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>

#include "base/fast_path_metrics.hpp"
#include "base/mutex.hpp"
#include "plan/plan_codec.hpp"
#include "pruning/scan_constraints.hpp"
#include "storage/column_ranges.hpp"
#include "views/matching/scan_use.hpp"

namespace splitplan::views {
namespace {

/// Bounds the years whose offsets one query examines.
constexpr int32_t kFirstZoneYear = 1960;
constexpr int32_t kLastZoneYear = 2060;

int64_t GetYearStart(int32_t year) {
    return duckdb::Date::FromDate(year, 1, 1).days * duckdb::Interval::MICROS_PER_DAY;
}

/// Returns the session's offsets from UTC, in seconds, at the first and the last instant of `period_count` periods.
std::vector<std::pair<int64_t, int64_t>> ReadZoneOffsets(duckdb::ClientContext& context, int64_t start_time,
                                                         int64_t period_microseconds, int64_t period_count) {
    const duckdb::LogicalType type = duckdb::LogicalTypeId::TIMESTAMP_TZ;
    const auto call = BindScalarCall(context, "timezone",
                                     MakeExpressionList(duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, 0)));
    duckdb::DataChunk times;
    times.Initialize(context, {type});
    times.SetCardinality(2 * period_count);
    for (int64_t index = 0; index < 2 * period_count; ++index) {
        const int64_t time = start_time + ((index + 1) / 2 * period_microseconds) - (index % 2);
        times.SetValue(0, index, duckdb::Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(time)));
    }
    duckdb::Vector results(call->return_type);
    duckdb::ExpressionExecutor(context, *call).ExecuteExpression(times, results);
    std::vector<std::pair<int64_t, int64_t>> offsets;
    offsets.reserve(period_count);
    for (int64_t index = 0; index < period_count; ++index) {
        offsets.emplace_back(results.GetValue(2 * index).GetValue<int64_t>(),
                             results.GetValue((2 * index) + 1).GetValue<int64_t>());
    }
    return offsets;
}

/// Returns true if each offset of `year` is a multiple of `seconds`, a divisor of an hour, and starts at such a
/// multiple. No zone returns to its previous offset within a day.
bool IsZoneAligned(duckdb::ClientContext& context, int32_t year, int64_t seconds) {
    const int64_t day_count = (GetYearStart(year + 1) - GetYearStart(year)) / duckdb::Interval::MICROS_PER_DAY;
    const auto is_aligned = [&](const std::pair<int64_t, int64_t>& offsets) {
        return offsets.first == offsets.second && offsets.first % seconds == 0;
    };
    int64_t day_start = GetYearStart(year);
    for (const auto& offsets : ReadZoneOffsets(context, day_start, duckdb::Interval::MICROS_PER_DAY, day_count)) {
        for (int hour = 0; hour < duckdb::Interval::HOURS_PER_DAY && !is_aligned(offsets); ++hour) {
            if (!std::ranges::all_of(ReadZoneOffsets(context, day_start + (hour * duckdb::Interval::MICROS_PER_HOUR),
                                                     seconds * duckdb::Interval::MICROS_PER_SEC,
                                                     duckdb::Interval::SECS_PER_HOUR / seconds),
                                     is_aligned)) {
                return false;
            }
        }
        day_start += duckdb::Interval::MICROS_PER_DAY;
    }
    return true;
}

/// The results of IsZoneAligned, shared by the whole process. Thread-safe.
class ZoneGrainCache {
public:
    std::optional<TimeGrain> FindGrain(duckdb::ClientContext& context, const std::string& time_zone, int32_t year) {
        // Each ICU library has an instance of its own, and can have other rules.
        const Key key(context.db.get(), time_zone, year);
        {
            const MutexLock lock(mutex_);
            if (const auto entry = grains_.find(key); entry != grains_.end()) {
                return entry->second;
            }
        }
        std::optional<TimeGrain> grain;
        if (IsZoneAligned(context, year, duckdb::Interval::SECS_PER_HOUR)) {
            grain = TimeGrain::kHour;
        } else if (IsZoneAligned(context, year, duckdb::Interval::SECS_PER_MINUTE)) {
            grain = TimeGrain::kMinute;
        }
        const MutexLock lock(mutex_);
        if (grains_.size() >= kMaxEntryCount) {
            grains_.clear();
        }
        return grains_[key] = grain;
    }

private:
    using Key = std::tuple<const void*, std::string, int32_t>;
    static constexpr size_t kMaxEntryCount = 10'000;

    Mutex mutex_;
    std::map<Key, std::optional<TimeGrain>> grains_ ABSL_GUARDED_BY(mutex_);
};

std::string GetSessionSetting(duckdb::ClientContext& context, const std::string& name) {
    duckdb::Value value;
    return context.TryGetCurrentSetting(name, value) ? duckdb::StringUtil::Lower(value.ToString()) : "";
}

}  // namespace

MatchingRules::MatchingRules(duckdb::ClientContext& context, const StagePlannerOptions& options,
                             const LogicalRemoteScan& scan)
    : context_(context), options_(options), scan_(scan), runner_(context) {}

bool MatchingRules::TryUseRule(std::string_view name) {
    if (runner_.IsDisabled(name)) {
        return false;
    }
    used_rules_.insert(name);
    return true;
}

void MatchingRules::CountRuleUses() const { std::ranges::for_each(used_rules_, CountFastPathUse); }

bool MatchingRules::IsConstantInPeriods(const PeriodFunction& function, TimeGrain grain) {
    if (!IsNestedGrain(grain, function.grain) || (function.is_bucket && !TryUseRule("view_time_buckets"))) {
        return false;
    }
    if (function.column->return_type.id() != duckdb::LogicalTypeId::TIMESTAMP_TZ) {
        return true;
    }
    if (GetSessionSetting(context_, "Calendar") != "gregorian") {
        return false;
    }
    if (const std::string zone = GetSessionSetting(context_, "TimeZone"); zone == "utc" || zone == "etc/utc") {
        return true;
    }
    if (grain > TimeGrain::kHour || function.column->binding.table_index != kBaseTableIndex) {
        return false;
    }
    const auto [entry, is_new] = zone_grains_.try_emplace(function.column->binding.column_index);
    if (is_new) {
        entry->second = FindZoneGrain(entry->first);
    }
    const std::optional<TimeGrain> zone_grain = entry->second;
    return zone_grain && grain <= *zone_grain && TryUseRule("view_local_periods");
}

std::optional<TimeGrain> MatchingRules::FindZoneGrain(uint32_t column_id) {
    static absl::NoDestructor<ZoneGrainCache> cache;
    // A period at the edge of the scan's ranges also has rows outside them.
    proto::StageScan table = pruning::DescribeScan(scan_);
    table.clear_ranges();
    const proto::ColumnRange range =
        options_.find_column_range ? options_.find_column_range(table, column_id) : proto::ColumnRange();
    if (!range.minimum().has_integer() || range.minimum().integer() < GetYearStart(kFirstZoneYear) ||
        !range.maximum().has_integer() || range.maximum().integer() >= GetYearStart(kLastZoneYear + 1)) {
        return std::nullopt;
    }
    const std::string time_zone = GetSessionSetting(context_, "TimeZone");
    std::optional<TimeGrain> grain = TimeGrain::kHour;
    for (int32_t year = kFirstZoneYear; grain && GetYearStart(year) <= range.maximum().integer(); ++year) {
        if (GetYearStart(year + 1) > range.minimum().integer()) {
            grain = std::min(grain, cache->FindGrain(context_, time_zone, year));
        }
    }
    return grain;
}

bool MatchingRules::IsColumnWithoutNulls(const duckdb::Expression& expression) {
    const auto column = GetReferencedBinding(expression);
    if (!column || column->table_index != kBaseTableIndex || !options_.visit_segments) {
        return false;
    }
    const auto [entry, is_new] = has_no_nulls_.try_emplace(column->column_index, true);
    if (is_new) {
        options_.visit_segments(pruning::DescribeScan(scan_), [&](const proto::Segment& segment) {
            const proto::ColumnRange& range = GetRange(segment.column_ranges(), entry->first);
            entry->second &= range.has_null_count() && range.null_count() == 0;
        });
    }
    return entry->second && TryUseRule("view_counts_without_nulls");
}

}  // namespace splitplan::views
