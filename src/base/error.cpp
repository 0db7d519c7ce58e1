#include "base/error.hpp"

#include <array>

namespace splitplan {
namespace {

struct ErrorDescription {
    ErrorCode code;
    std::string_view name;
    bool is_retryable;
};

#define SPLITPLAN_DESCRIPTION(enumerator, name, is_retryable) \
    ErrorDescription{ErrorCode::enumerator, name, is_retryable},
constexpr std::array kErrorDescriptions{SPLITPLAN_ERROR_CODES(SPLITPLAN_DESCRIPTION)};
#undef SPLITPLAN_DESCRIPTION

const ErrorDescription& GetDescription(ErrorCode code) { return kErrorDescriptions.at(static_cast<size_t>(code)); }

}  // namespace

std::optional<Error> Error::Parse(std::string_view text) {
    for (const auto& description : kErrorDescriptions) {
        const std::string prefix = FormatPrefix(description.code);
        if (text.starts_with(prefix)) {
            return Error(description.code, "{}", text.substr(prefix.size()));
        }
    }
    return std::nullopt;
}

std::string_view Error::GetCodeName() const { return GetDescription(code_).name; }

bool Error::IsRetryable() const { return GetDescription(code_).is_retryable; }

std::string_view Error::GetMessage() const { return std::string_view(what()).substr(FormatPrefix(code_).size()); }

std::string Error::FormatPrefix(ErrorCode code) {
    const auto& description = GetDescription(code);
    return std::format("{}{}: ", description.name, description.is_retryable ? " (retryable)" : "");
}

}  // namespace splitplan
