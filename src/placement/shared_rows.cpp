#include "placement/shared_rows.hpp"

#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>

#include <algorithm>

#include "placement/site_assignment.hpp"
#include "placement/subtree_copies.hpp"
#include "plan/join_properties.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

std::vector<OperatorPointer*> ListReaders(OperatorPointer& plan, const LogicalOperator& cte) {
    auto readers = ListSubtrees(plan);
    std::erase_if(readers, [&](const OperatorPointer* node) {
        const auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(node->get());
        return reader == nullptr || reader->cte_index != cte.Cast<duckdb::LogicalCTE>().table_index;
    });
    return readers;
}

void NarrowCteScope(OperatorPointer& cte) {
    auto& body = *cte->children[1];
    const auto has_reader = [&](OperatorPointer& child) { return !ListReaders(child, *cte).empty(); };
    // DuckDB keeps a CTE whose readers it has proved to be unreachable, and would evaluate it.
    if (!has_reader(cte->children[1])) {
        cte = OperatorPointer(std::move(cte->children[1]));
        return;
    }
    if (std::ranges::count_if(body.children, has_reader) != 1) {
        return;
    }
    auto& scope = *std::ranges::find_if(body.children, has_reader);
    // A recursion would evaluate the definition repeatedly, and a delim join would capture its DELIM_GET operators.
    if (body.type == LOGICAL_RECURSIVE_CTE || IsDelimReaderChild(body, *scope)) {
        return;
    }
    auto parent = std::exchange(cte->children[1], std::move(scope));
    scope = std::exchange(cte, std::move(parent));
    NarrowCteScope(scope);
}

/// Returns true if `node` runs remotely, or if a reader's filters and joins can reach remote rows below it.
bool HasReducibleRows(const SiteAssignment& sites, LogicalOperator& node) {
    const bool passes_rows =
        node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER || node.type == LOGICAL_UNION || IsJoin(node);
    return !sites.GetSite(node).empty() || (passes_rows && std::ranges::any_of(node.children, [&](auto& child) {
                                                return HasReducibleRows(sites, *child);
                                            }));
}

void InlineCte(duckdb::Binder& binder, OperatorPointer& cte) {
    const auto readers = ListReaders(cte->children[1], *cte);
    SubtreeCopier copier(binder, *cte, cte->children[0]);
    for (auto* reader : readers) {
        auto rows = copier.MakeCopy();
        auto columns = MakeOutputReferences(*rows);
        *reader = MakeProjection((*reader)->GetTableIndex()[0], std::move(columns), std::move(rows));
    }
    cte = std::move(cte->children[1]);
    copier.DefineLocalCtes(cte);
}

}  // namespace

void NarrowCteScopes(OperatorPointer& plan) {
    const auto can_be_remote = [](LogicalOperator& node) {
        return FindRemoteTable(node) != nullptr || node.type == LOGICAL_CTE_REF;
    };
    for (auto* subtree : ListSubtrees(plan)) {
        if ((*subtree)->type == LOGICAL_MATERIALIZED_CTE && ContainsOperator(*(*subtree)->children[0], can_be_remote)) {
            NarrowCteScope(*subtree);
        }
    }
}

bool InlineDownloadedCte(duckdb::Binder& binder, OperatorPointer& plan) {
    auto owners = ListSubtrees(plan);
    std::erase_if(owners, [](const OperatorPointer* node) { return (*node)->type != LOGICAL_MATERIALIZED_CTE; });
    if (owners.empty()) {
        return false;
    }
    const SiteAssignment sites(binder.context, *plan);
    for (auto* owner : owners) {
        auto& definition = *(*owner)->children[0];
        auto& body = (*owner)->children[1];
        if ((sites.IsLocalCte(**owner) || sites.AppendsLocalRows(*body)) && HasReducibleRows(sites, definition) &&
            SubtreeCopier::CanCopy(definition, ListReaders(body, **owner).size())) {
            InlineCte(binder, *owner);
            return true;
        }
    }
    return false;
}

}  // namespace splitplan
