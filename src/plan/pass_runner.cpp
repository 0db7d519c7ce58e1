#include "plan/pass_runner.hpp"

#include <absl/strings/str_join.h>
#include <duckdb/execution/column_binding_resolver.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <array>
#include <chrono>

#include "base/error.hpp"
#include "plan/pass_names.hpp"

namespace splitplan {

struct PassTrace final : duckdb::ClientContextState {
    std::vector<proto::PassRecord> records;
};

namespace {

/// The passes and fast paths that change neither a result nor which local values leave the client.
constexpr auto kOptionalPassNames = std::to_array<std::string_view>({
    // duckdb_compat
    "move_one_sided_predicates",
    // placement
    "defer_local_joins",
    "tabulate_client_functions",
    // extension
    "mark_parallel_download",
    // staging
    "answer_from_metadata",
    "bound_prefix_joins",
    "decorrelate_exists",
    "counted_aggregates",
    "factor_disjunctions",
    "filter_shared_ctes",
    "hash_plan_shape",
    "join_distinct_keys",
    "join_nearest_rows",
    "parse_text_keys",
    "quantile_digests",
    "random_key_samples",
    "restrict_top_n_scans",
    // views
    "key_indexes",
    "use_materialized_views",
    "view_coalesce",
    "view_counts_without_nulls",
    "view_date_bounds",
    "view_local_periods",
    "view_time_buckets",
    // coordinator
    "chain_stages",
    "overlap_head_read",
    "partition_uploads",
    "replica_groups",
    "scan_cache",
    // worker: passes
    "add_rank_filters",
    "choose_build_sides",
    "radix_joins",
    "rank_threshold",
    "memory_sort",
    "replace_windows",
    "split_distinct_counts",
    // worker: the output
    "tuple_batches",
    // worker: the fields of ScanOptions
    "dense_aggregation",
    "dimension_arrays",
    "encoded_filters",
    "key_filters",
    "lookup_joins",
    "row_group_constants",
    "run_index",
    "run_kernels",
    "scan_samples",
    "scatter_kernels",
    "secondary_indexes",
    "shared_bitmaps",
    "shared_groups",
    "summary_arrays",
    "top_n_threshold",
    "vector_arithmetic",
    "zone_maps",
});

constexpr const char* kPassTraceKey = "splitplan_pass_trace";

std::string GetSettingText(duckdb::ClientContext& client, const char* name) {
    duckdb::Value value;
    return client.TryGetCurrentSetting(name, value) && !value.IsNull() ? value.ToString() : "";
}

/// Does not compare types, because a pass can leave LogicalOperator::types unresolved.
class BindingVerifier final : public duckdb::ColumnBindingResolver {
public:
    explicit BindingVerifier(std::string_view pass_name) : pass_name_(pass_name) {}

    /// A join's predicate can read columns that its projection maps omit, which the base class would report.
    void VisitOperator(duckdb::LogicalOperator& plan) override {
        auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&plan);
        if (join == nullptr || !join->predicate) {
            return ColumnBindingResolver::VisitOperator(plan);
        }
        ExpressionPointer predicate = std::move(join->predicate);
        ColumnBindingResolver::VisitOperator(plan);
        join->predicate = std::move(predicate);
        bindings = plan.children[0]->GetColumnBindings();
        std::ranges::copy(plan.children[1]->GetColumnBindings(), std::back_inserter(bindings));
        VisitExpression(&join->predicate);
        bindings = plan.GetColumnBindings();
    }

private:
    ExpressionPointer VisitReplace(duckdb::BoundColumnRefExpression& reference, ExpressionPointer* /*owner*/) override {
        if (std::ranges::find(bindings, reference.binding) == bindings.end()) {
            throw Error(ErrorCode::kInternal, "after pass={}, no operator supplies the column {} with binding={}",
                        pass_name_, reference.GetName(), reference.binding.ToString());
        }
        return nullptr;
    }

    std::string_view pass_name_;
};

void VerifyPassResult(std::string_view pass_name, duckdb::LogicalOperator& plan, size_t expected_column_count) {
    if (const size_t column_count = plan.GetColumnBindings().size(); column_count != expected_column_count) {
        throw Error(ErrorCode::kInternal, "pass={} changed the plan's column_count from {} to {}", pass_name,
                    expected_column_count, column_count);
    }
    BindingVerifier(pass_name).VisitOperator(plan);
}

}  // namespace

void CheckOptionalPassNames(std::string_view names) {
    for (const std::string& name : SplitPassNames(names)) {
        if (std::ranges::find(kOptionalPassNames, name) == kOptionalPassNames.end()) {
            throw Error(ErrorCode::kInvalidArgument, "{} names '{}', which is not an optional pass; use any of {}",
                        kDisabledPassesSettingName, name, absl::StrJoin(kOptionalPassNames, ", "));
        }
    }
}

void RestartPassTrace(duckdb::ClientContext& client) {
    client.registered_state->Remove(kPassTraceKey);
    if (GetSettingText(client, kTracePassesSettingName) == "true") {
        client.registered_state->GetOrCreate<PassTrace>(kPassTraceKey);
    }
}

std::vector<proto::PassRecord> GetPassTrace(duckdb::ClientContext& client) {
    const auto trace = client.registered_state->Get<PassTrace>(kPassTraceKey);
    return trace ? trace->records : std::vector<proto::PassRecord>();
}

PassRunner::PassRunner(duckdb::ClientContext& client)
    : verifies_plans_(GetSettingText(client, kVerifyPassesSettingName) == "true"),
      trace_(client.registered_state->Get<PassTrace>(kPassTraceKey)) {
    const std::string names = GetSettingText(client, kDisabledPassesSettingName);
    CheckOptionalPassNames(names);  // On a coordinator or a worker, the setting is untrusted input.
    disabled_names_ = SplitPassNames(names);
}

bool PassRunner::IsDisabled(std::string_view name) const {
    return std::ranges::find(disabled_names_, name) != disabled_names_.end();
}

void PassRunner::RunPass(std::string_view name, OperatorPointer& plan, absl::FunctionRef<void()> run) const {
    if (IsDisabled(name)) {
        return;
    }
    const size_t column_count = verifies_plans_ ? plan->GetColumnBindings().size() : 0;
    const std::string previous_text = trace_ != nullptr ? plan->ToString() : "";
    const auto start_time = std::chrono::steady_clock::now();
    run();
    if (trace_ != nullptr) {
        proto::PassRecord& record = trace_->records.emplace_back();
        record.set_nanoseconds(std::chrono::nanoseconds(std::chrono::steady_clock::now() - start_time).count());
        record.set_name(name);
        if (std::string text = plan->ToString(); text != previous_text) {
            record.set_plan(std::move(text));
        }
    }
    if (verifies_plans_) {
        VerifyPassResult(name, *plan, column_count);
    }
}

}  // namespace splitplan
