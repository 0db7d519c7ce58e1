#include "extension/bridge/fragment_runner.hpp"

#include <duckdb/main/connection.hpp>
#include <duckdb/planner/operator/logical_column_data_get.hpp>

#include <utility>

#include "duckdb_compat/plan_preparation.hpp"
#include "extension/bridge/upload_scan.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/nested_query.hpp"
#include "placement/input_reduction.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/plan_statement.hpp"

namespace splitplan {
namespace {

/// Replaces each LogicalInput in the subtree `node` of `plan` with a scan of its rows.
void BindInputs(duckdb::LogicalOperator& plan, OperatorPointer& node, const std::vector<SharedUpload>& uploads,
                const SharedRows& downloaded_rows, TableIndexAllocator& indexes) {
    for (auto& child : node->children) {
        BindInputs(plan, child, uploads, downloaded_rows, indexes);
    }
    const auto* input = dynamic_cast<LogicalInput*>(node.get());
    if (input != nullptr && input->input_id != kDownloadedInputId) {
        node = MakeUploadScan(*input, uploads.at(input->input_id));
    } else if (input != nullptr) {
        auto& rows = *downloaded_rows;
        auto scan = duckdb::make_uniq<duckdb::LogicalColumnDataGet>(indexes.AllocateIndex(), input->column_types, rows);
        scan->SetEstimatedCardinality(rows.Count());
        VisitOperators(plan, [&](duckdb::LogicalOperator& consumer) {
            ReplaceBindings(consumer, input->bindings, scan->GetColumnBindings());
        });
        node = std::move(scan);
    }
}

}  // namespace

FragmentRunner::FragmentRunner(duckdb::ClientContext& context, const RemoteFragment& fragment)
    : context_(context),
      fragment_(fragment),
      connection_state_(ConnectionState::Get(context)),
      query_number_(context.transaction.GetActiveQuery()) {}

// NOLINTNEXTLINE(bugprone-exception-escape): only a null connection_state_ would throw.
FragmentRunner::~FragmentRunner() {
    if (result_) {
        result_->Cancel();
    }
    PublishStatistics();
}

void FragmentRunner::PublishStatistics() {
    if (const auto state = std::exchange(connection_state_, nullptr)) {
        state->AddStatistics(query_number_, GetStatistics());
    }
}

RemoteResult& FragmentRunner::OpenRemoteResult(duckdb::LogicalOperator& plan,
                                               const std::vector<SharedUpload>& uploads) {
    statistics_ = GetStatistics();
    result_.reset();
    result_ = std::make_unique<RemoteResult>(context_, fragment_, plan, uploads);
    RemoteTransaction::Get(context_, fragment_.catalog_name).ReleasePinsOnInterrupt(context_);
    return *result_;
}

SharedRows FragmentRunner::RunRemotePlan(duckdb::LogicalOperator& plan, const std::vector<SharedUpload>& uploads) {
    RemoteTransaction::Get(context_, fragment_.catalog_name).RetainPin(context_);
    auto& result = OpenRemoteResult(plan, uploads);
    auto rows = std::make_shared<duckdb::ColumnDataCollection>(context_, plan.types);
    while (auto* chunk = result.ReadChunk(nullptr)) {
        rows->Append(*chunk);
    }
    return rows;
}

SharedRows FragmentRunner::RunLocalPlan(OperatorPointer plan, const std::vector<SharedUpload>& uploads,
                                        const SharedRows& downloaded_rows) {
    TableIndexAllocator indexes(*plan);
    BindInputs(*plan, plan, uploads, downloaded_rows, indexes);
    plan->ResolveOperatorTypes();
    PreparePlan(PlanPhase::kExecutable, {.client = context_}, plan);
    PreparePlan(PlanPhase::kFinal, {.client = context_}, plan);

    duckdb::Connection connection(*context_.db);
    return RunNestedQuery(context_, connection, MakePlanStatement(std::move(plan)));
}

QueryStatistics FragmentRunner::GetStatistics() const {
    QueryStatistics statistics = statistics_;
    if (result_) {
        statistics.AddCall(result_->GetStatistics());
    }
    return statistics;
}

}  // namespace splitplan
