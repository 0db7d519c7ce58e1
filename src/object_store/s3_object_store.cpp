// The ObjectStore implementation on the S3 API.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <aws/core/Aws.h>
#include <aws/core/auth/AWSCredentials.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/AbortMultipartUploadRequest.h>
#include <aws/s3/model/CopyObjectRequest.h>
#include <aws/s3/model/CreateBucketRequest.h>
#include <aws/s3/model/DeleteObjectsRequest.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadBucketRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListMultipartUploadsRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <sstream>

#include "base/backoff.hpp"
#include "base/error.hpp"
#include "base/failure_detector.hpp"
#include "base/parallel_loop.hpp"
#include "object_store/conditional_writer.hpp"
#include "object_store/http_client.hpp"
#include "object_store/object_store.hpp"
#include "object_store/object_upload.hpp"
#include "object_store/read_limiter.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
namespace model = Aws::S3::Model;
using Aws::Http::HttpResponseCode;
using Aws::S3::S3Client;
using Aws::S3::S3Errors;
using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

constexpr auto kRetryTimeout = 15s;
/// A slower BucketCheck can have spanned a pause of this process, so it is repeated.
constexpr auto kMaxCheckDuration = 5s;
/// Content counts as lost once that was the result of every read for this long, and of at least this many reads.
constexpr auto kLossConfirmationTime = 5s;
constexpr int kLossConfirmationCount = 12;
/// A stored object is read back in concurrent ranges.
constexpr size_t kVerificationRangeBytes = 8 << 20;
constexpr size_t kVerificationThreadCount = 4;
/// The limit of S3 for one part.
constexpr size_t kMaxObjectBytes = 5'000'000'000;
constexpr size_t kMinSpreadObjectBytes = 16 << 20;
constexpr milliseconds kMinProgressTimeout = 5s;
constexpr milliseconds kMaxProgressTimeout = 20s;
/// Smaller reads, such as those of manifests and of small commits, never wait for others.
constexpr uint64_t kMinLimitedReadBytes = 256 << 10;
/// S3 allows 1,000, but Garage syncs once per key and would exceed the request timeout.
constexpr size_t kMaxKeysPerDelete = 100;

/// HOST/PORT follows. Garage refuses the SDK's signature of a key with a colon.
constexpr const char* kEndpointPrefix = "endpoints/";
constexpr const char* kEndpointScheme = "https://";
/// Only a bundled store with this many hosts can receive more.
constexpr size_t kMinExtensibleEndpointCount = 3;

/// The SDK is never shut down: clients can outlive any scope that could own it.
void InitializeSdk() {
    static std::once_flag flag;
    std::call_once(flag, [] {
        // Credentials and region are explicit. The SDK's default-constructed configurations read only this variable.
        setenv("AWS_EC2_METADATA_DISABLED", "true", 1);  // NOLINT(concurrency-mt-unsafe)
        std::signal(SIGPIPE, SIG_IGN);                   // OpenSSL can write to a closed connection.
        Aws::SDKOptions options;
        options.httpOptions.httpClientFactory_create_fn = CreateHttpClientFactory;
        Aws::InitAPI(options);
    });
}

std::unique_ptr<S3Client> CreateClient(const proto::ObjectStoreConfig& config, const std::string& endpoint) {
    InitializeSdk();
    Aws::S3::S3ClientConfiguration options(Aws::Client::ClientConfigurationInitValues{.shouldDisableIMDS = true});
    options.endpointOverride = endpoint;
    options.region = config.region().empty() ? "us-east-1" : config.region();
    // libcurl's built-in default is a path in the build environment, which an installed package does not have.
    options.caFile = config.ca_file().empty() ? "/etc/ssl/certs/ca-certificates.crt" : config.ca_file();
    options.useVirtualAddressing = false;
    options.maxConnections = 256;
    options.tcpKeepAliveIntervalMs = 15'000;  // Some networks drop the state of a path that is idle for 30 s.
    options.disableExpectHeader = true;
    options.retryStrategy = std::make_shared<Aws::Client::DefaultRetryStrategy>(0);
    options.checksumConfig.requestChecksumCalculation = Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
    options.checksumConfig.responseChecksumValidation = Aws::Client::ResponseChecksumValidation::WHEN_REQUIRED;
    const Aws::Auth::AWSCredentials credentials(config.access_key_id(), config.secret_access_key());
    return std::make_unique<S3Client>(credentials, nullptr, options);
}

