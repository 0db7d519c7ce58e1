// Many simulated nodes in one process. Each has its own clients and connections, as a node's process has.
#include <spdlog/spdlog.h>

#include <thread>

#include "base/error.hpp"
#include "base/polling.hpp"
#include "benchmarks.hpp"
#include "catalog/membership.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kDuration = 40s;

/// Returns the number of calls that failed.
size_t RepeatUntil(std::chrono::steady_clock::time_point end_time, const std::function<void()>& function) {
    size_t error_count = 0;
    while (std::chrono::steady_clock::now() < end_time) {
        try {
            function();
        } catch (const Error& error) {
            spdlog::error("{}", error.what());
            ++error_count;
        }
    }
    return error_count;
}

/// Adds the latency of a saturated store.
class DelayedObjectStore final : public ObjectStore {
public:
    explicit DelayedObjectStore(const proto::ObjectStoreConfig& config) : store_(CreateS3ObjectStore(config)) {}

    void PutObject(const std::string& key, std::string_view content) override {
        DelayRequest().PutObject(key, content);
    }
    std::string GetObject(const std::string& key) override { return DelayRequest().GetObject(key); }
    std::string GetObjectRange(const std::string& key, uint64_t offset, uint64_t byte_count) override {
        return DelayRequest().GetObjectRange(key, offset, byte_count);
    }
    std::vector<std::string> ListObjects(const std::string& prefix, const std::string& start_after) override {
        return DelayRequest().ListObjects(prefix, start_after);
    }
    bool HasObject(const std::string& key) override { return DelayRequest().HasObject(key); }
    std::vector<std::string> DeleteObjects(const std::vector<std::string>& keys) override {
        return DelayRequest().DeleteObjects(keys);
    }

private:
    ObjectStore& DelayRequest() {
        std::this_thread::sleep_for(200ms);
        return *store_;
    }

    std::unique_ptr<ObjectStore> store_;
};

}  // namespace

Measurements MeasureRegistration(const proto::NodeConfig& config, size_t node_count) {
    ChannelPool directory_channels(config.security());
    const NodeDirectory directory(config.catalog(), directory_channels);
    const auto end_time = std::chrono::steady_clock::now() + kDuration;
    const std::jthread nodes(RunThreads, node_count, [&](size_t index) {
        ChannelPool channels(config.security());
        const NodeRegistration registration(config.catalog(), channels,
                                            {.name = std::to_string(index), .address = config.internal_address()});
        std::this_thread::sleep_until(end_time);
    });
    const auto wait_until = [&](const std::function<bool()>& condition) {
        WaitUntil(condition, end_time - 1s - std::chrono::steady_clock::now());
    };
    const double start_ms =
        MeasureMilliseconds([&] { wait_until([&] { return directory.ListNodes()->size() >= node_count; }); });
    size_t min_node_count = node_count;
    wait_until([&] {
        min_node_count = std::min(min_node_count, directory.ListNodes()->size());
        return false;
    });
    return {{"start_ms", start_ms}, {"later_min_node_count", min_node_count}};
}

Measurements MeasureColdReads(const proto::NodeConfig& config, size_t node_count) {
    constexpr size_t kThreadsPerNode = 16;
    constexpr uint64_t kBlockBytes = 1 << 20;
    const auto metadata_store = CreateS3ObjectStore(config.object_store());
    metadata_store->PutObject("benchmark/segment", std::string(kThreadsPerNode * kBlockBytes, 'x'));
    metadata_store->PutObject("benchmark/manifest", std::string(10'000, 'x'));
    std::vector<std::unique_ptr<ObjectStore>> stores(node_count);
    std::ranges::generate(stores, [&] { return CreateS3ObjectStore(config.object_store()); });

    std::atomic<size_t> block_count = 0;
    std::atomic<size_t> error_count = 0;
    const auto end_time = std::chrono::steady_clock::now() + kDuration;
    std::jthread readers(RunThreads, node_count * kThreadsPerNode, [&](size_t index) {
        error_count += RepeatUntil(end_time, [&] {
            stores[index / kThreadsPerNode]->GetObjectRange("benchmark/segment", index % kThreadsPerNode * kBlockBytes,
                                                            kBlockBytes);
            block_count += std::chrono::steady_clock::now() < end_time ? 1 : 0;
        });
    });
    size_t manifest_count = 0;
    error_count += RepeatUntil(end_time, [&] {
        metadata_store->GetObject("benchmark/manifest");
        ++manifest_count;
        std::this_thread::sleep_for(100ms);
    });
    readers.join();
    return {{"mib_per_second", block_count / kDuration.count()},
            {"error_count", error_count.load()},
            {"manifest_count", manifest_count}};
}

Measurements MeasureCompetingCommits(const proto::NodeConfig& config, size_t node_count) {
    constexpr size_t kWritersPerNode = 4;
    std::mutex mutex;
    std::vector<double> latencies;
    std::atomic<size_t> error_count = 0;
    const auto end_time = std::chrono::steady_clock::now() + kDuration;
    const auto run_node = [&](size_t /*node_index*/) {
        ChannelPool channels(config.security());
        DelayedObjectStore object_store(config.object_store());
        Database database(config.catalog(), channels, object_store);
        Committer committer(database);
        RunThreads(kWritersPerNode, [&](size_t /*writer_index*/) {
            error_count += RepeatUntil(end_time, [&] {
                const double latency = AppendSegments(committer, 0, 1);
                const std::scoped_lock lock(mutex);
                latencies.push_back(latency);
            });
        });
    };
    const double duration_ms = MeasureMilliseconds([&] { RunThreads(node_count, run_node); });
    return {{"commits_per_second", 1000.0 * latencies.size() / duration_ms},
            {"p50_ms", GetPercentile(latencies, 50)},
            {"p99_ms", GetPercentile(latencies, 99)},
            {"error_count", error_count.load()}};
}

}  // namespace splitplan
