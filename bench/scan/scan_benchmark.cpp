// Prints the CPU milliseconds of queries in one scan task: with every optimization, with each one disabled, and in
// DuckDB with one thread, on its native storage and on the segments. See docs/scan.md.
#include <sys/resource.h>
#include <CLI/CLI.hpp>

#include <ctime>
#include <iostream>

#include "plan/value_summaries.hpp"
#include "unit/worker/scan_harness.hpp"

namespace splitplan::test {
namespace {

struct Variant {
    std::string_view name;
    std::optional<ScanOptions> options;  ///< Unset for DuckDB.
};

constexpr std::array<Variant, 19> kVariants = {
    {{.name = "default", .options = ScanOptions{}},
     {.name = "no_chunk", .options = ScanOptions{.use_run_kernels = false}},
     {.name = "no_keys", .options = ScanOptions{.use_key_filters = false}},
     {.name = "no_runs", .options = ScanOptions{.use_run_index = false}},
     {.name = "no_zones", .options = ScanOptions{.use_zone_maps = false}},
     {.name = "no_index", .options = ScanOptions{.use_secondary_indexes = false}},
     {.name = "no_codes", .options = ScanOptions{.use_encoded_filters = false}},
     {.name = "no_join", .options = ScanOptions{.use_lookup_joins = false}},
     {.name = "no_arith", .options = ScanOptions{.use_vector_arithmetic = false}},
     {.name = "no_dense", .options = ScanOptions{.use_dense_aggregation = false}},
     {.name = "no_top_n", .options = ScanOptions{.use_top_n_threshold = false}},
     {.name = "no_dims", .options = ScanOptions{.use_dimension_arrays = false}},
     {.name = "no_const", .options = ScanOptions{.use_row_group_constants = false}},
     {.name = "no_cells", .options = ScanOptions{.use_scatter_kernels = false}},
     {.name = "no_share", .options = ScanOptions{.use_shared_groups = false}},
     {.name = "no_bits", .options = ScanOptions{.use_summary_arrays = false}},
     {.name = "no_union", .options = ScanOptions{.use_shared_bitmaps = false}},
     {.name = "native"},
     {.name = "parquet"}}};

struct BenchmarkOptions {
    std::string database_path;
    std::string table;
    std::vector<std::filesystem::path> query_paths;
    uint64_t segment_row_count = 8'000'000;
    std::string partition_sql = "true";
    size_t repeat_count = 5;
    std::vector<std::string> variant_names;  ///< Besides the default. Empty selects all.
    bool reads_from_disk = false;
};

double MeasureCpuMilliseconds(const std::function<void()>& operation) {
    const std::clock_t start = std::clock();
    operation();
    return 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

/// The memory cache then holds heads and statistics, but hardly a column.
constexpr uint64_t kHeadCacheBytes = 3 << 20;

double GetDiskMegabytes() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return static_cast<double>(usage.ru_inblock) * 512 / 1e6;
}

void EvictFiles(const std::filesystem::path& directory) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        const File file(entry.path(), O_RDONLY);
        file.Sync();
        posix_fadvise(file.GetDescriptor(), 0, 0, POSIX_FADV_DONTNEED);
    }
}

void PrintMedians(std::vector<std::vector<double>>& samples) {
    for (auto& values : samples) {
        std::ranges::sort(values);
        std::cout << std::format("{:>9.2f}", values[values.size() / 2]) << std::flush;
    }
}

void RunBenchmark(const BenchmarkOptions& options) {
    duckdb::DBConfig config(/*read_only=*/true);
    duckdb::DuckDB database(options.database_path, &config);
    duckdb::Connection peer(database);
    RunSql(peer, "SET autoinstall_known_extensions = false");
    RegisterSummaryFunctions(*database.instance);
    ScanHarness harness(database, options.table, options.segment_row_count, 1 << 20, uint64_t{16} << 30,
                        options.partition_sql);
    RunSql(peer, "SET threads = 1");
    duckdb::Connection parquet_peer(database);
    RunSql(parquet_peer, std::format("CREATE TEMPORARY VIEW {} AS FROM '{}/*.parquet'", options.table,
                                     harness.GetSegmentDirectory().string()));
    if (options.reads_from_disk) {
        harness.RestartCache(kHeadCacheBytes);
    }
    std::vector<Variant> variants = {kVariants[0]};
    std::ranges::copy_if(std::span(kVariants).subspan(1), std::back_inserter(variants), [&](const Variant& variant) {
        return options.variant_names.empty() || std::ranges::count(options.variant_names, variant.name) > 0;
    });
    std::cout << std::format("{:<24}{:>9}", "query", "first");
    for (const Variant& variant : variants) {
        std::cout << std::format("{:>9}", variant.name);
    }
    for (const auto& path : options.query_paths) {
        const std::string sql = ReadFile(path);
        const ScanPlan plan = harness.PlanQuery(sql);
        const auto measure_variant = [&](const Variant& variant) {
            if (!variant.options) {
                return MeasureCpuMilliseconds([&] { RunSql(variant.name == "native" ? peer : parquet_peer, sql); });
            }
            return MeasureCpuMilliseconds(
                [&] { harness.ExecutePlan(plan, *variant.options, [](duckdb::DataChunk&) {}); });
        };
        std::cout << std::format("\n{:<24}{:>9.1f}", path.stem().string(), measure_variant(variants[0])) << std::flush;
        std::vector<std::vector<double>> samples(variants.size());
        std::vector<std::vector<double>> disk_samples(variants.size());
        for (size_t index = 0; index < options.repeat_count * variants.size(); ++index) {
            if (options.reads_from_disk) {
                EvictFiles(harness.GetCacheDirectory());
            }
            const double initial_megabytes = GetDiskMegabytes();
            samples[index % variants.size()].push_back(measure_variant(variants[index % variants.size()]));
            disk_samples[index % variants.size()].push_back(GetDiskMegabytes() - initial_megabytes);
        }
        PrintMedians(samples);
        if (options.reads_from_disk) {
            std::cout << std::format("\n{:<33}", "  MB from disk");
            PrintMedians(disk_samples);
        }
    }
    std::cout << '\n';
}

}  // namespace
}  // namespace splitplan::test

int main(int argument_count, char** arguments) try {
    splitplan::test::BenchmarkOptions options;
    CLI::App application("Measures the worker's scan by itself");
    application.add_option("database", options.database_path, "DuckDB database file")
        ->required()
        ->check(CLI::ExistingFile);
    application.add_option("table", options.table, "The table to scan")->required();
    application.add_option("queries", options.query_paths, "Files with one query each")->required();
    application.add_option("--segment-rows", options.segment_row_count)->check(CLI::PositiveNumber);
    application.add_option("--partition-by", options.partition_sql, "An expression by which the table is sorted");
    application.add_option("--repeats", options.repeat_count, "The median is printed")->check(CLI::PositiveNumber);
    application.add_option("--variants", options.variant_names, "Measure only these and the default")->delimiter(',');
    application.add_flag_callback("--default-only", [&] { options.variant_names = {"default"}; }, "For profiling");
    application.add_flag("--from-disk", options.reads_from_disk, "Read pages from the disk cache, and print their MB");
    CLI11_PARSE(application, argument_count, arguments);
    splitplan::test::RunBenchmark(options);
} catch (const std::exception& exception) {
    std::cerr << exception.what() << '\n';
    return 1;
}
