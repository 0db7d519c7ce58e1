#include "storage/catalog_restore.hpp"
#include "unit/storage/database_fixture.hpp"

namespace splitplan {
namespace {

/// Runs an action before the next request of each kind for the record of snapshot_id=2.
struct DelayingObjectStore : MemoryObjectStore {
    static void RunAction(const std::string& key, std::function<void()>& action) {
        if (key.ends_with("02.commit") && action) {
            std::exchange(action, nullptr)();
        }
    }

    void PutObject(const std::string& key, std::string_view content) override {
        RunAction(key, before_put);
        MemoryObjectStore::PutObject(key, content);
    }

    bool HasObject(const std::string& key) override {
        RunAction(key, before_head);
        return MemoryObjectStore::HasObject(key);
    }

    std::function<void()> before_put;
    std::function<void()> before_head;
};

/// The catalog's head is an interrupted commit without a record.
struct HeadVerifierTest : testing::Test {
    HeadVerifierTest() {
        node.AppendRows("a", 1);
        InjectCrash("commit.before_record");
        EXPECT_THROW(node.AppendRows("b", 2), SimulatedCrash);
    }

    void RestoreNewCatalog() { EXPECT_EQ(RestoreCatalog(new_node.database.GetCatalog(), store).commit_count, 1); }

    EtcdServer server;
    EtcdServer new_server;
    DelayingObjectStore store;
    TestNode node{server, store};
    TestNode new_node{new_server, store};
};

TEST_F(HeadVerifierTest, RefusesHeadWhoseRecordItStoresAfterARestore) {
    store.before_put = [&] { RestoreNewCatalog(); };
    EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_EQ(new_node.CountRows(), 1);
}

TEST_F(HeadVerifierTest, RefusesHeadWhoseRecordAnotherNodeStoresAfterARestore) {
    const proto::CommitRecord head = node.database.GetCatalog().ReadHead().head.value_or(proto::CommitRecord());
    store.before_head = [&] {
        RestoreNewCatalog();
        CommitLog(store).WriteRecord(head);
    };
    EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_EQ(new_node.CountRows(), 1);
}

/// The node has committed snapshots 1 and 2.
struct DatabaseReplacementTest : DatabaseFixture {
    DatabaseReplacementTest() {
        node.AppendRows("a", 1);
        first_head = node.database.PinHead()->GetRecord();
        node.AppendRows("b", 2);
    }

    proto::CommitRecord first_head;
};

TEST_F(DatabaseReplacementTest, WritesNoRecordToEmptiedBucket) {
    const proto::CommitRecord head = node.database.PinHead()->GetRecord();
    store.DeleteObjects(store.ListObjects("", ""));
    EXPECT_THAT([&] { node.database.VerifyHead(head); }, ThrowsErrorCode(ErrorCode::kObjectNotFound));
    EXPECT_THAT(store.ListObjects("", ""), testing::IsEmpty());
}

TEST_F(DatabaseReplacementTest, RefusesAnotherDatabaseWithoutChangingIt) {
    const proto::CommitRecord head = node.database.PinHead()->GetRecord();
    node.database.AdvancePin();
    store.DeleteObjects(store.ListObjects("", ""));
    node.database.GetCatalog().ClearDatabase();
    TestNode new_node(server, store);
    new_node.AppendRows("c", 4);

    EXPECT_THAT([&] { node.database.VerifyHead(head); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    EXPECT_TRUE(node.database.IsReplaced());
    EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    node.database.SaveHeadTimeline();
    EXPECT_EQ(node.client.GetValue("database/head_ages"), std::nullopt);
    EXPECT_EQ(new_node.AppendRows("d", 8), 2);
}

TEST_F(DatabaseReplacementTest, RefusesOldDisksFromBeforeTheDatabaseId) {
    EXPECT_EQ(node.CountRows(), 3);
    store.DeleteObjects(store.ListObjects("database_id/", ""));
    store.DeleteObjects({store.ListObjects("commits/", "").back()});
    node.database.GetCatalog().ClearDatabase();
    node.database.GetCatalog().InitializeHead(first_head, 0);

    // The first refusal makes the second read check the ids, as a restart of the catalog would.
    for (int attempt = 0; attempt < 2; ++attempt) {
        EXPECT_THAT([&] { node.CountRows(); }, ThrowsErrorCode(ErrorCode::kUnavailable));
    }
    EXPECT_FALSE(node.database.IsReplaced());
}

}  // namespace
}  // namespace splitplan
