#include "storage/catalog_restore.hpp"

#include <thread>

#include "base/polling.hpp"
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
