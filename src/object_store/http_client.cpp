#include "object_store/http_client.hpp"

#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

namespace splitplan {
namespace {

namespace http = Aws::Http;

thread_local std::chrono::milliseconds progress_timeout;

/// A libcurl progress callback. The kernel clears TCP_QUICKACK, so it must be set again during each transfer.
int EnableQuickAck(void* handle, curl_off_t /*download_size*/, curl_off_t /*downloaded_bytes*/,
                   curl_off_t /*upload_size*/, curl_off_t /*uploaded_bytes*/) {
    curl_socket_t socket = CURL_SOCKET_BAD;
    curl_easy_getinfo(handle, CURLINFO_ACTIVESOCKET, &socket);
    if (socket != CURL_SOCKET_BAD) {
        const int is_enabled = 1;
        setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
    }
    return 0;
}

class QuickAckClient final : public http::CurlHttpClient {
public:
    using CurlHttpClient::CurlHttpClient;

protected:
    void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
        curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, EnableQuickAck);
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

void SetProgressTimeout(std::chrono::milliseconds timeout) { progress_timeout = timeout; }

}  // namespace splitplan
