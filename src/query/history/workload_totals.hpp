// Running totals of what queries scan. Unlike the query history, their size does not grow with the number of queries.
#pragma once

#include <chrono>
#include <map>
#include <string>

#include "proto/history.pb.h"

namespace splitplan {

/// The sums of a ShapeTotal halve in this time, so that a daily report recurs and last month's dashboard does not.
inline constexpr std::chrono::microseconds kTotalsHalfLife = std::chrono::days(4);
/// An entry is removed this long after its last scan or use.
inline constexpr std::chrono::microseconds kTotalsRetention = std::chrono::days(35);

/// Decays the sums of `total` up to `time_microseconds`, without changing its times.
void DecayTotal(proto::ShapeTotal& total, int64_t time_microseconds);

/// A query that runs for long is recorded twice, because the views that would shorten it must not wait for its end.
enum class RecordKind : uint8_t {
    kWholeQuery,
    kStart,  ///< Counts the scans.
    kEnd,    ///< Follows kStart, and adds the measurement.
};

/// The result does not depend on the order of the additions. Not thread-safe.
class WorkloadAccumulator {
public:
    /// The literals in the scan shapes of `record` must be public.
    void AddRecord(const proto::QueryRecord& record, RecordKind kind = RecordKind::kWholeQuery);
    void AddTotals(const proto::WorkloadTotals& totals);
    void AddUsage(uint64_t view_id, uint64_t query_count, int64_t time_microseconds);

    /// Removes the entries beyond kTotalsRetention, and the cheapest shapes beyond a size limit.
    void RemoveExcessEntries(int64_t time_microseconds);
    [[nodiscard]] proto::WorkloadTotals BuildTotals() const;

private:
    void AddShapeTotal(proto::ShapeTotal added);

    std::map<std::string, proto::ShapeTotal> shapes_;  ///< By serialized shape.
    std::map<uint64_t, proto::ViewUsage> usage_by_view_id_;
};

}  // namespace splitplan
