// A std::mutex and its lock with the annotations that Clang's thread-safety analysis needs. `make lint` runs it.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace splitplan {

/// Unlike the prebuilt absl::Mutex, it is visible to ThreadSanitizer.
class ABSL_LOCKABLE Mutex {
    friend class MutexLock;

    std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
public:
    explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex.mutex_) {}
    ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;

private:
    std::scoped_lock<std::mutex> lock_;
};

}  // namespace splitplan
