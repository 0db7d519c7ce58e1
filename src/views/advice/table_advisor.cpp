#include "views/advice/table_advisor.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <duckdb/parser/keyword_helper.hpp>

#include "base/digest.hpp"
#include "query/scan_statistics.hpp"
#include "storage/column_ranges.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"
#include "views/advice/scan_shapes.hpp"
#include "views/definition_cache.hpp"

namespace splitplan {
namespace {

using views::ViewCandidate;

constexpr size_t kMaxSourceCount = 48;
constexpr size_t kMaxCandidateCount = 96;
constexpr size_t kMaxSampledViewCount = 24;
constexpr uint64_t kMinSampleRowCount = 1 << 20;
constexpr uint64_t kSampleRowCountPerWorker = 1 << 18;
/// A few segments can miss the rows of a filter.
constexpr double kMinSampleSegmentCount = 3;
constexpr double kMaxSampleSegmentCount = 24;
/// The second sample, for the selected views only. It is the whole of a table with no more segments.
constexpr size_t kMaxVerifiedSegmentCount = 512;
/// A view with so few rows per row of the table needs no sample.
constexpr double kNegligibleRowFraction = 0.002;
constexpr double kTypicalValueBytes = 3;
// The optimistic size of a view without a sample.
constexpr double kMinSkewFactor = 0.25;
constexpr double kMinFilterSelectivity = 0.01;

struct StoredSize {
    double row_count = 0;
    double byte_count = 0;
};

template <typename Segments>
StoredSize MeasureSegments(const Segments& segments) {
    StoredSize size;
    for (const proto::Segment& segment : segments) {
        size.row_count += static_cast<double>(CountLiveRows(segment));
        size.byte_count += static_cast<double>(segment.byte_count());
    }
    return size;
}

/// Returns the segments that hold `sample_size` evenly spaced rows of the table.
std::vector<proto::Segment> SelectSample(const SegmentList& segments, double row_count, double sample_size) {
    const double stride = row_count / sample_size;
    std::vector<proto::Segment> sample;
    double position = stride / 2;
    for (const proto::Segment& segment : segments) {
        position += static_cast<double>(CountLiveRows(segment));
        if (position >= stride) {
            sample.push_back(segment);
            position = std::fmod(position, stride);
        }
    }
    return sample;
}

/// Returns the range of an integer column without the outermost segments, so that a few outliers do not widen it.
std::pair<int64_t, int64_t> FindTypicalRange(const SegmentList& segments, double row_count, uint32_t column_id) {
    constexpr double kOutlierFraction = 0.01;
    std::vector<std::pair<int64_t, uint64_t>> minimums;
    std::vector<std::pair<int64_t, uint64_t>> maximums;
    for (const proto::Segment& segment : segments) {
        const proto::ColumnRange& range = GetRange(segment.column_ranges(), column_id);
        if (range.minimum().has_integer() && range.maximum().has_integer()) {
            minimums.emplace_back(range.minimum().integer(), segment.row_count());
            maximums.emplace_back(range.maximum().integer(), segment.row_count());
        }
    }
    const auto find_bound = [&](auto& bounds, auto comparison) -> int64_t {
        std::ranges::sort(bounds, comparison);
        for (double skipped_row_count = 0; const auto& [bound, segment_row_count] : bounds) {
            skipped_row_count += static_cast<double>(segment_row_count);
            if (skipped_row_count > kOutlierFraction * row_count) {
                return bound;
            }
        }
        return 0;
    };
    return {find_bound(minimums, std::less()), find_bound(maximums, std::greater())};
}

views::TableStatistics ReadStatistics(const Snapshot& snapshot, const proto::TableSchema& schema,
                                      const SegmentList& segments) {
    const StoredSize size = MeasureSegments(segments);
    proto::TableDescription table;
    *table.mutable_schema() = schema;
    table.set_row_count(std::llround(size.row_count));
    table = AddDistinctCounts(snapshot, std::move(table));
    views::TableStatistics statistics{.row_count = std::max(1.0, size.row_count), .byte_count = size.byte_count};
    for (int index = 0; index < schema.columns_size(); ++index) {
        const proto::ColumnSchema& column = schema.columns(index);
        const bool is_date = column.type() == "DATE";
        const auto [minimum, maximum] = is_date || column.type().starts_with("TIMESTAMP")
                                            ? FindTypicalRange(segments, size.row_count, column.column_id())
                                            : std::pair<int64_t, int64_t>();
        const double span = static_cast<double>(maximum) - static_cast<double>(minimum);
        const bool has_nulls = std::ranges::any_of(segments, [&](const proto::Segment& segment) {
            return GetRange(segment.column_ranges(), column.column_id()).null_count() > 0;
        });
        const int64_t units_per_day = is_date ? 1 : duckdb::Interval::MICROS_PER_DAY;
        const uint64_t distinct_count = table.distinct_counts(index);
        const std::string name = duckdb::KeywordHelper::WriteOptionallyQuoted(column.name());
        statistics.columns[name] = {
            .distinct_count =
                distinct_count > 0 ? static_cast<double>(distinct_count + (has_nulls ? 1 : 0)) : statistics.row_count,
            .day_count = std::max(1.0, is_date ? span + 1 : span / duckdb::Interval::MICROS_PER_DAY),
            .first_day = minimum / units_per_day,
            .last_day = maximum / units_per_day,
            .is_date = is_date};
        if (!schema.cluster_column_ids().empty() && schema.cluster_column_ids(0) == column.column_id()) {
            statistics.first_cluster_column = name;
        }
    }
    return statistics;
}

}  // namespace

TableAdvisor::TableAdvisor(Database& database, const Snapshot& snapshot, const proto::TableState& table)
    : database_(database),
      statistics_(ReadStatistics(snapshot, table.schema(), SearchTree(database.GetManifests(), table.root(), {}))) {}

std::vector<ViewCandidate> TableAdvisor::DescribeViews(const proto::TableState& table) const {
    std::vector<ViewCandidate> descriptions;
    for (const proto::ViewState& view : table.views()) {
        const StoredSize size = MeasureSegments(SearchTree(database_.GetManifests(), view.segment_root(), {}));
        const auto definition = ResolveView(view, table.schema()).definition;
        const auto shape = definition ? views::FindViewShape(*definition, table.schema()) : std::nullopt;
        const auto covered_row_count =
            static_cast<double>(table.root().row_count() - view.uncovered_root().row_count());
        ViewCandidate& description = descriptions.emplace_back(
            ViewCandidate{.query = view.query(), .byte_count = size.byte_count, .view_id = view.schema().table_id()});
        description.is_key_index = definition && definition->kind == views::ViewKind::kKeyIndex;
        if (!shape) {
            continue;
        }
        description.shape = *shape;
        description.row_fraction = size.row_count / std::max(1.0, covered_row_count);
        if (view.was_built() || !view.is_automatic()) {
            continue;
        }
        // Its first parts are not yet merged, and it needs its whole share of the budget.
        const auto sampled = sizes_.find(views::DescribeViewRows(description.shape));
        ApplySize(description, sampled != sizes_.end() ? sampled->second
                                                       : SampledSize{.row_fraction = description.row_fraction,
                                                                     .value_bytes = kTypicalValueBytes});
        description.byte_count = std::max(description.byte_count, size.byte_count);
    }
    return descriptions;
}

void TableAdvisor::RecordSize(const ViewCandidate& view) {
    const double value_count = view.row_fraction * statistics_.row_count * views::CountViewColumns(view.shape);
    sizes_[views::DescribeViewRows(view.shape)] = {.row_fraction = view.row_fraction,
                                                   .value_bytes = view.byte_count / std::max(1.0, value_count)};
}

/// A sample shows the effect of skew and filters, but not that of merging the parts of many segments.
void TableAdvisor::ApplySize(ViewCandidate& view, SampledSize size) const {
    view.row_fraction = std::min(views::BoundRowFraction(statistics_, view.shape), size.row_fraction);
    view.byte_count =
        view.row_fraction * statistics_.row_count * views::CountViewColumns(view.shape) * size.value_bytes;
}

std::vector<ViewCandidate> TableAdvisor::ListPromisingViews(const proto::TableState& table,
                                                            const views::TableWorkload& workload,
                                                            const views::ViewAdvisor& advisor) const {
    const auto is_rejected = std::bind_front(&TableAdvisor::IsRejected, this);
    std::multimap<double, ViewCandidate, std::greater<>> views_by_score;
    for (ViewCandidate& view : views::ListCandidates(workload, advisor.ListCostlyScans(kMaxSourceCount), is_rejected)) {
        SampledSize size{.row_fraction = view.row_fraction, .value_bytes = kTypicalValueBytes};
        if (const auto sampled = sizes_.find(views::DescribeViewRows(view.shape)); sampled != sizes_.end()) {
            size = sampled->second;
        } else if (view.row_fraction > kNegligibleRowFraction) {
            size = {.row_fraction =
                        view.row_fraction * (view.shape.filters().empty() ? kMinSkewFactor : kMinFilterSelectivity),
                    .value_bytes = 1};
        }
        ApplySize(view, size);
        const double score = advisor.ScoreCandidate(view);
        if (score > 0 && std::ranges::count(table.views(), view.query, &proto::ViewState::query) == 0) {
            views_by_score.emplace(score, std::move(view));
        }
    }
    std::vector<ViewCandidate> promising;
    for (ViewCandidate& view : views_by_score | std::views::values) {
        promising.push_back(std::move(view));
    }
    return promising;
}

views::ViewSelection TableAdvisor::SelectViews(const RewriteClient& rewrites, const proto::TableState& table,
                                               const views::TableWorkload& workload, const views::ViewAdvisor& advisor,
                                               bool verifies_sizes, std::chrono::steady_clock::time_point deadline) {
    const auto needs_sample = [&](const ViewCandidate& view) {
        return !sizes_.contains(views::DescribeViewRows(view.shape)) &&
               views::BoundRowFraction(statistics_, view.shape) > kNegligibleRowFraction;
    };
    bool has_pending_samples = !TryCollectSamples(rewrites, deadline);
    std::vector<ViewCandidate> candidates = ListPromisingViews(table, workload, advisor);
    if (candidates.empty()) {
        return {};
    }
    const SegmentList segments = SearchTree(database_.GetManifests(), table.root(), {});
    const auto row_count = static_cast<double>(table.root().row_count());
    const auto sample_row_count = std::max(kMinSampleRowCount, kSampleRowCountPerWorker * rewrites.CountWorkers());
    const double sample_size =
        std::clamp(std::ceil(static_cast<double>(sample_row_count * segments.size()) / row_count),
                   kMinSampleSegmentCount, kMaxSampleSegmentCount);
    const auto select_sample = [&](double size) {
        return static_cast<double>(segments.size()) <= size ? segments.CopySegments()
                                                            : SelectSample(segments, row_count, size);
    };
    // Only the views that are selected with optimistic sizes are sampled, until the selection has no others.
    std::set<std::string> verified_queries;
    for (size_t sampled_count = 0;; candidates = ListPromisingViews(table, workload, advisor)) {
        if (sampled_count >= kMaxSampledViewCount) {
            std::erase_if(candidates, needs_sample);
        }
        candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
        views::ViewSelection selection = advisor.SelectViews(candidates);
        std::vector<ViewCandidate> sampled;
        std::vector<ViewCandidate> unsampled;
        std::vector<ViewCandidate> unverified;
        for (const views::SelectedView& view : selection.added_views) {
            (needs_sample(view.candidate) ? unsampled : sampled).push_back(view.candidate);
            if (verifies_sizes && !verified_queries.contains(view.candidate.query)) {
                unverified.push_back(view.candidate);
            }
        }
        if (unsampled.empty() && unverified.empty()) {
            return selection;
        }
        if (has_pending_samples) {
            // These pay even if the others are as small as they can be.
            return advisor.SelectViews(sampled);
        }
        if (unsampled.empty()) {
            std::ranges::transform(unverified, std::inserter(verified_queries, verified_queries.end()),
                                   &ViewCandidate::query);
        }
        sampled_count += unsampled.size();
        samples_ = std::make_unique<ViewSamples>(
            database_, rewrites.GetWorkers(), table, unsampled.empty() ? unverified : unsampled,
            select_sample(unsampled.empty() ? kMaxVerifiedSegmentCount : sample_size));
        has_pending_samples = !TryCollectSamples(rewrites, deadline);
    }
}

bool TableAdvisor::TryCollectSamples(const RewriteClient& rewrites, std::chrono::steady_clock::time_point deadline) {
    if (!samples_ || !samples_->WaitForResults(rewrites, deadline)) {
        return !samples_;
    }
    std::vector<ViewSamples::Result> results;
    try {
        results = std::exchange(samples_, nullptr)->TakeResults();
    } catch (const Error& error) {
        if (deadline == std::chrono::steady_clock::time_point::max()) {
            throw;
        }
        spdlog::warn("sampling candidate views failed with {}; a later pass repeats it", error.GetCodeName());
        return false;
    }
    for (const auto& [view, size] : results) {
        if (size) {
            sizes_[views::DescribeViewRows(view.shape)] = *size;
        } else {
            RejectView(view);
        }
    }
    return true;
}

std::string MakeViewName(const std::string& prefix, const ViewCandidate& view) {
    constexpr size_t kMaxTableNameBytes = 64;
    const std::string& table_name = view.shape.table_name();
    return std::format(
        "{}{}_{}_{}", prefix, table_name.size() <= kMaxTableNameBytes ? table_name : "table",
        view.is_key_index ? "index" : absl::AsciiStrToLower(proto::ScanShape::Kind_Name(view.shape.kind())),
        absl::BytesToHexString(ComputeDigest(view.query).substr(0, 4)));
}

ShapesByTableId GroupShapesByTable(const proto::WorkloadTotals& totals) {
    ShapesByTableId shapes;
    for (const proto::ShapeTotal& total : totals.shapes()) {
        shapes[total.shape().table_id()].push_back(total);
    }
    return shapes;
}

std::vector<proto::ShapeTotal> ListTableShapes(const ShapesByTableId& shapes, const proto::TableState& table) {
    std::set<uint64_t> table_ids{table.schema().table_id()};
    for (const auto& [table_id, snapshot_id] : table.restored_snapshot_ids()) {
        table_ids.insert(table_id);
    }
    std::vector<proto::ShapeTotal> table_shapes;
    for (const uint64_t table_id : table_ids) {
        if (const auto entry = shapes.find(table_id); entry != shapes.end()) {
            table_shapes.insert(table_shapes.end(), entry->second.begin(), entry->second.end());
        }
    }
    for (proto::ShapeTotal& total : table_shapes) {
        total.mutable_shape()->set_table_name(table.schema().name());
    }
    return table_shapes;
}

}  // namespace splitplan
