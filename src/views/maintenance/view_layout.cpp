#include "views/maintenance/view_layout.hpp"

#include "storage/segment_tree.hpp"
#include "views/definition_cache.hpp"
#include "views/maintenance/view_backlog.hpp"

namespace splitplan {
namespace {

PeriodFinder MakePeriodFinder(const views::ViewDefinition& definition, uint32_t views::ViewPeriod::* column_id) {
    if (!definition.period) {
        return [](const proto::Segment& /*segment*/) { return std::nullopt; };
    }
    const views::ViewPeriod period = *definition.period;
    const auto& column = definition.part_schema.columns(static_cast<int>(period.column_id) - 1);
    return
        [period, column_id, type = duckdb::TransformStringToLogicalType(column.type())](const proto::Segment& segment) {
            const proto::ColumnRange& range = GetRange(segment.column_ranges(), period.*column_id);
            const auto find_period = [&](const proto::Bound& bound) {
                return bound.has_integer() ? views::RoundTimeDown(bound.integer(), type, period.grain) : std::nullopt;
            };
            return std::pair(find_period(range.minimum()).value_or(INT64_MIN),
                             find_period(range.maximum()).value_or(INT64_MAX));
        };
}

/// A view without a time key shrinks with every merge, so it trades size against the cost of a discarded part.
uint64_t ChooseMaxLinkedRowCount(const views::ViewDefinition& definition, const proto::TableState& table) {
    constexpr uint64_t kMinLinkedSetCount = 8;
    return definition.kind == views::ViewKind::kProjection || definition.kind == views::ViewKind::kKeyIndex ||
                   definition.period
               ? kMaxLinkedBaseRowCount
               : std::max(kMaxLinkedBaseRowCount, table.root().row_count() / kMinLinkedSetCount);
}

}  // namespace

ViewBuildLayout ReadBuildLayout(ManifestStore& manifests, const proto::TableState& table, const proto::ViewState& view,
                                size_t thread_count) {
    const auto definition = GetViewDefinition(view, table.schema());
    const uint64_t covered_row_count = CountCoveredRows(table, view);
    return {.parts = SearchTree(manifests, view.part_root(), {}),
            .merges_rows = definition->kind != views::ViewKind::kProjection,
            .find_periods = MakePeriodFinder(*definition, &views::ViewPeriod::base_column_id),
            .thread_count = thread_count,
            .row_fraction = covered_row_count < kViewSegmentRowCount
                                ? std::nullopt
                                : std::optional(static_cast<double>(view.segment_root().row_count()) /
                                                static_cast<double>(covered_row_count)),
            .max_linked_row_count = ChooseMaxLinkedRowCount(*definition, table)};
}

ViewLayout ReadMergeLayout(ManifestStore& manifests, const proto::TableState& table, const proto::ViewState& view) {
    const auto definition = GetViewDefinition(view, table.schema());
    const auto& key_ids = view.schema().cluster_column_ids();
    return {.parts = SearchTree(manifests, view.part_root(), {}),
            .segments = SearchTree(manifests, view.segment_root(), {}),
            .key_column_id = key_ids.empty() ? 0 : key_ids[0],
            .merges_rows = definition->kind != views::ViewKind::kProjection,
            .find_periods = MakePeriodFinder(*definition, &views::ViewPeriod::column_id),
            .max_linked_row_count = ChooseMaxLinkedRowCount(*definition, table)};
}

}  // namespace splitplan
