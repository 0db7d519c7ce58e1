#include "deploy/process.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/polling.hpp"

namespace splitplan {
namespace {

constexpr int kExecFailureStatus = 127;

/// `streams` become the process's stdin, stdout and stderr. With `start_pipe`, the process is a daemon that waits for
/// one byte from that pipe. Without it, the process ends with its parent.
pid_t SpawnProcess(const Command& command, const std::array<int, 3>& streams,
                   const std::optional<std::array<int, 2>>& start_pipe = std::nullopt) {
    const auto arguments = CreatePointerArray(command.arguments);
    auto environment = CreatePointerArray(command.environment, environ);
    // The dynamic linker uses the last entry of a name, so the overridden ones are removed.
    for (const std::string_view entry : command.environment) {
        std::erase_if(environment, [&](const char* other) {
            return other != nullptr && other != entry.data() &&
                   std::string_view(other).starts_with(entry.substr(0, entry.find('=') + 1));
        });
    }
    const auto open_descriptors = ListOpenDescriptors();
    const auto failure_message = std::format("cannot execute \"{}\"; check that it is installed\n", arguments.front());
    const pid_t parent_pid = getpid();
    const pid_t pid = fork();
    if (pid < 0) {
        ThrowSystemError("start", arguments.front());
    }
    if (pid > 0) {
        return pid;
    }
    // The parent has other threads, so only async-signal-safe calls can follow.
    if (start_pipe) {
        setsid();
        close(start_pipe->back());
        if (char byte = 0; TEMP_FAILURE_RETRY(read(start_pipe->front(), &byte, 1)) != 1) {
            _exit(kExecFailureStatus);
        }
    } else if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent_pid) {
        _exit(kExecFailureStatus);
    }
    sigset_t no_signals;
    sigemptyset(&no_signals);
    pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
    for (const int descriptor : open_descriptors) {
        fcntl(descriptor, F_SETFD, descriptor > STDERR_FILENO ? FD_CLOEXEC : 0);
    }
    for (const int descriptor : command.inherited_descriptors) {
        fcntl(descriptor, F_SETFD, 0);
    }
    for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
        dup2(streams[descriptor], descriptor);
    }
    if (chdir(command.working_directory.c_str()) == 0) {
        execvpe(arguments.front(), arguments.data(), environment.data());
    }
    std::ignore = write(STDERR_FILENO, failure_message.data(), failure_message.size());
    _exit(kExecFailureStatus);
}

int WaitForExit(pid_t pid) {
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
    return status;
}

}  // namespace

std::vector<char*> CreatePointerArray(const std::vector<std::string>& strings, char** suffix) {
    std::vector<char*> pointers;
    pointers.reserve(strings.size());
    for (const auto& string : strings) {
        pointers.push_back(const_cast<char*>(string.c_str()));
    }
    for (; suffix != nullptr && *suffix != nullptr; ++suffix) {
        pointers.push_back(*suffix);
    }
    pointers.push_back(nullptr);
    return pointers;
}

std::vector<int> ListOpenDescriptors() {
    std::vector<int> descriptors;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
        descriptors.push_back(std::stoi(entry.path().filename()));
    }
    return descriptors;
}

void StartDaemon(const Command& command, const std::filesystem::path& log_path,
                 const std::function<void(pid_t)>& save_pid) {
    const File input("/dev/null", O_RDONLY);
    const File log(log_path, O_WRONLY | O_CREAT | O_APPEND);
    std::array<int, 2> start_pipe{};
    if (pipe2(start_pipe.data(), O_CLOEXEC) != 0) {
        ThrowSystemError("start", command.arguments.front());
    }
    const absl::Cleanup close_pipe = [&] { std::ranges::for_each(start_pipe, close); };
    save_pid(SpawnProcess(command, {input.GetDescriptor(), log.GetDescriptor(), log.GetDescriptor()}, start_pipe));
    if (write(start_pipe.back(), "", 1) != 1) {
        ThrowSystemError("start", command.arguments.front());
    }
}

std::string RunProcess(const Command& command, std::string_view input, std::chrono::milliseconds timeout) {
    const File input_file = File::CreateInMemory("stdin");
    const File output_file = File::CreateInMemory("stdout");
    const File error_file = File::CreateInMemory("stderr");
    input_file.WriteAt(0, input);
    const std::array streams{input_file.GetDescriptor(), output_file.GetDescriptor(), error_file.GetDescriptor()};
    const pid_t pid = SpawnProcess(command, streams);
    if (!WaitUntil([pid] { return !GetProcessStartId(pid); }, timeout)) {
        kill(pid, SIGKILL);
        WaitForExit(pid);
        throw Error(ErrorCode::kUnavailable, "{} did not exit within timeout={}", command.arguments.front(), timeout);
    }
    const bool has_succeeded = WaitForExit(pid) == 0;
    const File& result_file = has_succeeded ? output_file : error_file;
    std::string result(result_file.GetSize(), '\0');
    result.resize(result_file.ReadAt(0, result));
    if (!has_succeeded) {
        throw Error(ErrorCode::kUnavailable, "{} failed: {}", command.arguments.front(), result);
    }
    return result;
}

std::optional<std::string> GetProcessStartId(pid_t pid) {
    // Indexes of proc_pid_stat(5) fields, counted from the one after the command name.
    constexpr size_t kStateIndex = 0;
    constexpr size_t kThreadCountIndex = 17;
    constexpr size_t kStartTimeIndex = 19;
    static const std::string kBootId(absl::StripAsciiWhitespace(ReadFile("/proc/sys/kernel/random/boot_id")));
    std::string status;
    try {
        status = ReadFile(std::format("/proc/{}/stat", pid));
    } catch (const Error&) {
        return std::nullopt;
    }
    const std::vector<std::string> fields = absl::StrSplit(status.substr(status.rfind(')') + 2), ' ');
    // The main thread can be a zombie while other threads still hold the process's ports and locks.
    if (fields.at(kStateIndex) == "Z" && fields.at(kThreadCountIndex) == "1") {
        return std::nullopt;
    }
    return std::format("{}/{}", kBootId, fields.at(kStartTimeIndex));
}

void RaiseOpenFileLimit() {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
}

ChildProcess::ChildProcess(const Command& command, std::chrono::milliseconds stop_timeout)
    : pid_(SpawnProcess(command, {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})), stop_timeout_(stop_timeout) {}

ChildProcess::~ChildProcess() {
    kill(pid_, SIGTERM);
    if (!WaitUntil([this] { return !IsRunning(); }, stop_timeout_)) {
        kill(pid_, SIGKILL);
    }
    WaitForExit(pid_);
}

bool ChildProcess::IsRunning() const { return GetProcessStartId(pid_).has_value(); }

}  // namespace splitplan
