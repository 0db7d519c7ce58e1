// Shows the stages and operators that the cluster ran in DuckDB's profile of a statement.
#pragma once

#include <duckdb/execution/physical_operator.hpp>

#include "proto/profile.pb.h"

namespace splitplan {

/// Replaces the unmeasured description of the remote plan below `download` with `profiles`, one for each remote call.
/// The uploads, which are the children of `download`, precede them. Only the first call for an operator has an effect.
void ShowRemoteProfiles(duckdb::ClientContext& context, const duckdb::PhysicalOperator& download,
                        const std::vector<proto::QueryProfile>& profiles);

}  // namespace splitplan
