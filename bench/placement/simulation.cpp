// A deterministic simulation of peak freight traffic on one-core workers. Placement, backlog estimates and cache
// warming are the product's code; the costs are a model. See journal/split-placement.md.
#include <absl/container/flat_hash_map.h>

#include <CLI/CLI.hpp>
#include <format>
#include <iostream>
#include <random>

#include "base/digest.hpp"
#include "coordinator/scheduler/cache_warmer.hpp"

namespace splitplan {
namespace {

// All times are in seconds.
constexpr double kFixedLatency = 0.1;
constexpr double kDiskLoadTime = 0.003;  ///< CPU time per column of a row group.
constexpr double kStoreLoadTime = 0.03;  ///< Likewise.
constexpr double kStoreReadTime = 0.12;  ///< Of one storage node, per column of a row group.
constexpr size_t kStoreNodeCount = 60;
constexpr double kTimeSlice = 0.01;
constexpr double kLargeQueryDelayFactor = 30;
// In each period, a new sample of the workers is slowed by other tenants.
constexpr double kStragglerPeriod = 10;
constexpr double kStragglerSlowdown = 3;

constexpr int kTableDayCount = 730;
constexpr int kRowGroupsPerWorker = 5;
constexpr int kRowGroupsPerSegment = 4;
constexpr uint32_t kRowGroupRowCount = 1'000'000;

struct QueryType {
    int weight;
    int day_count;
    double row_group_time;
    std::vector<uint32_t> column_ids;
    bool is_short = true;
};

const std::vector<QueryType> kQueryTypes{{30, 92, 0.001, {1, 4, 8, 10}},
                                         {20, 184, 0.0018, {1, 4, 5, 6, 7, 8}},
                                         {15, 31, 0.0015, {0, 1, 4, 10, 11}},
                                         {10, 92, 0.0008, {0, 1, 4, 6, 10, 11}},
                                         {8, 7, 0.0018, {1, 4}},
                                         {7, 31, 0.0045, {1, 2, 4, 5}},
                                         {5, 730, 0.0008, {1, 4, 10}, false},
                                         {3, 92, 0.012, {1, 4, 8}, false},
                                         {1, 365, 0.003, {0, 1, 4}, false},
                                         {1, 730, 0.0075, {1, 3, 10}, false}};

struct Options {
    size_t worker_count = 905;
    size_t coordinator_count = 24;
    int concurrency = 150;
    double task_time = 0.006;
    double straggler_share = 0.05;
    double window_duration = 60;
    int window_count = 4;
    uint32_t removed_worker_count = 0;
    bool skips_warmer = false;
    uint64_t seed = 1;
};

struct Coordinator {
    Coordinator(const WorkerPool::Membership& membership, ChannelPool& channels)
        : pool([&membership] { return membership; }, channels) {}

    WorkerPool pool;
    CacheWarmer warmer{pool};
    WorkerList workers = *pool.ListRegisteredWorkers();
};

struct Query {
    const QueryType* type;
    Coordinator* coordinator;
    double start_time;
    size_t unfinished_task_count = 0;
    bool has_disk_miss = false;
    bool has_store_miss = false;
};

struct Job {
    double remaining_time;
    std::shared_ptr<Query> query;  ///< Null for a load.
};

/// By the start time of their queries.
using JobQueue = std::multimap<double, Job>;
/// A placement_hash and a column_id.
using ColumnKey = std::pair<uint64_t, uint32_t>;

struct CachedColumn {
    double ready_time = 0;
    bool is_in_memory = false;
};

struct Worker {
    double slowdown = 1;
    bool is_running = false;
    std::shared_ptr<Query> finishing_query;  ///< Set during the last slice of its task.
    JobQueue short_jobs;
    JobQueue long_jobs;
    uint32_t task_count = 0;
    absl::flat_hash_map<ColumnKey, CachedColumn> columns;
    std::deque<ColumnKey> warmed_columns;  ///< The first is loading.
};

struct Event {
    double time;
    std::function<void()> function;
};

struct Window {
    std::vector<double> short_latencies;
    double query_count = 0;
    double task_count = 0;
    double miss_count = 0;
    double store_miss_count = 0;
    double busy_time = 0;
};

class Simulation {
public:
    explicit Simulation(const Options& options) : options_(options), workers_(options.worker_count) {
        const auto membership = std::make_shared<std::vector<NodeDescription>>();
        for (Worker& worker : workers_) {
            worker.slowdown = std::lognormal_distribution(0.0, 0.15)(random_);
            // No call is made, so the channel never connects.
            membership->push_back({.name = std::to_string(membership->size()), .address = "localhost:0"});
        }
        membership_ = membership;
        while (coordinators_.size() < options.coordinator_count) {
            coordinators_.emplace_back(membership_, channels_);
        }
        while (segments_.size() * kRowGroupsPerSegment < workers_.size() * kRowGroupsPerWorker) {
            proto::Segment& segment = segments_.emplace_back();
            segment.set_object_key(std::to_string(random_()));
            segment.mutable_row_group_row_counts()->resize(kRowGroupsPerSegment, kRowGroupRowCount);
        }
    }

