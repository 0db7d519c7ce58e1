#include "write/segment_verifier.hpp"

#include <duckdb/common/operator/comparison_operators.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <atomic>
#include <map>
#include <numeric>

#include "base/parallel_loop.hpp"
#include "bridge/column_bounds.hpp"
#include "containment/execution_guard.hpp"
#include "ingest/parquet_pages.hpp"
#include "ingest/table_definition.hpp"
#include "scan/row_group_statistics.hpp"
#include "scan/segment_reader.hpp"

namespace splitplan {
namespace {

using duckdb::PhysicalType;

constexpr size_t kMaxThreadCount = 8;
constexpr uint64_t kMemoryCapacityBytes = uint64_t{2} << 30;
/// A decoder that exceeds its memory limit starts again with this multiple of it.
constexpr uint64_t kMemoryGrowthFactor = 4;
constexpr uint64_t kMinDecoderBytes = 64 << 20;
constexpr uint64_t kVerifierFooterCacheBytes = 16 << 20;
constexpr size_t kMaxColumnsPerScan = 256;

using TypesById = std::map<uint32_t, duckdb::LogicalType>;

struct ColumnSummary {
    duckdb::Value minimum;  ///< NULL if no value has been added, or if the type has no bounds.
    duckdb::Value maximum;
    uint64_t null_count = 0;

    void AddValue(const duckdb::Value& value) {
        if (!value.IsNull() && (minimum.IsNull() || value < minimum)) {
            minimum = value;
        }
        if (!value.IsNull() && (maximum.IsNull() || value > maximum)) {
            maximum = value;
        }
    }
};

template <typename Stored>
void AddExtremeValues(duckdb::Vector& vector, size_t row_count, ColumnSummary& summary) {
    const auto* values = duckdb::FlatVector::GetData<Stored>(vector);
    const auto& validity = duckdb::FlatVector::Validity(vector);
    size_t minimum_index = 0;
    while (minimum_index + 1 < row_count && !validity.RowIsValid(minimum_index)) {
        ++minimum_index;
    }
    size_t maximum_index = minimum_index;
    for (size_t index = minimum_index + 1; index < row_count; ++index) {
        if (!validity.RowIsValid(index)) {
            continue;
        }
        if (duckdb::LessThan::Operation(values[index], values[minimum_index])) {
            minimum_index = index;
        } else if (duckdb::GreaterThan::Operation(values[index], values[maximum_index])) {
            maximum_index = index;
        }
    }
    summary.AddValue(vector.GetValue(minimum_index));
    summary.AddValue(vector.GetValue(maximum_index));
}

void SummarizeVector(duckdb::Vector& vector, size_t row_count, ColumnSummary& summary) {
    static const std::map<PhysicalType, decltype(&AddExtremeValues<bool>)> kFunctions{
        {PhysicalType::BOOL, AddExtremeValues<bool>},
        {PhysicalType::INT8, AddExtremeValues<int8_t>},
        {PhysicalType::INT16, AddExtremeValues<int16_t>},
        {PhysicalType::INT32, AddExtremeValues<int32_t>},
        {PhysicalType::INT64, AddExtremeValues<int64_t>},
        {PhysicalType::INT128, AddExtremeValues<duckdb::hugeint_t>},
        {PhysicalType::UINT8, AddExtremeValues<uint8_t>},
        {PhysicalType::UINT16, AddExtremeValues<uint16_t>},
        {PhysicalType::UINT32, AddExtremeValues<uint32_t>},
        {PhysicalType::UINT64, AddExtremeValues<uint64_t>},
        {PhysicalType::FLOAT, AddExtremeValues<float>},
        {PhysicalType::DOUBLE, AddExtremeValues<double>},
        {PhysicalType::VARCHAR, AddExtremeValues<duckdb::string_t>}};
    vector.Flatten(row_count);
    summary.null_count += row_count - duckdb::FlatVector::Validity(vector).CountValid(row_count);
    if (const auto function = kFunctions.find(vector.GetType().InternalType()); function != kFunctions.end()) {
        function->second(vector, row_count, summary);
    }
}

[[noreturn]] void ThrowInvalidSegment(const proto::Segment& segment, std::string_view reason) {
    throw Error(ErrorCode::kInvalidArgument, "segment object_key={}: {}; nothing was committed", segment.object_key(),
                reason);
}

/// Decodes files whose blocks have all been fetched. Not thread-safe.
class SegmentDecoder {
public:
    SegmentDecoder(const TypesById& types, const std::function<void()>& check_cancellation)
        : types_(types), check_cancellation_(check_cancellation) {}

