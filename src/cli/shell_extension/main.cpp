// A DuckDB extension with which `splitplan sql` loads the main extension and connects to the cluster only when a
// statement needs them. It links only DuckDB. See journal/shell-startup.md.
#include <duckdb/catalog/catalog_entry/copy_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_search_path.hpp>
#include <duckdb/common/local_file_system.hpp>
#include <duckdb/execution/operator/scan/physical_table_scan.hpp>
#include <duckdb/execution/operator/schema/physical_alter.hpp>
#include <duckdb/execution/operator/schema/physical_drop.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/function/pragma_function.hpp>
#include <duckdb/function/table/read_csv.hpp>
#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/client_data.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database_manager.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/optimizer/optimizer_extension.hpp>
#include <duckdb/planner/extension_callback.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/planner.hpp>

#include <sys/resource.h>

#include <filesystem>
#include <utility>

#include "cli/shell_extension/format_check.hpp"

namespace splitplan {
namespace {

using duckdb::RebindQueryInfo;

constexpr auto kExtensionName = "splitplan_shell";

/// True while the shell's thread plans a statement without the warehouse, and can still plan it again.
thread_local bool is_planning_locally = false;

/// True once the statement has been interrupted because it opens a pipe.
thread_local bool is_opening_pipe = false;
/// Set while a statement that opens a pipe is planned again although the warehouse could not be attached.
thread_local std::exception_ptr attach_error;

void RequireWarehouse() {
    if (is_planning_locally) {
        throw duckdb::CatalogException("the statement must be planned with the warehouse attached");
    }
}

/// A pipe can be read only once, so the statement must not be planned again after it has opened one.
class PipeGuard final : public duckdb::LocalFileSystem {
public:
    [[nodiscard]] std::string GetName() const override { return kExtensionName; }

    bool IsManuallySet() override { return true; }  // Precedes the extension's file system for pipes.

    bool CanHandleFile(const std::string& path) override {
        std::error_code ignored_error;
        return is_planning_locally && std::filesystem::is_other(ExpandPath(path), ignored_error);
    }

    duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                    duckdb::optional_ptr<duckdb::FileOpener> opener) override {
        is_opening_pipe = is_planning_locally;
        RequireWarehouse();
        return LocalFileSystem::OpenFile(path, flags, opener);
    }
};

duckdb::unique_ptr<duckdb::TableRef> HandleUnknownTable(duckdb::ClientContext& context,
                                                        duckdb::ReplacementScanInput& input,
                                                        duckdb::optional_ptr<duckdb::ReplacementScanData> data) {
    RequireWarehouse();
    if (attach_error) {
        std::rethrow_exception(attach_error);
    }
    return nullptr;
}

bool IsMetadataFunction(const duckdb::TableFunction& function) {
    return function.name.starts_with("duckdb_") || function.name.starts_with("pragma_");
}

/// DuckDB calls no ClientContextState for a statement's second plan, which would omit the warehouse's metadata.
void CheckMetadataIsComplete(duckdb::OptimizerExtensionInput& input,
                             duckdb::unique_ptr<duckdb::LogicalOperator>& plan) {
    if (!attach_error) {
        return;
    }
    if (const auto* get = dynamic_cast<duckdb::LogicalGet*>(plan.get()); get && IsMetadataFunction(get->function)) {
        std::rethrow_exception(attach_error);
    }
    for (auto& child : plan->children) {
        CheckMetadataIsComplete(input, child);
    }
}

bool ReadsCatalogMetadata(const duckdb::PhysicalOperator& plan) {
    const auto* scan = dynamic_cast<const duckdb::PhysicalTableScan*>(&plan);
    return (scan != nullptr && IsMetadataFunction(scan->function)) ||
           std::ranges::any_of(plan.GetChildren(), ReadsCatalogMetadata);
}

/// With IF EXISTS, an unknown table is no error. The binder sets the catalog of a table that it finds.
bool TargetsUnknownTable(const duckdb::PhysicalOperator& plan) {
    constexpr auto kTable = duckdb::CatalogType::TABLE_ENTRY;
    const auto* drop = dynamic_cast<const duckdb::PhysicalDrop*>(&plan);
    const auto* alter = dynamic_cast<const duckdb::PhysicalAlter*>(&plan);
    return (drop != nullptr && drop->info->type == kTable && drop->info->catalog.empty()) ||
           (alter != nullptr && alter->info->GetCatalogType() == kTable && alter->info->catalog.empty());
}

/// `context` is busy with the user's statement, so this uses another connection.
void RunStatement(duckdb::ClientContext& context, const std::string& sql) {
    if (const auto result = duckdb::Connection(*context.db).Query(sql); result->HasError()) {
        result->ThrowError();
    }
}

/// Attaches the warehouse, and plans the statement again, when a name is unknown or a plan reads catalog metadata.
class DeferredWarehouse final : public duckdb::ClientContextState {
public:
    explicit DeferredWarehouse(const duckdb::FunctionParameters& parameters)
        : load_sql_(parameters.values[0].ToString()),
          attach_sql_(parameters.values[1].ToString()),
          search_path_(parameters.values[2].ToString()) {}

