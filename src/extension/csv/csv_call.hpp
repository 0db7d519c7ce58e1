// A call of DuckDB's CSV reader that can be repeated to examine its file.
#pragma once

#include <duckdb.hpp>

#include <optional>

#include "ingest/ingest_session.hpp"

namespace splitplan {

struct CsvCall {
    std::string path;
    duckdb::named_parameter_map_t options;

    /// Returns the call for the first file of `paths`, which is a path, a glob or a list. Returns nullopt unless that
    /// is a regular local file, since a second read would consume a pipe.
    static std::optional<CsvCall> TryCreate(duckdb::ClientContext& context, const duckdb::Value& paths,
                                            const duckdb::named_parameter_map_t& options);

    duckdb::shared_ptr<duckdb::Relation> BindRelation(duckdb::Connection& connection) const {
        return connection.TableFunction("read_csv", {duckdb::Value::LIST({duckdb::Value(EscapeWildcards(path))})},
                                        options);
    }
};

}  // namespace splitplan
