#include "rpc/status.hpp"

#include "base/error.hpp"

namespace splitplan {
namespace {

/// The message travels percent-encoded in a trailer, and gRPC refuses metadata above 8 KiB.
constexpr size_t kMaxStatusMessageBytes = 2500;

std::string TruncateMessage(std::string_view message) {
    if (message.size() <= kMaxStatusMessageBytes) {
        return std::string(message);
    }
    size_t byte_count = kMaxStatusMessageBytes;
    while ((message[byte_count] & 0xC0) == 0x80) {  // A UTF-8 continuation byte.
        --byte_count;
    }
    return std::format("{}...", message.substr(0, byte_count));
}

grpc::Status CreateStatus(const Error& error) {
    // Transport failures never have this code.
    return {grpc::StatusCode::ABORTED, TruncateMessage(error.what())};
}

ErrorCode ClassifyTransportFailure(const grpc::Status& status) {
    switch (status.error_code()) {
        case grpc::StatusCode::UNIMPLEMENTED:
            return ErrorCode::kVersionMismatch;
        case grpc::StatusCode::RESOURCE_EXHAUSTED:
            return status.error_message().find("larger than max") == std::string::npos ? ErrorCode::kUnavailable
                                                                                       : ErrorCode::kLimitExceeded;
        default:
            // Includes CANCELLED, with which a stopping server ends its remaining calls.
            return ErrorCode::kUnavailable;
    }
}

}  // namespace

grpc::Status HandleCall(const std::function<void()>& handler) {
    try {
        handler();
        return grpc::Status::OK;
    } catch (const Error& error) {
        return CreateStatus(error);
    } catch (const std::bad_alloc&) {
        return CreateStatus(Error(ErrorCode::kOverloaded, "the node is out of memory; retry later"));
    } catch (const std::exception& error) {
        return CreateStatus(Error(ErrorCode::kInternal, "{}", error.what()));
    }
}

void CheckStatus(const grpc::Status& status, std::string_view peer) {
    if (status.ok()) {
        return;
    }
    if (const auto error = Error::Parse(status.error_message())) {
        throw Error(*error);
    }
    throw Error(ClassifyTransportFailure(status), "call to {} failed: {}", peer, status.error_message());
}

}  // namespace splitplan
