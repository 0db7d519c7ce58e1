#include "query/key_grid.hpp"

#include <duckdb/function/create_sort_key.hpp>

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/error.hpp"
#include "bridge/column_bounds.hpp"
#include "storage/column_ranges.hpp"
#include "storage/table_layout.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxGridCellCount = 1 << 17;
constexpr uint64_t kMaxFirstAxisCellCount = 1 << 9;
/// Row groups that cover the grid this many times per recipient leave few cells out, and take long to mark.
constexpr uint64_t kMaxCoveragePerRecipient = 4;

/// Inclusive.
struct KeyInterval {
    [[nodiscard]] uint64_t GetSpan() const { return static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum); }

    int64_t minimum = INT64_MIN;
    int64_t maximum = INT64_MAX;
};

/// The intervals of one join key, for the row groups of all recipients in order.
struct KeyIntervals {
    uint32_t column_index = 0;
    std::vector<KeyInterval> intervals;
    KeyInterval domain{.minimum = INT64_MAX, .maximum = INT64_MIN};  ///< Of the bounds that are set.
    double coverage = 0;                                             ///< The sum of the intervals' shares of `domain`.
};

/// Returns the first column of a key of RunMembership.key_bounds, unless it is NULL.
std::optional<int64_t> DecodeLeadingKey(const std::string& sort_key, const duckdb::LogicalType& type) {
    if (sort_key.size() <= duckdb::GetTypeIdSize(type.InternalType())) {
        return std::nullopt;
    }
    duckdb::Vector values(type, 1);
    duckdb::CreateSortKeyHelpers::DecodeSortKey(duckdb::string_t(sort_key), values, 0,
                                                {duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST});
    return MapToInteger(values.GetValue(0));
}

KeyInterval FindRowGroupInterval(const proto::TableSchema& table, uint32_t column_id, const duckdb::LogicalType& type,
                                 const RowGroupReference& row_group) {
    const proto::Segment& segment = *row_group.segment;
    const proto::ColumnRange& range = GetRange(segment.column_ranges(), column_id);
    if (!range.minimum().has_integer() || !range.maximum().has_integer()) {
        return {};
    }
    const KeyInterval interval{.minimum = range.minimum().integer(), .maximum = range.maximum().integer()};
    if (segment.row_group_row_counts_size() == 1 || !IsSorted(segment, table) ||
        table.cluster_column_ids(0) != column_id) {
        return interval;
    }
    const auto decode_bound = [&](uint32_t index) {
        return DecodeLeadingKey(segment.run().key_bounds(static_cast<int>(index)), type);
    };
    // The bounds of a segment that was written with another type of the column do not decode to its range.
    if (decode_bound(0) != interval.minimum || decode_bound(segment.row_group_row_counts_size()) != interval.maximum) {
        return interval;
    }
    return {.minimum = decode_bound(row_group.row_group_index).value_or(interval.minimum),
            .maximum = decode_bound(row_group.row_group_index + 1).value_or(interval.maximum)};
}

int64_t ConvertTimestampToDay(int64_t timestamp) {
    return timestamp == INT64_MIN ? INT64_MIN : duckdb::Timestamp::GetDate(duckdb::timestamp_t(timestamp)).days;
}

KeyIntervals ListKeyIntervals(const proto::TableSchema& table, const proto::KeyFilter& key,
                              const duckdb::LogicalType& key_type,
                              std::span<const std::vector<RowGroupReference>> row_groups) {
    const duckdb::LogicalType column_type = duckdb::TransformStringToLogicalTypeId(
        std::ranges::find(table.columns(), key.column_id(), &proto::ColumnSchema::column_id)->type());
    const bool is_date_of_timestamp =
        key_type.id() == duckdb::LogicalTypeId::DATE && column_type.id() == duckdb::LogicalTypeId::TIMESTAMP;
    KeyIntervals result{.column_index = key.input_column_index()};
    for (const RowGroupReference& row_group : std::views::join(row_groups)) {
        KeyInterval interval = FindRowGroupInterval(table, key.column_id(), column_type, row_group);
        if (interval.GetSpan() != UINT64_MAX) {
            if (is_date_of_timestamp) {
                interval = {ConvertTimestampToDay(interval.minimum), ConvertTimestampToDay(interval.maximum)};
            }
            result.domain = {std::min(result.domain.minimum, interval.minimum),
                             std::max(result.domain.maximum, interval.maximum)};
        }
        result.intervals.push_back(interval);
    }
    for (const KeyInterval& interval : result.intervals) {
        result.coverage += std::min(
            1.0, (static_cast<double>(interval.GetSpan()) + 1) / (static_cast<double>(result.domain.GetSpan()) + 1));
    }
    return result;
}

