#include <sys/mman.h>

#include <thread>

#include "object_store/object_store.hpp"
#include "unit/error_matchers.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {
namespace {

using testing::HasSubstr;

constexpr const char* kPutResponse = "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n";

std::string MakeResponse(int status, const std::string& body, size_t missing_byte_count = 0) {
    return std::format("HTTP/1.1 {} Status\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", status,
                       body.size() + missing_byte_count, body);
}

std::string MakeErrorResponse(int status, const std::string& code) {
    return MakeResponse(status, "<Error><Code>" + code + "</Code></Error>");
}

std::string MakeListing(const std::string& elements) {
    return MakeResponse(200, "<ListBucketResult><Name>bucket</Name>" + elements + "</ListBucketResult>");
}

/// An HTTP server that answers successive requests with the given responses.
class ScriptedServer {
public:
    explicit ScriptedServer(std::vector<std::string> responses) {
        listen(port_.GetDescriptor(), SOMAXCONN);
        thread_ = std::jthread([this, responses = std::move(responses)] {
            while (requests_.size() < responses.size()) {
                const int connection = accept(port_.GetDescriptor(), nullptr, nullptr);
                if (connection < 0) {
                    return;
                }
                ServeConnection(connection, responses[requests_.size()]);
            }
        });
    }
    ~ScriptedServer() { shutdown(port_.GetDescriptor(), SHUT_RDWR); }

    [[nodiscard]] std::string GetUrl() const { return "http://" + port_.GetAddress(); }

    [[nodiscard]] std::unique_ptr<ObjectStore> CreateClient(proto::ObjectStoreConfig config = {}) const {
        config.add_endpoints(GetUrl());
        config.set_bucket("bucket");
        config.set_access_key_id("id");
        config.set_secret_access_key("secret");
        return CreateS3ObjectStore(config);
    }

    std::vector<std::string> CollectRequests() {
        shutdown(port_.GetDescriptor(), SHUT_RDWR);
        thread_.join();
        return requests_;
    }

private:
    void ServeConnection(int connection, const std::string& response) {
        std::string request;
        for (char byte = 0; recv(connection, &byte, 1, 0) == 1;) {
            request += byte;
            if (request.ends_with("\r\n\r\n")) {
                send(connection, response.data(), response.size(), MSG_NOSIGNAL);
                shutdown(connection, SHUT_WR);
            }
        }
        close(connection);
        // A client that stalls beyond its connect timeout closes the connection without sending a request.
        if (!request.empty()) {
            requests_.push_back(std::move(request));
        }
    }

