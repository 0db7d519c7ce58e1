// Runs the compaction planner on a simulated year of commits. See journal/sorted-runs.md.
#include <CLI/CLI.hpp>
#include <deque>
#include <format>
#include <iostream>
#include <map>
#include <random>

#include "storage/compaction_planner.hpp"

namespace splitplan {
namespace {

constexpr int64_t kCommitSeconds = 10;
constexpr int64_t kCommitsPerDay = 86400 / kCommitSeconds;
constexpr int64_t kLateDayCount = 30;
constexpr double kLateFraction = 0.02;
constexpr uint64_t kBytesPerRow = 33;
constexpr uint64_t kRowGroupRowCount = 1 << 20;
constexpr uint64_t kRangeRowCount = 40 * kRowGroupRowCount;
constexpr uint64_t kWorkerCount = 40;

struct Options {
    CompactionPolicy policy;
    int64_t day_count = 365;
    int64_t partition_day_count = 1;
    double commit_row_count = 288'000;
    uint64_t merged_rows_per_second = 250'000;  ///< By one worker, beside queries.
};

/// The number of rows that have been rewritten each number of times.
using RewriteHistogram = std::vector<uint64_t>;

void AddHistogram(RewriteHistogram& total, const RewriteHistogram& part, size_t shift) {
    total.resize(std::max(total.size(), part.size() + shift));
    for (size_t index = 0; index < part.size(); ++index) {
        total[index + shift] += part[index];
    }
}

struct Statistic {
    double sum = 0;
    double maximum = 0;
    double sample_count = 0;

    void AddSample(uint64_t value) {
        sum += static_cast<double>(value);
        maximum = std::max(maximum, static_cast<double>(value));
        ++sample_count;
    }
};

class Simulation {
public:
    explicit Simulation(const Options& options)
        : options_(options), partitions_((options.day_count / options.partition_day_count) + 1) {}

    void RunCommits() {
        for (; commit_index_ < options_.day_count * kCommitsPerDay; ++commit_index_) {
            AddCommit();
            FinishMerges();
            StartMerges();
            if (commit_index_ % 97 == 0) {
                RecordSamples();
            }
        }
    }

    void PrintReport() const {
        RewriteHistogram total;
        for (const auto& [run_id, histogram] : histograms_) {
            AddHistogram(total, histogram, 0);
        }
        const double row_count = std::reduce(total.begin(), total.end(), 0.0);
        double mean_count = 0;
        double share = 0;
        size_t p99_count = 0;
        for (size_t count = 0; count < total.size(); ++count) {
            p99_count = share < 0.99 ? count : p99_count;
            share += static_cast<double>(total[count]) / row_count;
            mean_count += static_cast<double>(count * total[count]) / row_count;
        }
        std::cout << std::format("rewrites per row: mean {:.2f}, p99 {}, maximum {}\n", mean_count, p99_count,
                                 total.size() - 1)
                  << std::format("merges per commit: {:.2f}\n", merge_count_ / static_cast<double>(commit_index_))
                  << std::format("replaced GB in 24 hours: mean {:.0f}, maximum {:.0f}\n",
                                 retained_bytes_.sum / retained_bytes_.sample_count / 1e9,
                                 retained_bytes_.maximum / 1e9);
        for (const auto& [age, runs] : run_counts_) {
            std::cout << std::format("runs in the partition of {} days ago: mean {:.1f}, maximum {}\n", age,
                                     runs.sum / runs.sample_count, runs.maximum);
        }
    }

private:
    struct Partition {
        PartitionRuns layout;
        bool has_changed = false;

        [[nodiscard]] size_t CountRuns() const { return layout.runs.size(); }
    };
    struct Merge {
        Partition* partition;
        std::vector<RunSummary> inputs;
    };

    Partition* FindPartition(int64_t age_day_count) {
        const int64_t day_index = (commit_index_ / kCommitsPerDay) - age_day_count;
        return day_index < 0 ? nullptr : &partitions_[day_index / options_.partition_day_count];
    }

    RunSummary& AddRun(Partition& partition, RewriteHistogram histogram) {
        const uint64_t row_count = std::reduce(histogram.begin(), histogram.end());
        const uint64_t id = last_segment_id_ + 1;
        last_segment_id_ += 1 + (row_count / (7 * kRowGroupRowCount));
        histograms_.emplace(id, std::move(histogram));
        partition.has_changed = true;
        return partition.layout.runs.emplace_back(
            RunSummary{.first_segment_id = id,
                       .first_arrival_id = id,
                       .last_arrival_id = id,
                       .row_count = row_count,
                       .byte_count = row_count * kBytesPerRow,
                       .buffered_byte_count = std::min(row_count, kRowGroupRowCount) * kBytesPerRow,
                       .is_sorted = true});
    }

