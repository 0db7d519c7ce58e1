#include "cli/script_inspection.hpp"

#include <algorithm>
#include <array>
#include <cctype>

namespace splitplan {
namespace {

// These match the normalized script.
constexpr auto kTableKeywords = std::to_array<std::string_view>({" from ", " describe ", " summarize ", "pivot "});
constexpr auto kWarehouseReferences = std::to_array<std::string_view>(
    {" wh ", " at version ", " splitplan_", " splitplan: ", " type splitplan ", "search_path ", " current_schemas ",
     " lock_configuration ", " enable_external_access ", " disabled_filesystems ", " allow_unsigned_extensions ",
     // The shell accepts abbreviations of its commands .read, .cd, .open and .safe_mode.
     ".re", ".cd", ".op", ".sa"});

/// Converts to lowercase, and separates words with one space. Keeps a colon, and a dot at the start of a line.
std::string NormalizeScript(const std::string& script) {
    std::string words = " ";
    for (unsigned char previous = '\n'; const unsigned char character : script) {
        if (std::isalnum(character) != 0 || character == '_' || (character == '.' && previous == '\n')) {
            words += static_cast<char>(std::tolower(character));
        } else if (words.back() != ' ') {
            words += character == ':' ? ": " : " ";
        }
        previous = character;
    }
    return words += ' ';
}

}  // namespace

bool CanDeferWarehouse(const std::string& script) {
    const std::string words = NormalizeScript(script);
    const auto is_in_script = [&](std::string_view text) { return words.find(text) != std::string::npos; };
    return std::ranges::any_of(kTableKeywords, is_in_script) &&
           std::ranges::none_of(kWarehouseReferences, is_in_script);
}

}  // namespace splitplan
