#include "ingest/ingest_session.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <duckdb/main/connection_manager.hpp>
#include <duckdb/main/extension_helper.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/optimizer/rule/constant_folding.hpp>
#include <duckdb/storage/buffer/buffer_pool.hpp>

#include "base/file.hpp"
#include "duckdb_compat/plan_preparation.hpp"
#include "ingest/compressed_input.hpp"
#include "ingest/in_list_hashing.hpp"
#include "plan/deferred_errors.hpp"

namespace splitplan {
namespace {

/// By default a sort reserves 81% of the memory limit, which leaves too little to read large Parquet row groups.
class IngestBufferPool final : public duckdb::BufferPool {
public:
    explicit IngestBufferPool(const duckdb::DBConfigOptions& options)
        : BufferPool(options.maximum_memory, false, options.allocator_bulk_deallocation_flush_threshold) {}

    duckdb::idx_t GetQueryMaxMemory() const override { return GetMaxMemory() / 3; }
};

void PrepareBoundPlan(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
    PreparePlan(PlanPhase::kBound, {.client = input.context, .optimizer = &input.optimizer}, plan);
    HashLongInLists(input.context, *plan);
    std::erase_if(input.optimizer.rewriter.rules, [](const auto& rule) {
        return dynamic_cast<const duckdb::ConstantFoldingRule*>(rule.get()) == nullptr;
    });
}

void PrepareOptimizedPlan(duckdb::OptimizerExtensionInput& input, OperatorPointer& plan) {
    // DuckDB then keeps the order of a conjunction's operands, which can guard each other.
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
            std::ranges::for_each(node.expressions, [](const auto& predicate) { MarkFallibleFunctions(*predicate); });
        }
    });
    PreparePlan(PlanPhase::kOptimized, {.client = input.context}, plan);
    PreparePlan(PlanPhase::kExecutable, {.client = input.context}, plan);
    PreparePlan(PlanPhase::kFinal, {.client = input.context}, plan);
}

/// A wrong rewrite or file statistic would alter stored data. So only those optimizers run that drop unused columns,
/// bound the memory of a LIMIT, or evaluate an expression fewer times.
void DisableOptimizers(duckdb::DBConfigOptions& options) {
    using enum duckdb::OptimizerType;
    for (const std::string& name : duckdb::ListAllOptimizers()) {
        options.disabled_optimizers.insert(duckdb::OptimizerTypeFromString(name));
    }
    // PrepareBoundPlan limits EXPRESSION_REWRITER to constant folding.
    for (const auto type :
         {EXTENSION, EXPRESSION_REWRITER, COMMON_SUBEXPRESSIONS, UNUSED_COLUMNS, COLUMN_LIFETIME, TOP_N}) {
        options.disabled_optimizers.erase(type);
    }
}

duckdb::DuckDB OpenDatabase(const IngestResources& resources) {
    duckdb::DBConfig config;
    DisableOptimizers(config.options);
    config.options.maximum_threads = resources.thread_count;
    config.options.maximum_memory = resources.memory_limit_bytes;
    config.buffer_pool = duckdb::make_shared_ptr<IngestBufferPool>(config.options);
    config.options.temporary_directory = resources.directory / "spill";
    config.options.load_extensions = !resources.loads_only_parquet;
    config.options.autoinstall_known_extensions = false;
    config.options.autoload_known_extensions = false;
    config.options.enable_external_file_cache = false;
    return duckdb::DuckDB(nullptr, &config);
}

}  // namespace

IngestSession::IngestSession(IngestResources resources)
    : resources_(std::move(resources)), database_(OpenDatabase(resources_)) {
    // DuckDB ignores the optimizer_extensions of the configuration that it is opened with.
    auto& extension = database_.instance->config.optimizer_extensions.emplace_back();
    extension.pre_optimize_function = PrepareBoundPlan;
    extension.optimize_function = PrepareOptimizedPlan;
    if (resources_.loads_only_parquet) {
        duckdb::ExtensionHelper::LoadExtension(database_, "parquet");
    } else {
        RunQuery("SET GLOBAL TimeZone = 'UTC'");
        RunQuery("SET GLOBAL Calendar = 'gregorian'");
    }
    RegisterDecompressors(database_.GetFileSystem());
    RunQuery("SET max_temp_directory_size = '1000TiB'");  // The default omits what a worker's disk cache can release.
}

duckdb::unique_ptr<duckdb::MaterializedQueryResult> IngestSession::RunQuery(const std::string& sql) {
    auto result = duckdb::Connection(database_).Query(sql);
    if (result->HasError()) {
        throw ConvertIngestError(result->GetErrorObject());
    }
    return result;
}

duckdb::unique_ptr<duckdb::FileHandle> IngestSession::OpenDecompressedFile(const std::string& path) {
    return splitplan::OpenDecompressedFile(database_.GetFileSystem(), path);
}

void IngestSession::SetThreadCount(uint32_t thread_count) {
    RunQuery(std::format("SET threads = {}", thread_count));
    resources_.thread_count = thread_count;
}

void IngestSession::RestrictFileAccess() {
    RunQuery(std::format("SET allowed_directories = [{}]", QuoteSqlString(resources_.directory)));
    RunQuery("SET enable_external_access = false");
}

double IngestSession::GetProgressPercent() {
    double percent = 0;
    for (const auto& context : duckdb::ConnectionManager::Get(*GetDatabase().instance).GetConnectionList()) {
        percent = std::max(percent, context->GetQueryProgress().GetPercentage());
    }
    return percent;
}

Error ConvertIngestError(const duckdb::ErrorData& error) {
    const std::string& text = error.RawMessage();
    // DuckDB's remedies name settings that the user cannot reach, and its excerpt shows generated SQL.
    std::string message = text.substr(0, std::min(text.find("\nPossible "), text.find("\nLINE ")));
    duckdb::StringUtil::RTrim(message);
    if (error.Type() == duckdb::ExceptionType::OUT_OF_MEMORY) {
        return {ErrorCode::kLimitExceeded, "{}; raise the memory limit or free temporary disk space", message};
    }
    if (error.Type() == duckdb::ExceptionType::INTERRUPT) {
        return {ErrorCode::kCancelled, "the write was cancelled"};
    }
    if (error.Type() == duckdb::ExceptionType::INTERNAL) {
        return {ErrorCode::kInternal, "{}", message};
    }
    if (error.Type() == duckdb::ExceptionType::IO && (IsDiskFullMessage(text) || text.starts_with("Could not write"))) {
        return {ErrorCode::kUnavailable, "{}; check that disk", message};
    }
    if (text.starts_with("Error when sniffing file") || text.starts_with("CSV Sniffer")) {
        return {ErrorCode::kInvalidInput,
                "the text is not valid CSV; check that every quote is closed, "
                "or describe it with --delimiter, --skip-rows or --encoding"};
    }
    return {ErrorCode::kInvalidInput, "{}", message};
}

std::string EscapeWildcards(const std::string& path) {
    return absl::StrReplaceAll(path, {{"[", "[[]"}, {"*", "[*]"}, {"?", "[?]"}});
}

std::string QuoteSqlPath(const std::string& path) { return QuoteSqlString(EscapeWildcards(path)); }

std::string QuoteSqlPaths(const std::vector<std::string>& paths) {
    const auto append_path = [](std::string* list, const std::string& path) { *list += QuoteSqlPath(path); };
    return "[" + absl::StrJoin(paths, ", ", append_path) + "]";
}

std::string JoinSqlList(const std::vector<std::string>& items, std::string_view separator) {
    return absl::StrJoin(items, separator);
}

}  // namespace splitplan
