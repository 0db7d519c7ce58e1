// Lists the Parquet files of a table for other engines.
#pragma once

#include "proto/write.pb.h"
#include "storage/database.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

/// Unless `request.lists_deleted_rows`, a segment with a deletion vector is represented by its content file, which
/// this call stores if it does not exist yet.
proto::ListFilesResponse ListTableFiles(Database& database, const RewriteClient& rewrites, const std::string& bucket,
                                        const proto::ListFilesRequest& request);

}  // namespace splitplan
