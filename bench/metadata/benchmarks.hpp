// Benchmarks of the storage layer against a running catalog and object store. run.py drives them.
#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <nlohmann/json.hpp>

#include "storage/committer.hpp"

namespace splitplan {

using Measurements = nlohmann::ordered_json;

/// Returns the duration of the commit in milliseconds, without the time to store its segments.
double AppendSegments(Committer& committer, uint64_t first_time, uint64_t segment_count);
/// Fills an empty database with one table. Its segments have full-size descriptions and one-byte objects.
Measurements BuildTable(Database& database, uint64_t segment_count, uint64_t commit_count);
/// Like BuildTable, but stores no segment objects and no history. Every release can read the result.
Measurements BuildTree(Database& database, uint64_t segment_count);
/// Measures the table of BuildTable. `database` must not have been used yet.
Measurements MeasureTable(Database& database);
Measurements MeasureMaintenance(Database& database);

/// kWrite is the alternative design in which each pin of the head is a catalog write.
enum class PinMethod : uint8_t { kRead, kWrite };

/// Each of `thread_count` threads pins the head 20 times a second.
Measurements MeasurePins(Database& database, PinMethod method, bool is_batched, size_t thread_count);

/// Starts `node_count` registrations at once and observes the membership for 40 s.
Measurements MeasureRegistration(const proto::NodeConfig& config, size_t node_count);
/// Each node reads blocks of 1 MiB on 16 threads for 40 s, while one more reads a small object.
Measurements MeasureColdReads(const proto::NodeConfig& config, size_t node_count);
/// Each node is a coordinator on which 4 writers commit for 40 s. Each object store request is delayed by 200 ms.
Measurements MeasureCompetingCommits(const proto::NodeConfig& config, size_t node_count);

inline double MeasureMilliseconds(const std::function<void()>& function) {
    const auto start_time = std::chrono::steady_clock::now();
    function();
    return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time).count();
}

inline double GetPercentile(std::vector<double> samples, size_t percent) {
    std::ranges::sort(samples);
    return samples.at(samples.size() * percent / 100);
}

inline void RunThreads(size_t thread_count, const std::function<void(size_t thread_index)>& function) {
    std::vector<std::future<void>> threads(thread_count);
    for (size_t index = 0; index < thread_count; ++index) {
        threads[index] = std::async(std::launch::async, function, index);
    }
    std::ranges::for_each(threads, &std::future<void>::get);
}

}  // namespace splitplan
