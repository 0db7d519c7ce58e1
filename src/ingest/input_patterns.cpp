// Defines ExpandInputPatterns. DuckDB's Glob skips what it cannot read, and its `**` skips symbolic links.
#include <absl/strings/ascii.h>
#include <fnmatch.h>

#include <ranges>
#include <set>

#include "ingest/hive_partitions.hpp"
#include "ingest/input_file.hpp"

namespace splitplan {
namespace {

using Path = std::filesystem::path;
using Partitions = std::set<std::string>;

/// Editors, rsync, Hadoop and Spark keep copies of data in hidden files and in `_temporary` directories. As in a shell,
/// a pattern must spell out the start of such a name.
bool MatchesHiddenName(const std::filesystem::path& pattern, const std::filesystem::path& path) {
    return std::ranges::any_of(path, [&](const std::string& name) {
        return (name.starts_with('.') || name == "_temporary") &&
               std::ranges::none_of(pattern, [&](const std::string& part) {
                   return part.starts_with(name[0]) && fnmatch(part.c_str(), name.c_str(), FNM_NOESCAPE) == 0;
               });
    });
}

/// Returns the part of a NAME=VALUE directory's name that precedes VALUE.
std::string GetPartitionPrefix(const std::string& name) { return name.substr(0, name.find('=') + 1); }

/// Returns true if `name` is `prefix` and a value that starts with a digit, as a number or date does.
bool HasNumericValue(const std::string& name, const std::string& prefix) {
    return name.starts_with(prefix) && absl::ascii_isdigit(name[prefix.size()]);
}

/// Returns true if `directory` is a link such as `day=latest -> day=2`.
bool IsPartitionAlias(const Path& directory) {
    const std::string name = directory.filename();
    const std::string prefix = GetPartitionPrefix(name);
    return (name == prefix + "latest" || name == prefix + "current") && std::filesystem::is_symlink(directory) &&
           (HasNumericValue((std::filesystem::read_symlink(directory) / "").parent_path().filename(), prefix) ||
            HasNumericValue(std::filesystem::canonical(directory).filename(), prefix));
}

/// Returns the NAME=VALUE directories that make `path` another input than the other paths of its file.
std::vector<Path> ListPartitionDirectories(const Path& path) {
    std::vector<Path> directories;
    Path directory;
    for (const Path& name : path.lexically_normal().parent_path()) {
        directory /= name;
        if (!ListHiveDirectories(name / "").empty() && !IsPartitionAlias(directory)) {
            directories.push_back(directory);
        }
    }
    return directories;
}

Partitions ListPartitions(const Path& path) {
    Partitions partitions;
    for (const Path& directory : ListPartitionDirectories(path)) {
        partitions.insert(directory.filename());
    }
    return partitions;
}

/// Throws if `paths`, which name one file, reach a directory both through a link such as `zone=UK` and by another name.
/// The link can be an alias or a partition with equal rows.
void RejectAmbiguousLinks(const std::vector<std::string>& paths) {
    std::map<Path, std::map<std::string, Path>> directories_by_target;
    for (const auto& path : paths) {
        for (const Path& directory : ListPartitionDirectories(path)) {
            directories_by_target[std::filesystem::weakly_canonical(directory)].emplace(directory.filename(),
                                                                                        directory);
        }
    }
    for (const auto& directories : std::views::values(directories_by_target)) {
        for (const auto& [name, directory] : directories) {
            if (directories.size() > 1 && !HasNumericValue(name, GetPartitionPrefix(name)) &&
                std::filesystem::is_symlink(directory)) {
                const auto other = std::next(directories.begin(), directories.begin()->first == name ? 1 : 0);
                throw Error(
                    ErrorCode::kInvalidArgument,
                    "link '{}' leads to the same directory as '{}'; omit the link if it is an alias, or load it "
                    "separately if it is a partition",
                    directory.string(), other->second.string());
            }
        }
    }
}

/// Returns the type of the file that `path` leads to. Throws for a link without a target, unless `can_ignore_link`.
std::filesystem::file_type GetFileType(const Path& path, bool can_ignore_link) {
    const auto type = std::filesystem::status(path).type();
    if (type == std::filesystem::file_type::not_found && !can_ignore_link && std::filesystem::is_symlink(path)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "'{}' links to '{}', which does not exist; restore it, remove the link or narrow the pattern",
                    path.string(), std::filesystem::read_symlink(path).string());
    }
    return type;
}

bool IsDirectory(const Path& path) {
    const bool is_file_name = path.has_extension() && path.filename().string().find('=') == std::string::npos;
    return GetFileType(path, is_file_name) == std::filesystem::file_type::directory;
}

/// Returns the entries of `directory` that match `name_pattern`, a part of `pattern`, in order.
std::set<Path> ListMatches(const Path& pattern, const Path& directory, const Path& name_pattern) {
    std::set<Path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        const Path name = entry.path().filename();
        if (fnmatch(name_pattern.c_str(), name.c_str(), 0) == 0 && name != "lost+found" &&
            !MatchesHiddenName(pattern, name)) {
            paths.insert(entry.path());
        }
    }
    return paths;
}

