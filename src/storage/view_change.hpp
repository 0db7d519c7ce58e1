// The effect of a commit on the materialized views of its table.
#pragma once

#include "storage/table_change.hpp"

namespace splitplan {

/// Every commit to a table updates each of its views. The automatic ones have a limit of their own.
inline constexpr size_t kMaxManualViewCount = 32;

struct ViewLocation {
    const proto::TableState* table = nullptr;
    const proto::ViewState* view = nullptr;
};

/// Returns true for a correction whose outputs are its inputs, which it only requires to be still in their part.
bool KeepsInputs(const ViewEdit& edit);

/// Ignores ASCII case.
std::optional<ViewLocation> FindView(const PinnedSnapshot& snapshot, std::string_view name);

/// Applies `change` to the views of `table`, whose root must still be the one before the change. `new_segments` are the
/// change's rewritten and added segments with their ids.
void UpdateViews(ManifestStore& manifests, const PinnedSnapshot& parent, const TableChange& change,
                 std::span<const proto::Segment> new_segments, proto::TableState& table, ManifestBuilder& builder);

/// Drops the automatic views of `table` whose definitions `new_schema` invalidates. Throws INVALID_ARGUMENT if it
/// invalidates another view's.
void DropDependentViews(const proto::TableSchema& new_schema, proto::TableState& table);

}  // namespace splitplan
