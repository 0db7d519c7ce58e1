// Deletes the rows that match a predicate or a key, and adds new segments in one commit.
#pragma once

#include "storage/committer.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

/// Commits `append` together with the deletion. Serializable: the predicate applies to every row of the commit's
/// parent snapshot, including rows committed while this call runs.
proto::CommitRecord ReplaceRows(Committer& committer, const RewriteClient& rewrites, const WriteIdentity& write,
                                const TableChange& append, const std::string& predicate);

/// Like ReplaceRows, but deletes the rows whose key occurs in `append`. Throws INVALID_INPUT if a key in `append` is
/// NULL or repeated. With `updated_column_ids`, a row keeps the other columns of the row that it replaces; `append`
/// then must have no view edits, because its segments are replaced.
proto::CommitRecord MergeRows(Committer& committer, const RewriteClient& rewrites, const WriteIdentity& write,
                              TableChange append, const google::protobuf::RepeatedField<uint32_t>& key_column_ids,
                              const google::protobuf::RepeatedField<uint32_t>& updated_column_ids);

}  // namespace splitplan
