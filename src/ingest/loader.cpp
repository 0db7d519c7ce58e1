#include "ingest/loader.hpp"

#include <sys/stat.h>

#include <future>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "base/periodic_task.hpp"
#include "base/thread.hpp"
#include "ingest/commit_size.hpp"
#include "ingest/hive_partitions.hpp"
#include "ingest/input_query.hpp"
#include "ingest/row_expression.hpp"
#include "ingest/row_width_monitor.hpp"
#include "ingest/segment_writer.hpp"
#include "ingest/table_definition.hpp"
#include "ingest/type_widening.hpp"
#include "ingest/write_client.hpp"

namespace splitplan {
namespace {

/// Detects that an input file was written, replaced or removed since construction.
class InputChangeDetector {
public:
    explicit InputChangeDetector(const std::vector<std::string>& paths) {
        for (const auto& path : paths) {
            versions_.emplace(path, ReadVersion(path));
        }
    }

    void RequireUnchangedFiles() const {
        for (const auto& [path, version] : versions_) {
            if (!std::filesystem::exists(path) || ReadVersion(path) != version) {
                throw Error(ErrorCode::kInvalidInput,
                            "file '{}' changed during the load, so nothing was committed; repeat the load once the "
                            "file is complete",
                            path);
            }
        }
    }

private:
    using Version = std::tuple<ino_t, off_t, time_t, int64_t>;

    static Version ReadVersion(const std::string& path) {
        struct stat status{};
        // Unlike stat, open makes a network file system refresh its cached attributes.
        if (fstat(File(path, O_RDONLY).GetDescriptor(), &status) != 0) {
            ThrowSystemError("fstat", path);
        }
        return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
    }

