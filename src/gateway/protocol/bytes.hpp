// The big-endian integers and NUL-terminated strings of PostgreSQL's protocol.
#pragma once

#include <array>
#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>

#include "gateway/protocol/sql_error.hpp"

namespace splitplan {

template <std::integral Integer>
void StoreInteger(Integer value, char* output) {
    for (size_t index = 0; index < sizeof(value); ++index) {
        output[index] = static_cast<char>(value >> (8 * (sizeof(value) - 1 - index)));
    }
}

template <std::integral Integer>
void AppendInteger(Integer value, std::string& output) {
    std::array<char, sizeof(value)> bytes{};
    StoreInteger(value, bytes.data());
    output.append(bytes.data(), bytes.size());
}

/// Appends the bytes that `append_content` appends to `output`, preceded by their number.
template <typename Function>
void AppendWithLength(std::string& output, const Function& append_content) {
    const size_t content_offset = output.size() + sizeof(int32_t);
    AppendInteger<int32_t>(0, output);
    append_content();
    StoreInteger(static_cast<int32_t>(output.size() - content_offset), &output[content_offset - sizeof(int32_t)]);
}

/// Reads fields in order. Throws a protocol violation at the end of the bytes.
class ByteReader {
public:
    explicit ByteReader(std::string_view bytes) : bytes_(bytes) {}

    std::string_view ReadBytes(size_t byte_count) {
        if (byte_count > bytes_.size()) {
            throw SqlError(sqlstate::kProtocolViolation, "a field has {} bytes, but only {} remain in its message",
                           byte_count, bytes_.size());
        }
        const std::string_view result = bytes_.substr(0, byte_count);
        bytes_.remove_prefix(byte_count);
        return result;
    }

    template <std::integral Integer>
    Integer ReadInteger() {
        uint64_t value = 0;
        for (const unsigned char byte : ReadBytes(sizeof(Integer))) {
            value = value << 8 | byte;
        }
        return static_cast<Integer>(value);
    }

    std::string ReadString() {
        const size_t length = std::min(bytes_.find('\0'), bytes_.size());
        return std::string(ReadBytes(length + 1).substr(0, length));
    }

    std::string_view ReadRemainder() { return ReadBytes(bytes_.size()); }

    void RequireEnd() const {
        if (!bytes_.empty()) {
            throw SqlError(sqlstate::kProtocolViolation, "{} bytes follow the last field", bytes_.size());
        }
    }

private:
    std::string_view bytes_;
};

}  // namespace splitplan
