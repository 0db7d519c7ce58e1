#include "views/index/key_index_lookup.hpp"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "plan/pass_names.hpp"
#include "plan/pass_runner.hpp"
#include "query/key_pruning.hpp"
#include "storage/view_planner.hpp"
#include "views/advice/scan_shapes.hpp"
#include "views/definition_cache.hpp"
#include "views/index/candidate_rows.hpp"
#include "views/index/key_index_definition.hpp"
#include "views/maintenance/view_query.hpp"
#include "worker/input_source.hpp"

namespace splitplan::views {
namespace {

/// Workers turn a disjunction of up to this many equalities into a key filter.
constexpr size_t kMaxHashCountPerQuery = STANDARD_VECTOR_SIZE;
/// With more keys or candidates per row group, nearly all row groups hold one.
constexpr uint64_t kMaxKeyCountPerRowGroup = 2;
constexpr uint64_t kMaxCandidateCountPerRowGroup = 8;
// The limits of a scan of few row groups.
constexpr uint64_t kMinAcceptedKeyCount = 16;
constexpr uint64_t kMinAcceptedCandidateCount = 1024;

class CandidateSink final : public QuerySink {
public:
    CandidateSink(CandidateRows& candidates, const std::function<void()>& check_cancellation)
        : candidates_(candidates), check_cancellation_(check_cancellation) {}

    void OpenResult(const StagedQuery& staged) override {
        types_ = staged.result_types;
        RestartResult();
    }
    void RestartResult() override { candidates_ = earlier_candidates_; }
    void ReportProgress(const QueryProgress& /*progress*/) override { check_cancellation_(); }
    void CheckResultSize(uint64_t /*byte_count*/) override {}

    void AppendResult(const BatchBuffer& batches) override {
        const ChunkReader read_chunk = MakeDecodingReader(types_, batches);
        duckdb::DataChunk rows;
        rows.Initialize(duckdb::Allocator::DefaultAllocator(), types_);
        while (read_chunk(rows)) {
            candidates_.AddRows(rows);
        }
    }

private:
    CandidateRows& candidates_;
    CandidateRows earlier_candidates_ = candidates_;
    const std::function<void()>& check_cancellation_;
    duckdb::vector<duckdb::LogicalType> types_;
};

class ScanPruner {
public:
    ScanPruner(const KeyIndexLookup& lookup, const ExecutableQuery& query, const proto::Stage& stage,
               SegmentCover& segments)
        : lookup_(lookup), query_(query), stage_(stage), segments_(segments) {}

    /// Returns false if the scan does not use `view`.
    bool TryPrune(const proto::ViewState& view) {
        const auto is_restricted = [&](uint32_t column_id) {
            return std::ranges::count(stage_.scan().ranges(), column_id, &proto::ColumnRange::column_id) > 0 ||
                   std::ranges::count(stage_.scan().key_filters(), column_id, &proto::KeyFilter::column_id) > 0;
        };
        if (!IsKeyIndex(view) || view.part_root().segment_count() == 0 ||
            std::ranges::none_of(view.base_column_ids(), is_restricted)) {
            return false;
        }
        const proto::TableSchema table = lookup_.scans.GetSchema(stage_.scan());
        const auto index = ResolveView(view, table).definition;
        const std::vector<int64_t> hashes =
            index && index->kind == ViewKind::kKeyIndex ? HashScanKeys(index->key_column_id) : std::vector<int64_t>();
        if (hashes.empty()) {
            return false;
        }
        proto::StageScan uncovered_scan = stage_.scan();
        uncovered_scan.set_view_id(view.schema().table_id());
        SegmentCover uncovered_segments = lookup_.scans.ResolveScan(uncovered_scan).segments;
        PruneByUploadedKeys(stage_, lookup_.uploads, uncovered_segments);
        if (2 * uncovered_segments.GetRowCount() > segments_.GetRowCount()) {
            return false;
        }
        const auto candidates = std::make_shared<CandidateRows>(*index, table);
        for (size_t begin = 0; begin < hashes.size(); begin += kMaxHashCountPerQuery) {
            ReadCandidates(view,
                           std::span(hashes).subspan(begin, std::min(kMaxHashCountPerQuery, hashes.size() - begin)),
                           *candidates);
            if (candidates->GetCount() >= max_candidate_count_) {
                return false;
            }
        }
        SelectSegments(candidates, uncovered_segments);
        return true;
    }

private:
    /// Returns the ascending hashes of the shortest list of keys for the column, or nothing if there is no short one.
    [[nodiscard]] std::vector<int64_t> HashScanKeys(uint32_t column_id) const {
        const uint64_t max_key_count =
            std::clamp<uint64_t>(kMaxKeyCountPerRowGroup * row_group_count_, kMinAcceptedKeyCount, kMaxLookupKeyCount);
        if (row_group_count_ < 2) {
            return {};
        }
        std::vector<pruning::Point> keys = ListRangeKeys(GetRange(stage_.scan().ranges(), column_id));
        for (const proto::KeyFilter& filter : stage_.scan().key_filters()) {
            auto uploaded_keys = filter.column_id() == column_id
                                     ? ReadUploadedKeys(stage_, filter, lookup_.uploads, max_key_count)
                                     : std::nullopt;
            if (uploaded_keys && (keys.empty() || uploaded_keys->size() < keys.size())) {
                keys = std::move(*uploaded_keys);
            }
        }
        std::set<int64_t> hashes;
        std::ranges::transform(keys, std::inserter(hashes, hashes.end()), HashKey);
        return {hashes.begin(), hashes.end()};
    }