    void AddCommit() {
        std::map<Partition*, double> row_counts{{FindPartition(0), options_.commit_row_count * (1 - kLateFraction)}};
        for (int64_t age = 1; age <= kLateDayCount && FindPartition(age) != nullptr; ++age) {
            row_counts[FindPartition(age)] += options_.commit_row_count * kLateFraction / kLateDayCount;
        }
        for (const auto& [partition, mean_row_count] : row_counts) {
            if (const uint64_t row_count = std::poisson_distribution<uint64_t>(mean_row_count)(random_)) {
                AddRun(*partition, {row_count});
            }
        }
    }

    void StartMerges() {
        const CompactionContext context{
            .has_cluster_key = true,
            .last_segment_id = last_segment_id_,
            .fragmented_partition_count = static_cast<uint64_t>(std::ranges::count_if(
                partitions_, [](const Partition& partition) { return partition.CountRuns() > 1; }))};
        for (Partition& partition : partitions_) {
            // An unchanged partition can only become idle, which is checked every 10 minutes.
            if (!std::exchange(partition.has_changed, false) && commit_index_ % 60 != 0) {
                continue;
            }
            for (PartitionRuns& plan : PlanPartition(partition.layout, context, options_.policy)) {
                for (RunSummary& run : partition.layout.runs) {
                    run.is_excluded |=
                        std::ranges::count(plan.runs, run.first_segment_id, &RunSummary::first_segment_id) > 0;
                }
                const uint64_t row_count = SumRuns(plan.runs, &RunSummary::row_count);
                const uint64_t worker_count = std::clamp<uint64_t>(row_count / kRangeRowCount, 1, kWorkerCount);
                const auto seconds = static_cast<int64_t>(row_count / worker_count / options_.merged_rows_per_second);
                merges_.emplace(commit_index_ + (seconds / kCommitSeconds),
                                Merge{.partition = &partition, .inputs = std::move(plan.runs)});
                ++merge_count_;
            }
        }
        FinishMerges();
    }

    void FinishMerges() {
        for (; !merges_.empty() && merges_.begin()->first <= commit_index_; merges_.erase(merges_.begin())) {
            const auto& [partition, inputs] = merges_.begin()->second;
            RewriteHistogram histogram;
            for (const RunSummary& input : inputs) {
                AddHistogram(histogram, histograms_.extract(input.first_segment_id).mapped(), 1);
            }
            RunSummary& output = AddRun(*partition, std::move(histogram));
            output.first_arrival_id = std::ranges::min(inputs, {}, &RunSummary::first_arrival_id).first_arrival_id;
            output.last_arrival_id = inputs.back().last_arrival_id;
            std::erase_if(partition->layout.runs,
                          [&](const RunSummary& run) { return !histograms_.contains(run.first_segment_id); });
            replacements_.emplace_back(commit_index_, output.byte_count);
            replaced_byte_count_ += output.byte_count;
        }
    }

    void RecordSamples() {
        for (; !replacements_.empty() && replacements_.front().first <= commit_index_ - kCommitsPerDay;
             replacements_.pop_front()) {
            replaced_byte_count_ -= replacements_.front().second;
        }
        retained_bytes_.AddSample(replaced_byte_count_);
        for (const int64_t age : {0, 1, 2, 7, 30, 31, 45, 60, 90}) {
            if (const Partition* partition = FindPartition(age)) {
                run_counts_[age].AddSample(partition->CountRuns());
            }
        }
    }

    Options options_;
    std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed)
    std::vector<Partition> partitions_;
    int64_t commit_index_ = 0;
    uint64_t last_segment_id_ = 0;
    absl::flat_hash_map<uint64_t, RewriteHistogram> histograms_;  ///< By first_segment_id.
    std::multimap<int64_t, Merge> merges_;                        ///< By the commit index at which they finish.
    double merge_count_ = 0;
    std::deque<std::pair<int64_t, uint64_t>> replacements_;  ///< The commit index and input bytes of recent merges.
    uint64_t replaced_byte_count_ = 0;
    Statistic retained_bytes_;
    std::map<int64_t, Statistic> run_counts_;  ///< By age in days.
};

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) try {
    splitplan::Options options;
    CLI::App app("Simulates the compaction of a table that receives a commit every 10 s, with 2% of its rows late");
    app.add_option("--days", options.day_count)->check(CLI::PositiveNumber);
    app.add_option("--partition-days", options.partition_day_count)->check(CLI::PositiveNumber);
    app.add_option("--commit-rows", options.commit_row_count)->check(CLI::PositiveNumber);
    app.add_option("--growth-factor", options.policy.growth_factor)->check(CLI::Range(2, 100));
    app.add_option("--max-run-rows", options.policy.max_run_row_count);
    app.add_option("--max-run-bytes", options.policy.max_run_byte_count);
    app.add_flag("--leveled", options.policy.is_leveled);
    CLI11_PARSE(app, argc, argv);
    splitplan::Simulation simulation(options);
    simulation.RunCommits();
    simulation.PrintReport();
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
