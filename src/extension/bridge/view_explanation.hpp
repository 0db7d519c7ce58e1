// Asks the cluster which materialized views a plan would read, without running it.
#pragma once

#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Returns RemoteFragment::view_description. The plan leaves the client only if one of its tables has a view and the
/// upload policy allows the query. Uploads and ENUM labels never do.
std::string ExplainViews(duckdb::ClientContext& context, const RemoteFragment& fragment);

}  // namespace splitplan