    void ReadCandidates(const proto::ViewState& view, std::span<const int64_t> hashes,
                        CandidateRows& candidates) const {
        proto::StageScan scan;
        *scan.mutable_table() = view.schema();
        scan.mutable_table()->set_name(stage_.scan().table().name());  // Of the grant.
        scan.set_view_id(view.schema().table_id());
        if (stage_.scan().has_at_snapshot_id()) {
            scan.set_at_snapshot_id(stage_.scan().at_snapshot_id());
        }
        SegmentCover parts = lookup_.scans.ResolveScan(scan).segments;
        parts.AddFilter([hashes](const ColumnRanges& statistics) {
            const proto::ColumnRange& range = GetRange(statistics, /*column_id=*/1);
            const auto hash = std::ranges::lower_bound(hashes, range.minimum().integer());
            return hash != hashes.end() && (!range.maximum().has_integer() || *hash <= range.maximum().integer());
        });
        const std::string equality = std::format("{} = ", kKeyHashName);
        const std::string predicate = equality + absl::StrJoin(hashes, "::BIGINT OR " + equality) + "::BIGINT";
        SegmentQuery select{.schema = view.schema(),
                            .segments = parts.ReadAllSegments(),
                            .make_sql = [&](duckdb::ClientContext&, const std::string& rows_sql) {
                                return std::format("FROM ({}) WHERE {} LIMIT {}", rows_sql, predicate,
                                                   max_candidate_count_);
                            }};
        if (select.segments.GetSegmentCount() == 0) {
            return;
        }
        std::ranges::transform(view.schema().columns(), std::back_inserter(select.column_ids),
                               &proto::ColumnSchema::column_id);
        StagedQuery staged = PlanSegmentQuery(lookup_.resources, select, lookup_.check_cancellation);
        staged.query.request_prototype.set_query_id(query_.request_prototype.query_id());
        staged.query.request_prototype.set_user(query_.request_prototype.user());
        staged.query.task_deadline = query_.task_deadline;
        CandidateSink sink(candidates, lookup_.check_cancellation);
        RunQuery(lookup_.resources, MakeRestartablePlan(std::move(staged)), sink);
    }

    void SelectSegments(const std::shared_ptr<const CandidateRows>& candidates,
                        const SegmentCover& uncovered_segments) {
        segments_.AddFilter(std::bind_front(&CandidateRows::OverlapsStatistics, candidates));
        SegmentCover selected_segments;
        std::set<uint64_t> uncovered_ids;
        const auto add_segment = [&](const proto::Segment& segment, const std::vector<uint32_t>& row_group_indexes) {
            const auto copy = std::make_shared<proto::Segment>(segment);
            copy->mutable_selected_row_groups()->Assign(row_group_indexes.begin(), row_group_indexes.end());
            selected_segments.AddSegment(*copy, copy);
        };
        for (const proto::Segment& segment : uncovered_segments.ReadAllSegments()) {
            uncovered_ids.insert(segment.segment_id());
            add_segment(segment, {});
        }
        for (const proto::Segment& segment : segments_.ReadAllSegments()) {
            const std::vector<uint32_t> indexes = candidates->SelectRowGroups(segment);
            if (!indexes.empty() && !uncovered_ids.contains(segment.segment_id())) {
                add_segment(segment, indexes);
            }
        }
        segments_ = std::move(selected_segments);
    }

    const KeyIndexLookup& lookup_;
    const ExecutableQuery& query_;
    const proto::Stage& stage_;
    SegmentCover& segments_;
    uint64_t row_group_count_ = std::max(segments_.GetSegmentCount(), segments_.GetRowCount() / kViewSegmentRowCount);
    uint64_t max_candidate_count_ = std::clamp<uint64_t>(kMaxCandidateCountPerRowGroup * row_group_count_,
                                                         kMinAcceptedCandidateCount, 4 * kMaxLookupKeyCount);
};

}  // namespace

void PruneByKeyIndexes(const KeyIndexLookup& lookup, ExecutableQuery& query) {
    const auto& settings = query.request_prototype.settings();
    if (const auto names = settings.find(kDisabledPassesSettingName);
        names != settings.end() && std::ranges::count(SplitPassNames(names->second), "key_indexes") > 0) {
        return;
    }
    for (const proto::Stage& stage : query.plan.stages()) {
        if (!stage.has_scan() || stage.scan().has_view_id()) {
            continue;
        }
        ScanPruner pruner(lookup, query, stage, query.stage_segments[stage.stage_id()]);
        for (const proto::ViewState& view : lookup.scans.ListViews(stage.scan())) {
            if (pruner.TryPrune(view)) {
                CountFastPathUse("key_indexes");
                proto::ViewDecision& decision = *lookup.decisions.Add();
                decision.set_table_name(stage.scan().table().name());
                decision.set_view_name(view.name());
                RecordViewUse(lookup.shapes, view.schema().table_id());
                break;
            }
        }
    }
}

}  // namespace splitplan::views
