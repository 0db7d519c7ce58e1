#include <sys/resource.h>

#include <random>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "benchmarks.hpp"
#include "storage/committer.hpp"
#include "storage/compaction_planner.hpp"
#include "storage/garbage_collector.hpp"
#include "storage/segment_store.hpp"

namespace splitplan {
namespace {

constexpr const char* kTableName = "facts";
constexpr uint32_t kColumnCount = 12;
constexpr uint32_t kTimeColumnId = 2;
constexpr uint64_t kSegmentBytes = 240'000'000;
constexpr uint32_t kRowGroupCount = 7;
constexpr uint32_t kRowGroupRowCount = 1 << 20;
constexpr uint64_t kSegmentsPerPartition = 2000;
constexpr uint64_t kSegmentsPerCommit = 40;
constexpr uint64_t kMatchedSegmentCount = 500;
constexpr uint64_t kCommitsPerDay = 8640;
constexpr size_t kSampleCount = 200;

proto::ColumnRange MakeRange(uint32_t column_id, int64_t minimum, int64_t maximum) {
    proto::ColumnRange range;
    range.set_column_id(column_id);
    range.mutable_minimum()->set_integer(minimum);
    range.mutable_maximum()->set_integer(maximum);
    return range;
}

/// The segment covers one unit of time and the whole domain of the other columns.
proto::Segment DescribeSegment(proto::Segment segment, uint64_t time) {
    std::mt19937_64 random(time);
    segment.set_byte_count(kSegmentBytes);
    while (segment.block_checksums_size() * kChecksumBlockBytes < kSegmentBytes) {
        segment.add_block_checksums(random());
    }
    segment.set_row_count(uint64_t{kRowGroupCount} * kRowGroupRowCount);
    segment.mutable_row_group_row_counts()->resize(kRowGroupCount, kRowGroupRowCount);
    segment.set_partition_value(std::to_string(time / kSegmentsPerPartition));
    for (uint32_t column_id = 1; column_id <= kColumnCount; ++column_id) {
        segment.add_column_ids(column_id);
        *segment.add_column_ranges() =
            column_id == kTimeColumnId ? MakeRange(column_id, time, time) : MakeRange(column_id, 0, random() >> 24);
        segment.mutable_column_ranges()->rbegin()->set_null_count(0);
        segment.mutable_column_ranges()->rbegin()->set_distinct_sketch(std::string(64, '\x10'));
    }
    return segment;
}

TableChange MakeAppend(uint64_t segment_count) {
    TableChange change{.added_segments = SegmentGroup(segment_count)};
    change.table.set_name(kTableName);
    for (uint32_t column_id = 1; column_id <= kColumnCount; ++column_id) {
        proto::ColumnSchema& column = *change.table.add_columns();
        column.set_column_id(column_id);
        column.set_name(std::format("column_{}", column_id));
        column.set_type("BIGINT");
    }
    return change;
}

/// Leaves what expiry would after `commit_count` commits: a week of records, with the horizon a day behind the head.
void ExtendHistory(Database& database, uint64_t commit_count) {
    constexpr size_t kThreadCount = 32;
    const proto::CommitRecord head = database.PinHead()->GetRecord();
    std::vector<proto::CommitRecord> records(std::min(commit_count - head.snapshot().snapshot_id(), 7 * kCommitsPerDay),
                                             head);
    for (size_t index = 0; index < records.size(); ++index) {
        records[index].mutable_snapshot()->set_snapshot_id(commit_count - index);
        records[index].set_batch_id(GenerateRandomId());
    }
    Catalog& catalog = database.GetCatalog();
    catalog.ClearDatabase();
    catalog.InitializeHead(records.front(), commit_count - std::min(kCommitsPerDay, records.size() - 1));
    catalog.InsertRecords(records);
    RunThreads(kThreadCount, [&](size_t first_index) {
        for (size_t index = first_index; index < records.size(); index += kThreadCount) {
            database.GetCommitLog().WriteRecord(records[index]);
        }
    });
}

void PlanQuery(Database& database, uint64_t first_time) {
    const SnapshotPointer head = database.PinHead();
    const auto segments =
        head->FindSegments(head->GetTable(kTableName).schema().table_id(),
                           {MakeRange(kTimeColumnId, first_time, first_time + kMatchedSegmentCount - 1)});
    if (segments.size() != kMatchedSegmentCount) {
        throw Error(ErrorCode::kInternal, "matched {} segments instead of {}", segments.size(), kMatchedSegmentCount);
    }
}

double GetPeakMemoryMebibytes() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return static_cast<double>(usage.ru_maxrss) / 1024;
}

}  // namespace