    void PrintWindows() {
        for (int index = 0; index < options_.concurrency; ++index) {
            StartQuery();
        }
        std::cout << "end_s queries/s p50_ms p99_ms miss_% store_% busy_% tasks copies\n";
        for (int index = 1; index <= options_.window_count; ++index) {
            if (index == options_.window_count) {
                membership_ = std::make_shared<std::vector<NodeDescription>>(
                    membership_->begin(), membership_->end() - options_.removed_worker_count);
            }
            while (now_ < index * options_.window_duration) {
                std::ranges::pop_heap(events_, std::greater(), &Event::time);
                const Event event = std::move(events_.back());
                events_.pop_back();
                now_ = event.time;
                event.function();
            }
            PrintWindow(std::exchange(window_, {}));
        }
    }

private:
    void PrintWindow(Window window) const {
        std::vector<double>& latencies = window.short_latencies;
        if (latencies.empty()) {
            return;
        }
        std::ranges::sort(latencies);
        const auto short_count = static_cast<double>(latencies.size());
        size_t copy_count = 0;
        for (const Worker& worker : workers_) {
            copy_count += worker.columns.size();
        }
        std::cout << std::format(
                         "{:5.0f} {:9.1f} {:6.0f} {:6.0f} {:6.1f} {:7.1f} {:6.0f} {:5.0f} {:6}\n", now_,
                         window.query_count / options_.window_duration, 1000 * latencies.at(latencies.size() / 2),
                         1000 * latencies.at(latencies.size() * 99 / 100), 100 * window.miss_count / short_count,
                         100 * window.store_miss_count / short_count,
                         100 * window.busy_time / options_.window_duration / static_cast<double>(workers_.size()),
                         window.task_count / window.query_count, copy_count)
                  << std::flush;
    }

    [[nodiscard]] SchedulerClock::time_point GetClockTime() const {
        return SchedulerClock::time_point(
            std::chrono::duration_cast<SchedulerClock::duration>(std::chrono::duration<double>(now_)));
    }

    const QueryType& DrawQueryType() {
        auto point = static_cast<int>(random_() % 100);
        return *std::ranges::find_if(kQueryTypes, [&](const QueryType& type) { return (point -= type.weight) < 0; });
    }

    ExecutableQuery DrawScan(const QueryType& type) {
        ExecutableQuery scan_query;
        proto::StageScan& scan = *scan_query.plan.add_stages()->mutable_scan();
        for (const uint32_t column_id : type.column_ids) {
            scan.add_column_ids(column_id);
            scan.mutable_table()->add_columns()->set_column_id(column_id);
        }
        const size_t day_count = type.day_count + (random_() % 31);
        SegmentList& segments = scan_query.stage_segments.emplace_back();
        while (segments.size() < std::min(segments_.size(), 1 + (day_count * segments_.size() / kTableDayCount))) {
            segments.AddSegment(segments_[segments.size()], nullptr);
        }
        return scan_query;
    }

