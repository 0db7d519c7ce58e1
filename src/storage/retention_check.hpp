// Tells the objects that a collection has deleted from those that are lost.
#pragma once

#include "base/error.hpp"
#include "storage/database.hpp"

namespace splitplan {

/// Throws the retryable SNAPSHOT_EXPIRED if `error` reports a missing object and the pin of `snapshot` has expired.
inline void CheckNotCollected(Database& database, const Snapshot& snapshot, const Error& error) {
    if (error.GetCode() == ErrorCode::kObjectNotFound) {
        database.CheckRetained(snapshot.GetReference().snapshot_id());
    }
}

/// Returns the result of `read`, which reads `snapshot` or later ones. Applies CheckNotCollected to its error.
template <typename Read>
auto ReadRetainedSnapshot(Database& database, const Snapshot& snapshot, const Read& read) {
    try {
        return read();
    } catch (const Error& error) {
        CheckNotCollected(database, snapshot, error);
        throw;
    }
}

}  // namespace splitplan
