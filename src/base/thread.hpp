// Thread creation that fails with a retryable error. Work that can instead run on the calling thread uses std::async
// with its default policy, which defers the work if it cannot create a thread.
#pragma once

#include <chrono>
#include <ctime>
#include <future>
#include <system_error>
#include <thread>

#include "base/error.hpp"

namespace splitplan {

[[noreturn]] inline void ThrowThreadCreationError(const std::system_error& error) {
    throw Error(ErrorCode::kOverloaded,
                "cannot create a thread: {}; retry later, or raise the process's thread limit (ulimit -u, pids.max)",
                error.what());
}

inline std::chrono::nanoseconds GetThreadCpuTime() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Like std::jthread's constructor, but throws OVERLOADED.
template <typename... Arguments>
[[nodiscard]] std::jthread StartThread(Arguments&&... arguments) {
    try {
        return std::jthread(std::forward<Arguments>(arguments)...);
    } catch (const std::system_error& error) {
        ThrowThreadCreationError(error);
    }
}

/// Like std::async with std::launch::async, but throws OVERLOADED.
template <typename... Arguments>
[[nodiscard]] auto StartAsyncTask(Arguments&&... arguments) {
    try {
        return std::async(std::launch::async, std::forward<Arguments>(arguments)...);
    } catch (const std::system_error& error) {
        ThrowThreadCreationError(error);
    }
}

}  // namespace splitplan
