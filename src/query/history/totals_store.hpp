// The checkpoints of the coordinators' workload totals. See docs/storage-format.md.
#pragma once

#include <map>

#include "object_store/object_store.hpp"
#include "proto/history.pb.h"

namespace splitplan {

/// Each coordinator process is a writer with one object, which outlives it. Nothing else refers to the objects. Methods
/// throw the errors of ObjectStore. Not thread-safe.
class TotalsStore {
public:
    explicit TotalsStore(ObjectStore& object_store) : object_store_(object_store) {}

    /// Replaces the object of `totals.writer_id`, and deletes the oldest objects beyond the limits.
    void WriteTotals(const proto::WorkloadTotals& totals);
    /// Returns the latest readable totals of each writer, by writer_id.
    std::map<std::string, proto::WorkloadTotals> ReadTotals();

private:
    ObjectStore& object_store_;
    std::map<std::string, proto::WorkloadTotals> totals_by_key_;  ///< The objects of the previous read.
};

}  // namespace splitplan
