// Chooses the site of every operator of a client's plan.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <set>
#include <string>
#include <unordered_map>

namespace splitplan {

/// The name of an attached warehouse, or empty for the client.
using Site = std::string;

/// An operator runs remotely if one of its children does and the cluster can run it. An owner (a delim join or a CTE)
/// is never separated from its readers (DELIM_GET or CTE_REF) by a download.
class SiteAssignment {
public:
    SiteAssignment(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

    [[nodiscard]] const Site& GetSite(const duckdb::LogicalOperator& node) const { return sites_.at(&node); }
    /// Returns true for a materialized CTE whose rows stay on the client. GetSite returns the site of its body.
    [[nodiscard]] bool IsLocalCte(const duckdb::LogicalOperator& node) const;
    /// Returns true if the output of `node` is that of a UNION with a local child. Running it on the client uploads
    /// less and downloads no more.
    [[nodiscard]] bool AppendsLocalRows(duckdb::LogicalOperator& node) const;
    [[nodiscard]] bool ContainsDownload(duckdb::LogicalOperator& subtree) const;

private:
    using Owner = const duckdb::LogicalOperator*;

    /// Returns the owners above `node` that have remote readers in its subtree.
    std::set<Owner> AssignSubtree(duckdb::LogicalOperator& node, Owner delim_join);
    [[nodiscard]] Site ChooseSite(duckdb::LogicalOperator& node, Owner delim_join) const;
    /// Returns the site of the first remote table or remote reader in the subtree of `node`.
    [[nodiscard]] Site FindRemoteSource(const duckdb::LogicalOperator& node, Owner delim_join) const;
    void SetReaderSite(const duckdb::LogicalOperator& owner, const Site& site);

    duckdb::ClientContext& context_;
    std::unordered_map<const duckdb::LogicalOperator*, Site> sites_;
    std::unordered_map<Owner, Site> reader_sites_;
    std::unordered_map<duckdb::idx_t, Owner> ctes_by_index_;
    /// The owners whose readers cannot run remotely.
    std::set<Owner> local_owners_;
};

/// Returns true if `node` is a delim join and `child` is the side with its DELIM_GET operators.
bool IsDelimReaderChild(const duckdb::LogicalOperator& node, const duckdb::LogicalOperator& child);

}  // namespace splitplan
