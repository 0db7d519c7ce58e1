// Describes a stored view to the planners of its builds and merges.
#pragma once

#include "storage/manifest_store.hpp"
#include "storage/view_planner.hpp"

namespace splitplan {

ViewBuildLayout ReadBuildLayout(ManifestStore& manifests, const proto::TableState& table, const proto::ViewState& view,
                                size_t thread_count);
ViewLayout ReadMergeLayout(ManifestStore& manifests, const proto::TableState& table, const proto::ViewState& view);

}  // namespace splitplan
