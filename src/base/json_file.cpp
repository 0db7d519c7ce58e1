#include "base/json_file.hpp"

#include <google/protobuf/json/json.h>

#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {

std::string FormatJson(const google::protobuf::Message& message) {
    google::protobuf::json::PrintOptions options;
    options.add_whitespace = true;
    options.preserve_proto_field_names = true;
    std::string json;
    if (const auto status = google::protobuf::json::MessageToJsonString(message, &json, options); !status.ok()) {
        throw Error(ErrorCode::kInternal, "cannot format {} as JSON: {}", message.GetTypeName(), status.message());
    }
    return json;
}

void ReadJsonFile(const std::filesystem::path& path, google::protobuf::Message& message) {
    if (const auto status = google::protobuf::json::JsonStringToMessage(ReadFile(path), &message); !status.ok()) {
        throw Error(ErrorCode::kInvalidArgument, "cannot parse \"{}\": {}", path.native(), status.message());
    }
}

}  // namespace splitplan