    ReservedPort port_;
    std::vector<std::string> requests_;
    std::jthread thread_;
};

TEST(S3ObjectStoreTest, RetriesServerErrorsAndTruncatedReads) {
    const ScriptedServer server({MakeErrorResponse(503, "SlowDown"), MakeResponse(200, "con", 4),
                                 MakeResponse(200, "con", 4), MakeListing(""), MakeListing(""),
                                 MakeResponse(200, "content")});
    EXPECT_EQ(server.CreateClient()->GetObject("key"), "content");
}

TEST(S3ObjectStoreTest, RetriesResponsesThatEndWithinTheHeaders) {
    const std::string truncated = "HTTP/1.1 200 OK\r\nContent-Type: text/xml\r\nContent-Le";
    const ScriptedServer server({truncated, MakeResponse(200, "content")});
    EXPECT_EQ(server.CreateClient()->GetObject("key"), "content");
    const ScriptedServer listing_server({truncated, MakeListing("<Contents><Key>a</Key></Contents>")});
    EXPECT_THAT(listing_server.CreateClient()->ListObjects("", ""), testing::ElementsAre("a"));
}

TEST(S3ObjectStoreTest, ReadsEmptyObject) {
    const ScriptedServer server({MakeResponse(200, "")});
    EXPECT_EQ(server.CreateClient()->GetObject("key"), "");
}

TEST(S3ObjectStoreTest, ReadsTimesOfObject) {
    const ScriptedServer server(
        {"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 7\r\n"
         "Last-Modified: Thu, 01 Jan 1970 00:00:05 GMT\r\n"
         "Date: Thu, 01 Jan 1970 00:01:00 GMT\r\n\r\n",
         MakeResponse(404, "")});
    const auto store = server.CreateClient();
    const ObjectTimes times = store->FindObjectTimes("key").value_or(ObjectTimes());
    EXPECT_EQ(times.write_time.time_since_epoch(), std::chrono::seconds(5));
    EXPECT_EQ(times.current_time.time_since_epoch(), std::chrono::seconds(60));
    EXPECT_FALSE(store->FindObjectTimes("absent"));
}

TEST(S3ObjectStoreTest, FailsOverToNextEndpoint) {
    const ReservedPort closed_port;
    proto::ObjectStoreConfig config;
    config.add_endpoints("http://" + closed_port.GetAddress());
    ScriptedServer server({MakeResponse(206, "abc"), MakeErrorResponse(416, "InvalidRange")});
    const auto store = server.CreateClient(config);
    EXPECT_EQ(store->GetObjectRange("key", 10, 3), "abc");
    EXPECT_EQ(store->GetObjectRange("key", 13, 3), "");
    EXPECT_THAT(server.CollectRequests().at(0), HasSubstr("bytes=10-12"));
}

TEST(S3ObjectStoreTest, ReportsMissingObject) {
    const ScriptedServer server({MakeErrorResponse(404, "NoSuchKey")});
    EXPECT_THAT([&] { server.CreateClient()->GetObject("key"); }, ThrowsErrorCode(ErrorCode::kObjectNotFound));
}

TEST(S3ObjectStoreTest, FindsObjectThatFirstEndpointLacks) {
    const std::string not_found = MakeErrorResponse(404, "NoSuchKey");
    const ScriptedServer stale_server({not_found, not_found, MakeListing("")});
    const ScriptedServer server({MakeErrorResponse(503, "SlowDown"), MakeResponse(200, "content"),
                                 MakeListing("<Contents><Key>key</Key></Contents>")});
    proto::ObjectStoreConfig config;
    config.add_endpoints(stale_server.GetUrl());
    const auto store = server.CreateClient(config);
    EXPECT_EQ(store->GetObject("key"), "content");
    EXPECT_THAT(store->ListObjectsAtAllEndpoints(""), testing::ElementsAre("key"));
}

TEST(S3ObjectStoreTest, ListsEveryPage) {
    ScriptedServer server({MakeListing("<IsTruncated>true</IsTruncated><NextContinuationToken>next"
                                       "</NextContinuationToken><Contents><Key>a</Key></Contents>"),
                           MakeListing("<Contents><Key>b</Key></Contents>")});
    EXPECT_THAT(server.CreateClient()->ListObjects("", ""), testing::ElementsAre("a", "b"));
    EXPECT_THAT(server.CollectRequests().at(1), HasSubstr("continuation-token=next"));
}

TEST(S3ObjectStoreTest, RepeatsListingsThatHaveStatus200ButAreInvalid) {
    const ScriptedServer server({MakeErrorResponse(200, "InternalError"),
                                 MakeResponse(200, "<ListBucketResult><Name>bucket</Name><Contents><Key>a"),
                                 MakeListing("<IsTruncated>true</IsTruncated><Contents><Key>a</Key></Contents>"),
                                 MakeListing("<Contents><Key>a</Key></Contents>")});
    EXPECT_THAT(server.CreateClient()->ListObjects("", ""), testing::ElementsAre("a"));
}

TEST(S3ObjectStoreTest, RepeatsPutUntilResponseHasEntityTag) {
    ScriptedServer server({MakeErrorResponse(200, "InternalError"), MakeResponse(200, "<html></html>"), kPutResponse,
                           MakeResponse(206, "content")});
    server.CreateClient()->PutObject("key", "content");
    EXPECT_EQ(server.CollectRequests().size(), 4);
}

TEST(S3ObjectStoreTest, RepeatsPutUntilContentIsReadBack) {
    ScriptedServer server({kPutResponse, MakeResponse(206, "con", 4), kPutResponse, MakeResponse(206, "CONTENT"),
                           kPutResponse, MakeResponse(206, "content")});
    server.CreateClient()->PutObject("key", "content");
    EXPECT_EQ(server.CollectRequests().size(), 6);
}

TEST(S3ObjectStoreTest, RefusesObjectAboveTheSingleUploadLimit) {
    constexpr size_t kByteCount = 5'000'000'001;
    void* mapping = mmap(nullptr, kByteCount, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_NE(mapping, MAP_FAILED);
    const ScriptedServer server({});
    EXPECT_THAT(
        [&] { server.CreateClient()->PutObject("key", std::string_view(static_cast<char*>(mapping), kByteCount)); },
        ThrowsErrorCode(ErrorCode::kLimitExceeded));
    munmap(mapping, kByteCount);
}

TEST(S3ObjectStoreTest, RepeatsDeletionAfterErrorDocumentWithStatus200) {
    ScriptedServer server({MakeErrorResponse(200, "InternalError"), MakeResponse(200, "<DeleteResult/>")});
    server.CreateClient()->DeleteObjects({"key"});
    EXPECT_THAT(server.CollectRequests(), testing::ElementsAre(HasSubstr("content-md5: "), HasSubstr("content-md5: ")));
}

TEST(S3ObjectStoreTest, DeletesInBatchesAndRepeatsPartialFailures) {
    const std::string success = MakeResponse(200, "<DeleteResult></DeleteResult>");
    ScriptedServer server({MakeResponse(200, "<DeleteResult><Error><Code>InternalError</Code></Error></DeleteResult>"),
                           success, success});
    server.CreateClient()->DeleteObjects(std::vector<std::string>(101, "key"));
    EXPECT_EQ(server.CollectRequests().size(), 3);
}

TEST(S3ObjectStoreTest, ReturnsUndeletableKeyAfterDeletingLaterBatches) {
    const std::string refusal =
        MakeResponse(200, "<DeleteResult><Error><Key>locked</Key><Code>AccessDenied</Code></Error></DeleteResult>");
    ScriptedServer server({refusal, MakeResponse(200, "<DeleteResult/>"), refusal});
    std::vector<std::string> keys(101, "key");
    keys.front() = "locked";
    EXPECT_THAT(server.CreateClient()->DeleteObjects(keys), testing::ElementsAre("locked"));
    EXPECT_EQ(server.CollectRequests().size(), 3);
}

TEST(S3ObjectStoreTest, DistinguishesAbsentObjectFromFailure) {
    const ScriptedServer server({MakeResponse(503, ""), MakeResponse(200, ""), MakeResponse(404, "")});
    const auto client = server.CreateClient();
    EXPECT_TRUE(client->HasObject("key"));
    EXPECT_FALSE(client->HasObject("key"));
}

}  // namespace
}  // namespace splitplan
