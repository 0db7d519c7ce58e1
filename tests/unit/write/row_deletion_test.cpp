#include "write/compaction/row_deletion.hpp"

#include "storage/segment_store.hpp"
#include "unit/ingest/ingest_fixture.hpp"
#include "unit/object_store/memory_object_store.hpp"

namespace splitplan {
namespace {

class RowDeletionTest : public IngestFixture {
public:
    void AddInput(const std::string& query) {
        WriteRows(query);
        for (auto& segment : segments) {
            segment.MergeFrom(StoreSegment(object_store, 1, ReadFile(segment.object_key())));
            *request.add_segments() = segment;
        }
    }

    /// Leaves the output in `segments`.
    proto::RewriteSegmentsResponse RunRewrite(uint64_t memory_limit_bytes = 512 << 20) {
        const TemporaryDirectory rewrite_directory(directory.GetPath());
        *request.mutable_table() = table;
        OperatorMemory memory(memory_limit_bytes, 1);
        const auto run_predicate =
            std::bind_front(RunWithPredicateLimits, std::ref(memory), UINT64_MAX, std::stop_token());
        auto response = DeleteRows(object_store, request,
                                   {.directory = rewrite_directory.GetPath(), .memory_limit_bytes = memory_limit_bytes},
                                   {}, run_predicate);
        segments.assign(response.added_segments().begin(), response.added_segments().end());
        for (auto& segment : segments) {
            segment.set_object_key(WriteTextFile(GenerateRandomId(), object_store.GetObject(segment.object_key())));
        }
        return response;
    }

    MemoryObjectStore object_store;
    proto::RewriteSegmentsRequest request;
};

TEST_F(RowDeletionTest, DeletionRewritesOnlySegmentsWithAMatch) {
    const std::string query =
        "FROM (VALUES (1, 1.0), (2, 'nan'::DOUBLE), (2, 2), (2, NULL), (3, 9)) source(kind, amount)";
    DefineTable(query);
    table.set_partition_by("kind");
    AddInput(query);
    request.set_delete_predicate("amount > 5");
    const auto response = RunRewrite();
    EXPECT_EQ(response.removed_object_keys_size(), 2);
    EXPECT_EQ(response.deleted_row_count(), 2);
    EXPECT_EQ(segments.at(0).partition_value(), "2");
    EXPECT_EQ(FormatRows(BuildStoredRowsQuery() + " ORDER BY ALL"), "2|2.0;2|NULL;");
}

}  // namespace
}  // namespace splitplan
