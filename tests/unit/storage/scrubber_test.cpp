#include "storage/scrubber.hpp"

#include "storage/catalog_restore.hpp"
#include "unit/storage/database_fixture.hpp"

namespace splitplan {
namespace {

struct ScrubberTest : DatabaseFixture {
    /// Returns the keys of the new table's manifest and segment.
    std::pair<std::string, std::string> CreateTable(const std::string& name) {
        PreparedWrite write = node.PrepareAppend(name, 1);
        write.change.table.set_name(name);
        node.CommitWrite(write);
        return {node.database.PinHead()->GetReference().manifest_key(), write.change.added_segments[0].object_key()};
    }

    void RunPass() {
        Scrubber scrubber(node.database);
        for (scrubber.StartPass(); !scrubber.IsPassFinished();) {
            scrubber.VerifyNextObject();
        }
    }
};

TEST_F(ScrubberTest, DamagedNodeDoesNotEndThePass) {
    const std::string manifest_key = CreateTable("first").first;
    const std::string segment_key = CreateTable("second").second;
    store.PutObject(manifest_key, "");
    store.DeleteObjects({segment_key});

    TestNode uncached_node(server, store);
    Scrubber scrubber(uncached_node.database);
    for (scrubber.StartPass(); !scrubber.IsPassFinished();) {
        scrubber.VerifyNextObject();
    }
    EXPECT_EQ(scrubber.GetDamagedKeys(), (std::set{manifest_key, segment_key}));
}

TEST_F(ScrubberTest, RepairsCommitRecordsOnBothSidesOfTheHorizon) {
    for (int index = 1; index <= 40; ++index) {
        node.AppendRows(std::to_string(index), 1);
        if (index == 20) {
            ASSERT_EQ(node.CollectAllGarbage().horizon_snapshot_id, 20);
        }
    }
    const std::vector<std::string> keys = store.ListObjects("commits/", "");
    for (const size_t index : {0, 15, 31, 39}) {
        store.PutObject(keys.at(index), "corrupt");
    }
    store.DeleteObjects({keys.at(1), keys.at(16), keys.at(32)});
    RunPass();

    node.database.GetCatalog().ClearDatabase();
    EXPECT_EQ(RestoreCatalog(node.database.GetCatalog(), store).commit_count, 40);
    EXPECT_EQ(TestNode(server, store).AppendRows("2", 1), 2);
}

TEST_F(ScrubberTest, StoresNoRecordThatACollectionHasDeleted) {
    node.AppendRows("a", 1);
    node.AppendRows("b", 1);
    InjectAction("collection.before_batch_expiry", [&] { RunPass(); });
    CollectGarbage(node.database, {.retention = {}, .batch_id_retention = {}, .min_batch_id_count = 0});
    EXPECT_EQ(store.ListObjects("commits/", "").size(), 1);
}

}  // namespace
}  // namespace splitplan
