// Reads a CSV file on which DuckDB's reader fails as `splitplan load` does, through a clean temporary copy.
#pragma once

#include <duckdb/function/table_function.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <map>
#include <memory>

#include "ingest/temporary_directory.hpp"

namespace splitplan {

/// Applies only to a call without options whose argument names one local file. Not thread-safe.
class CsvFallback final : public duckdb::ClientContextState {
public:
    static CsvFallback& Get(duckdb::ClientContext& context);

    /// Makes the statement's later binds of `pattern` read the copy, and requests a rebind. Returns false if `load`
    /// refuses the file, or reads `typed_column_name` as text.
    bool TryEnable(duckdb::ClientContext& context, const std::string& pattern,
                   const duckdb::named_parameter_map_t& options, const std::string& typed_column_name = {});
    /// Points `input` at the copy. Returns false if none is enabled for it.
    bool TryRedirect(duckdb::TableFunctionBindInput& input) const;

    bool CanRequestRebind() override;
    duckdb::RebindQueryInfo OnFinalizePrepare(duckdb::ClientContext& context, duckdb::PreparedStatementData& statement,
                                              duckdb::PreparedStatementMode mode) override;
    void QueryEnd() override { enabled_copies_.clear(); }

    struct CleanCopy {
        std::string file_version;
        TemporaryDirectory directory{std::filesystem::temp_directory_path()};
        duckdb::child_list_t<duckdb::Value> column_types;  ///< Empty if `load` refuses the file.
    };

private:
    std::map<std::string, std::shared_ptr<const CleanCopy>> copies_by_path_;
    std::map<std::string, std::shared_ptr<const CleanCopy>> enabled_copies_;  ///< By pattern.
};

}  // namespace splitplan
