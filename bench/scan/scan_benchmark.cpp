// Prints the CPU milliseconds of queries in one scan task: with every optimization, with each one disabled, and in
// DuckDB with one thread, on its native storage and on the segments. See docs/scan.md.
#include <CLI/CLI.hpp>

#include <ctime>
#include <iostream>

#include "unit/worker/scan_harness.hpp"

namespace splitplan::test {
namespace {

struct Variant {
    std::string_view name;
    std::optional<ScanOptions> options;  ///< Unset for DuckDB.
};

constexpr std::array<Variant, 10> kVariants = {
    {{.name = "default", .options = ScanOptions{}},
     {.name = "no_keys", .options = ScanOptions{.use_key_filters = false}},
     {.name = "no_runs", .options = ScanOptions{.use_run_index = false}},
     {.name = "no_codes", .options = ScanOptions{.use_encoded_filters = false}},
     {.name = "no_join", .options = ScanOptions{.use_lookup_joins = false}},
     {.name = "no_arith", .options = ScanOptions{.use_vector_arithmetic = false}},
     {.name = "no_dense", .options = ScanOptions{.use_dense_aggregation = false}},
     {.name = "no_top_n", .options = ScanOptions{.use_top_n_threshold = false}},
     {.name = "native"},
     {.name = "parquet"}}};

struct BenchmarkOptions {
    std::string database_path;
    std::string table;
    std::vector<std::filesystem::path> query_paths;
    uint64_t segment_row_count = 8'000'000;
    size_t repeat_count = 5;
    size_t variant_count = kVariants.size();
};

double MeasureCpuMilliseconds(const std::function<void()>& operation) {
    const std::clock_t start = std::clock();
    operation();
    return 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void RunBenchmark(const BenchmarkOptions& options) {
    duckdb::DBConfig config(/*read_only=*/true);
    duckdb::DuckDB database(options.database_path, &config);
    duckdb::Connection peer(database);
    RunSql(peer, "SET autoinstall_known_extensions = false");
    ScanHarness harness(database, options.table, options.segment_row_count, 1 << 20);
    RunSql(peer, "SET threads = 1");
    duckdb::Connection parquet_peer(database);
    RunSql(parquet_peer, std::format("CREATE TEMPORARY VIEW {} AS FROM '{}/*.parquet'", options.table,
                                     harness.GetSegmentDirectory().string()));
    const auto variants = std::span(kVariants).first(options.variant_count);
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
        std::cout << std::format("\n{:<24}{:>9.1f}", path.stem().string(), measure_variant(variants[0]));
        std::vector<std::vector<double>> samples(variants.size());
        for (size_t index = 0; index < options.repeat_count * variants.size(); ++index) {
            samples[index % variants.size()].push_back(measure_variant(variants[index % variants.size()]));
        }
        for (auto& milliseconds : samples) {
            std::ranges::sort(milliseconds);
            std::cout << std::format("{:>9.1f}", milliseconds[milliseconds.size() / 2]) << std::flush;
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
    application.add_option("--repeats", options.repeat_count, "The median is printed")->check(CLI::PositiveNumber);
    application.add_flag_callback("--default-only", [&] { options.variant_count = 1; }, "For profiling");
    CLI11_PARSE(application, argument_count, arguments);
    splitplan::test::RunBenchmark(options);
} catch (const std::exception& exception) {
    std::cerr << exception.what() << '\n';
    return 1;
}
