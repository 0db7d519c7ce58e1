// Compares ways to contain a DuckDB task: guarded threads, which workers use, against demoted threads and child
// processes. See journal/isolation.md.
//
//   ninja -C build containment_experiment && taskset -c 0 build/bin/containment_experiment
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <duckdb.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>
#include <iostream>
#include <numeric>
#include <span>
#include <thread>

#include "base/error.hpp"
#include "containment/execution_guard.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kCacheRowCount = 256 << 20;  // 2 GiB.
constexpr size_t kPipeRowCount = 16 << 10;
constexpr uint64_t kTaskLimitBytes = 256 << 20;
constexpr int kRunawayCount = 5;

struct Task {
    std::array<char, 200> sql{};
    size_t row_count = 0;  ///< Of the table function `cached`.
};

Task MakeTask(std::string_view sql, size_t row_count) {
    Task task{.row_count = row_count};
    std::ranges::copy(sql, task.sql.begin());
    return task;
}

/// Stands for the column cache. Children inherit the mapping.
std::span<int64_t> GetCache() {
    static const std::span kValues = [] {
        void* address = mmap(nullptr, kCacheRowCount * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        madvise(address, kCacheRowCount * 8, MADV_HUGEPAGE);
        const std::span values(static_cast<int64_t*>(address), kCacheRowCount);
        std::iota(values.begin(), values.end(), 0);
        return values;
    }();
    return kValues;
}

class Database {
public:
    Database() {
        duckdb::DBConfig config;
        config.options.maximum_threads = 1;
        database_ = std::make_unique<duckdb::DuckDB>(nullptr, &config);
        const auto bind = [](duckdb::ClientContext&, duckdb::TableFunctionBindInput&,
                             duckdb::vector<duckdb::LogicalType>& types, duckdb::vector<std::string>& names) {
            types.emplace_back(duckdb::LogicalType::BIGINT);
            names.emplace_back("value");
            return duckdb::unique_ptr<duckdb::FunctionData>(duckdb::make_uniq<duckdb::TableFunctionData>());
        };
        duckdb::ExtensionLoader(*database_->instance, "experiment")
            .RegisterFunction(duckdb::TableFunction("cached", {}, ReadChunk, bind));
        connection_ = std::make_unique<duckdb::Connection>(*database_);
    }

    /// Reads the rows from `socket`, or from the cache if that is negative. Returns false if the task failed.
    bool RunTask(const Task& task, int socket = -1) {
        unread_rows = GetCache().first(task.row_count);
        row_socket = socket;
        return !connection_->Query(task.sql.data())->HasError();
    }

private:
    static void ReadChunk(duckdb::ClientContext& /*context*/, duckdb::TableFunctionInput& /*input*/,
                          duckdb::DataChunk& chunk) {
        const size_t row_count = std::min<size_t>(unread_rows.size(), STANDARD_VECTOR_SIZE);
        if (row_socket < 0) {
            std::memcpy(chunk.data[0].GetData(), unread_rows.data(), row_count * 8);
        } else if (row_count > 0) {
            recv(row_socket, chunk.data[0].GetData(), row_count * 8, MSG_WAITALL);
        }
        unread_rows = unread_rows.subspan(row_count);
        chunk.SetCardinality(row_count);
    }

    static inline thread_local std::span<int64_t> unread_rows;
    static inline thread_local int row_socket = -1;

    std::unique_ptr<duckdb::DuckDB> database_;
    std::unique_ptr<duckdb::Connection> connection_;
};

class Container {
public:
    Container() = default;
    Container(const Container&) = delete;
    Container& operator=(const Container&) = delete;
    virtual ~Container() = default;

    /// Returns false if the task failed or was cancelled. Another thread can call the other methods meanwhile.
    virtual bool RunTask(const Task& task) = 0;
    virtual void SetPaused(bool is_paused) = 0;
    virtual void CancelTask() = 0;
};

/// With `demotes`, a task that runs for 25 ms gets the kernel's idle priority instead of pausing.
class GuardedThread final : public Container {
public:
    explicit GuardedThread(bool demotes) : demotes_(demotes) {}

    bool RunTask(const Task& task) override {
        if (!database_) {
            database_.emplace();
        }
        ExecutionGuard guard([this, start_time = Clock::now()](uint64_t memory_bytes) {
            if (!demotes_) {
                is_paused_.wait(true);
            } else if (const sched_param priority{}; is_paused_ && Clock::now() - start_time > 25ms) {
                sched_setscheduler(0, SCHED_IDLE, &priority);
            }
            if (is_cancelled_ || memory_bytes > kTaskLimitBytes) {
                throw Error(ErrorCode::kCancelled, "memory_bytes={}", memory_bytes);
            }
        });
        try {
            guard.RunGuarded([&] { database_->RunTask(task); });
            return true;
        } catch (const Error&) {
            database_.reset();
            return false;
        }
    }

    void SetPaused(bool is_paused) override {
        is_paused_ = is_paused || demotes_;  // An unprivileged thread cannot regain its priority.
        is_paused_.notify_all();
    }

    void CancelTask() override { is_cancelled_ = true; }

private:
    bool demotes_;
    std::atomic<bool> is_paused_ = false;
    std::atomic<bool> is_cancelled_ = false;
    std::optional<Database> database_;
};

enum class ChildMode : uint8_t {
    kForkPerTask,  ///< Sees the current cache and the parent's DuckDB instance.
    kSocket,       ///< Lives on; the parent scans the cache and sends the rows.
    kSharedCache,  ///< Lives on and reads the cache, which would have to be in shared memory.
};

class ChildProcess final : public Container {
public:
    explicit ChildProcess(ChildMode mode) : mode_(mode) {}
    ChildProcess(const ChildProcess&) = delete;
    ChildProcess& operator=(const ChildProcess&) = delete;
    ~ChildProcess() override { StopChild(); }

    bool RunTask(const Task& task) override {
        if (pid_ == 0) {
            StartChild();
        }
        send(socket_, &task, sizeof(task), MSG_NOSIGNAL);
        for (size_t index = 0; mode_ == ChildMode::kSocket && index < task.row_count; index += kPipeRowCount) {
            send(socket_, &GetCache()[index], std::min(kPipeRowCount, task.row_count - index) * 8, MSG_NOSIGNAL);
        }
        bool has_succeeded = false;
        recv(socket_, &has_succeeded, 1, MSG_WAITALL);
        if (!has_succeeded || mode_ == ChildMode::kForkPerTask) {
            StopChild();
        }
        return has_succeeded;
    }

    void SetPaused(bool is_paused) override { SignalChild(is_paused ? SIGSTOP : SIGCONT); }
    void CancelTask() override { SignalChild(SIGKILL); }

private:
    void StartChild() {
        std::array<int, 2> sockets{};
        socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data());
        socket_ = sockets[0];
        const pid_t pid = fork();
        if (pid == 0) {
            ServeTasks(sockets[1]);
        }
        pid_ = std::max(pid, 0);
        close(sockets[1]);
    }

    [[noreturn]] void ServeTasks(int socket) {
        uint64_t page_count = 0;
        std::ifstream("/proc/self/statm") >> page_count;
        const rlim_t limit_bytes = (page_count * getpagesize()) + kTaskLimitBytes;
        const rlimit limit{.rlim_cur = limit_bytes, .rlim_max = limit_bytes};
        setrlimit(RLIMIT_AS, &limit);
        for (Task task; recv(socket, &task, sizeof(task), MSG_WAITALL) > 0;) {
            const bool has_succeeded = database_.RunTask(task, mode_ == ChildMode::kSocket ? socket : -1);
            send(socket, &has_succeeded, 1, MSG_NOSIGNAL);
        }
        _exit(0);
    }

    void SignalChild(int signal) const {
        if (const pid_t pid = pid_; pid > 0) {
            kill(pid, signal);
        }
    }

    void StopChild() {
        SignalChild(SIGKILL);
        if (const pid_t pid = pid_.exchange(0); pid > 0) {
            waitpid(pid, nullptr, 0);
            close(socket_);
        }
    }

    ChildMode mode_;
    Database database_;
    std::atomic<pid_t> pid_ = 0;
    int socket_ = -1;
};

