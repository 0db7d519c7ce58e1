// Lets the SQL of a rewrite read segments directly from the object store.
#pragma once

#include <span>
#include <stop_token>

#include "ingest/ingest_session.hpp"
#include "object_store/object_store.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// A query fetches only the column chunks that it needs, and verifies their checksums. Queries must not run while
/// another is built. There can be one source per session.
class SegmentSource {
public:
    using Segments = std::span<const proto::Segment>;

    SegmentSource(IngestSession& session, ObjectStore& object_store, std::stop_token stop_token);

    /// Returns a query for the live rows of `segments`, in their order and with the columns of `table`.
    std::string BuildQuery(const proto::TableSchema& table, Segments segments);
    /// Returns a query for the live rows for which the SQL `predicate` is true: the index in `segments` and the row
    /// index within the file, both UBIGINT. It does not evaluate `predicate` on deleted rows.
    std::string BuildMatchQuery(const proto::TableSchema& table, Segments segments, const std::string& predicate);

    /// Calls `run_queries`. If a read has failed, throws its error instead of DuckDB's, which lacks the error code.
    auto RunQueries(const auto& run_queries) {
        try {
            return run_queries();
        } catch (const std::exception&) {
            RethrowReadError();
            throw;
        }
    }

private:
    class FileSystem;

    /// Returns the columns of `table`, followed by the expressions `extra_columns` over segment_index,
    /// file_row_number and is_live, for the rows that satisfy `condition`.
    std::string BuildScans(const proto::TableSchema& table, Segments segments, std::string_view extra_columns,
                           std::string_view condition);
    void RethrowReadError() const;

    IngestSession& session_;
    FileSystem* file_system_;  ///< Owned by the session.
};

}  // namespace splitplan
