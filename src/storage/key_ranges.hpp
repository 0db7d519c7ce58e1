// Divides a merge into ranges of the sort order, using only the key bounds in its segments' descriptions.
#pragma once

#include <span>
#include <tuple>

#include "proto/compaction.pb.h"

namespace splitplan {

/// The fields of a proto::SortPosition. They order all rows of a partition totally, so a range can end within a key.
using SortPosition = std::tuple<std::string_view, uint64_t, uint64_t>;

proto::SortPosition EncodePosition(const SortPosition& position);

bool ContainsPosition(const proto::KeyRange& range, const SortPosition& position);

enum class RangeOverlap : uint8_t { kNone, kPossible, kComplete };

/// Tells how many rows of a row group of `segment` lie in `range`.
RangeOverlap FindOverlap(const proto::KeyRange& range, const proto::TableSchema& table, const proto::Segment& segment,
                         int row_group_index);

/// Returns ascending, adjacent ranges that cover every position. `segments` form `run_count` runs.
std::vector<proto::KeyRange> DivideMerge(const proto::TableSchema& table, std::span<const proto::Segment> segments,
                                         size_t run_count);

}  // namespace splitplan
