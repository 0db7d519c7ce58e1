#include "placement/site_assignment.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>

#include "placement/enum_labels.hpp"
#include "plan/plan_builder.hpp"
#include "plan/portability.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using enum duckdb::LogicalOperatorType;

/// Returns the delim join that a DELIM_GET in child `child_index` of `node` reads.
const duckdb::LogicalOperator* GetDelimJoinOfChild(const duckdb::LogicalOperator& node, size_t child_index,
                                                   const duckdb::LogicalOperator* outer_delim_join) {
    return IsDelimReaderChild(node, *node.children[child_index]) ? &node : outer_delim_join;
}

/// Returns true if `node` is a sort or a projection that outputs every row and column of its child.
bool KeepsAllValues(duckdb::LogicalOperator& node) {
    if (node.type != LOGICAL_PROJECTION) {
        return node.type == LOGICAL_ORDER_BY && !node.HasProjectionMap();
    }
    return std::ranges::all_of(node.children[0]->GetColumnBindings(), [&](auto binding) {
        return std::ranges::any_of(node.expressions,
                                   [&](const auto& output) { return GetReferencedBinding(*output) == binding; });
    });
}

}  // namespace

SiteAssignment::SiteAssignment(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) : context_(context) {
    // Each pass assumes that the readers of every other owner can run remotely, and records where that fails.
    size_t local_owner_count = 0;
    while (sites_.empty() || local_owner_count != local_owners_.size()) {
        local_owner_count = local_owners_.size();
        reader_sites_.clear();
        AssignSubtree(plan, nullptr);
    }
}

bool SiteAssignment::IsLocalCte(const duckdb::LogicalOperator& node) const {
    return node.type == LOGICAL_MATERIALIZED_CTE && reader_sites_.at(&node).empty();
}

std::set<SiteAssignment::Owner> SiteAssignment::AssignSubtree(duckdb::LogicalOperator& node, Owner delim_join) {
    if (node.type == LOGICAL_DELIM_JOIN || node.type == LOGICAL_RECURSIVE_CTE) {
        SetReaderSite(node, FindRemoteSource(node, delim_join));
    }
    std::vector<std::set<Owner>> owners_by_child;
    for (size_t index = 0; index < node.children.size(); ++index) {
        owners_by_child.push_back(AssignSubtree(*node.children[index], GetDelimJoinOfChild(node, index, delim_join)));
        if (node.type == LOGICAL_MATERIALIZED_CTE && index == 0) {
            SetReaderSite(node, GetSite(*node.children[0]));
        }
    }
    const Site& site = sites_[&node] = ChooseSite(node, delim_join);

    std::set<Owner> owners;
    if (!site.empty() && node.type == LOGICAL_DELIM_GET) {
        owners.insert(delim_join);
    } else if (!site.empty() && node.type == LOGICAL_CTE_REF) {
        owners.insert(ctes_by_index_.at(node.Cast<duckdb::LogicalCTERef>().cte_index));
    }
    for (size_t index = 0; index < node.children.size(); ++index) {
        const bool is_downloaded = GetSite(*node.children[index]) != site || (index == 0 && IsLocalCte(node));
        (is_downloaded ? local_owners_ : owners).merge(owners_by_child[index]);
    }
    owners.erase(&node);
    return owners;
}

Site SiteAssignment::ChooseSite(duckdb::LogicalOperator& node, Owner delim_join) const {
    if (node.children.empty()) {
        return FindRemoteSource(node, delim_join);
    }
    if (node.type == LOGICAL_MATERIALIZED_CTE) {
        const Site& body_site = GetSite(*node.children[1]);
        return IsLocalCte(node) || body_site == reader_sites_.at(&node) ? body_site : Site();
    }
    Site site;
    if (reader_sites_.contains(&node)) {
        site = reader_sites_.at(&node);
    } else {
        // The rows of every other warehouse pass through the client.
        duckdb::LogicalOperator* largest_child = nullptr;
        for (const auto& child : node.children) {
            const Site& child_site = GetSite(*child);
            if (!child_site.empty() && child_site != site &&
                (largest_child == nullptr ||
                 child->EstimateCardinality(context_) > largest_child->EstimateCardinality(context_))) {
                largest_child = child.get();
                site = child_site;
            }
        }
    }
    return site.empty() || FindLocalReason(context_, node) || IsEnumSummary(node) ? Site() : site;
}

Site SiteAssignment::FindRemoteSource(const duckdb::LogicalOperator& node, Owner delim_join) const {
    if (const auto* table = FindRemoteTable(node)) {
        return table->catalog_name;
    }
    if (node.children.empty()) {
        Owner owner = node.type == LOGICAL_DELIM_GET ? delim_join : nullptr;
        if (node.type == LOGICAL_CTE_REF) {
            const auto cte = ctes_by_index_.find(node.Cast<duckdb::LogicalCTERef>().cte_index);
            owner = cte == ctes_by_index_.end() ? nullptr : cte->second;
        }
        return reader_sites_.contains(owner) ? reader_sites_.at(owner) : Site();
    }
    for (size_t index = 0; index < node.children.size(); ++index) {
        Site site = FindRemoteSource(*node.children[index], GetDelimJoinOfChild(node, index, delim_join));
        if (!site.empty()) {
            return site;
        }
    }
    return {};
}

void SiteAssignment::SetReaderSite(const duckdb::LogicalOperator& owner, const Site& site) {
    reader_sites_[&owner] = local_owners_.contains(&owner) ? Site() : site;
    if (owner.type != LOGICAL_DELIM_JOIN) {
        ctes_by_index_[owner.Cast<duckdb::LogicalCTE>().table_index] = &owner;
    }
}

bool SiteAssignment::AppendsLocalRows(duckdb::LogicalOperator& node) const {
    if (KeepsAllValues(node) || IsLocalCte(node)) {
        return AppendsLocalRows(*node.children.back());
    }
    if (node.type != LOGICAL_UNION) {
        return false;
    }
    const auto is_local = [&](const auto& child) { return GetSite(*child).empty(); };
    // Two remote children of a deduplicating UNION could each download the same rows.
    return std::ranges::any_of(node.children, is_local) ||
           (node.Cast<duckdb::LogicalSetOperation>().setop_all &&
            std::ranges::any_of(node.children, [&](const auto& child) { return AppendsLocalRows(*child); }));
}

bool SiteAssignment::ContainsDownload(duckdb::LogicalOperator& subtree) const {
    return ContainsOperator(subtree, [&](duckdb::LogicalOperator& node) {
        return GetSite(node).empty() &&
               std::ranges::any_of(node.children, [&](auto& child) { return !GetSite(*child).empty(); });
    });
}

bool IsDelimReaderChild(const duckdb::LogicalOperator& node, const duckdb::LogicalOperator& child) {
    return node.type == LOGICAL_DELIM_JOIN &&
           &child == node.children[node.Cast<duckdb::LogicalComparisonJoin>().delim_flipped ? 0 : 1].get();
}

}  // namespace splitplan
