// Buffers the messages that the gateway sends.
#pragma once

#include "gateway/protocol/bytes.hpp"
#include "gateway/protocol/socket_stream.hpp"

namespace splitplan {

enum class BackendMessage : char {
    kParseComplete = '1',
    kBindComplete = '2',
    kCloseComplete = '3',
    kCommandComplete = 'C',
    kDataRow = 'D',
    kErrorResponse = 'E',
    kCopyOutResponse = 'H',
    kEmptyQueryResponse = 'I',
    kBackendKeyData = 'K',
    kAuthentication = 'R',
    kParameterStatus = 'S',
    kRowDescription = 'T',
    kReadyForQuery = 'Z',
    kCopyDone = 'c',
    kCopyData = 'd',
    kNoData = 'n',
    kPortalSuspended = 's',
    kParameterDescription = 't',
    kNegotiateProtocolVersion = 'v',
};

/// Appends `text` up to its first NUL character, and a NUL character.
inline void AppendString(std::string_view text, std::string& output) {
    output.append(text.substr(0, text.find('\0'))) += '\0';
}

/// Writes to its stream when the buffer is full, so a slow client slows its query. Not thread-safe.
class MessageWriter {
public:
    explicit MessageWriter(SocketStream& stream) : stream_(stream) {}

    /// `append_body` appends to its argument. If it throws, no part of the message is sent.
    template <std::invocable<std::string&> Function>
    void WriteMessage(BackendMessage type, const Function& append_body) {
        buffer_.resize(complete_byte_count_);
        buffer_.append({static_cast<char>(type), 0, 0, 0, 0});
        append_body(buffer_);
        FinishMessage();
    }
    void WriteMessage(BackendMessage type, std::string_view body = {});
    void WriteCommandComplete(std::string_view tag);
    /// Also flushes the buffer. A fatal error ends the connection.
    void WriteError(const SqlError& error, bool is_fatal);
    void Flush();

private:
    void FinishMessage();

    SocketStream& stream_;
    std::string buffer_;
    size_t complete_byte_count_ = 0;
};

}  // namespace splitplan
