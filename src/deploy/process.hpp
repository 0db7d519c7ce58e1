// Creation and identification of operating system processes.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace splitplan {

struct Command {
    std::vector<std::string> arguments;    ///< The first is the program: a path, or a name on PATH.
    std::vector<std::string> environment;  ///< NAME=VALUE entries that override the inherited ones.
    std::filesystem::path working_directory = ".";
    std::vector<int> inherited_descriptors;
};

/// Starts a process in its own session that outlives this one, and appends its output to `log_path`. The program
/// runs only once `save_pid` has returned, so an interrupted caller leaves no unrecorded process.
void StartDaemon(const Command& command, const std::filesystem::path& log_path,
                 const std::function<void(pid_t)>& save_pid);

/// Runs `command` to completion with `input` as its stdin and returns its stdout. Throws UNAVAILABLE if it fails or
/// exceeds `timeout`.
std::string RunProcess(const Command& command, std::string_view input, std::chrono::milliseconds timeout);

/// Returns a string that differs between processes that had the same pid, also across reboots, or nullopt if no process
/// with `pid` is running.
std::optional<std::string> GetProcessStartId(pid_t pid);

/// Raises this process's limit on open files to the hard limit.
void RaiseOpenFileLimit();

/// Returns a null-terminated array of `strings` and then the entries of the null-terminated `suffix`.
std::vector<char*> CreatePointerArray(const std::vector<std::string>& strings, char** suffix = nullptr);

std::vector<int> ListOpenDescriptors();

/// A process that shares this one's output and does not outlive this object or the creating thread. Not thread-safe.
class ChildProcess {
public:
    /// The destructor sends SIGTERM, and SIGKILL after `stop_timeout`.
    ChildProcess(const Command& command, std::chrono::milliseconds stop_timeout);
    ChildProcess(const ChildProcess&) = delete;
    ChildProcess& operator=(const ChildProcess&) = delete;
    ~ChildProcess();

    [[nodiscard]] bool IsRunning() const;

private:
    pid_t pid_;
    std::chrono::milliseconds stop_timeout_;
};

}  // namespace splitplan