/// Calls `visit` with a pointer to the values of the flat `keys`.
void VisitIntegerKeys(duckdb::Vector& keys, const auto& visit) {
    switch (keys.GetType().InternalType()) {
        case duckdb::PhysicalType::INT8:
            return visit(duckdb::FlatVector::GetData<int8_t>(keys));
        case duckdb::PhysicalType::INT16:
            return visit(duckdb::FlatVector::GetData<int16_t>(keys));
        case duckdb::PhysicalType::INT32:
            return visit(duckdb::FlatVector::GetData<int32_t>(keys));
        case duckdb::PhysicalType::INT64:
            return visit(duckdb::FlatVector::GetData<int64_t>(keys));
        case duckdb::PhysicalType::UINT8:
            return visit(duckdb::FlatVector::GetData<uint8_t>(keys));
        case duckdb::PhysicalType::UINT16:
            return visit(duckdb::FlatVector::GetData<uint16_t>(keys));
        case duckdb::PhysicalType::UINT32:
            return visit(duckdb::FlatVector::GetData<uint32_t>(keys));
        default:
            throw Error(ErrorCode::kInternal, "a join key has the unsupported type={}", keys.GetType().ToString());
    }
}

}  // namespace

KeyGrid::KeyGrid(const proto::TableSchema& table, const proto::StageInput& input,
                 const duckdb::vector<duckdb::LogicalType>& types,
                 std::span<const std::vector<RowGroupReference>> row_groups) {
    std::vector<KeyIntervals> keys;
    for (const proto::KeyFilter& key : input.join_keys()) {
        keys.push_back(ListKeyIntervals(table, key, types[key.input_column_index()], row_groups));
    }
    // An unbounded key, which gets one inner cell, completes the axes if there is only one other.
    keys.push_back({.column_index = keys[0].column_index,
                    .intervals = std::vector<KeyInterval>(keys[0].intervals.size()),
                    .domain = {.minimum = 0, .maximum = 0},
                    .coverage = INFINITY});
    std::ranges::stable_sort(keys, {}, &KeyIntervals::coverage);
    if (keys[0].domain.GetSpan() > keys[1].domain.GetSpan()) {
        std::swap(keys[0], keys[1]);
    }
    for (uint64_t index = 0, max_cell_count = kMaxFirstAxisCellCount; index < axes_.size(); ++index) {
        const uint64_t span = keys[index].domain.GetSpan();
        const auto shift = static_cast<uint32_t>(std::bit_width(span / max_cell_count));
        axes_.at(index) = {.column_index = keys[index].column_index,
                           .minimum = keys[index].domain.minimum,
                           .shift = shift,
                           .inner_cell_count = static_cast<uint32_t>((span >> shift) + 1)};
        max_cell_count = kMaxGridCellCount / axes_[0].CountCells();
    }

    const uint32_t stride = axes_[1].CountCells();
    cells_.resize(uint64_t{axes_[0].CountCells()} * stride);
    uint64_t marked_cell_count = 0;
    for (size_t recipient = 0, index = 0; recipient < row_groups.size(); ++recipient) {
        for (const size_t end_index = index + row_groups[recipient].size(); index < end_index; ++index) {
            const KeyInterval& first = keys[0].intervals[index];
            const uint32_t begin = axes_[1].FindCell(keys[1].intervals[index].minimum);
            const uint32_t end = axes_[1].FindCell(keys[1].intervals[index].maximum) + 1;
            for (uint32_t line = axes_[0].FindCell(first.minimum); line <= axes_[0].FindCell(first.maximum); ++line) {
                for (uint32_t cell = begin; cell < end; ++cell, ++marked_cell_count) {
                    cells_[(line * stride) + cell] |= RecipientSet{1} << recipient;
                }
            }
            if (marked_cell_count > kMaxCoveragePerRecipient * row_groups.size() * kMaxGridCellCount) {
                std::ranges::fill(cells_, UINT64_MAX >> (kMaxRecipientCount - row_groups.size()));
                return;
            }
        }
    }
}

double KeyGrid::EstimateCopyCount() const {
    uint64_t copy_count = 0;
    for (uint32_t line = 1; line <= axes_[0].inner_cell_count; ++line) {
        for (uint32_t cell = 1; cell <= axes_[1].inner_cell_count; ++cell) {
            copy_count += std::popcount(cells_[(line * axes_[1].CountCells()) + cell]);
        }
    }
    return static_cast<double>(copy_count) / axes_[0].inner_cell_count / axes_[1].inner_cell_count;
}

void KeyGrid::FindRecipients(duckdb::DataChunk& rows, std::span<RecipientSet> recipients) const {
    const size_t row_count = rows.size();
    std::array<uint32_t, STANDARD_VECTOR_SIZE> cell_indexes{};
    for (const Axis axis : axes_) {
        VisitIntegerKeys(rows.data[axis.column_index], [&](const auto* keys) {
            std::transform(
                keys, keys + row_count, cell_indexes.begin(), cell_indexes.begin(),
                [axis](int64_t key, uint32_t line) { return (line * axis.CountCells()) + axis.FindCell(key); });
        });
    }
    std::transform(cell_indexes.begin(), cell_indexes.begin() + row_count, recipients.begin(),
                   [this](uint32_t index) { return cells_[index]; });
}

}  // namespace splitplan