double AppendSegments(Committer& committer, uint64_t first_time, uint64_t segment_count) {
    TableChange change = MakeAppend(segment_count);
    const auto lease = committer.GetDatabase().CreateWriter();
    RunThreads(segment_count, [&](size_t index) {
        change.added_segments[index] = DescribeSegment(
            StoreSegment(committer.GetDatabase().GetObjectStore(), lease->GetId(), "x"), first_time + index);
    });
    const WriteIdentity write{
        .lease_id = lease->GetId(), .batch_id = GenerateRandomId(), .content_digest = ComputeDigest("")};
    return MeasureMilliseconds([&] { committer.CommitChange(write, change); });
}

Measurements BuildTable(Database& database, uint64_t segment_count, uint64_t commit_count) {
    if (const uint64_t head_id = database.PinHead()->GetId(); head_id != 0) {
        throw Error(ErrorCode::kInvalidArgument, "the database is at snapshot_id={}; use an empty cluster", head_id);
    }
    Committer committer(database);
    return {{"build_ms", MeasureMilliseconds([&] {
                 for (uint64_t time = 0; time < segment_count; time += kSegmentsPerCommit) {
                     AppendSegments(committer, time, std::min(kSegmentsPerCommit, segment_count - time));
                 }
                 ExtendHistory(database, commit_count);
             })}};
}

Measurements BuildTree(Database& database, uint64_t segment_count) {
    for (uint64_t time = 0; time < segment_count;) {
        const auto lease = database.CreateWriter();
        TableChange change = MakeAppend(std::min(kSegmentsPerPartition, segment_count - time));
        for (proto::Segment& segment : change.added_segments) {
            segment.set_object_key(GenerateSegmentKey(lease->GetId()));
            segment = DescribeSegment(segment, time++);
        }
        const SnapshotPointer head = database.PinHead();
        auto [content, record] =
            BuildLayer(database.GetManifests(), *head, {&change, 1}, lease->GetId(), /*format_version=*/1);
        record.mutable_snapshot()->set_manifest_digest(
            database.GetManifests().WriteManifest(record.snapshot().manifest_key(), content));
        database.GetCatalog().SwapHead(head->GetRecord(), record, lease->GetId());
    }
    return {{"segment_count", database.PinHead()->GetTable(kTableName).root().segment_count()}};
}

Measurements MeasureTable(Database& database) {
    Measurements result{{"cold_start_ms", MeasureMilliseconds([&] { PlanQuery(database, 0); })},
                        {"cold_start_memory_mib", GetPeakMemoryMebibytes()}};
    std::vector<double> samples(kSampleCount);
    std::ranges::generate(samples, [&] { return MeasureMilliseconds([&] { PlanQuery(database, 0); }); });
    result["planning_p50_ms"] = GetPercentile(samples, 50);

    uint64_t time = database.PinHead()->GetTable(kTableName).root().segment_count();
    result["uncached_planning_ms"] = MeasureMilliseconds([&] { PlanQuery(database, time / 2); });
    Committer committer(database);
    std::ranges::generate(samples, [&] { return AppendSegments(committer, time++, 1); });
    result["commit_p50_ms"] = GetPercentile(samples, 50);
    result["commit_p99_ms"] = GetPercentile(samples, 99);
    return result;
}

Measurements MeasureMaintenance(Database& database) {
    const proto::TableState table = database.PinHead()->GetTable(kTableName);
    std::unique_ptr<TableLayout> layout;
    const auto plan_compaction = [&] {
        layout = std::make_unique<TableLayout>(database.GetManifests(), table, layout.get());
        PlanCompaction(table, layout->GetPartitions(), {});
    };
    Measurements result{{"first_compaction_planning_ms", MeasureMilliseconds(plan_compaction)},
                        {"compaction_planning_ms", MeasureMilliseconds(plan_compaction)},
                        {"collection_ms", MeasureMilliseconds([&] { CollectGarbage(database, {}); })},
                        {"collection_memory_mib", GetPeakMemoryMebibytes()}};
    uint64_t byte_count = 0;
    database.GetCatalog().GetClient().ScanRange(MakePrefixRange("database/"), [&](const auto& entry) {
        byte_count += entry.key().size() + entry.value().size();
        return true;
    });
    result["catalog_mib"] = static_cast<double>(byte_count) / (1 << 20);
    result["unpruned_planning_ms"] =
        MeasureMilliseconds([&] { std::ignore = database.PinHead()->FindSegments(table.schema().table_id(), {}); });
    result["unpruned_memory_mib"] = GetPeakMemoryMebibytes();
    return result;
}

}  // namespace splitplan
