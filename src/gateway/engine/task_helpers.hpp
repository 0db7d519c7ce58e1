// The threads that all connections share for the parallel parts of local queries.
#pragma once

#include <duckdb/main/database.hpp>

#include <future>
#include <list>

namespace splitplan {

/// A connection's own thread runs its tasks, so a short query needs no helper. With threads for each instance, 400
/// connections on 32 cores would have 12,800. Not thread-safe.
class TaskHelpers {
public:
    /// Starts a helper for each queued task of `database`, up to one for each core in total. A helper ends when the
    /// queue stays empty.
    void HelpDatabase(const duckdb::shared_ptr<duckdb::DatabaseInstance>& database);

private:
    std::list<std::future<void>> helpers_;
};

}  // namespace splitplan
