// Protocol Buffers messages as JSON, with snake_case field names.
#pragma once

#include <google/protobuf/message.h>

#include <filesystem>
#include <string>

namespace splitplan {

std::string FormatJson(const google::protobuf::Message& message);

/// Throws INVALID_ARGUMENT for malformed JSON or an unknown field.
void ReadJsonFile(const std::filesystem::path& path, google::protobuf::Message& message);

template <typename Message>
Message ReadJsonFile(const std::filesystem::path& path) {
    Message message;
    ReadJsonFile(path, message);
    return message;
}

}  // namespace splitplan