    void StartQuery() {
        const size_t coordinator_index = random_() % coordinators_.size();
        Coordinator& coordinator = coordinators_[coordinator_index];
        const auto query = std::make_shared<Query>(&DrawQueryType(), &coordinator, now_);
        const ExecutableQuery scan = DrawScan(*query->type);
        if (!options_.skips_warmer) {
            for (const auto& [worker, request] : coordinator.warmer.SampleQuery(scan, GetClockTime())) {
                WarmWorker(workers_[std::stoul(worker->GetDescription().name)], request);
            }
        }
        std::vector<WorkerLoad> loads(membership_->size());
        for (size_t index = 0; index < loads.size(); ++index) {
            loads[index].backlog = coordinator.workers[index]->EstimateBacklog(GetClockTime());
        }
        const auto placement =
            PlaceRowGroups(ListRowGroups(scan.stage_segments[0]),
                           ListNameHashes(*coordinator.pool.ListRegisteredWorkers()), ComputeShares(loads));
        for (size_t index = 0; index < placement.size(); ++index) {
            if (!placement[index].empty()) {
                StartTask(workers_[index], query, placement[index]);
            }
        }
    }

    void ScheduleEvent(double time, std::function<void()> function) {
        events_.emplace_back(time, std::move(function));
        std::ranges::push_heap(events_, std::greater(), &Event::time);
    }

    /// Returns the time at which the load ends.
    double StartStoreLoad(Worker& worker) {
        QueueJob(worker, worker.short_jobs, now_, {.remaining_time = kStoreLoadTime});
        double& idle_time = store_idle_times_[(&worker - workers_.data()) % kStoreNodeCount];
        idle_time = std::max(idle_time, now_) + kStoreReadTime;
        return idle_time;
    }

    void StartTask(Worker& worker, const std::shared_ptr<Query>& query, std::span<const RowGroupReference> row_groups) {
        double time = options_.task_time;
        double ready_time = now_;
        for (const RowGroupReference& row_group : row_groups) {
            time += query->type->row_group_time;
            for (const uint32_t column_id : query->type->column_ids) {
                const auto [position, is_new] = worker.columns.try_emplace({row_group.placement_hash, column_id});
                CachedColumn& column = position->second;
                if (is_new) {
                    column = {.ready_time = StartStoreLoad(worker), .is_in_memory = true};
                } else if (!std::exchange(column.is_in_memory, true)) {
                    time += kDiskLoadTime;
                    query->has_disk_miss = true;
                }
                ready_time = std::max(ready_time, column.ready_time);
            }
        }
        query->has_store_miss |= ready_time > now_;
        ++query->unfinished_task_count;
        ++worker.task_count;
        ++window_.task_count;
        ScheduleEvent(ready_time, [=, this, &worker] {
            QueueJob(worker, query->type->is_short ? worker.short_jobs : worker.long_jobs, query->start_time,
                     {.remaining_time = time, .query = query});
        });
    }

    void WarmWorker(Worker& worker, const proto::WarmCacheRequest& request) {
        const bool is_warming = !worker.warmed_columns.empty();
        for (const proto::Split& split : request.splits()) {
            for (uint32_t offset = 0; offset < split.row_group_count(); ++offset) {
                const uint64_t hash = ComputeChecksum(split.segment().object_key(), split.first_row_group() + offset);
                for (const proto::ColumnSchema& column : request.columns()) {
                    worker.warmed_columns.emplace_back(hash, column.column_id());
                }
            }
        }
        if (!is_warming) {
            WarmNextColumn(worker);
        }
    }

    void WarmNextColumn(Worker& worker) {
        for (; !worker.warmed_columns.empty(); worker.warmed_columns.pop_front()) {
            if (const auto [position, is_new] = worker.columns.try_emplace(worker.warmed_columns.front()); is_new) {
                position->second.ready_time = StartStoreLoad(worker);
                ScheduleEvent(position->second.ready_time, [this, &worker] { WarmNextColumn(worker); });
                return;
            }
        }
    }