/// Returns `root` and the directories below it, each once for each set of partitions.
std::vector<Path> ListDirectoryTree(const Path& pattern, const Path& root) {
    std::vector<Path> directories;
    std::set<std::pair<Path, Partitions>> visited_directories;
    std::vector<Path> ancestors;
    const std::function<void(const Path&)> visit_directory = [&](const Path& directory) {
        const Path target = std::filesystem::canonical(directory);
        const bool is_cycle = std::ranges::any_of(ancestors, [&](const Path& ancestor) {
            return std::ranges::mismatch(target, ancestor).in1 == target.end();
        });
        if (is_cycle || !visited_directories.emplace(target, ListPartitions(directory / "")).second) {
            return;
        }
        directories.push_back(directory);
        ancestors.push_back(target);
        for (const Path& path : ListMatches(pattern, directory, "*")) {
            if (IsDirectory(path)) {
                visit_directory(path);
            }
        }
        ancestors.pop_back();
    };
    visit_directory(root);
    return directories;
}

/// Returns the regular files that match `pattern`, in order.
std::vector<std::string> ExpandPattern(Path pattern) {
    const bool needs_prefix = pattern.is_relative() && (pattern.empty() || *pattern.begin() != ".");
    pattern = needs_prefix ? "." / pattern : pattern;
    pattern = pattern.filename() == "**" ? pattern / "*" : pattern;
    std::vector<Path> paths{*pattern.begin()};
    for (auto part = std::next(pattern.begin()); part != pattern.end(); ++part) {
        for (const Path& parent : std::exchange(paths, {})) {
            if (!IsDirectory(parent)) {
                continue;
            }
            if (*part == "**") {
                std::ranges::copy(ListDirectoryTree(pattern, parent), std::back_inserter(paths));
            } else if (duckdb::FileSystem::HasGlob(*part)) {
                std::ranges::copy(ListMatches(pattern, parent, *part), std::back_inserter(paths));
            } else {
                paths.push_back(parent / *part);
            }
        }
    }
    std::vector<std::string> matches;
    for (const Path& path : paths) {
        if (GetFileType(path, false) == std::filesystem::file_type::regular) {
            matches.push_back(path.string().substr(needs_prefix ? std::string_view("./").size() : 0));
        }
    }
    std::ranges::sort(matches);
    return matches;
}

/// Omits a path if an earlier one names the same file with the same partitions, or any other with more of them.
std::vector<std::string> RemoveAliases(const std::vector<std::string>& paths) {
    std::map<Path, std::vector<std::pair<size_t, Partitions>>> names_by_file;
    for (size_t index = 0; index < paths.size(); ++index) {
        names_by_file[std::filesystem::canonical(paths[index])].emplace_back(index, ListPartitions(paths[index]));
    }
    std::map<size_t, std::string> distinct_paths;
    for (const auto& [file, names] : names_by_file) {
        std::vector<std::string> file_paths;
        for (const auto& name : names) {
            if (std::ranges::none_of(names, [&](const auto& other) {
                    return std::ranges::includes(other.second, name.second) &&
                           (other.second.size() > name.second.size() || other.first < name.first);
                })) {
                distinct_paths.emplace(name.first, file_paths.emplace_back(paths[name.first]));
            }
        }
        if (file_paths.size() > 1) {
            RejectAmbiguousLinks(file_paths);
        }
    }
    const auto values = std::views::values(distinct_paths);
    return {values.begin(), values.end()};
}

}  // namespace

std::vector<std::string> ExpandInputPatterns(IngestSession& session, const std::vector<std::string>& patterns) {
    std::vector<std::string> paths;
    try {
        for (const auto& pattern : patterns) {
            if (std::filesystem::is_regular_file(pattern)) {
                paths.push_back(pattern);
            } else if (std::filesystem::exists(pattern)) {
                throw Error(ErrorCode::kInvalidArgument,
                            "'{}' is not a regular file; save a stream to a file, and name a directory's files with a "
                            "pattern such as 'data/*.csv'",
                            pattern);
            } else if (const auto matches = ExpandPattern(
                           pattern.starts_with("~/") ? session.GetDatabase().GetFileSystem().ExpandPath(pattern)
                                                     : pattern);
                       !matches.empty()) {
                paths.insert(paths.end(), matches.begin(), matches.end());
            } else {
                throw Error(ErrorCode::kInvalidArgument, "no file matches '{}'", pattern);
            }
        }
        for (std::string& path : paths) {
            path.insert(0, path.starts_with('~') ? "./" : "");  // DuckDB would insert the home directory.
        }
        return RemoveAliases(paths);
    } catch (const std::filesystem::filesystem_error& error) {
        throw Error(ErrorCode::kInvalidArgument, "cannot read '{}': {}; correct it or narrow the pattern",
                    error.path1().string(), error.code().message());
    }
}

}  // namespace splitplan
