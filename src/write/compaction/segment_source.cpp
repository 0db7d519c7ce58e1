#include "write/compaction/segment_source.hpp"

#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>

#include <algorithm>
#include <deque>

#include "base/digest.hpp"
#include "base/parallel_loop.hpp"
#include "containment/execution_guard.hpp"
#include "ingest/table_definition.hpp"
#include "scan/segment_file.hpp"
#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

/// Holds the footers of a query's files, and the blocks that adjacent column chunks share.
constexpr uint64_t kBlockCacheBytes = 64 << 20;
constexpr size_t kMaxConcurrentReads = 8;

struct SourceFile {
    proto::Segment segment;
    std::vector<DeletedRange> deleted_ranges;

    [[nodiscard]] bool IsLiveRow(uint64_t row_index) const {
        const auto range = std::ranges::upper_bound(deleted_ranges, row_index, {}, &DeletedRange::end);
        return range == deleted_ranges.end() || row_index < range->begin;
    }
};

class SourceHandle final : public duckdb::FileHandle {
public:
    SourceHandle(duckdb::FileSystem& file_system, const std::string& path, duckdb::FileOpenFlags flags,
                 const proto::Segment& segment)
        : FileHandle(file_system, path, flags), segment(segment) {}
    void Close() override {}

    const proto::Segment& segment;
};

/// A balanced tree stays within the parser's limit on depth.
std::string ConcatenateScans(std::span<const std::string> scans) {
    if (scans.size() <= 1) {
        return scans.empty() ? "" : scans.front();
    }
    const size_t middle = scans.size() / 2;
    return std::format("({}) UNION ALL ({})", ConcatenateScans(scans.first(middle)),
                       ConcatenateScans(scans.subspan(middle)));
}

}  // namespace

/// The path of a file is its index after `prefix_`.
class SegmentSource::FileSystem final : public duckdb::FileSystem {
public:
    FileSystem(const std::filesystem::path& directory, ObjectStore& object_store, std::stop_token stop_token)
        : prefix_(directory / "segment-"), object_store_(object_store), stop_token_(std::move(stop_token)) {}

    /// Returns the index of the first file.
    size_t AddFiles(Segments segments) {
        RunParallelLoop(segments.size(), kMaxConcurrentReads, [&](size_t index) {
            char footer_byte = 0;
            ReadBytes(segments[index], segments[index].byte_count() - 1, {&footer_byte, 1});
        });
        for (const proto::Segment& segment : segments) {
            files_.emplace_back(segment, ListDeletedRanges(segment));
        }
        return files_.size() - segments.size();
    }

    [[nodiscard]] const SourceFile& GetFile(size_t index) const { return files_.at(index); }
    [[nodiscard]] std::string GetPath(size_t index) const { return prefix_ + std::to_string(index); }

    std::exception_ptr GetReadError() {
        const std::scoped_lock lock(mutex_);
        return read_error_;
    }

    [[nodiscard]] std::string GetName() const override { return "SegmentSource"; }
    bool CanHandleFile(const std::string& path) override { return path.starts_with(prefix_); }
    bool CanSeek() override { return true; }
    bool OnDiskFile(duckdb::FileHandle& /*handle*/) override { return false; }  // Reads whole column chunks.
    duckdb::timestamp_t GetLastModifiedTime(duckdb::FileHandle& /*handle*/) override { return duckdb::timestamp_t(0); }

    duckdb::vector<duckdb::OpenFileInfo> Glob(const std::string& path, duckdb::FileOpener* /*opener*/) override {
        return {path};
    }

    using duckdb::FileSystem::OpenFile;
    duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                    duckdb::optional_ptr<duckdb::FileOpener> /*opener*/) override {
        const SourceFile& file = GetFile(std::stoull(path.substr(prefix_.size())));
        return duckdb::make_uniq<SourceHandle>(*this, path, flags, file.segment);
    }

    int64_t GetFileSize(duckdb::FileHandle& handle) override {
        return static_cast<int64_t>(handle.Cast<SourceHandle>().segment.byte_count());
    }

    using duckdb::FileSystem::Read;
    void Read(duckdb::FileHandle& handle, void* buffer, int64_t byte_count, duckdb::idx_t offset) override {
        try {
            // Other threads share the object store's client, so a guard must not interrupt it.
            ExecutionGuard::RunExempt([&] {
                ReadBytes(handle.Cast<SourceHandle>().segment, offset,
                          std::span(static_cast<char*>(buffer), byte_count));
            });
        } catch (const Error&) {
            const std::scoped_lock lock(mutex_);
            read_error_ = std::current_exception();
            throw;
        }
    }

