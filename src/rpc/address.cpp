#include "rpc/address.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>

#include "base/error.hpp"

namespace splitplan {

Address ParseAddress(const std::string& address) {
    const size_t colon_index = address.rfind(':');
    uint16_t port = 0;
    if (colon_index == std::string::npos || colon_index == 0 || address.find_first_of("/ ") != std::string::npos ||
        !absl::SimpleAtoi(address.substr(colon_index + 1), &port)) {
        throw Error(ErrorCode::kInvalidArgument, "address \"{}\" is not of the form host:port", address);
    }
    const std::string_view host = std::string_view(address).substr(0, colon_index);
    return {.host = std::string(absl::StripSuffix(absl::StripPrefix(host, "["), "]")), .port = port};
}

bool IsIpAddress(const std::string& host) {
    in6_addr buffer{};
    return inet_pton(AF_INET, host.c_str(), &buffer) == 1 || inet_pton(AF_INET6, host.c_str(), &buffer) == 1;
}

std::string GetListenAddress(const std::string& address) {
    const auto [host, port] = ParseAddress(address);
    if (IsIpAddress(host)) {
        return address;
    }
    return std::format("{}:{}", IsLoopbackHost(host) ? "127.0.0.1" : "0.0.0.0", port);
}

bool IsLoopbackHost(const std::string& host) {
    in_addr ipv4_address{};
    if (inet_pton(AF_INET, host.c_str(), &ipv4_address) == 1) {
        return ntohl(ipv4_address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
    }
    return host == "localhost" || host == "::1";
}

void RequireLoopbackAddress(const std::string& address) {
    if (!IsLoopbackHost(ParseAddress(address).host)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "address {} is not on loopback, so it requires TLS; set security.ca_file, "
                    "security.certificate_file and security.private_key_file",
                    address);
    }
}

void RequireSecureUrl(const std::string& url) {
    std::string_view address = absl::StripSuffix(url, "/");
    if (!url.starts_with("https://") &&
        !(absl::ConsumePrefix(&address, "http://") && IsLoopbackHost(ParseAddress(std::string(address)).host))) {
        throw Error(ErrorCode::kInvalidArgument, "URL \"{}\" is not on loopback, so it requires TLS; use https://",
                    url);
    }
}

}  // namespace splitplan
