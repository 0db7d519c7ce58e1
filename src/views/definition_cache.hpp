// The analyzed definitions of materialized views, shared by the whole process.
#pragma once

#include <memory>

#include <duckdb/main/database.hpp>

#include "proto/manifest.pb.h"
#include "views/matching/view_options.hpp"

namespace splitplan {

/// The schema_version of a view that this release creates. Release 0.1.0 left it unset.
inline constexpr uint32_t kViewSchemaVersion = 1;

/// Returns the result of AnalyzeView within the planning limits, and throws their errors. Thread-safe.
std::shared_ptr<const views::ViewDefinition> GetViewDefinition(const std::string& query,
                                                               const proto::TableSchema& base_table);

/// Returns the definition that `view` had when it was created, whatever columns `base_table` has gained. If this
/// release would not create the same view, the result has no definition. Thread-safe.
views::AvailableView ResolveView(const proto::ViewState& view, const proto::TableSchema& base_table);

/// Like ResolveView, but throws UNSUPPORTED for an unusable view.
std::shared_ptr<const views::ViewDefinition> GetViewDefinition(const proto::ViewState& view,
                                                               const proto::TableSchema& base_table);

/// Returns the DuckDB instance that binds the SQL of views. Thread-safe.
std::shared_ptr<duckdb::DuckDB> GetViewDatabase();

}  // namespace splitplan