Failure ReadBody(model::GetObjectResult& result, std::string& content, bool has_content_length = false) {
    content = std::move(dynamic_cast<std::stringstream&>(result.GetBody())).str();
    // libcurl reports a response that ends within its headers as a success with no body. Such a response either lacks
    // Content-Length or has one that differs.
    if (std::ssize(content) != result.GetContentLength() || (content.empty() && !has_content_length)) {
        return std::format("the response ended after {} of {} bytes", content.size(), result.GetContentLength());
    }
    return std::nullopt;
}

/// Returns true if the server began a successful response and closed the connection before its end.
bool IsBodyTruncated(const model::GetObjectOutcome& outcome) {
    // The SDK exposes CURLE_PARTIAL_FILE only in the message.
    return !outcome.IsSuccess() && outcome.GetError().GetMessage().starts_with("curlCode: 18,");
}

std::optional<ObjectTimes> ParseObjectTimes(const Aws::Http::HttpResponse& response) {
    if (!response.HasHeader("last-modified") || !response.HasHeader("date")) {
        return std::nullopt;
    }
    const Aws::Utils::DateTime write_time(response.GetHeader("last-modified"), Aws::Utils::DateFormat::RFC822);
    const Aws::Utils::DateTime current_time(response.GetHeader("date"), Aws::Utils::DateFormat::RFC822);
    if (!write_time.WasParseSuccessful() || !current_time.WasParseSuccessful()) {
        return std::nullopt;
    }
    return ObjectTimes{.write_time = write_time.UnderlyingTimestamp(),
                       .current_time = current_time.UnderlyingTimestamp()};
}

std::string FormatRange(uint64_t offset, uint64_t byte_count) {
    return std::format("bytes={}-{}", offset, offset + byte_count - 1);
}

Failure GetListingFailure(const model::ListObjectsV2Outcome& page) {
    if (page.IsSuccess() && page.GetResult().GetName().empty()) {
        return "the response has no body";
    }
    // A request with an empty token would start the listing again.
    if (page.IsSuccess() && page.GetResult().GetIsTruncated() && page.GetResult().GetNextContinuationToken().empty()) {
        return "the listing is truncated but has no NextContinuationToken";
    }
    return GetFailure(page);
}

/// Returns true if the access key lacks the permission for the request, or the store does not implement it. Stores and
/// gateways report that with various client errors.
template <typename Outcome>
bool IsRefused(const Outcome& outcome) {
    const HttpResponseCode code = outcome.IsSuccess() ? HttpResponseCode::OK : outcome.GetError().GetResponseCode();
    return code == HttpResponseCode::NOT_IMPLEMENTED ||
           (code >= HttpResponseCode::BAD_REQUEST && code < HttpResponseCode::INTERNAL_SERVER_ERROR &&
            code != HttpResponseCode::REQUEST_TIMEOUT && code != HttpResponseCode::TOO_MANY_REQUESTS);
}

/// Repeats `read` while it throws CORRUPT_OBJECT, which broken connections can cause by chance, until the loss is
/// confirmed.
std::string ReadUnlessLost(const std::function<std::string()>& read) {
    std::optional<Clock::time_point> deadline;
    Backoff backoff(10ms, 500ms);
    for (int read_count = 1;; ++read_count) {
        try {
            return read();
        } catch (const Error& error) {
            deadline = deadline.value_or(Clock::now() + kLossConfirmationTime);
            if (error.GetCode() != ErrorCode::kCorruptObject ||
                (read_count >= kLossConfirmationCount && Clock::now() > *deadline)) {
                throw;
            }
        }
        backoff.WaitBeforeRetry();
    }
}

