#include "query/upload_service.hpp"

#include <gmock/gmock.h>

#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

class QueryUploadsTest : public testing::Test {
public:
    QueryUploadsTest() {
        chunk.set_digest(ComputeDigest("private"));
        chunk.add_batches("private");
        proto::Upload& upload = *start.add_uploads();
        upload.set_digest(chunk.digest());
        upload.set_byte_count(chunk.batches(0).size());
        upload.set_batch_count(1);
    }

    UploadService service{{}, testing::TempDir(), {.max_upload_bytes = 10}};
    proto::StartQuery start;
    proto::UploadChunk chunk;
};

TEST_F(QueryUploadsTest, ReusesAnUploadOnlyForTheSameUser) {
    QueryUploads(service, "ana", start).AppendChunk(chunk);
    EXPECT_TRUE(QueryUploads(service, "ana", start).IsComplete());
    const QueryUploads other_uploads(service, "ben", start);
    EXPECT_THAT(other_uploads.GetMissingUploads().digests(), testing::ElementsAre(chunk.digest()));
}

TEST_F(QueryUploadsTest, DoesNotRequestAnIncludedUpload) {
    start.add_included_digests(chunk.digest());
    const QueryUploads uploads(service, "ana", start);
    EXPECT_THAT(uploads.GetMissingUploads().digests(), testing::IsEmpty());
    EXPECT_FALSE(uploads.IsComplete());
}

TEST_F(QueryUploadsTest, DoesNotStoreContentThatContradictsItsDigest) {
    chunk.set_batches(0, "altered");
    EXPECT_THAT([&] { QueryUploads(service, "ana", start).AppendChunk(chunk); },
                ThrowsErrorCode(ErrorCode::kInvalidBatch));
    EXPECT_FALSE(QueryUploads(service, "ana", start).IsComplete());
}

TEST_F(QueryUploadsTest, RefusesDeclaredSizesAboveTheLimit) {
    start.add_uploads()->set_byte_count(UINT64_MAX);
    EXPECT_THAT([&] { return QueryUploads(service, "ana", start); }, ThrowsErrorCode(ErrorCode::kLimitExceeded));
}

}  // namespace
}  // namespace splitplan
