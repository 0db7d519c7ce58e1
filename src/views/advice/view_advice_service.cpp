#include "views/advice/view_advice_service.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>
#include <duckdb/parser/keyword_helper.hpp>

#include "base/digest.hpp"
#include "query/scan_statistics.hpp"
#include "rpc/status.hpp"
#include "storage/column_ranges.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "views/advice/scan_shapes.hpp"
#include "views/advice/view_advisor.hpp"
#include "views/definition_cache.hpp"
#include "views/maintenance/view_tasks.hpp"

namespace splitplan {
namespace {

using views::ViewCandidate;

constexpr size_t kMaxCandidateCount = 48;
constexpr uint64_t kMinSampleRowCount = 1 << 20;
constexpr uint64_t kSampleRowCountPerWorker = 1 << 18;
constexpr uint64_t kMaxSampleSegmentCount = 24;
/// The second sample, for the selected views only. It is the whole of a table with no more segments.
constexpr size_t kMaxVerifiedSegmentCount = 512;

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

/// Divides `sample` into the inputs of tasks. A group of several segments has at most `max_row_count` rows.
SegmentGroups GroupSample(const std::vector<proto::Segment>& sample, uint64_t max_row_count) {
    SegmentGroups groups;
    uint64_t row_count = 0;
    for (const proto::Segment& segment : sample) {
        row_count += segment.row_count();
        if (groups.empty() || row_count > max_row_count) {
            groups.emplace_back();
            row_count = segment.row_count();
        }
        groups.back().push_back(segment);
    }
    return groups;
}

views::TableWorkload DescribeWorkload(const Snapshot& snapshot, proto::TableDescription table,
                                      const SegmentList& segments, std::vector<proto::ScanShape> scans) {
    table = AddDistinctCounts(snapshot, std::move(table));
    views::TableWorkload workload{.row_count = static_cast<double>(table.row_count()), .scans = std::move(scans)};
    for (int index = 0; index < table.schema().columns_size(); ++index) {
        const proto::ColumnSchema& column = table.schema().columns(index);
        const proto::ColumnRange& range =
            GetRange(snapshot.GetColumnRanges(table.schema().table_id()), column.column_id());
        const double span =
            static_cast<double>(range.maximum().integer()) - static_cast<double>(range.minimum().integer());
        const bool is_date = column.type() == "DATE";
        const bool has_nulls = std::ranges::any_of(segments, [&](const proto::Segment& segment) {
            return GetRange(segment.column_ranges(), column.column_id()).null_count() > 0;
        });
        const int64_t units_per_day = is_date ? 1 : duckdb::Interval::MICROS_PER_DAY;
        const uint64_t distinct_count = table.distinct_counts(index);
        workload.columns[duckdb::KeywordHelper::WriteOptionallyQuoted(column.name())] = {
            .distinct_count =
                distinct_count > 0 ? static_cast<double>(distinct_count + (has_nulls ? 1 : 0)) : workload.row_count,
            .day_count = std::max(1.0, is_date ? span + 1 : span / duckdb::Interval::MICROS_PER_DAY),
            .first_day = range.minimum().integer() / units_per_day,
            .last_day = range.maximum().integer() / units_per_day,
            .is_date = is_date};
    }
    return workload;
}

class TableAdvisor {
public:
    TableAdvisor(Database& database, const RewriteClient& rewrites, const proto::TableState& table)
        : database_(database),
          rewrites_(rewrites),
          table_(table),
          segments_(SearchTree(database.GetManifests(), table.root(), {})),
          size_(MeasureSegments(segments_)) {}

    [[nodiscard]] const SegmentList& GetSegments() const { return segments_; }

    void AddProposals(const views::TableWorkload& workload, double budget_percent,
                      proto::SuggestViewsResponse& response) {
        double budget_bytes = size_.byte_count * budget_percent / 100;
        std::vector<ViewCandidate> existing_views;
        auto candidates = views::ListCandidates(workload, kMaxCandidateCount);
        for (const proto::ViewState& view : table_.views()) {
            const StoredSize size = MeasureSegments(SearchTree(database_.GetManifests(), view.segment_root(), {}));
            budget_bytes -= size.byte_count;
            std::erase_if(candidates, [&](const ViewCandidate& candidate) { return candidate.query == view.query(); });
            const auto definition = ResolveView(view, table_.schema()).definition;
            if (auto shape = definition ? views::FindViewShape(*definition, table_.schema()) : std::nullopt) {
                existing_views.push_back(
                    {.shape = std::move(*shape), .row_fraction = size.row_count / size_.row_count});
            }
        }
        for (const auto& [view, scan_count, saving_fraction] :
             SelectVerifiedViews(workload, existing_views, candidates, budget_bytes)) {
            constexpr size_t kMaxPrefixBytes = 64;
            const std::string& table_name = table_.schema().name();
            proto::ViewProposal& proposal = *response.add_proposals();
            proposal.set_name(std::format("{}_{}_{}", table_name.size() <= kMaxPrefixBytes ? table_name : "table",
                                          absl::AsciiStrToLower(proto::ScanShape::Kind_Name(view.shape.kind())),
                                          absl::BytesToHexString(ComputeDigest(view.query).substr(0, 4))));
            proposal.set_table_name(table_name);
            proposal.set_query(view.query);
            proposal.set_estimated_row_count(std::llround(view.row_fraction * size_.row_count));
            proposal.set_estimated_byte_count(std::llround(view.byte_count));
            proposal.set_table_byte_count(std::llround(size_.byte_count));
            proposal.set_scan_count(scan_count);
            proposal.set_estimated_saving_percent(100 * saving_fraction);
        }
    }

private:
    [[nodiscard]] std::vector<proto::Segment> SelectFirstSample() const {
        const uint64_t row_count = std::max(kMinSampleRowCount, kSampleRowCountPerWorker * rewrites_.CountWorkers());
        const double segment_count = std::ceil(static_cast<double>(row_count * segments_.size()) / size_.row_count);
        return SelectSample(segments_, size_.row_count, std::min<double>(kMaxSampleSegmentCount, segment_count));
    }