/// Returns a failure unless the result of `check` is recent. A check that is slow twice in a row indicates a slow store
/// rather than a pause, so the repetition has the limit of a request.
Failure RunBucketCheck(const BucketCheck& check) {
    for (const milliseconds max_duration : {milliseconds(kMaxCheckDuration), kMaxProgressTimeout}) {
        const auto start_time = Clock::now();
        check();
        if (Clock::now() - start_time <= max_duration) {
            return std::nullopt;
        }
    }
    return std::format("the check of the bucket took over {}", kMaxProgressTimeout);
}

/// Garage refuses the whitespace that the SDK puts between XML elements.
class UnindentedDeleteRequest final : public model::DeleteObjectsRequest {
public:
    Aws::String SerializePayload() const override {
        Aws::String payload;
        for (const std::string_view line : absl::StrSplit(DeleteObjectsRequest::SerializePayload(), '\n')) {
            payload += absl::StripAsciiWhitespace(line);
        }
        return payload;
    }
};

class S3ObjectStore final : public ObjectStore, public ConditionalWriter {
public:
    explicit S3ObjectStore(const proto::ObjectStoreConfig& config)
        : config_(config), endpoints_(config.endpoints_size(), std::bind_front(&S3ObjectStore::ProbeEndpoint, this)) {
        if (config.endpoints().empty() || config.bucket().empty()) {
            throw Error(ErrorCode::kInvalidArgument, "object_store.endpoints and object_store.bucket must be set");
        }
        for (const auto& endpoint : config.endpoints()) {
            clients_.push_back(CreateClient(config, endpoint));
        }
    }

    void CreateBucket() {
        const auto request = model::CreateBucketRequest().WithBucket(config_.bucket());
        CallWithRetries("CreateBucket", config_.bucket(), [&](const S3Client& client) -> Failure {
            const auto outcome = client.CreateBucket(request);
            if (!outcome.IsSuccess() && outcome.GetError().GetErrorType() == S3Errors::BUCKET_ALREADY_OWNED_BY_YOU) {
                return std::nullopt;
            }
            return GetFailure(outcome);
        });
    }

    void PutObject(const std::string& key, std::string_view content) override {
        PutObjectAfterCheck(key, content, nullptr);
    }

    void PutObjectAfterCheck(const std::string& key, std::string_view content, const BucketCheck& check) override {
        if (content.size() > kMaxObjectBytes) {
            throw Error(ErrorCode::kLimitExceeded,
                        "object_key={} has {} bytes, but one upload holds at most {}; store smaller values", key,
                        content.size(), kMaxObjectBytes);
        }
        const auto put_object = [&](const S3Client& client) {
            const Failure failure = UploadObject(client, config_.bucket(), key, content);
            return failure ? failure : VerifyContent(client, key, content);
        };
        // An endpoint hashes and replicates what it receives, so a single one would limit the rate of a bulk load.
        const bool should_spread = !check && content.size() >= kMinSpreadObjectBytes && clients_.size() > 1;
        if (!should_spread || RunAttempt(put_object, std::hash<std::string>()(key) % clients_.size())) {
            CallWithRetries("PutObject", key, put_object, std::nullopt, check);
        }
    }

