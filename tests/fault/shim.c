// An LD_PRELOAD library that injects faults into one host's processes. FAULT_CONTROL_FILE names the file that holds
// its settings, which shim.py changes while the processes run.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define GET_ORIGINAL(name)                                          \
    ({                                                              \
        static typeof(&name) original;                              \
        original ? original : (original = dlsym(RTLD_NEXT, #name)); \
    })

struct Control {
    _Atomic int64_t trigger_count;
    _Atomic int64_t clock_offset_seconds;
    _Atomic int64_t rejected_request_percent;
    _Atomic int64_t rejected_response_percent;
    _Atomic int64_t truncated_response_percent;
    _Atomic int64_t interrupted_send_percent;
    _Atomic int64_t failed_thread_percent;
    _Atomic int64_t should_stall;
    char fault_point[64];
};

static struct Control inactive_control;
static struct Control* control = &inactive_control;

__attribute__((constructor)) static void MapControlFile(void) {
    const int descriptor = open(getenv("FAULT_CONTROL_FILE"), O_RDWR);
    control = mmap(NULL, sizeof(*control), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (control == MAP_FAILED) {
        abort();
    }
    close(descriptor);
}

// Fault points. ReachFaultPoint keeps the pointer that getenv returns, and calls kill when the name matches.

char* getenv(const char* name) {
    return strcmp(name, "SPLITPLAN_CRASH_AT") == 0 ? control->fault_point : GET_ORIGINAL(getenv)(name);
}

int kill(pid_t pid, int signal_number) {
    if (pid != getpid() || signal_number != SIGKILL) {
        return GET_ORIGINAL(kill)(pid, signal_number);
    }
    ++control->trigger_count;
    while (control->should_stall) {
        usleep(5000);
    }
    return 0;
}

// The wall clock. Absolute timeouts are converted back, because the kernel's clock has not moved.

int clock_gettime(clockid_t clock_id, struct timespec* result) {
    const int status = GET_ORIGINAL(clock_gettime)(clock_id, result);
    if (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE) {
        result->tv_sec += control->clock_offset_seconds;
    }
    return status;
}

int gettimeofday(struct timeval* result, void* time_zone) {
    const int status = GET_ORIGINAL(gettimeofday)(result, time_zone);
    result->tv_sec += control->clock_offset_seconds;
    return status;
}

time_t time(time_t* result) {
    const time_t seconds = GET_ORIGINAL(time)(NULL) + control->clock_offset_seconds;
    return result ? (*result = seconds) : seconds;
}

static struct timespec ConvertToKernelTime(struct timespec deadline) {
    const time_t min_wall_clock_seconds = 1000000000;  // A lower value is a monotonic time.
    if (deadline.tv_sec > min_wall_clock_seconds && deadline.tv_sec < INT64_MAX / 2) {
        deadline.tv_sec -= control->clock_offset_seconds;
    }
    return deadline;
}

int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const struct timespec* deadline) {
    const struct timespec kernel_deadline = ConvertToKernelTime(*deadline);
    return GET_ORIGINAL(pthread_cond_timedwait)(condition, mutex, &kernel_deadline);
}

long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int index = 0; index < 6; ++index) {
        arguments[index] = va_arg(list, long);
    }
    va_end(list);
    struct timespec kernel_deadline;
    if (number == SYS_futex && (arguments[1] & FUTEX_CLOCK_REALTIME) && arguments[3] != 0) {
        kernel_deadline = ConvertToKernelTime(*(const struct timespec*)arguments[3]);
        arguments[3] = (long)&kernel_deadline;
    }
    return GET_ORIGINAL(syscall)(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4],
                                 arguments[5]);
}

// The object store's HTTP server, which reads requests with recv and writes responses with writev.

static bool HasPrefix(const void* data, ssize_t byte_count, const char* prefix) {
    return data != NULL && byte_count >= (ssize_t)strlen(prefix) && memcmp(data, prefix, strlen(prefix)) == 0;
}

static bool ShouldTrigger(int64_t percent) {
    return percent > 0 && random() % 100 < percent && ++control->trigger_count;
}

static ssize_t SendAndDisconnect(int descriptor, const void* data, size_t byte_count) {
    send(descriptor, data, byte_count, MSG_NOSIGNAL);
    shutdown(descriptor, SHUT_WR);
    errno = EPIPE;
    return -1;
}

static ssize_t SendUnavailable(int descriptor) {
    const char* response = "HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\nconnection: close\r\n\r\n";
    return SendAndDisconnect(descriptor, response, strlen(response));
}

ssize_t recv(int descriptor, void* data, size_t capacity, int flags) {
    const ssize_t size = GET_ORIGINAL(recv)(descriptor, data, capacity, flags);
    if ((HasPrefix(data, size, "GET /") || HasPrefix(data, size, "PUT /") || HasPrefix(data, size, "POST /")) &&
        ShouldTrigger(control->rejected_request_percent)) {
        return SendUnavailable(descriptor);
    }
    return size;
}

ssize_t writev(int descriptor, const struct iovec* buffers, int buffer_count) {
    static _Atomic int truncated_descriptor = -1;  // Its headers have been sent, and its next write is the body.
    int expected_descriptor = descriptor;
    if (atomic_compare_exchange_strong(&truncated_descriptor, &expected_descriptor, -1)) {
        return SendAndDisconnect(descriptor, buffers->iov_base, buffers->iov_len / 2);
    }
    if (buffer_count > 0 && HasPrefix(buffers->iov_base, buffers->iov_len, "HTTP/1.1 20")) {
        if (ShouldTrigger(control->rejected_response_percent)) {
            return SendUnavailable(descriptor);
        }
        if (ShouldTrigger(control->truncated_response_percent)) {
            truncated_descriptor = descriptor;
            buffer_count = 1;
        }
    }
    return GET_ORIGINAL(writev)(descriptor, buffers, buffer_count);
}

// The load balancer, whose large sends are parts of results and segments.

ssize_t send(int descriptor, const void* data, size_t byte_count, int flags) {
    if (byte_count > 8192 && ShouldTrigger(control->interrupted_send_percent)) {
        return SendAndDisconnect(descriptor, data, 1000);
    }
    return GET_ORIGINAL(send)(descriptor, data, byte_count, flags);
}

// A process at its thread limit.

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*), void* argument) {
    if (ShouldTrigger(control->failed_thread_percent)) {
        return EAGAIN;
    }
    return GET_ORIGINAL(pthread_create)(thread, attributes, function, argument);
}
