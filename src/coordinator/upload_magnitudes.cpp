#include "coordinator/upload_magnitudes.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>

#include "base/digest.hpp"
#include "bridge/batch_codec.hpp"
#include "containment/execution_guard.hpp"
#include "plan/plan_codec.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxValueCount = 16 << 20;
constexpr size_t kMaxEntryCount = 16384;

double MeasureBatch(const duckdb::vector<duckdb::LogicalType>& types, const std::string& batch, size_t column_index) {
    duckdb::DataChunk rows;
    rows.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    double magnitude = 0;
    for (BatchDecoder decoder(types, batch); decoder.ReadChunk(rows);) {
        duckdb::Vector values(duckdb::LogicalTypeId::DOUBLE);
        duckdb::VectorOperations::DefaultCast(rows.data[column_index], values, rows.size());
        values.Flatten(rows.size());
        for (size_t index = 0; index < rows.size(); ++index) {
            if (duckdb::FlatVector::Validity(values).RowIsValid(index)) {
                const double value = duckdb::FlatVector::GetData<double>(values)[index];
                magnitude = std::isnan(value) ? INFINITY : std::max(magnitude, std::abs(value));
            }
        }
    }
    return magnitude;
}

}  // namespace

std::optional<double> UploadMagnitudes::MeasureColumn(const QueryUploads& uploads, const proto::Upload& upload,
                                                      const LogicalInput& input, size_t column_index) {
    const auto batches = uploads.FindBatches(upload);
    if (batches == nullptr || upload.row_count() > kMaxValueCount / input.column_types.size()) {
        return std::nullopt;
    }
    const std::tuple key(upload.digest(), ComputeDigest(SerializeTypes(input.column_types)), column_index);
    std::optional<double> cached;
    ExecutionGuard::RunExempt([&] {
        const MutexLock lock(mutex_);
        cached = magnitudes_.contains(key) ? std::optional(magnitudes_.at(key)) : std::nullopt;
    });
    if (cached) {
        return cached;
    }
    double magnitude = 0;
    for (size_t index = 0; index < batches->GetBatchCount(); ++index) {
        magnitude = std::max(magnitude, MeasureBatch(input.column_types, batches->ReadBatch(index), column_index));
    }
    ExecutionGuard::RunExempt([&] {
        const MutexLock lock(mutex_);
        if (magnitudes_.size() == kMaxEntryCount) {
            magnitudes_.clear();
        }
        magnitudes_[key] = magnitude;
    });
    return magnitude;
}

}  // namespace splitplan