    std::map<std::string, Version> versions_;
};

std::string ComputeFileDigest(const std::string& path, const std::stop_token& stop_token) {
    const File file(path, O_RDONLY);
    DigestBuilder digest;
    std::string buffer(kChecksumBlockBytes, '\0');
    for (uint64_t offset = 0; !buffer.empty() && !stop_token.stop_requested(); offset += buffer.size()) {
        buffer.resize(file.ReadAt(offset, buffer));
        digest.AddBytes(buffer);
    }
    return digest.FinishDigest();
}

/// Covers `parts`, which identify the files, but not their order, and the options that change their meaning.
std::string ComputeContentDigest(const LoadOptions& options, std::vector<std::string> parts) {
    std::ranges::sort(parts);
    const CsvOptions& csv = options.csv;
    parts.insert(parts.end(), {duckdb::StringUtil::Lower(options.table.name), options.replace_where.value_or(""),
                               csv.delimiter, csv.encoding, csv.decimal_separator, csv.thousands_separator,
                               csv.date_format, csv.timestamp_format, JoinSqlList(csv.null_texts),
                               std::format("{} {} {}", csv.skipped_row_count, csv.has_header.value_or(true),
                                           csv.keeps_empty_rows.value_or(true))});
    for (const auto& name : options.merge_on) {
        parts.push_back(duckdb::StringUtil::Lower(name));
    }
    DigestBuilder digest;
    for (const auto& part : parts) {
        digest.AddBytes(ComputeDigest(part));
    }
    return digest.FinishDigest();
}

/// Returns a request with only the fields that identify the batch. Its content is the bytes and Hive directories of the
/// files, but not their names.
proto::CommitRequest IdentifyBatch(const std::stop_token& stop_token, const LoadOptions& options,
                                   const std::vector<std::string>& paths) {
    std::vector<std::string> file_digests;
    std::vector<std::string> parts;
    for (const auto& path : paths) {
        parts.push_back(file_digests.emplace_back(ComputeFileDigest(path, stop_token)));
        for (const auto& [name, text] : ParseHiveDirectories(options.uses_hive_partitioning ? path : "")) {
            parts.back() += std::format("/{}={}", name, text);
        }
    }
    proto::CommitRequest request;
    request.set_batch_id(options.batch_id);
    request.set_content_digest(ComputeContentDigest(options, std::move(parts)));
    request.set_format_1_content_digest(ComputeContentDigest(options, std::move(file_digests)));
    return request;
}

/// For a small input, starting further threads costs more than they save.
uint32_t ChooseThreadCount(const std::vector<std::string>& paths, uint32_t max_thread_count) {
    constexpr uint64_t kInputBytesPerThread = 1 << 20;
    uint64_t input_bytes = 0;
    for (const auto& path : paths) {
        input_bytes += std::filesystem::file_size(path);
    }
    return std::clamp<uint64_t>(input_bytes / kInputBytesPerThread, 1, max_thread_count);
}

proto::TableSchema ResolveTable(IngestSession& session, const LoadOptions& options, const std::vector<InputFile>& files,
                                const proto::TableSchema* existing_table) {
    if (existing_table != nullptr) {
        RequireMatchingOptions(session, options.table, *existing_table);
        return *existing_table;
    }
    if (duckdb::StringUtil::Lower(options.table.name).starts_with("wh.")) {
        throw Error(ErrorCode::kInvalidArgument, "TABLE '{}' starts with 'wh.', which only SQL uses; omit that prefix",
                    options.table.name);
    }
    if (!options.creates_table || files.empty()) {
        throw Error(ErrorCode::kTableNotFound, "table '{}' does not exist; pass --create and a file to create it",
                    options.table.name);
    }
    return InferTableSchema(session, options.table, files, options.csv);
}

std::vector<uint32_t> ResolveMergeColumns(const proto::TableSchema& table, const std::vector<std::string>& names) {
    std::vector<uint32_t> column_ids;
    for (const auto& name : names) {
        const auto* column = FindColumnByName(table, name);
        if (column == nullptr || std::ranges::count(column_ids, column->column_id()) > 0) {
            throw Error(ErrorCode::kInvalidArgument, "--merge-on names '{}', which {}", name,
                        column == nullptr ? std::format("is not a column of table '{}'", table.name())
                                          : "it has already named");
        }
        column_ids.push_back(column->column_id());
    }
    return column_ids;
}

/// Returns the columns that a merge updates, or none if it replaces whole rows.
std::vector<uint32_t> ResolveUpdatedColumns(const proto::TableSchema& table, const std::vector<InputFile>& files,
                                            const LoadOptions& options) {
    if (options.merge_on.empty() || !options.allows_missing_columns || files.empty()) {
        return {};
    }
    auto column_ids = ListInputColumnIds(table, files.front());
    for (const InputFile& file : files) {
        if (ListInputColumnIds(table, file) != column_ids) {
            throw Error(ErrorCode::kInvalidInput,
                        "with --merge-on, files '{}' and '{}' must have the same columns; load them separately",
                        files.front().path, file.path);
        }
    }
    return std::ssize(column_ids) == table.columns_size() ? std::vector<uint32_t>() : column_ids;
}

SegmentLimits ChooseSegmentLimits(IngestSession& session, const proto::TableSchema& table) {
    // Row groups are encoded outside the session's memory limit. The default thread count keeps their full size.
    constexpr uint64_t kMemoryBytesPerRowGroupByte = 3;
    constexpr uint64_t kMinRowGroupBytes = 8 << 20;
    const IngestResources& resources = session.GetResources();
    SegmentLimits limits;
    limits.row_group_bytes =
        std::clamp(resources.memory_limit_bytes / resources.thread_count / kMemoryBytesPerRowGroupByte,
                   kMinRowGroupBytes, limits.row_group_bytes);
    limits.max_partition_count = std::min(limits.max_partition_count, GetMaxCommitSegmentCount(table));
    return limits;
}

/// Sizes the queue of rows that wait for the encoder by the first rows, and starts again if later ones are much wider.
std::vector<proto::Segment> WriteSegmentsWithinLimit(IngestSession& session, const proto::TableSchema& table,
                                                     const std::string& source_sql,
                                                     const StoreSegmentFile& store_file) {
    constexpr uint64_t kMinQueuedBytes = 16;  // A queue whose capacity rounds to 0 accepts no chunk.
    SegmentLimits limits = ChooseSegmentLimits(session, table);
    const auto row_group_bytes = static_cast<double>(limits.row_group_bytes);
    double share = std::min(MeasureFixedSizeShare(session, source_sql),
                            static_cast<double>(limits.queued_bytes_per_thread) / row_group_bytes);
    while (true) {
        limits.queued_bytes_per_thread =
            std::max<uint64_t>(static_cast<uint64_t>(row_group_bytes * share), kMinQueuedBytes);
        RowWidthMonitor monitor(share, limits.row_group_bytes * session.GetResources().thread_count);
        try {
            return WriteSegments(session, table, monitor.WrapQuery(session, source_sql), store_file, {}, limits);
        } catch (const Error&) {
            const auto required_share = monitor.FindRequiredShare();
            if (!required_share) {
                throw;
            }
            share = *required_share;
        }
    }
}

/// Stores the rows of `files` as segments.
proto::CommitRequest StoreRows(IngestSession& session, WriteTransaction& transaction, const LoadOptions& options,
                               const proto::TableSchema& table, const std::vector<InputFile>& files,
                               const LoadObserver& observer) {
    if (table.table_id() == 0) {
        observer.report_new_table(table);
    }

    proto::CommitRequest request;
    *request.mutable_table() = table;
    if (options.replace_where) {
        const auto ranges = AnalyzeDeletionPredicate(session, table, *options.replace_where).ranges;
        request.set_replace_where(*options.replace_where);
        request.mutable_replace_ranges()->Add(ranges.begin(), ranges.end());
    }
    if (!files.empty()) {
        const auto source_sql = BuildInputQuery(session, table, files, options.csv, options.allows_missing_columns,
                                                options.table.column_types);
        std::atomic<uint64_t> stored_bytes = 0;
        double read_percent = 0;
        const PeriodicTask progress_task("report_load_progress", std::chrono::milliseconds(250), [&] {
            read_percent = std::max(read_percent, session.GetProgressPercent());
            observer.report_progress(read_percent, stored_bytes);
        });
        const auto store_file = [&](const std::filesystem::path& path) {
            auto segment = transaction.PutSegment(path);
            stored_bytes += segment.byte_count();
            return segment;
        };
        for (auto& segment : WriteSegmentsWithinLimit(session, table, source_sql, store_file)) {
            *request.add_added_segments() = std::move(segment);
        }
        TrimStatistics(request, kMaxCommitBytes);
    }
    return request;
}

/// A new table's types are widened if a value has more digits than its detected type keeps.
proto::CommitRequest PrepareCommit(IngestSession& session, WriteTransaction& transaction, const LoadOptions& options,
                                   const std::vector<InputFile>& files, const LoadObserver& observer) {
    proto::TableSchema table = ResolveTable(session, options, files, transaction.FindTable());
    ResolveMergeColumns(table, options.merge_on);  // Reports a wrong name before any row is stored.
    ResolveUpdatedColumns(table, files, options);
    try {
        return StoreRows(session, transaction, options, table, files, observer);
    } catch (const Error& error) {
        if (table.table_id() != 0 || !IsInexactValueError(error) ||
            !WidenColumnTypes(session, files, options.csv, options.table.column_types, table)) {
            throw;
        }
    }
    return StoreRows(session, transaction, options, table, files, observer);
}

}  // namespace

proto::CommitResponse LoadFiles(ClusterConnection& connection, const LoadOptions& options,
                                const IngestResources& resources, const LoadObserver& observer) {
    if (options.file_patterns.empty() && !options.replace_where) {
        throw Error(ErrorCode::kInvalidArgument, "no FILE is given; name a file, or delete rows with --replace-where");
    }
    IngestSession session({.directory = resources.directory, .memory_limit_bytes = resources.memory_limit_bytes});
    const auto paths = ExpandInputPatterns(session, options.file_patterns);
    const InputChangeDetector change_detector(paths);
    session.SetThreadCount(ChooseThreadCount(paths, resources.thread_count));
    std::packaged_task digest_task(IdentifyBatch);
    const auto batch_identity = digest_task.get_future().share();
    const std::jthread digest_thread = StartThread(std::move(digest_task), std::cref(options), std::cref(paths));

    WriteTransaction transaction(connection, options.table.name, options.batch_id);
    std::vector<InputFile> files;
    proto::CommitRequest request;
    const auto find_commit = [&] {
        request = batch_identity.get();
        request.mutable_table()->set_name(options.table.name);
        return transaction.FindCommit(request);
    };
    try {
        // A repetition precedes every check of the files, because the table can have changed since.
        if (auto response = transaction.HasBatchId() ? find_commit() : std::nullopt) {
            return std::move(*response);
        }
        for (const auto& path : paths) {
            files.push_back(InspectInputFile(session, path, options.csv));
        }
        if (options.uses_hive_partitioning) {
            AddPartitionColumns(files, options.csv);
        }
        request = PrepareCommit(session, transaction, options, files, observer);
        request.MergeFrom(batch_identity.get());
    } catch (const Error& error) {
        change_detector.RequireUnchangedFiles();  // A change is the likely cause of any other error.
        // Only the digest identifies a batch whose id has expired. The error's advice would change it.
        if (auto response = error.GetCode() == ErrorCode::kSchemaMismatch ? find_commit() : std::nullopt) {
            return std::move(*response);
        }
        throw RestoreOriginalPaths(error, files);
    }
    change_detector.RequireUnchangedFiles();
    const auto merge_column_ids = ResolveMergeColumns(request.table(), options.merge_on);
    const auto updated_column_ids = ResolveUpdatedColumns(request.table(), files, options);
    try {
        return transaction.Commit(std::move(request), merge_column_ids, updated_column_ids);
    } catch (const Error& error) {
        if (error.GetCode() != ErrorCode::kSchemaMismatch || transaction.FindTable() != nullptr) {
            throw;
        }
        // A repetition converts the rows to that table's columns.
        throw Error(ErrorCode::kCommitConflict, "another load created table '{}' with another schema meanwhile",
                    options.table.name);
    }
}

}  // namespace splitplan
