#include "unit/storage/database_fixture.hpp"

namespace splitplan {
namespace {

using CommitterTest = DatabaseFixture;

TEST_F(CommitterTest, ObserverSeesOnlyCommittedSegments) {
    size_t observed_segment_count = 0;
    Committer committer(node.database, {.observe_segments = [&](uint64_t /*table_id*/, auto segments) {
                            observed_segment_count += segments.size();
                        }});
    for (int attempt = 0; attempt < 2; ++attempt) {  // The second is a duplicate, whose segments nothing validates.
        const PreparedWrite write = node.PrepareAppend("observed", 1);
        committer.CommitChange(write.identity, write.change);
        EXPECT_EQ(observed_segment_count, 1);
    }
}

TEST_F(CommitterTest, AppliesBatchOnce) {
    EXPECT_EQ(node.AppendRows("a", 5), 1);
    EXPECT_EQ(node.AppendRows("b", 7), 2);
    EXPECT_EQ(node.AppendRows("a", 5), 1);
    EXPECT_THAT([&] { node.AppendRows("a", 6); }, ThrowsErrorCode(ErrorCode::kBatchIdReused));
    EXPECT_EQ(node.CountRows(), 12);
}

TEST_F(CommitterTest, StalledDuplicateIsRefusedAfterItsBatchIdExpires) {
    InjectAction("commit.before_queue", [&] {
        EXPECT_EQ(node.AppendRows("a", 1), 1);
        EXPECT_EQ(node.AppendRows("b", 10), 2);
        CollectGarbage(node.database, {.retention = std::chrono::seconds(0),
                                       .batch_id_retention = std::chrono::seconds(0),
                                       .min_batch_id_count = 0});
    });
    EXPECT_THAT([&] { node.AppendRows("a", 1); }, ThrowsErrorCode(ErrorCode::kBatchIdReused));
    EXPECT_EQ(node.CountRows(), 11);
}

TEST_F(CommitterTest, CompetingCoordinatorsCommitEachBatchOnce) {
    constexpr int kBatchCount = 20;
    const auto commit_batches = [&](const std::string& name) {
        TestNode writer(server, store, kWithBackgroundTasks);
        for (int index = 0; index < kBatchCount; ++index) {
            writer.AppendRows("shared" + std::to_string(index), 1000);
            const uint64_t snapshot_id = writer.AppendRows(name + std::to_string(index), 1);
            EXPECT_GE(node.database.PinHead()->GetId(), snapshot_id);
        }
    };
    {
        const std::jthread first(commit_batches, "first");
        const std::jthread second(commit_batches, "second");
        commit_batches("third");
    }
    EXPECT_EQ(node.CountRows(), kBatchCount * 1003);
    EXPECT_EQ(node.database.ListSnapshots().size(), 4 * kBatchCount);
    EXPECT_EQ(node.database.GetCommitLog().ListPositions().size(), 4 * kBatchCount);
}

TEST_F(CommitterTest, RetryAfterCrashAtEachStepAppliesBatchOnce) {
    uint64_t expected_id = 0;
    for (const char* point :
         {"commit.before_manifest", "commit.before_swap", "commit.before_record", "commit.before_acknowledgement"}) {
        const PreparedWrite write = node.PrepareAppend(point, 1);
        InjectCrash(point);
        EXPECT_THROW(TestNode(server, store).CommitWrite(write), SimulatedCrash);
        node.CollectAllGarbage();
        EXPECT_EQ(node.CommitWrite(write), ++expected_id);
        EXPECT_EQ(node.database.GetCommitLog().ReadRecord({1, expected_id}).batch_id(), point);
        EXPECT_EQ(node.CountRows(), expected_id);
    }
    node.CollectAllGarbage();
    ExpectOnlyHeadObjects();
}

TEST_F(CommitterTest, NextCommitStoresItsParentsRecordInsteadOfWaiting) {
    InjectAction("commit.before_record", [&] {
        EXPECT_EQ(node.AppendRows("b", 2), 2);
        EXPECT_EQ(node.database.GetCommitLog().ReadRecord({1, 1}).batch_id(), "a");
    });
    EXPECT_EQ(node.AppendRows("a", 1), 1);
    EXPECT_EQ(node.CountRows(), 3);
}

TEST_F(CommitterTest, FirstPinStoresMissingRecord) {
    InjectAction("commit.before_record", [] { throw Error(ErrorCode::kUnavailable, "injected"); });
    EXPECT_THAT([&] { node.AppendRows("a", 1); }, ThrowsErrorCode(ErrorCode::kCommitResultUnknown));
    EXPECT_EQ(node.CountRows(), 1);
    EXPECT_EQ(node.database.GetCommitLog().ReadRecord({1, 1}).batch_id(), "a");
}

TEST_F(CommitterTest, WriterWhoseObjectsWereCollectedCannotCommit) {
    const PreparedWrite write = node.PrepareAppend("a", 1);
    InjectAction("commit.before_swap", [&] {
        node.client.RevokeLease(write.identity.lease_id);
        EXPECT_EQ(node.CollectAllGarbage().deleted_object_count, 2);
    });
    EXPECT_THAT([&] { node.CommitWrite(write); }, ThrowsErrorCode(ErrorCode::kLeaseExpired));
    EXPECT_EQ(node.CountRows(), 0);
}

TEST_F(CommitterTest, CompactionRebasesOnAppendAndConflictsWithCompaction) {
    node.AppendRows("a", 1);
    node.AppendRows("b", 2);
    const PreparedWrite first = node.PrepareCompaction();
    const PreparedWrite second = node.PrepareCompaction();
    InjectAction("commit.before_swap", [&] { TestNode(server, store).AppendRows("c", 4); });
    EXPECT_EQ(node.CommitWrite(first), 4);
    EXPECT_THAT([&] { node.CommitWrite(second); }, ThrowsErrorCode(ErrorCode::kCommitConflict));
    EXPECT_EQ(node.CountRows(), 7);
}

TEST_F(CommitterTest, CompactionMustPreserveRowCount) {
    node.AppendRows("a", 1);
    node.AppendRows("b", 2);
    PreparedWrite write = node.PrepareCompaction();
    write.change.removed_segments.pop_back();
    EXPECT_THAT([&] { node.CommitWrite(write); }, ThrowsErrorCode(ErrorCode::kInternal));
}

TEST_F(CommitterTest, ReplacementConflictsWithUnexaminedSegment) {
    node.AppendRows("a", 1);
    PreparedWrite write = node.PrepareAppend("b", 2);
    write.change.operation = TableOperation::kReplace;
    EXPECT_THAT([&] { node.CommitWrite(write); }, ThrowsErrorCode(ErrorCode::kCommitConflict));
    write.change.last_examined_segment_id = 1;
    EXPECT_EQ(node.CommitWrite(write), 2);
}

TEST_F(CommitterTest, AppendSurvivesAddedColumnButNotRecreatedTable) {
    node.AppendRows("a", 1);
    PreparedWrite first = node.PrepareAppend("b", 2);
    PreparedWrite second = node.PrepareAppend("c", 4);
    first.change.table = second.change.table = node.database.PinHead()->GetTable("T").schema();

    node.CommitWrite(node.PrepareSchemaChange(TableOperation::kAddColumn));
    EXPECT_THAT([&] { node.CommitWrite(node.PrepareSchemaChange(TableOperation::kAddColumn)); },
                ThrowsErrorCode(ErrorCode::kInvalidArgument));
    EXPECT_EQ(node.CommitWrite(first), 3);
    EXPECT_EQ(node.database.PinHead()->GetTable("t").schema().columns(1).column_id(), 2);

    node.CommitWrite(node.PrepareSchemaChange(TableOperation::kDropTable));
    EXPECT_THAT([&] { node.CommitWrite(second); }, ThrowsErrorCode(ErrorCode::kTableNotFound));
    EXPECT_THAT([&] { node.AppendRows("a", 1); }, ThrowsErrorCode(ErrorCode::kBatchIdReused));
    node.AppendRows("d", 8);
    EXPECT_THAT([&] { node.CommitWrite(second); }, ThrowsErrorCode(ErrorCode::kCommitConflict));
    EXPECT_EQ(node.CountRows(), 8);
    EXPECT_EQ(node.database.PinSnapshot(1)->GetTable("t").schema().columns_size(), 1);
}

TEST_F(CommitterTest, RefusesInconsistentInput) {
    node.AppendRows("a", 1);
    const PreparedWrite valid_write = node.PrepareAppend("b", 1);
    const std::vector<std::function<void(PreparedWrite&)>> mutations = {
        [](auto& write) { write.identity.batch_id = ""; },
        [](auto& write) { write.identity.batch_id = std::string(257, 'x'); },
        [](auto& write) { write.change.added_segments[0].set_row_count(2); },
        [](auto& write) { write.change.added_segments[0].clear_block_checksums(); },
        [](auto& write) { write.change.added_segments[0].add_column_ids(9); },
        [](auto& write) { write.change.added_segments[0].add_selected_row_groups(1); },
        [](auto& write) { write.change.added_segments.push_back(write.change.added_segments[0]); },
        [&](auto& write) { write.change = node.PrepareAppend("another lease", 1).change; },
    };
    for (const auto& mutate_write : mutations) {
        PreparedWrite write = valid_write;
        mutate_write(write);
        EXPECT_THAT([&] { node.CommitWrite(write); }, ThrowsErrorCode(ErrorCode::kInvalidArgument));
    }
    PreparedWrite write = valid_write;
    write.change.table.mutable_columns(0)->set_type("VARCHAR");
    EXPECT_THAT([&] { node.CommitWrite(write); }, ThrowsErrorCode(ErrorCode::kSchemaMismatch));
    EXPECT_EQ(node.CommitWrite(valid_write), 2);
}

}  // namespace
}  // namespace splitplan
