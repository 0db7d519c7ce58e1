// The HTTP transport of the S3 client.
#pragma once

#include <aws/core/http/HttpClientFactory.h>

#include <chrono>
#include <memory>
#include <stop_token>
#include <string>

namespace splitplan {

/// Its clients acknowledge TCP segments at once. Garage writes headers and body separately with Nagle's algorithm on,
/// so a delayed acknowledgement adds 40 ms to each small read. See journal/object-store-client.md.
std::shared_ptr<Aws::Http::HttpClientFactory> CreateHttpClientFactory();

struct RequestLimits {
    /// A request fails after this time without progress. Connecting can take 40% of it.
    std::chrono::milliseconds progress_timeout{};
    std::stop_token stop_token;  ///< A stop request fails the request at once.
};

/// Returns the limits of the calling thread's later requests.
RequestLimits& GetRequestLimits();

/// Returns the body of one GET request, which uses no proxy. Throws UNAVAILABLE unless it succeeds within `timeout`.
std::string FetchUrl(const std::string& url, std::chrono::milliseconds timeout);

/// Returns true if `address`, a URL or host:port, accepts a TCP connection within `timeout`. Sends nothing, and uses no
/// proxy.
bool CanConnect(const std::string& address, std::chrono::milliseconds timeout);

}  // namespace splitplan