    /// Returns the summary of each of the file's columns, or nullopt if that takes more than `limit_bytes`.
    std::optional<std::vector<ColumnSummary>> SummarizeFile(SegmentFile& file, uint64_t limit_bytes) {
        if (!reader_) {
            reader_.emplace(/*decoder_count=*/1, /*page_buffer_bytes=*/0, kVerifierFooterCacheBytes);
        }
        std::vector<ColumnSummary> summaries(file.GetSegment().column_ids_size());
        bool has_exceeded_limit = false;
        ExecutionGuard guard([&](uint64_t memory_bytes) {
            if (memory_bytes > limit_bytes) {
                has_exceeded_limit = true;
                throw Error(ErrorCode::kLimitExceeded, "decoding exceeds limit_bytes={}", limit_bytes);
            }
        });
        try {
            guard.RunGuarded([&] {
                reader_->InspectFile(file, VerifySegmentEncodings);
                for (int index = 0; index < file.GetSegment().row_group_row_counts_size(); ++index) {
                    AddRowGroup(file, index, summaries);
                }
            });
        } catch (const std::exception& exception) {  // Thrift's exceptions are not DuckDB's.
            reader_.reset();
            check_cancellation_();
            if (has_exceeded_limit) {
                return std::nullopt;
            }
            const auto* error = dynamic_cast<const Error*>(&exception);
            ThrowInvalidSegment(file.GetSegment(), error != nullptr ? std::string(error->GetMessage())
                                                                    : duckdb::ErrorData(exception).RawMessage());
        }
        return summaries;
    }

private:
    [[nodiscard]] const duckdb::LogicalType& GetType(const SegmentFile& file, size_t column_index) const {
        return types_.at(file.GetSegment().column_ids(static_cast<int>(column_index)));
    }

    void AddRowGroup(SegmentFile& file, uint32_t row_group_index, std::vector<ColumnSummary>& file_summaries) {
        const EncodedColumn statistics(
            kStatisticsType,
            reader_->ReadColumn(file, {row_group_index, kStatisticsColumnId, kStatisticsType}, unused_memory_));
        std::vector<ColumnSummary> summaries(file_summaries.size());
        for (size_t first_index = 0; first_index < summaries.size(); first_index += kMaxColumnsPerScan) {
            std::vector<size_t> column_indexes(std::min(kMaxColumnsPerScan, summaries.size() - first_index));
            std::iota(column_indexes.begin(), column_indexes.end(), first_index);
            ScanColumns(file, row_group_index, column_indexes, summaries);
        }
        for (size_t index = 0; index < summaries.size(); ++index) {
            const ColumnSummary& summary = summaries[index];
            const auto bounds = ReadColumnBounds(statistics, index, GetType(file, index));
            if (bounds && ((summary.null_count > 0 && !bounds->can_have_nulls) ||
                           MapToInteger(summary.minimum).value_or(INT64_MAX) < bounds->range.minimum ||
                           MapToInteger(summary.maximum).value_or(INT64_MIN) > bounds->range.maximum)) {
                throw Error(ErrorCode::kInvalidArgument,
                            "the Parquet statistics of row_group_index={} and column_index={} exclude a value",
                            row_group_index, index);
            }
            file_summaries[index].AddValue(summary.minimum);
            file_summaries[index].AddValue(summary.maximum);
            file_summaries[index].null_count += summary.null_count;
        }
    }

    void ScanColumns(SegmentFile& file, uint32_t row_group_index, std::span<const size_t> column_indexes,
                     std::vector<ColumnSummary>& summaries) {
        uint64_t row_count = 0;
        reader_->ReadRowGroup(file, row_group_index, column_indexes, [&](duckdb::DataChunk& rows) {
            ExecutionGuard::RunExempt(check_cancellation_);
            row_count += rows.size();
            for (size_t index = 0; index < column_indexes.size(); ++index) {
                const duckdb::LogicalType& type = GetType(file, column_indexes[index]);
                if (rows.data[index].GetType() == type) {
                    SummarizeVector(rows.data[index], rows.size(), summaries[column_indexes[index]]);
                } else {
                    duckdb::Vector values(type);
                    duckdb::VectorOperations::DefaultCast(rows.data[index], values, rows.size());
                    SummarizeVector(values, rows.size(), summaries[column_indexes[index]]);
                }
            }
        });
        if (row_count != file.GetSegment().row_group_row_counts(static_cast<int>(row_group_index))) {
            throw Error(ErrorCode::kInvalidArgument, "row_group_index={} has row_count={}, unlike its description",
                        row_group_index, row_count);
        }
    }

