// Prunes the scans of a query with the key indexes of their tables.
#pragma once

#include "query/run_query.hpp"
#include "query/scan_resolver.hpp"
#include "query/upload_service.hpp"
#include "views/matching/view_options.hpp"

namespace splitplan::views {

struct KeyIndexLookup {
    const QueryResources& resources;
    ScanResolver& scans;
    const QueryUploads& uploads;
    std::function<void()> check_cancellation;
    ViewDecisions& decisions;            ///< Receives an entry for each use of an index.
    std::vector<RedactedShape>& shapes;  ///< The first receives the view_id of each.
};

/// For each scan of `query` that only a few keys of an indexed column can pass, reads the index on the workers, and
/// removes the row groups that it covers and does not propose. Throws the errors of RunQuery.
void PruneByKeyIndexes(const KeyIndexLookup& lookup, ExecutableQuery& query);

}  // namespace splitplan::views