    bool TryCopyObject(const std::string& source_key, const std::string& key, std::string_view content) override {
        auto request = model::CopyObjectRequest().WithBucket(config_.bucket()).WithKey(key);
        request.SetCopySource(config_.bucket() + "/" + source_key);
        bool is_copied = false;
        CallWithRetries("CopyObject", key, [&](const S3Client& client) -> Failure {
            const auto outcome = client.CopyObject(request);
            if (!outcome.IsSuccess()) {
                return IsRefused(outcome) ? std::nullopt : GetFailure(outcome);
            }
            const auto head_request = model::HeadObjectRequest().WithBucket(config_.bucket()).WithKey(key);
            is_copied =
                content.empty() ? client.HeadObject(head_request).IsSuccess() : !VerifyContent(client, key, content);
            return std::nullopt;
        });
        return is_copied;
    }

    void TryDeleteObject(const std::string& key) override {
        const auto request = CreateDeleteRequest({&key, 1});
        RunAttempt([&](const S3Client& client) { return GetFailure(client.DeleteObjects(request)); },
                   endpoints_.GetCurrentIndex());
    }

    std::string GetObject(const std::string& key) override {
        return ReadUnlessLost([&] { return ReadObject(CreateReadRequest(key, 0)); });
    }

    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        if (byte_count == 0) {
            return {};
        }
        const auto request = CreateReadRequest(key, byte_count).WithRange(FormatRange(offset, byte_count));
        return ReadUnlessLost([&] {
            return byte_count < kMinLimitedReadBytes ? ReadObject(request) : ReadWithinLimit(request, byte_count);
        });
    }

    bool HasObject(const std::string& key) override {
        return SendHeadRequest(model::HeadObjectRequest().WithBucket(config_.bucket()).WithKey(key));
    }

    std::optional<ObjectTimes> FindObjectTimes(const std::string& key) override {
        std::optional<ObjectTimes> times;
        auto request = model::HeadObjectRequest().WithBucket(config_.bucket()).WithKey(key);
        request.SetHeadersReceivedEventHandler(
            [&](const Aws::Http::HttpRequest* /*request*/, Aws::Http::HttpResponse* response) {
                times = ParseObjectTimes(*response);
            });
        return SendHeadRequest(request) ? times : std::nullopt;
    }

    std::vector<std::string> ListObjects(const std::string& prefix, const std::string& start_after) override {
        return ListKeys(prefix, start_after, std::nullopt);
    }

    std::vector<std::string> ListObjectsAtAllEndpoints(const std::string& prefix,
                                                       const std::string& start_after) override {
        std::set<std::string> keys = ListKeysAtConfiguredEndpoints(prefix, start_after);
        if (const auto added_endpoints = OpenAddedEndpoints()) {
            keys.merge(added_endpoints->ListKeysAtConfiguredEndpoints(prefix, start_after));
        }
        return {keys.begin(), keys.end()};
    }

    std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys) override {
        return DeleteObjectsAfterCheck(keys, nullptr);
    }

    std::vector<std::string> DeleteObjectsAfterCheck(const std::vector<std::string>& keys,
                                                     const BucketCheck& check) override {
        return DeleteInBatches(DeleteInBatches(keys, check), check);  // The failure of a single key can be transient.
    }

    std::vector<IncompleteUpload> ListIncompleteUploads(const std::string& prefix) override {
        auto request = model::ListMultipartUploadsRequest().WithBucket(config_.bucket()).WithPrefix(prefix);
        std::vector<IncompleteUpload> uploads;
        model::ListMultipartUploadsOutcome page;
        do {
            CallWithRetries("ListMultipartUploads", prefix, [&](const S3Client& client) {
                page = client.ListMultipartUploads(request);
                return IsRefused(page) ? std::nullopt : GetFailure(page);
            });
            for (const auto& upload : page.GetResult().GetUploads()) {
                uploads.emplace_back(upload.GetKey(), upload.GetUploadId());
            }
            request.SetKeyMarker(page.GetResult().GetNextKeyMarker());
            if (!page.GetResult().GetNextUploadIdMarker().empty()) {
                request.SetUploadIdMarker(page.GetResult().GetNextUploadIdMarker());
            }
        } while (page.GetResult().GetIsTruncated() && !request.GetKeyMarker().empty());
        return uploads;
    }

    bool AbortUpload(const IncompleteUpload& upload) override {
        auto request = model::AbortMultipartUploadRequest().WithBucket(config_.bucket());
        request.WithKey(upload.key).WithUploadId(upload.upload_id);
        bool is_refused = false;
        CallWithRetries("AbortMultipartUpload", upload.key, [&](const S3Client& client) {
            const auto outcome = client.AbortMultipartUpload(request);
            const bool is_absent =
                !outcome.IsSuccess() && outcome.GetError().GetResponseCode() == HttpResponseCode::NOT_FOUND;
            is_refused = !is_absent && IsRefused(outcome);
            return is_refused || is_absent ? std::nullopt : GetFailure(outcome);
        });
        return !is_refused;
    }