    void QueueJob(Worker& worker, JobQueue& jobs, double start_time, Job job) {
        jobs.emplace(start_time, std::move(job));
        if (!worker.is_running) {
            RunSlice(worker);
        }
    }

    [[nodiscard]] double GetSlowdown(const Worker& worker) const {
        const uint64_t period_hash =
            ComputeRendezvousScore(static_cast<uint64_t>(now_ / kStragglerPeriod), options_.seed << 32U);
        const double draw = std::ldexp(ComputeRendezvousScore(period_hash, &worker - workers_.data()), -64);
        return worker.slowdown * (draw < options_.straggler_share ? kStragglerSlowdown : 1);
    }

    void RunSlice(Worker& worker) {
        const auto get_max_age = [&](const JobQueue& jobs) {
            return jobs.empty() ? 0 : now_ + kTimeSlice - jobs.begin()->first;
        };
        JobQueue& jobs = get_max_age(worker.long_jobs) > kLargeQueryDelayFactor * get_max_age(worker.short_jobs)
                             ? worker.long_jobs
                             : worker.short_jobs;
        worker.is_running = !jobs.empty();
        if (jobs.empty()) {
            return;
        }
        Job& job = jobs.begin()->second;
        const double work = std::min(job.remaining_time, kTimeSlice);
        const double duration = work * GetSlowdown(worker);
        job.remaining_time -= work;
        window_.busy_time += duration;
        if (job.remaining_time <= 0) {
            worker.finishing_query = jobs.extract(jobs.begin()).mapped().query;
        }
        ScheduleEvent(now_ + duration, [this, &worker] {
            if (const auto query = std::exchange(worker.finishing_query, nullptr)) {
                FinishTask(worker, query);
            }
            RunSlice(worker);
        });
    }

    void FinishTask(Worker& worker, const std::shared_ptr<Query>& query) {
        query->coordinator->workers[&worker - workers_.data()]->RecordFinishedTask(--worker.task_count, GetClockTime());
        if (--query->unfinished_task_count > 0) {
            return;
        }
        ++window_.query_count;
        if (query->type->is_short) {
            window_.short_latencies.push_back(now_ + kFixedLatency - query->start_time);
            window_.miss_count += query->has_disk_miss || query->has_store_miss ? 1 : 0;
            window_.store_miss_count += query->has_store_miss ? 1 : 0;
        }
        ScheduleEvent(now_ + kFixedLatency, [this] { StartQuery(); });
    }

    Options options_;
    std::mt19937_64 random_{options_.seed};
    ChannelPool channels_{proto::SecurityConfig()};
    std::vector<Worker> workers_;
    WorkerPool::Membership membership_;  ///< A prefix of `workers_`.
    std::deque<Coordinator> coordinators_;
    std::vector<proto::Segment> segments_;  ///< The newest is first.
    std::array<double, kStoreNodeCount> store_idle_times_{};
    std::vector<Event> events_;  ///< A heap.
    double now_ = 0;
    Window window_;
};

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) try {
    splitplan::Options options;
    CLI::App app;
    app.option_defaults()->always_capture_default();
    app.add_option("--workers", options.worker_count, "Each holds 5 million rows");
    app.add_option("--coordinators", options.coordinator_count);
    app.add_option("--concurrency", options.concurrency, "Queries in flight");
    app.add_option("--task-seconds", options.task_time, "The fixed CPU time of a task");
    app.add_option("--straggler-share", options.straggler_share);
    app.add_option("--window-seconds", options.window_duration);
    app.add_option("--windows", options.window_count);
    app.add_option("--removed-workers", options.removed_worker_count, "They leave before the last window");
    app.add_flag("--skip-warmer", options.skips_warmer);
    app.add_option("--seed", options.seed);
    CLI11_PARSE(app, argc, argv);
    if (options.removed_worker_count >= options.worker_count) {
        throw std::invalid_argument("--removed-workers must be less than --workers");
    }
    splitplan::Simulation(options).PrintWindows();
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
