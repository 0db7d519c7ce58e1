// Measures the CPU time and memory of one merge on one thread. See journal/run-merge.md.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "containment/shared_heap.hpp"
#include "ingest/segment_writer.hpp"
#include "ingest/temporary_directory.hpp"
#include "object_store/directory_object_store.hpp"
#include "storage/segment_store.hpp"
#include "write/compaction/segment_merge.hpp"

namespace splitplan {
namespace {

struct Options {
    std::vector<std::string> paths;
    std::string cluster_column_name;
    std::string partition_by;
    std::string directory = std::filesystem::temp_directory_path();
    uint64_t memory_limit_bytes = 680 << 20;
};

void MeasureStep(std::string_view name, uint64_t row_count, const std::function<uint64_t()>& run_step) {
    std::ofstream("/proc/self/clear_refs") << 5;  // Resets the peak resident set size.
    const std::clock_t start_time = std::clock();
    const uint64_t byte_count = run_step();
    std::ifstream status("/proc/self/status");
    std::string line;
    while (std::getline(status, line) && !line.starts_with("VmHWM")) {
    }
    std::cout << std::format("{}: {} ns of CPU time and {:.1f} bytes per row, {}\n", name,
                             (std::clock() - start_time) * (1'000'000'000 / CLOCKS_PER_SEC) / row_count,
                             static_cast<double>(byte_count) / static_cast<double>(row_count), line);
}

uint64_t SumBytes(const auto& segments) {
    return std::transform_reduce(segments.begin(), segments.end(), uint64_t{0}, std::plus(),
                                 std::mem_fn(&proto::Segment::byte_count));
}

proto::TableSchema DefineTable(IngestSession& session, const Options& options) {
    proto::TableSchema table;
    table.set_partition_by(options.partition_by);
    const auto result = session.RunQuery(std::format("FROM read_parquet({}) LIMIT 0", QuoteSqlPaths(options.paths)));
    for (size_t index = 0; index < result->ColumnCount(); ++index) {
        auto& column = *table.add_columns();
        column.set_column_id(index + 1);
        column.set_name(result->names[index]);
        column.set_type(result->types[index].ToString());
        if (column.name() == options.cluster_column_name) {
            table.add_cluster_column_ids(column.column_id());
        }
    }
    return table;
}

void RunBenchmark(const Options& options, const std::vector<std::string>& step_names) {
    ShareHeapArenas(1);  // As a worker does.
    const TemporaryDirectory directory(options.directory);
    const auto object_store = CreateDirectoryObjectStore(directory.GetPath());
    const auto store_file = [&](const std::filesystem::path& path) {
        return StoreSegment(*object_store, 1, File(path, O_RDONLY));
    };
    IngestSession session({.directory = directory.GetPath(), .memory_limit_bytes = options.memory_limit_bytes});
    proto::MergeSegmentsRequest request;
    const proto::TableSchema& table = *request.mutable_table() = DefineTable(session, options);
    std::vector<std::string> segment_paths;
    uint64_t row_count = 0;
    for (const std::string& path : options.paths) {
        for (auto& segment : WriteSegments(session, table, "FROM " + QuoteSqlPath(path), store_file)) {
            segment.set_segment_id(request.segments_size() + 1);
            segment_paths.push_back(directory.GetPath() / segment.object_key());
            row_count += segment.row_count();
            *request.add_segments() = segment;
        }
    }
    const auto merge_segments = [&](const proto::MergeSegmentsRequest& merge_request) {
        SegmentReader reader(1, 96 << 20, 16 << 20);
        const IngestResources resources{.directory = directory.GetPath(),
                                        .memory_limit_bytes = options.memory_limit_bytes};
        return SumBytes(
            MergeSegments(*object_store, reader, merge_request, resources, {}, [] { return false; }).segments());
    };
    proto::MergeSegmentsRequest unsorted_request = request;
    std::ranges::for_each(*unsorted_request.mutable_segments(), &proto::Segment::clear_run);
    const std::string all_rows_sql = std::format("FROM read_parquet({})", QuoteSqlPaths(segment_paths));
    const std::map<std::string, std::function<uint64_t()>> steps{
        {"merge", [&] { return merge_segments(request); }},
        {"merge_unsorted", [&] { return merge_segments(unsorted_request); }},
        {"sort", [&] { return SumBytes(WriteSegments(session, table, all_rows_sql, store_file)); }},
        {"copy", [&] {
             const auto path = directory.GetPath() / "copy.parquet";
             session.RunQuery(
                 std::format("COPY ({}) TO {} (COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE 1048576, "
                             "WRITE_BLOOM_FILTER false)",
                             all_rows_sql, QuoteSqlString(path)));
             return std::filesystem::file_size(path);
         }}};
    for (const std::string& name : step_names) {
        MeasureStep(name, row_count, steps.at(name));
    }
}

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) try {
    splitplan::Options options;
    std::vector<std::string> step_names{"merge", "merge_unsorted", "sort", "copy"};
    CLI::App app("Merges sorted runs, and compares that with sorting them and with copying them in DuckDB");
    app.add_option("FILE", options.paths, "Parquet files, each of which becomes a run")->required();
    app.add_option("--cluster-by", options.cluster_column_name)->required();
    app.add_option("--partition-by", options.partition_by, "An expression that has one value in all rows");
    app.add_option("--directory", options.directory);
    app.add_option("--memory-limit-bytes", options.memory_limit_bytes, "The default is a 4 GiB worker's");
    app.add_option("--steps", step_names)->delimiter(',')->check(CLI::IsMember(step_names));
    CLI11_PARSE(app, argc, argv);
    splitplan::RunBenchmark(options, step_names);
} catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 1;
}
