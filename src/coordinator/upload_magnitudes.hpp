// Bounds the values of uploaded columns, which view matching needs before it moves a local factor out of a sum.
#pragma once

#include <map>

#include "base/mutex.hpp"
#include "plan/plan_leaves.hpp"
#include "query/upload_service.hpp"

namespace splitplan {

/// Remembers recent results, so that a repeated upload is decoded once. Thread-safe.
class UploadMagnitudes {
public:
    /// Implements ViewOptions::measure_upload. Returns nullopt for an upload that is too large to read while planning.
    std::optional<double> MeasureColumn(const QueryUploads& uploads, const proto::Upload& upload,
                                        const LogicalInput& input, size_t column_index);

private:
    Mutex mutex_;
    /// By digest, column types and column index.
    std::map<std::tuple<std::string, std::string, size_t>, double> magnitudes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace splitplan
