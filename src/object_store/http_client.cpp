#include "object_store/http_client.hpp"

#include <absl/cleanup/cleanup.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <functional>
#include <optional>

#include "base/error.hpp"

namespace splitplan {
namespace {

namespace http = Aws::Http;

/// Shuts a socket down at a stop request, which libcurl's callbacks would notice only once a second. The duplicate
/// descriptor stays valid if libcurl closes its own.
class SocketInterrupter {
public:
    explicit SocketInterrupter(curl_socket_t socket) : descriptor_(fcntl(socket, F_DUPFD_CLOEXEC, 0)) {
        on_stop_.emplace(GetRequestLimits().stop_token, [this] { shutdown(descriptor_, SHUT_RDWR); });
    }
    SocketInterrupter(const SocketInterrupter&) = delete;
    SocketInterrupter& operator=(const SocketInterrupter&) = delete;
    ~SocketInterrupter() {
        on_stop_.reset();
        close(descriptor_);
    }

private:
    int descriptor_;
    std::optional<std::stop_callback<std::function<void()>>> on_stop_;
};

thread_local std::optional<SocketInterrupter> socket_interrupter;

int ObserveNewSocket(void* /*context*/, curl_socket_t socket, curlsocktype /*purpose*/) {
    socket_interrupter.emplace(socket);
    return GetRequestLimits().stop_token.stop_requested() ? CURL_SOCKOPT_ERROR : CURL_SOCKOPT_OK;
}

/// A libcurl progress callback. The kernel clears TCP_QUICKACK, so it must be set again during each transfer.
int ObserveProgress(void* handle, curl_off_t /*download_size*/, curl_off_t /*downloaded_bytes*/,
                    curl_off_t /*upload_size*/, curl_off_t /*uploaded_bytes*/) {
    curl_socket_t socket = CURL_SOCKET_BAD;
    curl_easy_getinfo(handle, CURLINFO_ACTIVESOCKET, &socket);
    if (socket != CURL_SOCKET_BAD) {
        const int is_enabled = 1;
        setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
        if (!socket_interrupter) {
            socket_interrupter.emplace(socket);
        }
    }
    return GetRequestLimits().stop_token.stop_requested() ? 1 : 0;
}

size_t AppendToString(char* data, size_t item_bytes, size_t item_count, void* output) {
    static_cast<std::string*>(output)->append(data, item_bytes * item_count);
    return item_bytes * item_count;
}

class QuickAckClient final : public http::CurlHttpClient {
public:
    using CurlHttpClient::CurlHttpClient;

    std::shared_ptr<http::HttpResponse> MakeRequest(
        const std::shared_ptr<http::HttpRequest>& request, Aws::Utils::RateLimits::RateLimiterInterface* read_limiter,
        Aws::Utils::RateLimits::RateLimiterInterface* write_limiter) const override {
        const absl::Cleanup release_socket = [] { socket_interrupter.reset(); };
        return CurlHttpClient::MakeRequest(request, read_limiter, write_limiter);
    }

protected:
    void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
        const auto progress_timeout = GetRequestLimits().progress_timeout;
        curl_easy_setopt(handle, CURLOPT_SOCKOPTFUNCTION, ObserveNewSocket);
        curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, ObserveProgress);
        curl_easy_setopt(handle, CURLOPT_XFERINFODATA, handle);
        curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
        curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, progress_timeout / std::chrono::seconds(1));
        curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, progress_timeout.count() * 2 / 5);
    }
};

class QuickAckClientFactory final : public http::HttpClientFactory {
public:
    std::shared_ptr<http::HttpClient> CreateHttpClient(const Aws::Client::ClientConfiguration& config) const override {
        return std::make_shared<QuickAckClient>(config);
    }

    std::shared_ptr<http::HttpRequest> CreateHttpRequest(const Aws::String& uri, http::HttpMethod method,
                                                         const Aws::IOStreamFactory& stream_factory) const override {
        return CreateHttpRequest(http::URI(uri), method, stream_factory);
    }

    std::shared_ptr<http::HttpRequest> CreateHttpRequest(const http::URI& uri, http::HttpMethod method,
                                                         const Aws::IOStreamFactory& stream_factory) const override {
        auto request = std::make_shared<http::Standard::StandardHttpRequest>(uri, method);
        request->SetResponseStreamFactory(stream_factory);
        return request;
    }

    void InitStaticState() override { http::CurlHttpClient::InitGlobalState(); }
};

}  // namespace

std::shared_ptr<http::HttpClientFactory> CreateHttpClientFactory() { return std::make_shared<QuickAckClientFactory>(); }

RequestLimits& GetRequestLimits() {
    thread_local RequestLimits limits;
    return limits;
}

std::string FetchUrl(const std::string& url, std::chrono::milliseconds timeout) {
    const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
    std::string body;
    curl_easy_setopt(handle.get(), CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_NOPROXY, "*");
    curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_FAILONERROR, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT_MS, timeout.count());
    curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, AppendToString);
    curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &body);
    if (const CURLcode code = curl_easy_perform(handle.get()); code != CURLE_OK) {
        throw Error(ErrorCode::kUnavailable, "GET {} failed: {}", url, curl_easy_strerror(code));
    }
    return body;
}

bool CanConnect(const std::string& address, std::chrono::milliseconds timeout) {
    const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(curl_url(), curl_url_cleanup);
    char* port = nullptr;
    const absl::Cleanup free_port = [&] { curl_free(port); };
    // The scheme determines the default port, and is then replaced by one without a TLS handshake.
    if (curl_url_set(url.get(), CURLUPART_URL, address.c_str(), CURLU_DEFAULT_SCHEME) != CURLUE_OK ||
        curl_url_get(url.get(), CURLUPART_PORT, &port, CURLU_DEFAULT_PORT) != CURLUE_OK ||
        curl_url_set(url.get(), CURLUPART_PORT, port, 0) != CURLUE_OK ||
        curl_url_set(url.get(), CURLUPART_SCHEME, "http", 0) != CURLUE_OK) {
        return false;
    }
    const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
    curl_easy_setopt(handle.get(), CURLOPT_CURLU, url.get());
    curl_easy_setopt(handle.get(), CURLOPT_NOPROXY, "*");
    curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_CONNECT_ONLY, 1L);
    curl_easy_setopt(handle.get(), CURLOPT_CONNECTTIMEOUT_MS, timeout.count());
    return curl_easy_perform(handle.get()) == CURLE_OK;
}

}  // namespace splitplan
