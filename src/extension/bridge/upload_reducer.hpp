// Chooses, from measured sizes, how to avoid uploading all of a large local input.
#pragma once

#include "extension/bridge/fragment_runner.hpp"

namespace splitplan {

/// Replaces each large element of `uploads` with a smaller one where deduplication or reverse reduction applies.
/// Returns the result of the fragment's plan if eager aggregation computed it; otherwise nullptr, and the plan must
/// still be run.
SharedRows ReduceLargeUploads(duckdb::ClientContext& context, const RemoteFragment& fragment, FragmentRunner& runner,
                              std::vector<SharedUpload>& uploads);

}  // namespace splitplan
