// Adapts the sanitizers to the prebuilt libraries, which are not instrumented. Linked into every unit test.

#include <absl/synchronization/mutex.h>

// NOLINTBEGIN(readability-identifier-naming)

/// Protobuf's headers annotate the size of a repeated field, and its library then changes that size unobserved.
extern "C" const char* __asan_default_options() { return "detect_container_overflow=0"; }

/// The deadlock detector hangs when a thread exceeds its fixed table of held locks.
extern "C" const char* __tsan_default_options() { return "detect_deadlocks=0"; }

/// The sanitizer cannot see the atomic operations that order these libraries' threads.
extern "C" const char* __tsan_default_suppressions() {
    return "race:libduckdb.so\nrace:libgrpc\nrace:libgpr.so\nrace:libabsl_\nrace:libcares.so\nrace:libaws-\n"
           "race:spdlog::details::registry::registry\n"
           // libstdc++ counts the references to an exception that threads share.
           "race:splitplan::Error::\nrace:std::runtime_error::~runtime_error\n";
}

// NOLINTEND(readability-identifier-naming)

#ifdef ABSL_HAVE_THREAD_SANITIZER
// Only an instrumented Abseil exports this function.
void absl::Mutex::Dtor() {}
#endif
