// The rule for a client-only function above remote rows: download its distinct arguments, evaluate it on the client,
// and upload a lookup table, so that the operators above it stay in the cluster.
#pragma once

#include <duckdb/planner/binder.hpp>

#include <map>

#include "placement/placement.hpp"

namespace splitplan {

/// The downloads of arguments to which the download budget applies, by the table index of their columns.
using ArgumentDownloads = std::map<duckdb::idx_t, RawDownload>;

/// Replaces each call that would keep a filter, a join, an aggregate or a limit on the client with a join to a table of
/// its results. The cluster finds the distinct arguments in a copy of the operator's input, behind the call's guards,
/// so the function sees no argument that it would not see otherwise, and its errors stay unchanged.
///
/// The function must be deterministic, and the input unsorted and repeatable. Any other call gets the rows. Without
/// `can_upload_values`, so does a call unless ids and keys suffice for the operators above it. Arguments have the
/// budget of the rows that they replace. Where those have none, or the user has replaced it, estimates choose the
/// smaller download.
ArgumentDownloads TabulateClientFunctions(duckdb::Binder& binder, OperatorPointer& plan,
                                          const PlacementOptions& options);

}  // namespace splitplan
