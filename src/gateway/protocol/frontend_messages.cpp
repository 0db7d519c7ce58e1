#include "gateway/protocol/frontend_messages.hpp"

#include "gateway/protocol/bytes.hpp"

namespace splitplan {
namespace {

constexpr uint32_t kMaxSmallMessageBytes = 10'000;
constexpr uint32_t kMaxLargeMessageBytes = 64 << 20;

uint32_t ReadMessageLength(ByteReader& reader, uint32_t max_length) {
    const auto length = reader.ReadInteger<uint32_t>();
    if (length < sizeof(length) || length > max_length) {
        throw SqlError(sqlstate::kProtocolViolation, "a message has length={}; its limits are {} and {} bytes", length,
                       sizeof(length), max_length);
    }
    return length;
}

ValueFormats ReadFormats(ByteReader& reader) {
    ValueFormats formats;
    for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count) {
        const auto code = reader.ReadInteger<uint16_t>();
        if (code > 1) {
            throw SqlError(sqlstate::kProtocolViolation, "format code {} is neither text (0) nor binary (1)", code);
        }
        formats.codes.push_back(code == 1);
    }
    return formats;
}

bool ReadIsPortal(ByteReader& reader) {
    const auto kind = reader.ReadInteger<uint8_t>();
    if (kind != 'P' && kind != 'S') {
        throw SqlError(sqlstate::kProtocolViolation, "subtype {} is neither a portal (P) nor a statement (S)", kind);
    }
    return kind == 'P';
}

ParseMessage ReadParseMessage(ByteReader& reader) {
    ParseMessage message{.statement_name = reader.ReadString(), .sql = reader.ReadString()};
    for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count) {
        message.parameter_oids.push_back(reader.ReadInteger<uint32_t>());
    }
    return message;
}

BindMessage ReadBindMessage(ByteReader& reader) {
    BindMessage message{.portal_name = reader.ReadString(),
                        .statement_name = reader.ReadString(),
                        .parameter_formats = ReadFormats(reader)};
    for (auto count = reader.ReadInteger<uint16_t>(); count > 0; --count) {
        auto& parameter = message.parameters.emplace_back();
        if (const auto length = reader.ReadInteger<uint32_t>(); length != UINT32_MAX) {
            parameter = reader.ReadBytes(length);
        }
    }
    message.parameter_formats.CheckCount(message.parameters.size());
    message.result_formats = ReadFormats(reader);
    return message;
}

ExecuteMessage ReadExecuteMessage(ByteReader& reader) {
    ExecuteMessage message{.portal_name = reader.ReadString()};
    const auto max_row_count = reader.ReadInteger<int32_t>();
    message.max_row_count = max_row_count > 0 ? max_row_count : UINT64_MAX;
    return message;
}

FrontendMessage ReadMessageBody(char type, ByteReader& reader) {
    switch (type) {
        case 'p':
            return PasswordMessage{reader.ReadString()};
        case 'Q':
            return QueryMessage{reader.ReadString()};
        case 'P':
            return ReadParseMessage(reader);
        case 'B':
            return ReadBindMessage(reader);
        case 'D':
            return DescribeMessage{.is_portal = ReadIsPortal(reader), .name = reader.ReadString()};
        case 'E':
            return ReadExecuteMessage(reader);
        case 'C':
            return CloseMessage{.is_portal = ReadIsPortal(reader), .name = reader.ReadString()};
        case 'S':
            return SyncMessage{};
        case 'H':
            return FlushMessage{};
        case 'X':
            return TerminateMessage{};
        default:
            reader.ReadRemainder();
            return CopyMessage{};
    }
}

InitialMessage ReadInitialBody(ByteReader& reader) {
    constexpr uint16_t kRequestVersion = 1234;
    const auto major_version = reader.ReadInteger<uint16_t>();
    const auto minor_version = reader.ReadInteger<uint16_t>();
    if (major_version == kRequestVersion && minor_version == 5678) {
        return CancelRequest{reader.ReadInteger<uint64_t>()};
    }
    if (major_version == kRequestVersion && minor_version == 5679) {
        return TlsRequest{};
    }
    if (major_version == kRequestVersion && minor_version == 5680) {
        return GssRequest{};
    }
    if (major_version != 3) {
        throw SqlError(sqlstate::kFeatureNotSupported, "protocol version {}.{} is not supported; use 3.0",
                       major_version, minor_version);
    }
    StartupMessage message{.minor_version = minor_version};
    for (std::string name; !(name = reader.ReadString()).empty();) {
        message.parameters.emplace_back(name, reader.ReadString());
    }
    return message;
}

}  // namespace

void ValueFormats::CheckCount(size_t value_count) const {
    if (codes.size() > 1 && codes.size() != value_count) {
        throw SqlError(sqlstate::kProtocolViolation, "Bind has {} format codes for {} values", codes.size(),
                       value_count);
    }
}

size_t GetInitialMessageSize(std::string_view header) {
    ByteReader reader(header);
    return ReadMessageLength(reader, kMaxSmallMessageBytes);
}

size_t GetMessageSize(std::string_view header, bool is_authenticated) {
    ByteReader reader(header);
    const char type = reader.ReadInteger<char>();
    const auto has_type = [type](std::string_view types) { return types.find(type) != std::string_view::npos; };
    if (!has_type(is_authenticated ? "QPBDECSHXdcf" : "pX")) {
        throw SqlError(sqlstate::kProtocolViolation, "message type {} is not valid {} authentication",
                       static_cast<uint8_t>(type), is_authenticated ? "after" : "before");
    }
    return sizeof(type) + ReadMessageLength(reader, has_type("QPBd") ? kMaxLargeMessageBytes : kMaxSmallMessageBytes);
}

InitialMessage ParseInitialMessage(std::string_view bytes) {
    ByteReader reader(bytes.substr(kInitialHeaderBytes));
    InitialMessage message = ReadInitialBody(reader);
    reader.RequireEnd();
    return message;
}

FrontendMessage ParseFrontendMessage(std::string_view bytes) {
    ByteReader reader(bytes.substr(kMessageHeaderBytes));
    FrontendMessage message = ReadMessageBody(bytes[0], reader);
    reader.RequireEnd();
    return message;
}

}  // namespace splitplan