    const TypesById& types_;
    const std::function<void()>& check_cancellation_;
    std::optional<SegmentReader> reader_;
    LoadMemory unused_memory_{0, nullptr};  ///< Statistics reserve nothing.
};

void ValidateDescription(const TypesById& types, const proto::Segment& segment) {
    if (segment.row_count() == 0 || std::ranges::count(segment.row_group_row_counts(), 0) > 0) {
        ThrowInvalidSegment(segment, "it is empty or has an empty row group");
    }
    if (std::ssize(std::set(segment.column_ids().begin(), segment.column_ids().end())) != segment.column_ids_size()) {
        ThrowInvalidSegment(segment, "column_ids repeats a column");
    }
    const auto is_invalid_range = [&](const proto::ColumnRange& range) {
        return !types.contains(range.column_id()) || !range.gaps().empty();
    };
    if (std::ranges::any_of(segment.column_ranges(), is_invalid_range) || segment.has_view_part()) {
        ThrowInvalidSegment(segment, "it has a view_part, or a column range with gaps or an unknown column_id");
    }
}

/// Statistics that the writer has omitted stay omitted, which keeps a large commit within its size limit.
void CorrectStatistics(proto::Segment& segment, const std::vector<ColumnSummary>& summaries) {
    std::map<uint32_t, const ColumnSummary*> summaries_by_id;
    for (int index = 0; index < segment.column_ids_size(); ++index) {
        summaries_by_id[segment.column_ids(index)] = &summaries[index];
    }
    ColumnSummary null_column;
    null_column.null_count = segment.row_count();
    for (proto::ColumnRange& range : *segment.mutable_column_ranges()) {
        const ColumnSummary& summary = *summaries_by_id.try_emplace(range.column_id(), &null_column).first->second;
        proto::ColumnRange true_range =
            MakeColumnRange(range.column_id(), range.has_minimum() ? summary.minimum : duckdb::Value(),
                            range.has_maximum() ? summary.maximum : duckdb::Value());
        if (range.has_null_count()) {
            true_range.set_null_count(summary.null_count);
        }
        true_range.set_distinct_sketch(range.distinct_sketch());
        range = std::move(true_range);
    }
}

void VerifySegment(ObjectStore& object_store, LoadMemory& memory, SegmentDecoder& decoder, proto::Segment& segment) {
    static const uint64_t kMaxDecoderBytes =
        duckdb::DBConfig::GetSystemAvailableMemory(*duckdb::FileSystem::CreateLocal()) / 2;
    for (uint64_t limit_bytes = kMinDecoderBytes + segment.byte_count();; limit_bytes *= kMemoryGrowthFactor) {
        limit_bytes = std::min(limit_bytes, kMaxDecoderBytes);
        std::shared_ptr<void> reservation;
        MemoryCache<SegmentBlock> block_cache(0);
        SegmentFile file(object_store, block_cache, segment);
        // Other threads share the object store's client, so it must not run under the decoder's guard.
        reservation = memory.ReserveAndFetch(segment.byte_count() + limit_bytes,
                                             [&] { file.FetchRange(0, segment.byte_count()); });
        if (const auto summaries = decoder.SummarizeFile(file, limit_bytes)) {
            CorrectStatistics(segment, *summaries);
            return;
        }
        if (limit_bytes == kMaxDecoderBytes) {
            throw Error(ErrorCode::kLimitExceeded,
                        "decoding object_key={} takes more than byte_count={}, half of the coordinator's memory; load "
                        "smaller values, or use a coordinator with more memory",
                        segment.object_key(), limit_bytes);
        }
    }
}

}  // namespace

SegmentVerifier::SegmentVerifier(ObjectStore& object_store)
    : object_store_(object_store), memory_(kMemoryCapacityBytes, nullptr) {
    session_.RunQuery("SET enable_external_access = false");
}

void SegmentVerifier::VerifySegments(const proto::TableSchema& table, std::span<proto::Segment> segments,
                                     const std::function<void()>& check_cancellation) {
    TypesById types;
    for (const proto::ColumnSchema& column : table.columns()) {
        types.emplace(column.column_id(), ParseTypeName(session_, column.type()));
    }
    for (const proto::Segment& segment : segments) {
        ValidateDescription(types, segment);
    }
    // Each thread keeps its decoder, which takes longer to create than a small segment takes to decode.
    std::atomic<size_t> next_index = 0;
    RunParallelLoop(std::min(segments.size(), kMaxThreadCount), kMaxThreadCount, [&](size_t /*thread_index*/) {
        SegmentDecoder decoder(types, check_cancellation);
        for (size_t index = next_index++; index < segments.size(); index = next_index++) {
            try {
                VerifySegment(object_store_, memory_, decoder, segments[index]);
            } catch (const std::exception&) {
                next_index = segments.size();
                throw;
            }
        }
    });
}

}  // namespace splitplan
