// The syntax of a setting that lists passes.
#pragma once

#include <absl/strings/str_split.h>

#include <string>
#include <vector>

namespace splitplan {

inline std::vector<std::string> SplitPassNames(std::string_view names) {
    return absl::StrSplit(names, absl::ByAnyChar(", "), absl::SkipEmpty());
}

}  // namespace splitplan