    /// The first sample can miss the rows of a view. So this measures each selected view again on a larger sample, and
    /// repeats the selection until it holds only such views.
    std::vector<views::SelectedView> SelectVerifiedViews(const views::TableWorkload& workload,
                                                         const std::vector<ViewCandidate>& existing_views,
                                                         std::vector<ViewCandidate> unverified, double budget_bytes) {
        const auto first_sample = SelectFirstSample();
        const auto second_sample = segments_.size() <= kMaxVerifiedSegmentCount
                                       ? std::vector<proto::Segment>(segments_.begin(), segments_.end())
                                       : SelectSample(segments_, size_.row_count, kMaxVerifiedSegmentCount);
        std::vector<ViewCandidate> measured = MeasureCandidates(unverified, first_sample);
        while (true) {
            auto selection = views::SelectViews(workload, existing_views, measured, budget_bytes);
            std::vector<ViewCandidate> candidates;
            for (const views::SelectedView& view : selection) {
                const auto entry = std::ranges::find(unverified, view.candidate.query, &ViewCandidate::query);
                if (entry != unverified.end()) {
                    std::erase_if(measured, [&](const ViewCandidate& other) { return other.query == entry->query; });
                    candidates.push_back(std::move(*entry));
                    unverified.erase(entry);
                }
            }
            if (candidates.empty() || first_sample.size() == segments_.size()) {
                return selection;
            }
            std::ranges::move(MeasureCandidates(candidates, second_sample), std::back_inserter(measured));
        }
    }

    /// Builds each candidate for the segments `sample`, and omits those that fail. Garbage collection deletes the
    /// samples, which no commit names.
    std::vector<ViewCandidate> MeasureCandidates(const std::vector<ViewCandidate>& candidates,
                                                 const std::vector<proto::Segment>& sample) {
        ViewTasks tasks(table_);
        const SegmentGroups groups = GroupSample(sample, GetMaxPartRowCount(rewrites_.CountWorkers()));
        std::vector<Error> errors;
        for (size_t index = 0; index < candidates.size(); ++index) {
            try {
                proto::ViewState view = DefineView(candidates[index].query, table_.schema());
                view.mutable_schema()->set_table_id(index);
                for (const auto& group : groups) {
                    tasks.AddBuild(view, group, /*is_background=*/false);
                }
            } catch (const Error& error) {
                errors.push_back(error);
            }
        }
        TableChange change;
        std::ranges::copy(tasks.RunTasks(rewrites_, database_.CreateWriter()->GetId(), change),
                          std::back_inserter(errors));
        for (const Error& error : errors) {
            if (error.IsRetryable() || error.GetCode() == ErrorCode::kCancelled) {
                throw Error(error);
            }
            spdlog::info("skipping a candidate view of table={}: error_code={}", table_.schema().name(),
                         error.GetCodeName());
        }
        std::vector<ViewCandidate> measured;
        for (size_t index = 0; index < candidates.size(); ++index) {
            std::vector<proto::Segment> outputs;
            size_t built_group_count = 0;
            for (const ViewEdit& edit : change.view_edits) {
                if (edit.view_id == index) {
                    outputs.insert(outputs.end(), edit.outputs.begin(), edit.outputs.end());
                    ++built_group_count;
                }
            }
            if (built_group_count == 0 || built_group_count < groups.size()) {
                continue;
            }
            ViewCandidate& view = measured.emplace_back(candidates[index]);
            const StoredSize size = MeasureSegments(outputs);
            // The sample shows the effect of skew and filters, but not that of merging the parts of many segments.
            view.row_fraction = std::min(view.row_fraction, size.row_count / MeasureSegments(sample).row_count);
            view.byte_count = view.row_fraction * size_.row_count * size.byte_count / std::max(1.0, size.row_count);
        }
        return measured;
    }

    Database& database_;
    const RewriteClient& rewrites_;
    const proto::TableState& table_;
    SegmentList segments_;
    StoredSize size_;
};

}  // namespace

grpc::Status ViewAdviceService::SuggestViews(grpc::ServerContext* context, const proto::SuggestViewsRequest* request,
                                             proto::SuggestViewsResponse* response) {
    return HandleCall([&] {
        const Principal principal = tokens_.AuthenticateUser(*context);
        principal.RequireRole(Role::kAdmin);
        if (std::isnan(request->budget_percent()) || request->budget_percent() <= 0) {
            throw Error(ErrorCode::kInvalidArgument, "budget_percent={} must be positive", request->budget_percent());
        }
        std::map<std::string, std::vector<proto::ScanShape>> scans_by_table;
        for (const auto history = history_.ListRecords(*context, principal); const auto& record : history.records()) {
            for (const proto::ScanShape& scan : record.scan_shapes()) {
                scans_by_table[scan.table_name()].push_back(scan);
            }
        }
        const auto head = database_.PinHead();
        const RewriteClient rewrites(workers_, context);
        for (const proto::TableDescription& table : head->ListTables()) {
            const std::string& name = table.schema().name();
            if (table.row_count() > 0 && scans_by_table.contains(name) && principal.HasTableGrant(name)) {
                TableAdvisor advisor(database_, rewrites, head->GetTable(name));
                advisor.AddProposals(
                    DescribeWorkload(*head, table, advisor.GetSegments(), std::move(scans_by_table[name])),
                    request->budget_percent(), *response);
            }
        }
    });
}

}  // namespace splitplan
