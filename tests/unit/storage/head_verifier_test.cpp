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

}  // namespace
}  // namespace splitplan
