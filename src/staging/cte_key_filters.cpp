#include "staging/cte_key_filters.hpp"

#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>

#include <algorithm>
#include <numeric>

#include "base/fast_path_metrics.hpp"
#include "pruning/constraint_pushdown.hpp"
#include "pruning/scan_constraints.hpp"

namespace splitplan::staging {
namespace {

/// Each takes a pass over the whole plan.
constexpr size_t kMaxFilteredCteCount = 16;

void ListCteReaders(OperatorPointer& plan, duckdb::idx_t cte_index, std::vector<OperatorPointer*>& readers) {
    if (plan->type == duckdb::LogicalOperatorType::LOGICAL_CTE_REF &&
        plan->Cast<duckdb::LogicalCTERef>().cte_index == cte_index) {
        readers.push_back(&plan);
    }
    for (OperatorPointer& child : plan->children) {
        ListCteReaders(child, cte_index, readers);
    }
}

bool AreEqualFilters(const proto::KeyFilter& left, const proto::KeyFilter& right) {
    return left.column_id() == right.column_id() && left.input_id() == right.input_id() &&
           left.input_column_index() == right.input_column_index();
}

/// Returns the key filters that every reader of `cte`, a part of `plan`, would get if it were a scan whose column ids
/// start at 1.
std::vector<proto::KeyFilter> FindCommonFilters(duckdb::LogicalOperator& plan, duckdb::LogicalMaterializedCTE& cte) {
    std::vector<OperatorPointer*> readers;
    ListCteReaders(cte.children[1], cte.table_index, readers);
    std::vector<OperatorPointer> references;
    for (OperatorPointer* reader : readers) {
        auto scan = duckdb::make_uniq<LogicalRemoteScan>();
        scan->bindings = (*reader)->GetColumnBindings();
        scan->column_types = (*reader)->Cast<duckdb::LogicalCTERef>().chunk_types;
        scan->column_ids.resize(scan->bindings.size());
        std::iota(scan->column_ids.begin(), scan->column_ids.end(), 1);
        references.push_back(std::exchange(*reader, std::move(scan)));
    }
    pruning::DeriveKeyFilters(plan);
    std::vector<proto::KeyFilter> filters;
    for (size_t index = 0; index < readers.size(); ++index) {
        const auto reader_filters = dynamic_cast<LogicalRemoteScan&>(**readers[index]).key_filters;
        *readers[index] = std::move(references[index]);
        if (index == 0) {
            filters = reader_filters;
        }
        std::erase_if(filters, [&](const proto::KeyFilter& filter) {
            return std::ranges::none_of(reader_filters, std::bind_front(AreEqualFilters, filter));
        });
    }
    return filters;
}

void FilterCteDefinition(const StageBuilder& builder, duckdb::LogicalOperator& plan,
                         duckdb::LogicalMaterializedCTE& cte) {
    const ExpressionList columns = MakeOutputReferences(*cte.children[0]);
    for (const proto::KeyFilter& cte_filter : FindCommonFilters(plan, cte)) {
        if (builder.GetInputRowCount(cte_filter.input_id()) > builder.GetOptions().max_gather_rows) {
            continue;
        }
        const duckdb::Expression& key = *columns[cte_filter.column_id() - 1];
        for (const auto& [scan, index, calls] :
             pruning::FindConstrainedColumns(*cte.children[0], key, /*accepts_null=*/false)) {
            proto::KeyFilter filter = cte_filter;
            filter.set_column_id(scan->column_ids[index]);
            // The filter can stand for one cast, which the reader can have used.
            if (calls.empty() && scan->column_types[index] == key.return_type &&
                std::ranges::none_of(scan->key_filters, std::bind_front(AreEqualFilters, filter))) {
                CountFastPathUse("filter_shared_ctes");
                scan->key_filters.push_back(filter);
            }
        }
    }
}

}  // namespace

void FilterSharedCtes(StageBuilder& builder, OperatorPointer& plan) {
    std::vector<duckdb::LogicalMaterializedCTE*> ctes;
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_MATERIALIZED_CTE && ctes.size() < kMaxFilteredCteCount &&
            !builder.GetOptions().uploads.empty() && IsDistributed(*node.children[0])) {
            ctes.push_back(&node.Cast<duckdb::LogicalMaterializedCTE>());
        }
    });
    for (duckdb::LogicalMaterializedCTE* cte : ctes) {
        FilterCteDefinition(builder, *plan, *cte);
    }
}

}  // namespace splitplan::staging
