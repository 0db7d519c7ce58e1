#include "query/history/query_history.hpp"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kFlushInterval{5};
constexpr std::chrono::minutes kCheckpointInterval{1};
/// More than a coordinator finishes between flushes, unless the object store is unavailable.
constexpr size_t kMaxPendingCount = 10'000;
constexpr size_t kMaxProfileBytes = 16 << 10;

}  // namespace

proto::QueryRecord CreateQueryRecord(const proto::QueryDescription& description, const proto::QuerySummary& summary,
                                     proto::QueryProfile profile) {
    proto::QueryRecord record;
    record.set_query_id(description.query_id());
    record.set_user(description.user());
    record.set_coordinator(description.coordinator());
    record.set_start_time_microseconds(description.start_time_microseconds());
    record.set_duration_microseconds(
        std::max<int64_t>(absl::ToUnixMicros(absl::Now()) - description.start_time_microseconds(), 0));
    if (description.has_snapshot_id()) {
        record.set_snapshot_id(description.snapshot_id());
    }
    record.set_row_count(summary.row_count());
    record.set_rows_scanned(summary.statistics().rows_scanned());
    record.set_bytes_uploaded(description.bytes_uploaded());
    record.set_bytes_downloaded(description.bytes_downloaded());
    for (const proto::StageProfile& stage : profile.stages()) {
        record.set_cpu_microseconds(record.cpu_microseconds() + stage.cpu_microseconds());
    }
    *record.mutable_profile() = std::move(profile);
    return record;
}

QueryHistory::QueryHistory(Database& database, uint64_t capacity_bytes)
    : database_(database),
      category_values_(database),
      store_(database.GetObjectStore(), capacity_bytes),
      totals_store_(database.GetObjectStore()),
      writer_id_(GenerateRandomId(8)),
      next_checkpoint_time_(std::chrono::steady_clock::now() + kCheckpointInterval),
      flush_task_("query history flush", kFlushInterval, [this] { FlushRecords(); }) {}

QueryHistory::~QueryHistory() {
    try {
        {
            const std::scoped_lock lock(store_mutex_);
            next_checkpoint_time_ = {};
        }
        FlushRecords();
    } catch (const std::exception& exception) {
        spdlog::warn("the last records of the query history are lost: {}", exception.what());
    }
}

void QueryHistory::AddRecord(proto::QueryRecord record, RedactedPlan plan, Principal principal, RecordKind kind) {
    for (proto::StageProfile& stage : *record.mutable_profile()->mutable_stages()) {
        for (proto::OperatorProfile& profile : *stage.mutable_operators()) {
            profile.clear_details();
        }
    }
    if (record.profile().ByteSizeLong() > kMaxProfileBytes) {
        record.mutable_profile()->clear_stages();
    }
    const std::scoped_lock lock(pending_mutex_);
    if (pending_records_.size() >= kMaxPendingCount) {
        pending_records_.pop_front();
    }
    pending_records_.push_back(
        {.record = std::move(record), .plan = std::move(plan), .principal = std::move(principal), .kind = kind});
}

proto::QueryRecordList QueryHistory::ListRecentRecords() {
    const std::scoped_lock lock(store_mutex_);
    MovePendingRecords();
    return store_.GetOpenPage();
}

proto::WorkloadTotals QueryHistory::GetTotals() {
    const std::scoped_lock lock(store_mutex_);
    MovePendingRecords();
    return BuildTotals();
}

void QueryHistory::StartViewUsage(uint64_t view_id) {
    const std::scoped_lock lock(store_mutex_);
    totals_.AddUsage(view_id, /*query_count=*/0, absl::ToUnixMicros(absl::Now()));
    has_unstored_totals_ = true;
}

proto::WorkloadTotals QueryHistory::BuildTotals() const {
    proto::WorkloadTotals totals = totals_.BuildTotals();
    totals.set_writer_id(writer_id_);
    return totals;
}

void QueryHistory::MovePendingRecords() {
    std::deque<PendingRecord> records;
    {
        const std::scoped_lock lock(pending_mutex_);
        records.swap(pending_records_);
    }
    for (PendingRecord& pending : records) {
        // The stage planner does not check the grant of a scan that it removes.
        const auto is_public = [&](const ColumnLiteral& literal) {
            return pending.principal.HasTableGrant(literal.table_name) && category_values_.ContainsLiteral(literal);
        };
        *pending.record.mutable_plan() = pending.plan.BuildOperators(is_public);
        for (auto& [shape, literals] : pending.plan.scan_shapes) {
            for (int index = 0; index < shape.filters_size(); ++index) {
                shape.mutable_filters(index)->set_literal(
                    is_public(literals[index]) ? literals[index].value.ToSQLString() : "");
            }
            *pending.record.add_scan_shapes() = std::move(shape);
        }
        totals_.AddRecord(pending.record, pending.kind);
        has_unstored_totals_ |= !pending.record.scan_shapes().empty();
        if (pending.kind != RecordKind::kStart) {
            store_.AppendRecord(std::move(pending.record));
        }
    }
    totals_.RemoveExcessEntries(absl::ToUnixMicros(absl::Now()));
}

void QueryHistory::FlushRecords() {
    const std::scoped_lock lock(store_mutex_);
    MovePendingRecords();
    if (!database_.IsBucketVerified()) {
        return;
    }
    store_.FlushRecords();
    if (const auto now = std::chrono::steady_clock::now(); has_unstored_totals_ && now >= next_checkpoint_time_) {
        totals_store_.WriteTotals(BuildTotals());
        has_unstored_totals_ = false;
        next_checkpoint_time_ = now + kCheckpointInterval;
    }
}

}  // namespace splitplan
