#include "extension/bridge/input_timeout.hpp"

#include <set>

#include "extension/client/remote_session.hpp"
#include "extension/connection_state.hpp"
#include "extension/settings.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalOperator;
using enum duckdb::PhysicalOperatorType;

struct TimeoutState final : duckdb::OperatorState {
    explicit TimeoutState(duckdb::ClientContext& context) : timeout_seconds(GetStatementTimeoutSeconds(context)) {}

    double timeout_seconds;
};

/// Passes its input through.
class PhysicalTimeoutCheck final : public PhysicalOperator {
public:
    PhysicalTimeoutCheck(duckdb::PhysicalPlan& plan, PhysicalOperator& child)
        : PhysicalOperator(plan, EXTENSION, child.types, child.estimated_cardinality) {
        children.push_back(child);
    }

    [[nodiscard]] std::string GetName() const override { return "TIMEOUT_CHECK"; }
    [[nodiscard]] bool ParallelOperator() const override { return true; }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
        return duckdb::make_uniq<TimeoutState>(context.client);
    }

    duckdb::OperatorResultType Execute(duckdb::ExecutionContext& context, duckdb::DataChunk& input,
                                       duckdb::DataChunk& output, duckdb::GlobalOperatorState& /*global_state*/,
                                       duckdb::OperatorState& state) const override {
        CheckStatementTimeout(context.client, state.Cast<TimeoutState>().timeout_seconds);
        output.Reference(input);
        return duckdb::OperatorResultType::NEED_MORE_INPUT;
    }
};

bool IsPlainJoin(const PhysicalOperator& node) {
    static const std::set kTypes = {HASH_JOIN,     PIECEWISE_MERGE_JOIN, IE_JOIN,
                                    CROSS_PRODUCT, NESTED_LOOP_JOIN,     BLOCKWISE_NL_JOIN};
    return kTypes.contains(node.type);
}

/// Other operators, such as delim joins and CTEs, rely on the operators below them.
bool CanReplaceChildren(const PhysicalOperator& node) {
    static const std::set kTypes = {
        PROJECTION, FILTER, HASH_GROUP_BY, PERFECT_HASH_GROUP_BY, UNGROUPED_AGGREGATE, ORDER_BY, TOP_N, WINDOW, UNION};
    return kTypes.contains(node.type) || IsPlainJoin(node);
}

}  // namespace

void CheckStatementTimeout(duckdb::ClientContext& context, double timeout_seconds) {
    if (timeout_seconds <= 0) {
        return;
    }
    const std::chrono::duration<double> age =
        std::chrono::steady_clock::now() - ConnectionState::Get(context)->GetStatementStartTime();
    if (age.count() > timeout_seconds) {
        ThrowStatementTimeout(timeout_seconds);
    }
}

void InsertTimeoutChecks(duckdb::ClientContext& context, duckdb::PhysicalPlan& plan, PhysicalOperator& input) {
    if (GetStatementTimeoutSeconds(context) <= 0 || !CanReplaceChildren(input)) {
        return;
    }
    for (auto& child : input.children) {
        InsertTimeoutChecks(context, plan, child);
        if (IsPlainJoin(child)) {
            child = plan.Make<PhysicalTimeoutCheck>(child.get());
        }
    }
}

}  // namespace splitplan
