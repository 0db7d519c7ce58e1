// Comparison and union of the column ranges in segment statistics.
#pragma once

#include <functional>
#include <span>

#include "proto/table.pb.h"

namespace splitplan {

/// A column without an entry is unbounded.
using ColumnRanges = google::protobuf::RepeatedPtrField<proto::ColumnRange>;

/// Returns false only if a scan needs no row within `statistics`.
using StatisticsFilter = std::function<bool(const ColumnRanges& statistics)>;

const proto::ColumnRange& GetRange(const ColumnRanges& ranges, uint32_t column_id);

/// Returns false only if no row within `statistics` can lie within all of `filters`.
bool OverlapsRanges(const ColumnRanges& statistics, std::span<const proto::ColumnRange> filters);

/// Widens `ranges` so that they also contain `other`, merges their sketches and clears their NULL counts.
void WidenRanges(ColumnRanges& ranges, const ColumnRanges& other);

}  // namespace splitplan
