#include "base/polling.hpp"
#include "unit/storage/database_fixture.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr std::array kCollectionPoints{"collection.before_horizon",      "collection.before_listing",
                                       "collection.before_writer_check", "collection.before_marking",
                                       "collection.before_deletion",     "collection.before_batch_expiry"};

struct GarbageCollectorTest : DatabaseFixture {
    GarbageCollectorTest() { node.AppendRows("initial", 1); }

    uint64_t CompactTable() { return node.CommitWrite(node.PrepareCompaction()); }
};

using NewDatabaseCollectionTest = DatabaseFixture;

TEST_F(NewDatabaseCollectionTest, CollectorLearnsTheIdThatAnotherNodeCreated) {
    TestNode collector(server, store);
    collector.database.PinHead();
    node.AppendRows("a", 1);
    node.AppendRows("b", 1);
    node.database.AdvancePin();
    collector.database.PinPublishedHead();
    EXPECT_EQ(collector.CollectAllGarbage().horizon_snapshot_id, 2);
}

TEST_F(GarbageCollectorTest, RetentionKeepsHistory) {
    CompactTable();
    EXPECT_EQ(CollectGarbage(node.database, {}).deleted_object_count, 0);
    EXPECT_EQ(CollectGarbage(node.database, {.retention = std::chrono::seconds::max()}).deleted_object_count, 0);
    EXPECT_EQ(node.ReadAllObjects(node.database.PinSnapshot(1)->GetReference()), 2);

    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 2);
    ExpectOnlyHeadObjects();
    EXPECT_THAT([&] { node.database.PinSnapshot(1); }, ThrowsErrorCode(ErrorCode::kSnapshotNotFound));
    EXPECT_THAT([&] { node.database.PinSnapshot(3); }, ThrowsErrorCode(ErrorCode::kSnapshotNotFound));
    EXPECT_EQ(node.database.ListSnapshots().size(), 1);
}

TEST_F(GarbageCollectorTest, UndeletableObjectDoesNotBlockOthers) {
    const auto key = node.database.PinHead()->GetReference().manifest_key();
    store.SetUndeletableKey(key);
    CompactTable();
    const auto result =
        CollectGarbage(node.database, {.retention = 0s, .batch_id_retention = 0s, .min_batch_id_count = 0});
    EXPECT_EQ(result.deleted_object_count, 1);
    EXPECT_EQ(result.undeleted_object_count, 1);
    EXPECT_FALSE(node.database.GetCatalog().FindRecord(1));

    store.SetUndeletableKey("");
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 1);
    ExpectOnlyHeadObjects();
}

TEST_F(GarbageCollectorTest, UndeletableCommitRecordKeepsItsBatchId) {
    store.SetUndeletableKey(store.ListObjects("commits/", "").front());
    node.AppendRows("second", 1);
    CompactTable();
    const CollectionOptions options{.retention = 0s, .batch_id_retention = 0s, .min_batch_id_count = 0};
    EXPECT_EQ(CollectGarbage(node.database, options).undeleted_object_count, 1);
    EXPECT_TRUE(node.database.GetCatalog().FindRecord(1));
    EXPECT_FALSE(node.database.GetCatalog().FindRecord(2));
}

TEST_F(GarbageCollectorTest, KeepsForeignObjects) {
    store.PutObject("data/report.csv", "a");
    store.PutObject("data/quarterly-report/1.csv", "a");
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 0);
}

TEST_F(GarbageCollectorTest, SnapshotOfAnotherCoordinatorIsKeptUntilReleased) {
    TestNode reader(server, store, kWithBackgroundTasks);
    SnapshotPointer snapshot = reader.database.PinHead();
    CompactTable();
    reader.database.AdvancePin();
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 0);
    snapshot.reset();
    EXPECT_EQ(CollectGarbage(node.database, {.retention = 0s, .pin_advance_timeout = 60s}).deleted_object_count, 2);
}

TEST_F(GarbageCollectorTest, PinDoesNotAdvancePastConcurrentHold) {
    NodePin pin(node.database.GetCatalog(), "node:test");
    pin.ReplaceLostPin({});
    const NodePin::Hold head_hold(pin, CompactTable());
    std::optional<NodePin::Hold> old_hold;
    InjectAction("pin.before_advance", [&] {
        old_hold.emplace(pin, 1);
        EXPECT_TRUE(pin.LowerPin(1));
    });
    pin.AdvancePin();
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 0);
}

TEST_F(GarbageCollectorTest, HorizonDoesNotPassConcurrentPin) {
    CompactTable();
    SnapshotPointer snapshot;
    InjectAction("collection.before_horizon", [&] { snapshot = node.database.PinSnapshot(1); });
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 0);
}

