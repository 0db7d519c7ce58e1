// A database on a real etcd and an in-memory object store.
#pragma once

#include "storage/committer.hpp"
#include "storage/fault_point.hpp"
#include "storage/garbage_collector.hpp"
#include "storage/object_keys.hpp"
#include "storage/segment_store.hpp"
#include "storage/snapshot_objects.hpp"
#include "unit/catalog/etcd_server.hpp"
#include "unit/error_matchers.hpp"
#include "unit/object_store/memory_object_store.hpp"

namespace splitplan {

/// Thrown at a fault point in place of a process crash. No protocol code handles it.
struct SimulatedCrash : std::exception {};

/// Runs `action` the next time that this thread reaches `fault_point`.
inline void InjectAction(std::string fault_point, std::function<void()> action) {
    SetFaultHandler([fault_point = std::move(fault_point), action = std::move(action)](std::string_view name) {
        if (name == fault_point) {
            SetFaultHandler({});
            action();
        }
    });
}

inline void InjectCrash(std::string fault_point) {
    InjectAction(std::move(fault_point), [] { throw SimulatedCrash(); });
}

struct PreparedWrite {
    WriteIdentity identity;
    TableChange change;
};

/// A background task holds the head, initializes an empty catalog and stores a missing record at arbitrary times.
inline constexpr DatabaseOptions kNoBackgroundTasks{.pin_advance_interval = std::chrono::days(1),
                                                    .head_verification_interval = std::chrono::days(1),
                                                    .retries_at_shutdown = true};
inline constexpr DatabaseOptions kWithBackgroundTasks{.retries_at_shutdown = true};

/// The storage half of one coordinator.
struct TestNode {
    TestNode(EtcdServer& server, ObjectStore& store, const DatabaseOptions& options = kNoBackgroundTasks)
        : database(server.GetConfig(), server.GetChannels(), store, "test", options) {}

    /// Begins a write to table "t" and stores one segment.
    PreparedWrite PrepareAppend(const std::string& batch_id, uint32_t row_count) {
        PreparedWrite write{.identity = {.lease_id = client.GrantLease(std::chrono::seconds(600)),
                                         .batch_id = batch_id,
                                         .content_digest = std::to_string(row_count)}};
        database.GetCatalog().RegisterWriter(write.identity.lease_id, "user:test");
        write.change.table.set_name("t");
        auto& column = *write.change.table.add_columns();
        column.set_column_id(1);
        column.set_name("a");
        column.set_type("BIGINT");
        auto& segment = write.change.added_segments.emplace_back(
            StoreSegment(database.GetObjectStore(), write.identity.lease_id, "content"));
        segment.set_row_count(row_count);
        segment.add_row_group_row_counts(row_count);
        segment.add_column_ids(1);
        return write;
    }

    /// Begins a write that merges all segments of "t".
    PreparedWrite PrepareCompaction() {
        const SnapshotPointer head = database.PinHead();
        const auto& table = head->GetTable("t");
        PreparedWrite write = PrepareAppend(GenerateRandomId(), table.root().row_count());
        write.change = {.operation = TableOperation::kCompact,
                        .table = table.schema(),
                        .removed_segments = head->FindSegments(table.schema().table_id(), {}).CopySegments(),
                        .rewritten_segments = write.change.added_segments};
        return write;
    }

    PreparedWrite PrepareSchemaChange(TableOperation operation) {
        PreparedWrite write = PrepareAppend(GenerateRandomId(), 1);
        write.change.operation = operation;
        write.change.added_segments.clear();
        write.change.added_column.set_name("b");
        return write;
    }

    uint64_t CommitWrite(const PreparedWrite& write) {
        return committer.CommitChange(write.identity, write.change).snapshot().snapshot_id();
    }

    uint64_t AppendRows(const std::string& batch_id, uint32_t row_count) {
        return CommitWrite(PrepareAppend(batch_id, row_count));
    }

    uint64_t CountRows() {
        const SnapshotPointer head = database.PinHead();
        return head->ListTables().empty() ? 0 : head->ListTables().front().row_count();
    }

    CollectionResult CollectAllGarbage() { return CollectGarbage(database, {.retention = std::chrono::seconds(0)}); }

    /// Reads every object of `snapshot` without a cache, and returns their number.
    size_t ReadAllObjects(const proto::SnapshotReference& snapshot) {
        ManifestStore manifests(database.GetObjectStore(), 0);
        const SnapshotObjects objects = ListSnapshotObjects(manifests, snapshot);
        for (const auto& [key, checksums] : objects) {
            EXPECT_TRUE(checksums.IsValidContent(database.GetObjectStore().GetObject(key))) << key;
        }
        return objects.size();
    }

    size_t ReadHeadObjects() { return ReadAllObjects(database.PinHead()->GetReference()); }

    Database database;
    Committer committer{database};
    EtcdClient& client = database.GetCatalog().GetClient();
};

struct DatabaseFixture : testing::Test {
    ~DatabaseFixture() override { SetFaultHandler({}); }

    void ExpectOnlyHeadObjects() { EXPECT_EQ(store.ListObjects(kDataPrefix, "").size(), node.ReadHeadObjects()); }

    EtcdServer server;
    MemoryObjectStore store;
    TestNode node{server, store};
};

}  // namespace splitplan