    bool CanRequestRebind() override {
        is_opening_pipe = false;
        attach_error = nullptr;
        return is_planning_locally = true;
    }

    RebindQueryInfo OnPlanningError(duckdb::ClientContext& context, duckdb::SQLStatement& statement,
                                    duckdb::ErrorData& error) override {
        is_planning_locally = false;
        if (is_opening_pipe) {
            try {
                return AttachWarehouseForRebind(context, statement);
            } catch (const std::exception&) {  // The statement may not need the warehouse.
                attach_error = std::current_exception();
                return RebindQueryInfo::ATTEMPT_TO_REBIND;
            }
        }
        if (error.Type() == duckdb::ExceptionType::BINDER) {
            ExplainBinderError(context, statement);
            try {
                return AttachWarehouseForRebind(context, statement);
            } catch (const std::exception&) {  // The statement's own error is more useful.
                return RebindQueryInfo::DO_NOT_REBIND;
            }
        }
        return error.Type() == duckdb::ExceptionType::CATALOG ? AttachWarehouseForRebind(context, statement)
                                                              : RebindQueryInfo::DO_NOT_REBIND;
    }

    RebindQueryInfo OnFinalizePrepare(duckdb::ClientContext& context, duckdb::PreparedStatementData& statement,
                                      duckdb::PreparedStatementMode mode) override {
        is_planning_locally = false;
        const auto& plan = statement.physical_plan;
        return plan && (ReadsCatalogMetadata(plan->Root()) || TargetsUnknownTable(plan->Root()))
                   ? AttachWarehouse(context)
                   : RebindQueryInfo::DO_NOT_REBIND;
    }

    /// Loads the main extension without connecting. Returns false if it was already loaded.
    bool LoadExtension(duckdb::ClientContext& context) {
        if (is_extension_loaded_) {
            return false;
        }
        RunStatement(context, load_sql_);
        MoveFormatCheckLast(context.db->config);
        return is_extension_loaded_ = true;
    }

    [[nodiscard]] bool IsExtensionLoaded() const { return is_extension_loaded_; }

private:
    RebindQueryInfo AttachWarehouse(duckdb::ClientContext& context) {
        LoadExtension(context);
        RunStatement(context, attach_sql_);
        if (auto& path = *duckdb::ClientData::Get(context).catalog_search_path; path.GetSetPaths().empty()) {
            path.Set(duckdb::CatalogSearchEntry::ParseList(search_path_), duckdb::CatalogSetPathType::SET_SCHEMAS);
        }
        context.registered_state->Remove(kExtensionName);
        return RebindQueryInfo::ATTEMPT_TO_REBIND;
    }

    /// DuckDB plans a statement at most twice, so the main extension must correct `statement` before the rebind.
    RebindQueryInfo AttachWarehouseForRebind(duckdb::ClientContext& context, duckdb::SQLStatement& statement) {
        AttachWarehouse(context);
        duckdb::ErrorData no_error;
        return context.registered_state->Get<ClientContextState>("splitplan")
            ->OnPlanningError(context, statement, no_error);
    }

    /// Repeats the error with the main extension loaded, which throws it with hints if a CSV file needs an option.
    void ExplainBinderError(duckdb::ClientContext& context, duckdb::SQLStatement& statement) {
        LoadExtension(context);
        try {
            duckdb::Planner(context).CreatePlan(statement.Copy());
        } catch (const std::exception& exception) {
            duckdb::ErrorData error(exception);
            context.registered_state->Get<ClientContextState>("splitplan")->OnPlanningError(context, statement, error);
        }
    }

