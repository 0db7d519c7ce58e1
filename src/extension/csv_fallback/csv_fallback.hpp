// Reads a CSV file on which DuckDB's reader fails as `splitplan load` does, through a clean temporary copy.
#pragma once

#include <duckdb/function/table_function.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "ingest/temporary_directory.hpp"

namespace splitplan {

/// Applies only to a call without options whose argument names one local file. Not thread-safe.
class CsvFallback final : public duckdb::ClientContextState {
public:
    using DateFormats = std::map<std::string, std::string>;  ///< By column name.

    /// How a statement's reading of its CSV files differs from DuckDB's.
    struct ReaderChanges {
        std::set<std::string> copied_patterns;
        std::map<std::string, DateFormats> formats_by_pattern;

        bool operator==(const ReaderChanges&) const = default;
    };

    static CsvFallback& Get(duckdb::ClientContext& context);

    /// Returns true if the bound `plan` has a call to which a fallback can apply.
    static bool CanApply(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);
    [[nodiscard]] ReaderChanges GetReaderChanges() const;
    /// Returns the statement's changes, and `label_changes`, with which a PIVOT's IN subquery computed the ENUM
    /// `label_type`. Omits the latter if `statement` matches those labels with text that a fallback would convert.
    ReaderChanges MergeLabelChanges(duckdb::ClientContext& context, const duckdb::SQLStatement& statement,
                                    const ReaderChanges& label_changes, const duckdb::LogicalType& label_type);
    /// Calls `function` while `changes`, which must include the statement's copies, are enabled.
    void RunWithChanges(duckdb::ClientContext& context, const ReaderChanges& changes,
                        const std::function<void()>& function);

    /// Makes the statement's later binds of `pattern` read the copy, and requests a rebind. Returns false if `load`
    /// refuses the file.
    bool TryEnable(duckdb::ClientContext& context, const std::string& pattern,
                   const duckdb::named_parameter_map_t& options);
    /// Makes the statement's later binds of `pattern` parse the column with `format`, and requests a rebind. The other
    /// columns stay as DuckDB reads them.
    void EnableDateFormat(const std::string& pattern, const std::string& column_name, const std::string& format);
    void DisableDateFormats() { enabled_formats_.clear(); }

    /// Returns the format that `load` detects for the column, if DuckDB's cast lacks it.
    std::optional<std::string> FindDateFormat(duckdb::ClientContext& context, const std::string& pattern,
                                              const std::string& column_name);
    /// Returns a subquery that replaces the call, or nullptr if no date format is enabled for it.
    [[nodiscard]] duckdb::unique_ptr<duckdb::TableRef> TryApplyDateFormats(duckdb::TableFunctionBindInput& input) const;
    /// Points `input` at the copy. Returns false if none is enabled for it.
    bool TryRedirect(duckdb::TableFunctionBindInput& input) const;

    bool CanRequestRebind() override;
    duckdb::RebindQueryInfo OnFinalizePrepare(duckdb::ClientContext& context, duckdb::PreparedStatementData& statement,
                                              duckdb::PreparedStatementMode mode) override;
    void QueryEnd() override;

    struct CleanCopy {
        std::string file_version;
        TemporaryDirectory directory{std::filesystem::temp_directory_path()};
        duckdb::child_list_t<duckdb::Value> column_types;  ///< Empty if `load` refuses the file.
    };

private:
    /// Returns true if a date format or the latest copy gives the text column another type.
    bool CanConvertColumn(duckdb::ClientContext& context, const std::string& pattern, const std::string& column_name);

    std::map<std::string, std::pair<std::string, DateFormats>> versions_and_formats_by_path_;
    std::map<std::string, DateFormats> enabled_formats_;  ///< By pattern.
    bool has_used_date_format_ = false;
    std::map<std::string, std::shared_ptr<const CleanCopy>> copies_by_path_;
    std::map<std::string, std::shared_ptr<const CleanCopy>> enabled_copies_;  ///< By pattern.
};

}  // namespace splitplan