using ContainerFactory = std::function<std::unique_ptr<Container>()>;

double MeasureMilliseconds(const std::function<void()>& operation) {
    const auto start_time = Clock::now();
    operation();
    return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
}

double MeasurePercentile(size_t run_count, size_t percent, const std::function<double()>& measure) {
    std::vector<double> samples(run_count);
    std::ranges::generate(samples, measure);
    std::ranges::sort(samples);
    return samples[run_count * percent / 100];
}

void MeasureContainer(std::string_view name, const ContainerFactory& create_container) {
    const auto container = create_container();
    const auto measure_task = [&](std::string_view sql, size_t row_count, bool should_succeed = true) {
        return MeasureMilliseconds([&] {
            if (container->RunTask(MakeTask(sql, row_count)) != should_succeed) {
                throw Error(ErrorCode::kInternal, "{} has the wrong outcome for {}", name, sql);
            }
        });
    };
    constexpr std::string_view kSum = "SELECT sum(value) FROM cached()";
    const double tiny_ms = MeasurePercentile(501, 50, [&] { return measure_task(kSum, 2048); });
    const double scan_ms = MeasurePercentile(11, 50, [&] { return measure_task(kSum, 16 << 20); });
    const double refusal_ms = measure_task("SELECT max(repeat('ab', 1_000_000 + value)) FROM cached()", 2048, false);

    std::vector<std::unique_ptr<Container>> runaways;
    std::vector<std::future<bool>> results;
    for (int index = 0; index < kRunawayCount; ++index) {
        results.push_back(std::async(
            std::launch::async, &Container::RunTask, runaways.emplace_back(create_container()).get(),
            MakeTask("SELECT levenshtein(repeat('a', 999_999 + value), repeat('b', 999_999)) FROM cached()", 1)));
        std::this_thread::sleep_for(300ms);  // A child must not inherit a lock that another thread holds.
    }
    const auto set_paused = [&](bool is_paused) {
        std::ranges::for_each(runaways, [&](const auto& runaway) { runaway->SetPaused(is_paused); });
    };
    const double contended_ms = MeasurePercentile(101, 99, [&] {
        std::this_thread::sleep_for(10ms);
        return MeasureMilliseconds([&] {
            set_paused(true);
            measure_task(kSum, 16 << 20);
            set_paused(false);
        });
    });
    // Another task keeps the core busy during the cancellation, as on a loaded worker.
    const std::jthread load([](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
        }
    });
    const double cancel_ms = MeasureMilliseconds([&] {
        std::ranges::for_each(runaways, &Container::CancelTask);
        std::ranges::for_each(results, &std::future<bool>::wait);
    });
    std::cout << std::format(
                     "{:<20} tiny_ms={:.3f} scan_ms={:.1f} scan_beside_runaways_p99_ms={:.1f} cancel_ms={:.0f} "
                     "refusal_ms={:.0f}",
                     name, tiny_ms, scan_ms, contended_ms, cancel_ms, refusal_ms)
              << '\n';
}

}  // namespace
}  // namespace splitplan

int main() try {
    using namespace splitplan;
    GetCache();
    for (int round = 0; round < 3; ++round) {
        MeasureContainer("guarded thread", [] { return std::make_unique<GuardedThread>(/*demotes=*/false); });
        MeasureContainer("demoted thread", [] { return std::make_unique<GuardedThread>(/*demotes=*/true); });
        MeasureContainer("fork per task", [] { return std::make_unique<ChildProcess>(ChildMode::kForkPerTask); });
        MeasureContainer("child with socket", [] { return std::make_unique<ChildProcess>(ChildMode::kSocket); });
        MeasureContainer("child with cache", [] { return std::make_unique<ChildProcess>(ChildMode::kSharedCache); });
    }
} catch (const std::exception& exception) {
    std::cerr << exception.what() << '\n';
    return 1;
}