TEST_F(GarbageCollectorTest, ClientPinOutlivesItsCoordinatorAndBelongsToItsUser) {
    proto::Pin pin;
    {
        TestNode creator(server, store);
        pin = creator.database.CreateClientPin(*creator.database.PinHead(), "ada");
    }
    CompactTable();
    node.database.ReleaseClientPin(pin, "bob");
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 0);
    EXPECT_THAT([&] { node.database.OpenClientPin(pin, "bob"); }, ThrowsErrorCode(ErrorCode::kSnapshotExpired));
    pin.mutable_snapshot()->set_manifest_key("chosen by the client");
    EXPECT_EQ(node.ReadAllObjects(node.database.OpenClientPin(pin, "ada")->GetReference()), 2);

    node.database.ReleaseClientPin(pin, "ada");
    EXPECT_THAT([&] { node.database.RenewClientPin(pin, "ada"); }, ThrowsErrorCode(ErrorCode::kSnapshotExpired));
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 2);
}

TEST_F(GarbageCollectorTest, CoordinatorPinsAgainAfterLeaseExpiry) {
    TestNode reader(server, store);
    reader.database.AdvancePin();
    node.client.ScanRange(MakePrefixRange("database/pins/"), [&](const auto& entry) {
        node.client.RevokeLease(entry.lease());
        return true;
    });
    const SnapshotPointer snapshot = reader.database.PinHead();
    CompactTable();
    EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 0);
}

TEST_F(GarbageCollectorTest, CommitAtEachStepKeepsItsObjects) {
    for (const char* point : kCollectionPoints) {
        const PreparedWrite write = node.PrepareCompaction();
        InjectAction(point, [&] {
            node.CommitWrite(write);
            node.AppendRows(point, 1);
        });
        node.CollectAllGarbage();
        for (const auto& snapshot : node.database.ListSnapshots()) {
            EXPECT_NO_THROW(node.ReadAllObjects(node.database.PinSnapshot(snapshot.snapshot_id())->GetReference()));
        }
    }
    EXPECT_EQ(node.CountRows(), 1 + kCollectionPoints.size());
}

TEST_F(GarbageCollectorTest, CrashAtEachStepIsCompletedByNextCollection) {
    for (const char* point : kCollectionPoints) {
        CompactTable();
        InjectCrash(point);
        EXPECT_THROW(node.CollectAllGarbage(), SimulatedCrash);
        node.CollectAllGarbage();
        ExpectOnlyHeadObjects();
    }
}

TEST_F(GarbageCollectorTest, BatchIdsExpireByAgeAndCount) {
    node.AppendRows("second", 1);
    node.AppendRows("third", 1);
    CollectGarbage(node.database, {.retention = 0s, .min_batch_id_count = 0});
    EXPECT_EQ(node.AppendRows("initial", 1), 1);

    CollectGarbage(node.database, {.retention = 0s, .batch_id_retention = 0s, .min_batch_id_count = 2});
    EXPECT_EQ(node.database.GetCommitLog().ListPositions().size(), 2);
    EXPECT_EQ(node.AppendRows("second", 1), 2);
    EXPECT_THAT([&] { node.AppendRows("initial", 1); }, ThrowsErrorCode(ErrorCode::kBatchIdReused));
    EXPECT_EQ(node.AppendRows("initial", 2), 4);
}

TEST_F(GarbageCollectorTest, ConcurrentReadersWritersAndCollectorsLoseNothing) {
    constexpr int kAppendCount = 60;
    const auto start_loop = [&](const std::function<void(TestNode&)>& step) {
        return std::jthread([this, step](const std::stop_token& stop_token) {
            TestNode peer(server, store, kWithBackgroundTasks);
            while (!stop_token.stop_requested()) {
                EXPECT_NO_THROW(step(peer));
                peer.database.AdvancePin();
            }
        });
    };
    {
        const std::array threads{start_loop(&TestNode::CollectAllGarbage), start_loop(&TestNode::CollectAllGarbage),
                                 start_loop(&TestNode::ReadHeadObjects)};
        for (int index = 0; index < kAppendCount; ++index) {
            node.AppendRows(std::to_string(index), 1);
            CompactTable();
            node.database.AdvancePin();
            if (index == kAppendCount / 2) {
                EXPECT_TRUE(WaitUntil([&] { return node.database.GetCatalog().ReadHorizon() > 1; }, 60s));
            }
        }
    }
    EXPECT_EQ(node.CountRows(), 1 + kAppendCount);
    node.CollectAllGarbage();
    ExpectOnlyHeadObjects();
}

}  // namespace
}  // namespace splitplan