    std::string load_sql_;
    std::string attach_sql_;
    std::string search_path_;
    bool is_extension_loaded_ = false;
};

/// DuckDB's CSV reader can drop rows, and the main extension wraps it. Returns true if this call loaded the extension.
bool LoadCsvReader(duckdb::ClientContext& context) {
    const auto warehouse = context.registered_state->Get<DeferredWarehouse>(kExtensionName);
    return warehouse && warehouse->LoadExtension(context);
}

duckdb::unique_ptr<duckdb::FunctionData> BindCsv(duckdb::ClientContext& context, duckdb::TableFunctionBindInput& input,
                                                 duckdb::vector<duckdb::LogicalType>& types,
                                                 duckdb::vector<std::string>& names) {
    if (!LoadCsvReader(context)) {
        return duckdb::ReadCSVTableFunction::GetFunction().bind(context, input, types, names);
    }
    auto& function = input.table_function;
    auto& overloads = duckdb::ExtensionLoader(*context.db, kExtensionName).GetTableFunction(function.name).functions;
    function = overloads.GetFunctionByArguments(context, function.arguments);
    input.info = function.function_info.get();
    return function.bind(context, input, types, names);
}

duckdb::CopyFunction& GetCsvCopyFunction(duckdb::DatabaseInstance& database) {
    const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
    auto& schema = duckdb::Catalog::GetSystemCatalog(database).GetSchema(transaction, DEFAULT_SCHEMA);
    return schema.GetEntry(transaction, duckdb::CatalogType::COPY_FUNCTION_ENTRY, "csv")
        ->Cast<duckdb::CopyFunctionCatalogEntry>()
        .function;
}

duckdb::copy_from_bind_t original_copy_bind = nullptr;

duckdb::unique_ptr<duckdb::FunctionData> BindCsvCopy(duckdb::ClientContext& context,
                                                     duckdb::CopyFromFunctionBindInput& input,
                                                     duckdb::vector<std::string>& names,
                                                     duckdb::vector<duckdb::LogicalType>& types) {
    if (!LoadCsvReader(context)) {
        return original_copy_bind(context, input, names, types);
    }
    const auto& copy = GetCsvCopyFunction(*context.db);
    input.tf = copy.copy_from_function;
    return copy.copy_from_bind(context, input, names, types);
}

/// After a large query, an exit without destroying the instance is slower. See journal/shell-startup.md.
bool HasUsedMuchMemory() {
    constexpr int64_t kMaxResidentKib = 128 << 10;
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss > kMaxResidentKib;
}

/// Destroying a DuckDB instance takes a tenth of a short script's time. This skips it if it would only free memory.
class FastExit final : public duckdb::ExtensionCallback {
public:
    void OnConnectionClosed(duckdb::ClientContext& context) override {
        const auto is_in_memory = [](const auto& database) {
            return database->IsSystem() || database->GetCatalog().InMemory();
        };
        std::error_code ignored_error;
        const auto warehouse = context.registered_state->Get<DeferredWarehouse>(kExtensionName);
        if (HasUsedMuchMemory() || !warehouse || warehouse->IsExtensionLoaded() ||
            !std::ranges::all_of(duckdb::DatabaseManager::Get(context).GetDatabases(), is_in_memory) ||
            std::filesystem::exists(context.db->config.options.temporary_directory, ignored_error) ||
            context.db->GetLogManager().GetConfig().enabled) {
            return;
        }
        const auto exit_process = [](int status, void* /*instance*/) {
            std::ignore = std::fflush(nullptr);
            std::_Exit(status);
        };
        on_exit(exit_process, new duckdb::shared_ptr<duckdb::DatabaseInstance>(context.db));
    }
};

/// Returns the statement that replaces `PRAGMA defer_warehouse(load_sql, attach_sql, search_path)`.
std::string DeferWarehouse(duckdb::ClientContext& context, const duckdb::FunctionParameters& parameters) {
    context.registered_state->GetOrCreate<DeferredWarehouse>(kExtensionName, parameters);
    return "SET autoinstall_known_extensions = false";
}

/// Returns the statement that replaces `PRAGMA check_format(format)`.
std::string CheckFormat(duckdb::ClientContext& context, const duckdb::FunctionParameters& parameters) {
    const bool is_table = parameters.values[0].ToString() == "table";
    RegisterFormatCheck(context.db->config, is_table ? TextConversion::kVectors : TextConversion::kValues);
    return "SET autoinstall_known_extensions = false";
}

}  // namespace
}  // namespace splitplan

extern "C" {

DUCKDB_CPP_EXTENSION_ENTRY(splitplan_shell, loader) {
    auto& config = loader.GetDatabaseInstance().config;
    config.replacement_scans.emplace_back(splitplan::HandleUnknownTable);
    config.file_system->RegisterSubSystem(duckdb::make_uniq<splitplan::PipeGuard>());
    config.extension_callbacks.push_back(duckdb::make_uniq<splitplan::FastExit>());
    for (const char* name : {"read_csv", "read_csv_auto"}) {
        for (duckdb::TableFunction& function : loader.GetTableFunction(name).functions.functions) {
            function.bind = splitplan::BindCsv;
        }
    }
    splitplan::original_copy_bind = std::exchange(
        splitplan::GetCsvCopyFunction(loader.GetDatabaseInstance()).copy_from_bind, splitplan::BindCsvCopy);
    config.optimizer_extensions.emplace_back().pre_optimize_function = splitplan::CheckMetadataIsComplete;
    loader.RegisterFunction(
        duckdb::PragmaFunction::PragmaCall("check_format", splitplan::CheckFormat, {duckdb::LogicalTypeId::VARCHAR}));
    const duckdb::vector<duckdb::LogicalType> argument_types(3, duckdb::LogicalTypeId::VARCHAR);
    loader.RegisterFunction(
        duckdb::PragmaFunction::PragmaCall("defer_warehouse", splitplan::DeferWarehouse, argument_types));
}
}
