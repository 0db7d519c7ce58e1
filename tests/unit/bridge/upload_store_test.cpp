#include "bridge/upload_store.hpp"

#include <gtest/gtest.h>

#include "bridge/upload_receiver.hpp"
#include "unit/error_matchers.hpp"

namespace splitplan {
namespace {

class UploadStoreTest : public testing::Test {
protected:
    ~UploadStoreTest() override { std::filesystem::remove(directory_); }

    /// Receives `batches` as an upload that is declared to hold "abc" and "defg".
    std::shared_ptr<const BatchBuffer> ReceiveUpload(const std::vector<std::string>& batches = {"abc", "defg"}) {
        proto::Upload upload;
        upload.set_digest(ComputeDigest("abcdefg"));
        upload.set_batch_count(2);
        upload.set_byte_count(7);
        UploadReceiver receiver(storage_, upload);
        for (const std::string& batch : batches) {
            receiver.AppendBatch(batch);
        }
        return receiver.FinishUpload();
    }

    std::filesystem::path directory_ = std::filesystem::temp_directory_path() / GenerateRandomId();
    BatchStorage storage_{directory_, 5};
};

TEST_F(UploadStoreTest, SpillsBeyondMemoryCapacityToUnlinkedFile) {
    auto buffer = ReceiveUpload();
    EXPECT_EQ(buffer->ReadBatch(0) + buffer->ReadBatch(1), "abcdefg");
    EXPECT_EQ(storage_.GetMemoryBytes(), 3);
    EXPECT_EQ(storage_.GetSpilledBytes(), 4);
    EXPECT_TRUE(std::filesystem::is_empty(directory_));
    buffer.reset();
    EXPECT_EQ(storage_.GetMemoryBytes() + storage_.GetSpilledBytes(), 0);
}

TEST_F(UploadStoreTest, RefusesBatchesThatContradictTheDescription) {
    EXPECT_THAT([&] { ReceiveUpload({"abc", "defX"}); }, ThrowsErrorCode(ErrorCode::kInvalidBatch));
    EXPECT_THAT([&] { ReceiveUpload({"abcdefg"}); }, ThrowsErrorCode(ErrorCode::kInvalidBatch));
    EXPECT_THAT([&] { ReceiveUpload({"abc", "defg", "h"}); }, ThrowsErrorCode(ErrorCode::kInvalidBatch));
}

TEST_F(UploadStoreTest, SeparatesUsersAndEvictsLeastRecentlyUsed) {
    UploadStore<const BatchBuffer> store(14);
    store.InsertUpload("alice", "first", ReceiveUpload());
    store.InsertUpload("alice", "second", ReceiveUpload());
    EXPECT_FALSE(store.FindUpload("bob", "first"));
    EXPECT_TRUE(store.FindUpload("alice", "first"));
    store.InsertUpload("alice", "third", ReceiveUpload());
    EXPECT_EQ(store.EvictUploads(), 14);
    EXPECT_FALSE(store.FindUpload("alice", "second"));
}

TEST_F(UploadStoreTest, ExpiresOnlyUnusedUploadsInTheBackground) {
    UploadStore<const BatchBuffer> store(100, std::chrono::milliseconds(1));
    const auto used = store.InsertUpload("alice", "used", ReceiveUpload());
    const std::weak_ptr unused = store.InsertUpload("alice", "unused", ReceiveUpload());
    while (!unused.expired()) {
        std::this_thread::yield();
    }
    EXPECT_EQ(store.FindUpload("alice", "used"), used);
}

}  // namespace
}  // namespace splitplan
