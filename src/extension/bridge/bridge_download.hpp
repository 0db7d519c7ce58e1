// The operator that stands for a remote fragment in the client's plan.
#pragma once

#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include "extension/bridge/kept_rows.hpp"
#include "extension/catalog/remote_table_entry.hpp"
#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Its children are the fragment's local inputs. It becomes a BRIDGE_DOWNLOAD above one BRIDGE_UPLOAD per child.
class LogicalBridge final : public duckdb::LogicalExtensionOperator {
public:
    LogicalBridge(RemoteFragment fragment, duckdb::vector<duckdb::unique_ptr<duckdb::LogicalOperator>> local_inputs);

    /// True if the statement can make other remote calls, which must read the same snapshot.
    bool shares_pin = false;
    /// True if the client evaluates a recursive CTE in the statement.
    bool has_recursion = false;
    /// True if the statement was bound to a table whose schema no coordinator will check.
    bool has_unscanned_tables = false;
    /// True if several threads decode the download. See MarkParallelDownload.
    bool is_parallel = false;
    /// Set if the download must fail once its pipeline has discarded too many raw rows.
    std::shared_ptr<KeptRows> kept_rows;

    [[nodiscard]] const RemoteFragment& GetFragment() const { return *fragment_; }
    [[nodiscard]] bool IsWrite() const { return fragment_->write != nullptr; }
    [[nodiscard]] bool HasUnlimitedRawRows() const { return fragment_->has_raw_rows && !fragment_->raw_download; }

    duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override;
    [[nodiscard]] std::string GetName() const override { return "BRIDGE_DOWNLOAD"; }
    [[nodiscard]] bool SupportSerialization() const override { return false; }
    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override;

protected:
    void ResolveTypes() override;

private:
    std::shared_ptr<RemoteFragment> fragment_;
};

/// Makes a download parallel if it has no uploads, and `plan` only stores its rows in a local table or file.
void MarkParallelDownload(duckdb::LogicalOperator& plan);

/// The schemas to which a statement was bound.
struct StatementSchemas {
    duckdb::case_insensitive_map_t<SchemaChecksums> by_catalog_name;
    bool has_unscanned_tables = false;
    bool has_write = false;
    bool is_in_block = false;  ///< It was bound in a BEGIN block.
};

/// Returns nullptr unless `node` is the download of a LogicalBridge.
const StatementSchemas* GetStatementSchemas(const duckdb::PhysicalOperator& node);

}  // namespace splitplan
