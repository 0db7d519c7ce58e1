#include "storage/catalog_restore.hpp"

#include <thread>

#include "base/polling.hpp"
#include "storage/bucket_ownership.hpp"
#include "unit/storage/database_fixture.hpp"

namespace splitplan {
namespace {

struct CatalogRestoreTest : DatabaseFixture {
    CatalogRestoreTest() {
        node.AppendRows("a", 1);
        node.AppendRows("b", 2);
    }

    RestoreResult RestoreNewCatalog() { return RestoreCatalog(new_node.database.GetCatalog(), store); }

    /// Acknowledges a commit after the head that `node` has cached, which `server` lacks as if its disk were old.
    void AppendLostCommit() {
        new_node.database.GetCatalog().InitializeHead(node.database.PinHead()->GetRecord(), 0);
        new_node.AppendRows("c", 4);
    }

    EtcdServer new_server;
    TestNode new_node{new_server, store};
};

TEST_F(CatalogRestoreTest, EmptyCatalogNeitherServesNorCollects) {
    EXPECT_THAT([&] { new_node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_THAT([&] { new_node.CollectAllGarbage(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_THAT([&] { new_node.AppendRows("c", 1); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_FALSE(new_node.database.GetCatalog().ReadHead().head);
}

TEST_F(CatalogRestoreTest, RefusesCurrentCatalog) {
    EXPECT_THAT([&] { RestoreCatalog(node.database.GetCatalog(), store); },
                ThrowsErrorCode(ErrorCode::kInvalidArgument));
    EXPECT_EQ(node.AppendRows("c", 4), 3);
}

TEST_F(CatalogRestoreTest, RestoresHistoryBatchIdsAndHorizon) {
    node.CollectAllGarbage();
    node.AppendRows("c", 4);
    const RestoreResult result = RestoreNewCatalog();
    EXPECT_EQ(result.head.catalog_epoch(), 2);
    EXPECT_TRUE(result.missing_object_keys.empty());
    EXPECT_EQ(new_node.AppendRows("a", 1), 1);
    EXPECT_EQ(new_node.AppendRows("d", 8), 5);
    EXPECT_EQ(new_node.CountRows(), 15);
    EXPECT_EQ(new_node.database.PinSnapshot(2)->ListTables().at(0).row_count(), 3);
    EXPECT_THAT([&] { new_node.database.PinSnapshot(1); }, ThrowsErrorCode(ErrorCode::kSnapshotNotFound));
    new_node.CollectAllGarbage();
    EXPECT_EQ(store.ListObjects(kDataPrefix, "").size(), new_node.ReadHeadObjects());
}

TEST_F(CatalogRestoreTest, OutdatedCatalogCannotOverwriteRecord) {
    new_node.database.GetCatalog().InitializeHead(node.database.GetCommitLog().ReadRecord({1, 1}), 0);
    EXPECT_THAT([&] { new_node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_THAT([&] { new_node.AppendRows("c", 4); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    RestoreNewCatalog();
    EXPECT_EQ(new_node.CountRows(), 3);
    EXPECT_EQ(CollectGarbage(new_node.database, {}).horizon_snapshot_id, 0);
}

TEST_F(CatalogRestoreTest, CachedHeadIsVerifiedInANewTerm) {
    AppendLostCommit();
    server.RestartProcess();
    EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

TEST_F(CatalogRestoreTest, CachedHeadIsVerifiedAfterAnOutageThatRepeatsTheTerm) {
    const auto backup_directory = std::filesystem::temp_directory_path() / GenerateRandomId();
    server.RestartProcess([&](const auto& directory) {
        std::filesystem::copy(directory, backup_directory, std::filesystem::copy_options::recursive);
    });
    AppendLostCommit();
    server.RestartProcess([&](const auto& directory) {
        std::filesystem::remove_all(directory);
        std::filesystem::rename(backup_directory, directory);
    });
    EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
}

TEST_F(CatalogRestoreTest, CachedHeadIsVerifiedPeriodically) {
    DatabaseOptions options = kNoBackgroundTasks;
    options.head_verification_interval = std::chrono::milliseconds(50);
    TestNode reader(server, store, options);
    EXPECT_EQ(reader.CountRows(), 3);
    AppendLostCommit();
    const auto is_read_refused = [&] {
        return testing::Value([&] { reader.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    };
    EXPECT_TRUE(WaitUntil(is_read_refused, std::chrono::minutes(1)));
}

TEST_F(CatalogRestoreTest, FencedCatalogDoesNotAcknowledge) {
    InjectAction("commit.before_swap", [&] { RestoreNewCatalog(); });
    EXPECT_THAT([&] { node.AppendRows("c", 4); }, ThrowsErrorCode(ErrorCode::kCommitResultUnknown));
    EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_EQ(new_node.AppendRows("d", 8), 4);

    new_node.database.GetCatalog().ClearDatabase();
    EXPECT_EQ(RestoreNewCatalog().head.catalog_epoch(), 3);
    EXPECT_EQ(new_node.AppendRows("c", 4), 6);
    EXPECT_EQ(new_node.CountRows(), 15);
}

TEST_F(CatalogRestoreTest, FencedRecordStaysDiscardedAfterRestoreRecordExpires) {
    InjectAction("commit.before_swap", [&] { RestoreNewCatalog(); });
    EXPECT_THAT([&] { node.AppendRows("c", 4); }, ThrowsErrorCode(ErrorCode::kCommitResultUnknown));
    EXPECT_EQ(new_node.AppendRows("d", 8), 4);
    CollectGarbage(new_node.database, {.retention = {}, .batch_id_retention = {}, .min_batch_id_count = 0});
    ASSERT_FALSE(new_node.database.GetCatalog().FindRecord(3));

    new_node.database.GetCatalog().ClearDatabase();
    EXPECT_EQ(RestoreNewCatalog().commit_count, 1);
    EXPECT_EQ(new_node.AppendRows("c", 4), 6);
    EXPECT_EQ(new_node.CountRows(), 15);
}

TEST_F(CatalogRestoreTest, FencedRecordStaysDiscardedIfEarlierReleaseExpiredRestoreRecord) {
    InjectAction("commit.before_swap", [&] { RestoreNewCatalog(); });
    EXPECT_THAT([&] { node.AppendRows("c", 4); }, ThrowsErrorCode(ErrorCode::kCommitResultUnknown));
    new_node.AppendRows("d", 8);
    CollectGarbage(new_node.database, {.retention = {}, .batch_id_retention = {}, .min_batch_id_count = 0});
    store.DeleteObjects(store.ListObjects("epoch_starts/", ""));
    new_node.CollectAllGarbage();

    new_node.database.GetCatalog().ClearDatabase();
    EXPECT_EQ(RestoreNewCatalog().commit_count, 1);
    EXPECT_EQ(new_node.AppendRows("c", 4), 6);
    EXPECT_EQ(new_node.CountRows(), 15);
}

TEST_F(CatalogRestoreTest, FencedCollectorDeletesNothing) {
    InjectAction("collection.before_listing", [&] {
        RestoreNewCatalog();
        new_node.AppendRows("c", 4);
    });
    EXPECT_THAT([&] { node.CollectAllGarbage(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_EQ(new_node.ReadHeadObjects(), 4);
}

TEST_F(CatalogRestoreTest, CrashAtEachStepIsCompletedByNextRestore) {
    for (const char* point : {"restore.before_listing", "restore.before_record", "restore.before_head"}) {
        InjectCrash(point);
        EXPECT_THROW(RestoreNewCatalog(), SimulatedCrash);
        EXPECT_THAT([&] { node.AppendRows("fenced", 4); }, ThrowsErrorCode(ErrorCode::kUnavailable));
        EXPECT_THAT([&] { new_node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    }
    RestoreNewCatalog();
    EXPECT_EQ(new_node.AppendRows("b", 2), 2);
    EXPECT_EQ(new_node.CountRows(), 3);
}

TEST_F(CatalogRestoreTest, RestoreThatLostItsElectionChangesNothing) {
    uint64_t row_count = 3;
    for (const char* point : {"restore.before_listing", "restore.before_record", "restore.before_head"}) {
        new_node.database.GetCatalog().ClearDatabase();
        InjectAction(point, [&] {
            new_node.client.RevokeLease(std::stoll(new_node.client.GetValue("leaders/restore").value_or("")));
            RestoreNewCatalog();
            new_node.AppendRows(point, 1);
        });
        EXPECT_THAT([&] { RestoreNewCatalog(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
        EXPECT_EQ(TestNode(new_server, store).CountRows(), ++row_count);
    }
}

TEST_F(CatalogRestoreTest, FenceHoldsAfterReplicasForgetIt) {
    RestoreNewCatalog();
    EXPECT_THAT([&] { node.AppendRows("c", 4); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    store.DeleteObjects(store.ListObjects("commits/0000000002/", ""));
    TestNode restarted_node(server, store);
    for (TestNode* fenced_node : {&node, &restarted_node}) {
        EXPECT_THAT([&] { fenced_node->CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    }
}

TEST_F(CatalogRestoreTest, CatalogOfAnotherDatabaseChangesNothing) {
    MemoryObjectStore other_store;
    TestNode other_node(new_server, other_store);
    const auto keys = store.ListObjects("", "");
    for (const char* batch_id : {"behind", "level", "ahead"}) {
        other_node.AppendRows(batch_id, 1);
        EXPECT_THAT([&] { new_node.CollectAllGarbage(); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
        EXPECT_THAT([&] { RestoreNewCatalog(); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
        EXPECT_EQ(store.ListObjects("", ""), keys);
    }
    EXPECT_EQ(other_node.CountRows(), 3);
}

TEST_F(CatalogRestoreTest, DatabaseWithoutIdClaimsOnlyItsOwnBucket) {
    MemoryObjectStore other_store;
    TestNode(new_server, other_store).AppendRows("other", 1);
    store.DeleteObjects(store.ListObjects("database_id/", ""));
    for (TestNode* old_node : {&node, &new_node}) {
        old_node->client.RunTransaction(EtcdTransaction().DeleteRange({.begin = "database/id"}));
    }
    EXPECT_THAT([&] { new_node.CountRows(); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
    EXPECT_EQ(TestNode(server, store).CountRows(), 3);
    EXPECT_EQ(store.ListObjects("database_id/", "").size(), 1);
}

TEST_F(CatalogRestoreTest, EmptyDatabaseKeepsObjectsOfUnfinishedBackup) {
    MemoryObjectStore repository;
    TestNode standby(new_server, repository);
    EXPECT_EQ(standby.CountRows(), 0);
    ClaimBackupLocation(repository);
    const std::string key = StoreSegment(repository, 1, "content").object_key();
    EXPECT_THAT([&] { standby.CollectAllGarbage(); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
    EXPECT_TRUE(repository.HasObject(key));
    EXPECT_THAT([&] { ClaimBackupLocation(store); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
}

/// Denies the existence of a listed object for a number of reads, after which a deleted one is no longer listed.
class StaleListingStore final : public MemoryObjectStore {
public:
    void FailReads(uint64_t snapshot_id, int read_count, bool is_deleted) {
        key_ = std::format("commits/{:010}/{:020}.commit", 1, snapshot_id);
        remaining_read_count_ = read_count;
        is_deleted_ = is_deleted;
    }

    std::string GetObject(const std::string& key) override {
        if (key == key_ && remaining_read_count_ > 0) {
            if (--remaining_read_count_ == 0 && is_deleted_) {
                DeleteObjects({key});
            }
            throw Error(ErrorCode::kObjectNotFound, "object_key={}", key);
        }
        return MemoryObjectStore::GetObject(key);
    }

private:
    std::string key_;
    std::atomic<int> remaining_read_count_ = 0;
    bool is_deleted_ = false;
};

/// Has three commits, and the horizon at the second.
struct StaleListingRestoreTest : testing::Test {
    StaleListingRestoreTest() {
        node.AppendRows("a", 1);
        node.AppendRows("b", 2);
        node.CollectAllGarbage();
        node.AppendRows("c", 4);
        node.database.GetCatalog().ClearDatabase();
    }

    RestoreResult RestoreClearedCatalog() { return RestoreCatalog(node.database.GetCatalog(), store); }

    EtcdServer server;
    StaleListingStore store;
    TestNode node{server, store};
};

TEST_F(StaleListingRestoreTest, SkipsDeletedRecordBelowHorizon) {
    store.FailReads(1, 3, /*is_deleted=*/true);
    EXPECT_EQ(RestoreClearedCatalog().commit_count, 2);
    EXPECT_EQ(TestNode(server, store).CountRows(), 7);
}

TEST_F(StaleListingRestoreTest, KeepsBatchIdOfRecordThatStaysListed) {
    store.FailReads(1, 3, /*is_deleted=*/false);
    EXPECT_EQ(RestoreClearedCatalog().commit_count, 3);
    TestNode restored_node(server, store);
    EXPECT_EQ(restored_node.AppendRows("a", 1), 1);
    EXPECT_EQ(restored_node.CountRows(), 7);
}

TEST_F(StaleListingRestoreTest, NeverSkipsRetainedRecord) {
    for (const uint64_t snapshot_id : {2U, 3U}) {
        store.FailReads(snapshot_id, 1, /*is_deleted=*/snapshot_id == 3);
        EXPECT_THAT([&] { RestoreClearedCatalog(); }, ThrowsErrorCode(ErrorCode::kObjectNotFound));
    }
}

TEST_F(CatalogRestoreTest, ReportsDamagedObjects) {
    const std::string segment_key = node.database.PinHead()->FindSegments(1, {}).CopySegments().at(0).object_key();
    const std::string record_key = store.ListObjects("commits/", "").front();
    const std::string record = store.GetObject(record_key);
    store.DeleteObjects({segment_key, record_key});
    EXPECT_THAT([&] { RestoreNewCatalog(); }, ThrowsErrorCode(ErrorCode::kObjectNotFound));
    store.PutObject(record_key, record.substr(0, record.size() - 2));
    EXPECT_THAT([&] { RestoreNewCatalog(); }, ThrowsErrorCode(ErrorCode::kCorruptObject));
    store.PutObject(record_key, record);
    EXPECT_THAT(RestoreNewCatalog().missing_object_keys, testing::ElementsAre(segment_key));
}

}  // namespace
}  // namespace splitplan
