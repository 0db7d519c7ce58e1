// A statement that changes a remote table, as the root of a client's plan.
#pragma once

#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include "placement/remote_fragment.hpp"
#include "proto/transaction.pb.h"

namespace splitplan {

struct RemoteWrite {
    std::string catalog_name;
    proto::WriteStatement statement;  ///< Without the fields that depend on the execution.
    std::string bound_plan_digest;    ///< Equal for a repetition of the statement, whatever its local rows are.
};

/// Its expressions are the columns that proto::WriteStatement describes, and it yields the statement's row count.
/// Placement replaces it with a bridge, whose fragment yields those columns to the cluster.
class LogicalRemoteWrite final : public duckdb::LogicalExtensionOperator {
public:
    LogicalRemoteWrite(RemoteWrite write, duckdb::idx_t table_index)
        : write_(std::make_shared<const RemoteWrite>(std::move(write))), table_index_(table_index) {}

    [[nodiscard]] const std::shared_ptr<const RemoteWrite>& GetWrite() const { return write_; }

    duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return {{table_index_, 0}}; }
    [[nodiscard]] duckdb::vector<duckdb::idx_t> GetTableIndex() const override { return {table_index_}; }
    [[nodiscard]] std::string GetName() const override { return "REMOTE_WRITE"; }
    [[nodiscard]] bool SupportSerialization() const override { return false; }
    /// Only for a plan with parameters, which DuckDB binds again before it runs.
    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override;

protected:
    void ResolveTypes() override { types = {duckdb::LogicalTypeId::BIGINT}; }

private:
    std::shared_ptr<const RemoteWrite> write_;
    duckdb::idx_t table_index_;
};

bool ContainsRemoteWrite(duckdb::LogicalOperator& plan);

/// Moves the CTEs that a pass has defined above the write of `plan` below it, into the write's fragment.
void MoveCtesBelowWrite(duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

/// Sets `is_stored` for the uploaded columns from which a value that `fragment` writes derives.
void MarkStoredColumns(RemoteFragment& fragment);

}  // namespace splitplan
