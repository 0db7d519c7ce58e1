// The HTTP transport of the S3 client.
#pragma once

#include <aws/core/http/HttpClientFactory.h>

#include <chrono>
#include <memory>

namespace splitplan {

/// Its clients acknowledge TCP segments at once. Garage writes headers and body separately with Nagle's algorithm on,
/// so a delayed acknowledgement adds 40 ms to each small read. See journal/object-store-client.md.
std::shared_ptr<Aws::Http::HttpClientFactory> CreateHttpClientFactory();

/// Makes the calling thread's later requests fail after `timeout` without progress. Connecting can take 40% of it.
void SetProgressTimeout(std::chrono::milliseconds timeout);

}  // namespace splitplan
