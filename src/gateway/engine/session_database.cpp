#include "gateway/engine/session_database.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/keyword_helper.hpp>

#include <format>

#include "gateway/engine/restricted_file_system.hpp"

namespace splitplan {
namespace {

/// These write files or standard output, read secrets, or take pointers.
void DisableUnsafeFunctions(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan_gateway");
    for (const char* name : {"enable_logging", "duckdb_secrets", "which_secret", "arrow_scan", "arrow_scan_dumb",
                             "json_execute_serialized_sql"}) {
        for (duckdb::TableFunction& function : loader.GetTableFunction(name).functions.functions) {
            function.bind = [](duckdb::ClientContext&, duckdb::TableFunctionBindInput& input,
                               duckdb::vector<duckdb::LogicalType>&,
                               duckdb::vector<std::string>&) -> duckdb::unique_ptr<duckdb::FunctionData> {
                throw duckdb::PermissionException("the gateway refuses the function %s", input.table_function.name);
            };
        }
    }
}

}  // namespace

SessionDatabase::SessionDatabase(const GatewayOptions& options, const std::string& token,
                                 const std::filesystem::path& spill_directory, SessionControl& control)
    : control_(control) {
    auto file_system = duckdb::make_uniq<RestrictedFileSystem>();
    RestrictedFileSystem& restricted_file_system = *file_system;
    duckdb::DBConfig config;
    config.file_system = std::move(file_system);
    config.options.allow_unsigned_extensions = true;
    config.options.autoinstall_known_extensions = false;
    config.options.autoload_known_extensions = false;
    config.options.maximum_threads = config.GetSystemMaxThreads(*config.file_system);
    if (options.connection_memory_bytes > 0) {
        constexpr uint64_t kBytesPerThread = 512 << 20;  // With 64 MiB each, an aggregate fails instead of spilling.
        config.options.maximum_memory = options.connection_memory_bytes;
        config.options.maximum_threads =
            std::clamp<uint64_t>(options.connection_memory_bytes / kBytesPerThread, 1, config.options.maximum_threads);
    }
    config.options.external_threads = config.options.maximum_threads;
    config.options.temporary_directory = spill_directory;
    database_ = std::make_unique<duckdb::DuckDB>(nullptr, &config);
    connection_ = std::make_unique<duckdb::Connection>(*database_);
    control_.SetContext(&GetContext());
    absl::Cleanup release_context = [&] { control_.SetContext(nullptr); };

    const auto quote = [](const std::string& text) { return duckdb::KeywordHelper::WriteQuoted(text); };
    RunSql("SET allow_persistent_secrets = false; LOAD " + quote(options.extension_path));
    const std::string attach_sql =
        std::format("ATTACH {} AS {} (TOKEN {}, CA_FILE {})", quote("splitplan:" + options.endpoints),
                    kWarehouseCatalog, quote(token), quote(options.ca_file));
    auto attach_statement = std::move(connection_->ExtractStatements(attach_sql).at(0));
    attach_statement->query = "ATTACH";  // An error would quote the token.
    if (const auto result = connection_->Query(std::move(attach_statement)); result->HasError()) {
        result->ThrowError();
    }
    RunSql(std::format("ATTACH ':memory:' AS {}", kFilesCatalog));
    if (options.files_directory.empty()) {
        RunSql("SET GLOBAL splitplan_file_cache_bytes = 0");
    }
    DisableUnsafeFunctions(*database_->instance);
    restricted_file_system.Restrict(options.files_directory, spill_directory);
    duckdb::DBConfig::GetConfig(GetContext()).options.lock_configuration = true;
    std::move(release_context).Cancel();
}

SessionDatabase::~SessionDatabase() { control_.SetContext(nullptr); }

duckdb::Connection& SessionDatabase::AcquireConnection() {
    if (const auto cursor = std::exchange(open_cursor_, {}).lock()) {
        cursor->BufferRemainingRows();
    }
    return *connection_;
}

void SessionDatabase::ReplaceConnection() {
    auto connection = std::make_unique<duckdb::Connection>(*database_);
    control_.SetContext(connection->context.get());
    connection_ = std::move(connection);
}

void SessionDatabase::RunSql(const std::string& sql) {
    if (const auto result = AcquireConnection().Query(sql); result->HasError()) {
        result->ThrowError();
    }
}

void SessionDatabase::ChangeSetting(const std::string& name, const std::optional<std::string>& value) {
    AcquireConnection();
    bool& is_locked = duckdb::DBConfig::GetConfig(GetContext()).options.lock_configuration;
    is_locked = false;
    const absl::Cleanup lock_configuration = [&] { is_locked = true; };
    const std::string identifier = duckdb::KeywordHelper::WriteQuoted(name, '"');
    RunSql(value ? std::format("SET {} = {}", identifier, duckdb::KeywordHelper::WriteQuoted(*value))
                 : "RESET " + identifier);
}

std::shared_ptr<ResultCursor> SessionDatabase::OpenCursor(duckdb::PendingQueryResult& pending) {
    auto result = pending.Execute();
    if (result->HasError()) {
        result->ThrowError();
    }
    auto cursor = std::make_shared<ResultCursor>(GetContext(), std::move(result));
    open_cursor_ = cursor;
    return cursor;
}

}  // namespace splitplan