private:
    /// Returns false if the object does not exist.
    bool SendHeadRequest(const model::HeadObjectRequest& request) {
        bool has_object = false;
        CallWithRetries("HeadObject", request.GetKey(), [&](const S3Client& client) {
            const auto outcome = client.HeadObject(request);
            has_object = outcome.IsSuccess();
            const bool is_absent = !has_object && outcome.GetError().GetResponseCode() == HttpResponseCode::NOT_FOUND;
            return is_absent ? std::nullopt : GetFailure(outcome);
        });
        return has_object;
    }

    std::set<std::string> ListKeysAtConfiguredEndpoints(const std::string& prefix, const std::string& start_after) {
        std::set<std::string> keys;
        for (size_t index = 0; index < clients_.size(); ++index) {
            std::ranges::move(ListKeys(prefix, start_after, index), std::inserter(keys, keys.end()));
        }
        return keys;
    }

    /// Returns a client of the registered endpoints that the configuration lacks, or null if there are none.
    std::unique_ptr<S3ObjectStore> OpenAddedEndpoints() {
        if (clients_.size() < kMinExtensibleEndpointCount) {
            return nullptr;
        }
        proto::ObjectStoreConfig config = config_;
        config.clear_endpoints();
        bool uses_registered_endpoint = false;
        for (const std::string& key : ListKeysAtConfiguredEndpoints(kEndpointPrefix, "")) {
            const std::string url =
                kEndpointScheme + absl::StrReplaceAll(absl::StripPrefix(key, kEndpointPrefix), {{"/", ":"}});
            if (std::ranges::count(config_.endpoints(), url) > 0) {
                uses_registered_endpoint = true;
            } else {
                config.add_endpoints(url);
            }
        }
        return uses_registered_endpoint && !config.endpoints().empty() ? std::make_unique<S3ObjectStore>(config)
                                                                       : nullptr;
    }

    /// Returns the refused keys.
    std::vector<std::string> DeleteInBatches(const std::vector<std::string>& keys, const BucketCheck& check) {
        std::vector<std::string> refused_keys;
        for (size_t index = 0; index < keys.size(); index += kMaxKeysPerDelete) {
            DeleteBatch(std::span(keys).subspan(index, std::min(kMaxKeysPerDelete, keys.size() - index)), check,
                        refused_keys);
        }
        return refused_keys;
    }

    std::vector<std::string> ListKeys(const std::string& prefix, const std::string& start_after,
                                      std::optional<size_t> endpoint_index) {
        auto request = model::ListObjectsV2Request().WithBucket(config_.bucket()).WithPrefix(prefix);
        if (!start_after.empty()) {
            request.SetStartAfter(start_after);
        }
        std::vector<std::string> keys;
        model::ListObjectsV2Outcome page;
        do {
            CallWithRetries(
                "ListObjects", prefix,
                [&](const S3Client& client) {
                    page = client.ListObjectsV2(request);
                    return GetListingFailure(page);
                },
                endpoint_index);
            for (const auto& object : page.GetResult().GetContents()) {
                keys.push_back(object.GetKey());
            }
            request.SetContinuationToken(page.GetResult().GetNextContinuationToken());
        } while (page.GetResult().GetIsTruncated());
        return keys;
    }

    [[nodiscard]] model::GetObjectRequest CreateReadRequest(const std::string& key,
                                                            uint64_t expected_byte_count) const {
        auto request = model::GetObjectRequest().WithBucket(config_.bucket()).WithKey(key);
        request.SetResponseStreamFactory([expected_byte_count] {
            std::string buffer;
            buffer.reserve(expected_byte_count);
            return Aws::New<std::stringstream>("GetObject", std::move(buffer));
        });
        return request;
    }

    /// A store can acknowledge content that it truncated, or that it deduplicated against a damaged block. The read
    /// makes Garage discard such a block, so the next attempt stores it again. See journal/object-store-durability.md.
    [[nodiscard]] Failure VerifyContent(const S3Client& client, const std::string& key,
                                        std::string_view content) const {
        const auto verify_range = [&, limits = GetRequestLimits()](size_t index) {
            GetRequestLimits() = limits;
            const size_t offset = index * kVerificationRangeBytes;
            const std::string_view expected = content.substr(offset, kVerificationRangeBytes);
            auto outcome = client.GetObject(
                CreateReadRequest(key, expected.size()).WithRange(FormatRange(offset, expected.size())));
            std::string actual;
            const Failure failure = outcome.IsSuccess() ? ReadBody(outcome.GetResult(), actual) : GetFailure(outcome);
            if (failure || actual != expected) {
                throw Error(ErrorCode::kUnavailable,
                            "the acknowledged object could not be read back, as on a full disk: {}",
                            failure.value_or("its content differs"));
            }
        };
        try {
            RunParallelLoop((content.size() + kVerificationRangeBytes - 1) / kVerificationRangeBytes,
                            kVerificationThreadCount, verify_range);
        } catch (const Error& error) {
            return std::string(error.GetMessage());
        }
        return std::nullopt;
    }

    /// Garage sends the headers of a response before it looks for the blocks. A truncated body therefore means lost
    /// content if it occurs at every host while their other responses are complete.
    bool IsContentMissing(const model::GetObjectRequest& request) {
        if (!IsTruncatedAtConfiguredEndpoints(request)) {
            return false;
        }
        if (const auto added_endpoints = OpenAddedEndpoints()) {
            return added_endpoints->IsTruncatedAtConfiguredEndpoints(request);
        }
        // A registered host without an endpoint can be down and hold the block.
        return ListObjects(kEndpointPrefix, "").size() <= clients_.size();
    }

    [[nodiscard]] bool IsTruncatedAtConfiguredEndpoints(const model::GetObjectRequest& request) const {
        const auto listing = model::ListObjectsV2Request().WithBucket(config_.bucket()).WithPrefix(request.GetKey());
        return std::ranges::all_of(clients_, [&](const auto& client) {
            return IsBodyTruncated(client->GetObject(request)) && !GetListingFailure(client->ListObjectsV2(listing));
        });
    }

    /// A read counts as running during its retries, so retries do not add to the load.
    std::string ReadWithinLimit(const model::GetObjectRequest& request, uint64_t byte_count) {
        read_limiter_.EnqueueRead(byte_count, Clock::now()).get();
        const auto start_time = Clock::now();
        const absl::Cleanup finish_read = [&] { read_limiter_.FinishRead(byte_count, start_time, Clock::now()); };
        try {
            return ReadObject(request);
        } catch (const Error& error) {
            if (error.GetCode() == ErrorCode::kUnavailable &&
                Clock::now() - last_success_time_.load() > kRetryTimeout) {
                read_limiter_.FailQueuedReads(std::make_exception_ptr(error));
            }
            throw;
        }
    }

    /// A replica with an old disk can deny that an object exists; see journal/stale-object-replicas.md.
    std::string ReadObject(const model::GetObjectRequest& request) {
        auto content = TryReadObject(request, std::nullopt);
        for (size_t index = 0; !content && clients_.size() > 1 && index < clients_.size(); ++index) {
            content = TryReadObject(request, index);
        }
        const auto added_endpoints = content ? nullptr : OpenAddedEndpoints();
        for (size_t index = 0; !content && added_endpoints && index < added_endpoints->clients_.size(); ++index) {
            content = added_endpoints->TryReadObject(request, index);
        }
        if (!content) {
            throw Error(ErrorCode::kObjectNotFound, "object_key={} does not exist in bucket={}", request.GetKey(),
                        config_.bucket());
        }
        return std::move(*content);
    }

    std::optional<std::string> TryReadObject(const model::GetObjectRequest& request,
                                             std::optional<size_t> endpoint_index) {
        std::optional<std::string> content;
        CallWithRetries(
            "GetObject", request.GetKey(),
            [&](const S3Client& client) -> Failure {
                bool has_content_length = false;
                auto observed_request = request;
                observed_request.SetHeadersReceivedEventHandler(
                    [&](const Aws::Http::HttpRequest* /*request*/, Aws::Http::HttpResponse* response) {
                        has_content_length = response->HasHeader("content-length");
                    });
                auto outcome = client.GetObject(observed_request);
                content.emplace();
                if (outcome.IsSuccess()) {
                    return ReadBody(outcome.GetResult(), *content, has_content_length);
                }
                if (outcome.GetError().GetErrorType() == S3Errors::NO_SUCH_KEY) {
                    content.reset();
                    return std::nullopt;
                }
                if (outcome.GetError().GetResponseCode() == HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE) {
                    return std::nullopt;
                }
                if (IsBodyTruncated(outcome) && IsContentMissing(request)) {
                    throw Error(ErrorCode::kCorruptObject,
                                "every endpoint of the object store answers, but none has the content of "
                                "object_key={}; restore it from a backup",
                                request.GetKey());
                }
                return GetFailure(outcome);
            },
            endpoint_index);
        return content;
    }

    [[nodiscard]] UnindentedDeleteRequest CreateDeleteRequest(std::span<const std::string> keys) const {
        auto objects = model::Delete().WithQuiet(true);
        for (const auto& key : keys) {
            objects.AddObjects(model::ObjectIdentifier().WithKey(key));
        }
        UnindentedDeleteRequest request;
        request.WithBucket(config_.bucket()).WithDelete(objects);
        // The API requires this header, but the SDK sends only x-amz-checksum-crc64nvme.
        using Aws::Utils::HashingUtils;
        request.SetAdditionalCustomHeaderValue(
            "content-md5", HashingUtils::Base64Encode(HashingUtils::CalculateMD5(request.SerializePayload())));
        return request;
    }

    void DeleteBatch(std::span<const std::string> keys, const BucketCheck& check,
                     std::vector<std::string>& refused_keys) {
        const auto request = CreateDeleteRequest(keys);
        const auto delete_objects = [&](const S3Client& client) -> Failure {
            const auto outcome = client.DeleteObjects(request);
            if (!outcome.IsSuccess()) {
                return GetFailure(outcome);
            }
            // A successful response can still report failures for individual keys.
            for (const auto& error : outcome.GetResult().GetErrors()) {
                if (error.GetCode() == "NoSuchKey") {
                    continue;
                }
                if (refused_keys.empty()) {
                    spdlog::warn("the object store refused to delete object_key={}: {}", error.GetKey(),
                                 error.GetCode());
                }
                refused_keys.push_back(error.GetKey());
            }
            return std::nullopt;
        };
        CallWithRetries("DeleteObjects", keys.front(), delete_objects, std::nullopt, check);
    }

    /// Garage answers this from its own copy of the bucket table.
    [[nodiscard]] bool ProbeEndpoint(size_t index, const std::stop_token& stop_token) const {
        if (clients_.size() == 1) {
            return true;  // No other endpoint could answer, and S3 charges for each request.
        }
        GetRequestLimits() = {.progress_timeout = kMinProgressTimeout, .stop_token = stop_token};
        return clients_[index]->HeadBucket(model::HeadBucketRequest().WithBucket(config_.bucket())).IsSuccess();
    }

    /// The timeout follows recent latencies. A slow store still does the work of a request that its client abandons, so
    /// a fixed timeout would turn an overload into a collapse.
    Failure RunAttempt(const std::function<Failure(const S3Client&)>& attempt, size_t endpoint_index) {
        const milliseconds timeout = progress_timeout_;
        const auto call = endpoints_.MonitorCall(endpoint_index);
        GetRequestLimits() = {.progress_timeout = timeout, .stop_token = call.GetStopToken()};
        const auto start_time = Clock::now();
        Failure failure = attempt(*clients_[endpoint_index]);
        const auto latency = std::chrono::duration_cast<milliseconds>(Clock::now() - start_time);
        progress_timeout_ = std::clamp(std::max(std::min(4 * latency, 2 * timeout), progress_timeout_.load() * 7 / 8),
                                       kMinProgressTimeout, kMaxProgressTimeout);
        if (!failure) {
            last_success_time_ = Clock::now();
        }
        return failure;
    }

    /// Invokes `attempt` on successive endpoints until it succeeds. Later calls start at the endpoint that succeeded.
    /// With `endpoint_index`, it uses only that endpoint. `check` precedes each attempt.
    void CallWithRetries(std::string_view operation, std::string_view key,
                         const std::function<Failure(const S3Client&)>& attempt,
                         std::optional<size_t> endpoint_index = std::nullopt, const BucketCheck& check = nullptr) {
        std::optional<Clock::time_point> deadline;  // Counted from the first failure.
        Backoff backoff(10ms, 1s);
        while (true) {
            const Failure check_failure = check ? RunBucketCheck(check) : std::nullopt;
            const size_t index = endpoint_index.value_or(endpoints_.GetCurrentIndex());
            const Failure failure = check_failure ? check_failure : RunAttempt(attempt, index);
            if (!failure) {
                return;
            }
            endpoints_.RecordFailure(index);
            const auto now = Clock::now();
            deadline = deadline.value_or(now + kRetryTimeout);
            if (now > *deadline) {
                throw Error(ErrorCode::kUnavailable, "{} of {} failed at endpoint={}: {}; check the object store",
                            operation, key, config_.endpoints(static_cast<int>(index)), *failure);
            }
            backoff.WaitBeforeRetry();
        }
    }

    proto::ObjectStoreConfig config_;
    std::vector<std::unique_ptr<S3Client>> clients_;
    std::atomic<milliseconds> progress_timeout_ = kMinProgressTimeout;
    std::atomic<Clock::time_point> last_success_time_;
    ReadLimiter read_limiter_;
    ReplicaSet endpoints_;
};

}  // namespace

std::unique_ptr<ObjectStore> CreateS3ObjectStore(const proto::ObjectStoreConfig& config) {
    return std::make_unique<S3ObjectStore>(config);
}

void CreateS3Bucket(const proto::ObjectStoreConfig& config) { S3ObjectStore(config).CreateBucket(); }

void RegisterS3Endpoints(const proto::ObjectStoreConfig& config, const std::vector<std::string>& urls) {
    S3ObjectStore store(config);
    const std::vector<std::string> keys = store.ListObjects(kEndpointPrefix, "");
    for (const std::string& url : urls) {
        const std::string key =
            kEndpointPrefix + absl::StrReplaceAll(absl::StripPrefix(url, kEndpointScheme), {{":", "/"}});
        if (!std::ranges::binary_search(keys, key)) {
            store.PutObject(key, "");
        }
    }
}

}  // namespace splitplan