private:
    void ReadBytes(const proto::Segment& segment, uint64_t offset, std::span<char> output) {
        // A SegmentFile retains its blocks, so each reads only as many as it fetches at once.
        while (!output.empty()) {
            if (stop_token_.stop_requested()) {
                throw Error(ErrorCode::kCancelled, "the rewrite was cancelled");
            }
            const size_t byte_count = std::min(output.size(), kMaxConcurrentReads * kChecksumBlockBytes);
            SegmentFile(object_store_, blocks_, segment).ReadBytes(offset, output.first(byte_count));
            offset += byte_count;
            output = output.subspan(byte_count);
        }
    }

    std::string prefix_;  ///< Within the session's directory, to which RestrictFileAccess limits every query.
    ObjectStore& object_store_;
    std::stop_token stop_token_;
    MemoryCache<SegmentBlock> blocks_{kBlockCacheBytes, EvictionOrder::kLeastRecent};
    std::deque<SourceFile> files_;
    std::mutex mutex_;
    std::exception_ptr read_error_;
};

SegmentSource::SegmentSource(IngestSession& session, ObjectStore& object_store, std::stop_token stop_token)
    : session_(session) {
    auto file_system =
        duckdb::make_uniq<FileSystem>(session.GetResources().directory, object_store, std::move(stop_token));
    file_system_ = file_system.get();
    session.GetDatabase().GetFileSystem().RegisterSubSystem(std::move(file_system));

    const auto test_rows = [files = file_system_](duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/,
                                                  duckdb::Vector& result) {
        duckdb::BinaryExecutor::Execute<uint64_t, int64_t, bool>(
            arguments.data[0], arguments.data[1], result, arguments.size(),
            [&](uint64_t file_index, int64_t row_index) { return files->GetFile(file_index).IsLiveRow(row_index); });
    };
    duckdb::CreateScalarFunctionInfo function(
        duckdb::ScalarFunction("is_live_row", {duckdb::LogicalType::UBIGINT, duckdb::LogicalType::BIGINT},
                               duckdb::LogicalType::BOOLEAN, test_rows));
    duckdb::Connection(session.GetDatabase()).context->RegisterFunction(function);
}

std::string SegmentSource::BuildQuery(const proto::TableSchema& table, Segments segments) {
    return BuildScans(table, segments, "", "is_live");
}

std::string SegmentSource::BuildMatchQuery(const proto::TableSchema& table, Segments segments,
                                           const std::string& predicate) {
    const std::string suffix = GenerateRandomId();  // Keeps the names apart from those of the table's columns.
    const std::string columns =
        std::format(", segment_index AS segment_{0}, file_row_number AS row_{0}, is_live AS is_live_{0}", suffix);
    return std::format(
        "SELECT segment_{0}::UBIGINT, row_{0}::UBIGINT FROM ({1}) AS {3} "
        "WHERE CASE WHEN NOT is_live_{0} THEN false WHEN {2} THEN true ELSE false END",
        suffix, BuildScans(table, segments, columns, "true"), predicate, QuoteSqlIdentifier(table.name()));
}

std::string SegmentSource::BuildScans(const proto::TableSchema& table, Segments segments,
                                      std::string_view extra_columns, std::string_view condition) {
    const size_t first_file_index = file_system_->AddFiles(segments);
    std::vector<std::string> scans;
    // One scan reads consecutive files with the same columns. It takes their names and types from the first, which
    // ALTER TABLE can have changed between two commits.
    const auto can_share_scan = [&](const proto::Segment& first, const proto::Segment& other) {
        return &first == &other || (std::ranges::equal(first.column_ids(), other.column_ids()) &&
                                    (table.schema_version() <= 1 || other.segment_id() == 0));
    };
    for (size_t begin = 0, end = 0; begin < segments.size(); begin = end) {
        const auto& column_ids = segments[begin].column_ids();
        std::vector<std::string> paths;
        bool has_deleted_rows = false;
        for (; end < segments.size() && can_share_scan(segments[begin], segments[end]); ++end) {
            paths.push_back(QuoteSqlString(file_system_->GetPath(first_file_index + end)));
            has_deleted_rows |= segments[end].has_deletion_vector();
        }
        std::vector<std::string> aliases;
        for (const uint32_t column_id : column_ids) {
            aliases.push_back(std::format("column_{}", column_id));
        }
        std::vector<std::string> columns;
        for (const auto& column : table.columns()) {
            const bool is_stored = std::ranges::count(column_ids, column.column_id()) > 0;
            columns.push_back(std::format(
                "CAST({} AS {}) AS {}", is_stored ? std::format("source.column_{}", column.column_id()) : "NULL",
                ParseTypeName(session_, column.type()).ToString(), QuoteSqlIdentifier(column.name())));
        }
        const std::string is_live =
            has_deleted_rows ? std::format("is_live_row(file_index + {}, file_row_number)", first_file_index + begin)
                             : "true";
        scans.push_back(std::format(
            "SELECT {}{} FROM (SELECT *, file_index + {} AS segment_index, file_row_number, {} AS is_live "
            "FROM read_parquet([{}], hive_partitioning = false) AS file({})) AS source WHERE {}",
            JoinSqlList(columns), extra_columns, begin, is_live, JoinSqlList(paths), JoinSqlList(aliases), condition));
    }
    return ConcatenateScans(scans);
}

void SegmentSource::RethrowReadError() const {
    if (const std::exception_ptr error = file_system_->GetReadError()) {
        std::rethrow_exception(error);
    }
}

}  // namespace splitplan
