// Keeps the columns of a PIVOT on the snapshot that its query reads.
#pragma once

#include <duckdb/main/client_context_state.hpp>
#include <duckdb/parser/statement/create_statement.hpp>
#include <duckdb/parser/tableref.hpp>

#include "extension/catalog/statement_pins.hpp"

namespace splitplan {

/// DuckDB stores the labels of a PIVOT without an IN list in a temporary ENUM when it first runs the statement. A lazy
/// relation or a prepared statement runs the query later, so each execution on another snapshot must check them.
/// They cannot be replaced, because a relation keeps its column names.
class PivotLabels final : public duckdb::ClientContextState {
public:
    static duckdb::shared_ptr<PivotLabels> Get(duckdb::ClientContext& context);

    void InspectBoundPlan(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);
    /// Throws SCHEMA_CHANGED in the first attempt to plan a statement that creates or can use such an ENUM, because
    /// DuckDB shows a statement to an extension only after a planning error.
    void InspectPlan(duckdb::ClientContext& context, const duckdb::LogicalOperator& plan) const;
    /// Must precede the second attempt. Records the ENUM that `statement` creates, and checks those that it uses.
    void InspectStatement(duckdb::ClientContext& context, const duckdb::SQLStatement& statement);
    /// Records `table`, which a replacement scan has supplied for `name`.
    void RecordReplacement(duckdb::ClientContext& context, const std::string& name, duckdb::TableRef& table);
    /// While labels are recomputed, returns the data frame that `name` meant to their PIVOT. Otherwise returns nullptr.
    [[nodiscard]] duckdb::unique_ptr<duckdb::TableRef> FindReplacement(const std::string& name) const;

    void TransactionBegin(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override;
    void QueryBegin(duckdb::ClientContext& context) override;
    bool CanRequestRebind() override;
    duckdb::RebindQueryInfo OnExecutePrepared(duckdb::ClientContext& context,
                                              duckdb::PreparedStatementCallbackInfo& info,
                                              duckdb::RebindQueryInfo current_rebind) override;

private:
    struct Replacement {
        duckdb::unique_ptr<duckdb::TableRef> table;
        duckdb::weak_ptr<duckdb::ExternalDependency> dependency;  ///< The PIVOT's relation owns it.
    };
    using Replacements = duckdb::case_insensitive_map_t<Replacement>;

    /// Shared by the ENUMs of one statement.
    struct PivotStatement {
        Replacements replacements;
        uint64_t last_transaction_number = 0;  ///< For a relation, that of the transaction that created it.
    };

    struct PivotEnum {
        std::string name;
        duckdb::unique_ptr<duckdb::SQLStatement> definition;
        std::shared_ptr<PivotStatement> statement;
        SnapshotsByCatalog snapshots;  ///< The latest on which its labels are known to be right.
    };

    /// Returns the indexes of the ENUMs that `sql` names, directly or through views and macros.
    [[nodiscard]] std::vector<size_t> FindEnums(duckdb::ClientContext& context, const std::string& sql) const;
    /// Returns false if the plan shows that a statement which seems to name `pivot_enum` does not use it.
    [[nodiscard]] bool CanUseEnum(duckdb::ClientContext& context, const PivotEnum& pivot_enum) const;
    void RecordEnum(duckdb::ClientContext& context, const duckdb::CreateStatement& statement);
    /// Pins snapshots on which the ENUMs of `statement` have their labels, or throws SCHEMA_CHANGED.
    void CheckEnums(duckdb::ClientContext& context, const duckdb::SQLStatement& statement);
    bool HasSameLabels(duckdb::ClientContext& context, PivotEnum& pivot_enum);

    std::vector<PivotEnum> enums_;  ///< A definition can refer to earlier ones only.
    std::shared_ptr<PivotStatement> statement_ = std::make_shared<PivotStatement>();
    const Replacements* active_replacements_ = nullptr;
    std::string replacement_sql_;  ///< Of the relations that the statement being planned reads by their variables.
    std::optional<bool> can_contain_pivot_;  ///< Of the statement being planned, once it is bound.
    uint64_t transaction_count_ = 0;
};

}  // namespace splitplan
