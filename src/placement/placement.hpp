// Divides a client's plan between the client and the cluster.
#pragma once

#include <duckdb/planner/binder.hpp>

#include <functional>

#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Returns the operator that runs `fragment` on the outputs of `local_inputs`, which are ordered by input_id. It must
/// have the column bindings of `fragment.plan` and the types of `fragment.downloads`.
using BridgeFactory = std::function<duckdb::unique_ptr<duckdb::LogicalOperator>(
    RemoteFragment fragment, duckdb::vector<duckdb::unique_ptr<duckdb::LogicalOperator>> local_inputs)>;

struct PlacementOptions {
    /// False if the user has replaced the budget for raw rows and function arguments with a limit for the statement.
    bool has_default_budget = true;
    /// If false, a download is not reduced where the cluster would have to compute on a local column.
    bool can_upload_values = true;
    std::set<std::string> possible_labels;  ///< See RemoteFragment.
};

/// Replaces every remote fragment of the optimized `plan` with a bridge.
void PlaceOperators(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
                    const PlacementOptions& options, const BridgeFactory& make_bridge);

}  // namespace splitplan
