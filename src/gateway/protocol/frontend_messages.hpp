// Parses what a client sends in version 3.0 of PostgreSQL's protocol. Malformed input throws a protocol violation.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace splitplan {

struct StartupMessage {
    uint16_t minor_version = 0;
    std::vector<std::pair<std::string, std::string>> parameters;
};
struct TlsRequest {};
struct GssRequest {};
struct CancelRequest {
    uint64_t key = 0;  ///< The process id and the secret key.
};
using InitialMessage = std::variant<StartupMessage, TlsRequest, GssRequest, CancelRequest>;

/// Says of each value whether it is binary. No element stands for text, and a single one applies to all values.
struct ValueFormats {
    [[nodiscard]] bool IsBinary(size_t index) const { return !codes.empty() && codes[codes.size() == 1 ? 0 : index]; }
    /// Throws unless `IsBinary` is defined for `value_count` values.
    void CheckCount(size_t value_count) const;

    std::vector<bool> codes;
};

struct PasswordMessage {
    std::string password;
};
struct QueryMessage {
    std::string sql;
};
struct ParseMessage {
    std::string statement_name;
    std::string sql;
    std::vector<uint32_t> parameter_oids;
};
struct BindMessage {
    std::string portal_name;
    std::string statement_name;
    ValueFormats parameter_formats;
    std::vector<std::optional<std::string>> parameters;
    ValueFormats result_formats;
};
struct DescribeMessage {
    bool is_portal = false;
    std::string name;
};
struct ExecuteMessage {
    std::string portal_name;
    uint64_t max_row_count = 0;
};
struct CloseMessage {
    bool is_portal = false;
    std::string name;
};
struct SyncMessage {};
struct FlushMessage {};
struct TerminateMessage {};
/// CopyData, CopyDone or CopyFail, which a client can send before it has read the refusal of its COPY.
struct CopyMessage {};
using FrontendMessage =
    std::variant<PasswordMessage, QueryMessage, ParseMessage, BindMessage, DescribeMessage, ExecuteMessage,
                 CloseMessage, SyncMessage, FlushMessage, TerminateMessage, CopyMessage>;

inline constexpr size_t kInitialHeaderBytes = 4;
inline constexpr size_t kMessageHeaderBytes = 5;

/// Both return the size of the message that starts with `header`, and throw if it exceeds the limit of its type.
size_t GetInitialMessageSize(std::string_view header);
size_t GetMessageSize(std::string_view header, bool is_authenticated);

/// `bytes` is a whole message.
InitialMessage ParseInitialMessage(std::string_view bytes);
FrontendMessage ParseFrontendMessage(std::string_view bytes);

}  // namespace splitplan
