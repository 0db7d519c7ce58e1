#include "worker/operators/constraint_fusion.hpp"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <cmath>

#include "plan/monotonic_calls.hpp"
#include "pruning/scan_ranges.hpp"
#include "worker/operators/filter_fusion.hpp"

namespace splitplan {
namespace {

const InputRelation* FindRelation(const ScanTask& task, const LogicalInput& input) {
    const auto entry = task.inputs.find(input.input_id);
    return entry != task.inputs.end() && entry->second->GetTypes() == input.column_types ? entry->second.get()
                                                                                         : nullptr;
}

bool TryReadRows(const ScanTask& task, const LogicalInput& input, duckdb::DataChunk& rows) {
    const InputRelation* relation = FindRelation(task, input);
    if (relation == nullptr || relation->GetRowCount() > rows.GetCapacity()) {
        return false;
    }
    relation->ReadChunk(0, rows);
    return true;
}

std::optional<pruning::KnownValues> FindBounds(const ScanTask& task, const LogicalInput& input, size_t column_index) {
    const InputRelation* relation = FindRelation(task, input);
    if (relation == nullptr || !IsIntegerOrdered(input.column_types[column_index]) ||
        input.column_types[column_index].id() == duckdb::LogicalTypeId::ENUM) {
        return std::nullopt;
    }
    const EncodedColumn& column = *relation->GetColumn(column_index);
    if (column.GetFrame().null_code == 0) {
        return pruning::KnownValues();
    }
    return pruning::KnownValues{.minimum = GetColumnRange(column).minimum, .maximum = GetColumnRange(column).maximum};
}

/// Returns a filter that passes at least the timestamps on `dates`.
std::unique_ptr<ColumnFilter> CreateTimestampFilter(ValueRange dates) {
    constexpr int64_t kMicrosecondsPerDay = duckdb::Interval::MICROS_PER_DAY;
    constexpr int64_t kMaxDay = INT64_MAX / kMicrosecondsPerDay;

    const auto is_in_range = [](int64_t day) { return std::abs(day) < kMaxDay; };
    return CreateRangeFilter(is_in_range(dates.minimum) ? dates.minimum * kMicrosecondsPerDay : INT64_MIN,
                             is_in_range(dates.maximum) ? ((dates.maximum + 1) * kMicrosecondsPerDay) - 1 : INT64_MAX);
}

/// Returns true if one of the floating-point `keys` is so large that several integers are rounded to it.
template <typename Float>
bool HasAmbiguousKey(duckdb::Vector& keys, size_t row_count) {
    const Float first_ambiguous = std::ldexp(Float{1}, std::numeric_limits<Float>::digits);
    const Float last_ambiguous = std::ldexp(Float{1}, std::numeric_limits<uint64_t>::digits);
    for (size_t row = 0; row < row_count; ++row) {
        const Float magnitude = std::abs(duckdb::FlatVector::GetData<Float>(keys)[row]);
        if (!duckdb::FlatVector::IsNull(keys, row) && first_ambiguous <= magnitude && magnitude <= last_ambiguous) {
            return true;
        }
    }
    return false;
}

bool HasInfiniteTimestamp(duckdb::Vector& keys, size_t row_count) {
    for (size_t row = 0; row < row_count; ++row) {
        if (!duckdb::FlatVector::IsNull(keys, row) &&
            !duckdb::Timestamp::IsFinite(duckdb::FlatVector::GetData<duckdb::timestamp_t>(keys)[row])) {
            return true;
        }
    }
    return false;
}

/// Returns a superset of the values of `type` whose widening cast is in `keys`, or null. Each task does this anew.
std::unique_ptr<duckdb::ColumnDataCollection> CastKeysBack(const EncodedColumn& keys, const duckdb::LogicalType& type) {
    constexpr uint32_t kMaxKeyCount = 1 << 18;
    if (keys.GetRowCount() > kMaxKeyCount) {
        return nullptr;
    }
    auto values = std::make_unique<duckdb::ColumnDataCollection>(duckdb::Allocator::DefaultAllocator(),
                                                                 duckdb::vector<duckdb::LogicalType>{type});
    VectorArray<uint32_t> rows;
    for (uint32_t first_row = 0; first_row < keys.GetRowCount(); first_row += kVectorSize) {
        const size_t row_count = std::min<size_t>(kVectorSize, keys.GetRowCount() - first_row);
        duckdb::Vector source(keys.GetType());
        keys.ReadVector(SelectRange(first_row, row_count, rows), source);
        source.Flatten(row_count);
        if ((keys.GetType() == duckdb::LogicalType::FLOAT && HasAmbiguousKey<float>(source, row_count)) ||
            (keys.GetType() == duckdb::LogicalType::DOUBLE && HasAmbiguousKey<double>(source, row_count))) {
            return nullptr;
        }
        // DuckDB's cast of such a key to DATE throws.
        if (keys.GetType() == duckdb::LogicalType::TIMESTAMP_MS && HasInfiniteTimestamp(source, row_count)) {
            return nullptr;
        }
        duckdb::DataChunk chunk;
        values->InitializeScanChunk(chunk);
        chunk.SetCardinality(row_count);
        std::string error;  // A key without a counterpart becomes NULL.
        duckdb::VectorOperations::DefaultTryCast(source, chunk.data[0], row_count, &error);
        values->Append(chunk);
    }
    return values;
}

void FuseKeyFilter(ScanPipeline& pipeline, Slot slot, const InputRelation& input, uint32_t key_column) {
    const duckdb::LogicalType& column_type = pipeline.GetBatch().GetType(slot);
    const duckdb::LogicalType& key_type = input.GetTypes()[key_column];
    const auto is_integer = [](const duckdb::LogicalType& type) { return type.IsIntegral() && IsIntegerOrdered(type); };
    const int64_t units_per_day = GetUnitsPerDay(column_type);
    if ((column_type == key_type && KeyIndex::SupportsType(key_type)) ||
        (is_integer(column_type) && is_integer(key_type))) {
        pipeline.GetSelector().AddKeyFilter(slot, pipeline.GetKeyIndex(input, {key_column}));
    } else if ((is_integer(column_type) && key_type.IsNumeric()) ||
               (units_per_day > 0 && GetUnitsPerDay(key_type) > units_per_day)) {
        if (const auto keys = CastKeysBack(*input.GetColumn(key_column), column_type)) {
            pipeline.GetSelector().AddKeyFilter(slot, pipeline.GetKeyIndex(pipeline.AddConstantInput(*keys), {0}));
        }
    } else if (column_type.id() == duckdb::LogicalTypeId::TIMESTAMP && key_type.id() == duckdb::LogicalTypeId::DATE) {
        pipeline.GetSelector().AddFilter(slot, CreateTimestampFilter(GetColumnRange(*input.GetColumn(key_column))));
    }
}

std::vector<ValueRange> ListIntegerRanges(const pruning::ValueSet& values) {
    std::vector<ValueRange> ranges;
    for (const pruning::Interval& interval : values.GetIntervals()) {
        const auto* begin = std::get_if<int64_t>(&interval.begin);
        const auto* end = std::get_if<int64_t>(&interval.end);
        if (end == nullptr || *end > INT64_MIN) {
            ranges.push_back(
                {.minimum = begin != nullptr ? *begin : INT64_MIN, .maximum = end != nullptr ? *end - 1 : INT64_MAX});
        }
    }
    return ranges;
}

}  // namespace

void DeriveTaskRanges(duckdb::ClientContext& context, duckdb::LogicalOperator& plan, LogicalRemoteScan& scan,
                      const ScanTask& task) {
    scan.ranges.assign(task.scan.ranges().begin(), task.scan.ranges().end());
    if (!task.inputs.empty() && task.options.use_encoded_filters) {
        pruning::DeriveColumnRanges(context, plan,
                                    {.inputs = {.read_rows = std::bind_front(TryReadRows, std::cref(task)),
                                                .find_bounds = std::bind_front(FindBounds, std::cref(task))},
                                     .includes_constant_predicates = false});
    }
}

void FuseKeyFilters(ScanPipeline& pipeline) {
    const ScanTask& task = pipeline.GetTask();
    for (const proto::KeyFilter& filter : task.scan.key_filters()) {
        const auto input = task.inputs.find(filter.input_id());
        const auto slot = pipeline.FindScannedColumn(filter.column_id());
        if (task.options.use_key_filters && input != task.inputs.end() && slot) {
            FuseKeyFilter(pipeline, *slot, *input->second, filter.input_column_index());
        }
    }
}

void FuseComputedKeyFilter(ScanPipeline& pipeline, const duckdb::Expression& key, const InputRelation& input,
                           uint32_t key_column) {
    auto expression = pipeline.ResolveExpression(key);
    bool reads_only_strings = true;
    duckdb::ExpressionIterator::VisitExpression<duckdb::BoundReferenceExpression>(*expression, [&](const auto& column) {
        reads_only_strings &= pipeline.IsScannedColumn(column.index) &&
                              column.return_type.InternalType() == duckdb::PhysicalType::VARCHAR;
    });
    if (!pipeline.GetTask().options.use_key_filters || !reads_only_strings) {
        return;
    }
    const KeyIndex& index = pipeline.GetKeyIndex(input, {key_column});
    const auto look_up_keys = [&index](duckdb::DataChunk& keys, uint32_t* key_ids) {
        if (!index.HasIntegerKeys()) {
            index.LookUpVectors(keys, key_ids);
        } else if (IntegerVector integers; TryWidenVector(keys.data[0], keys.size(), integers)) {
            index.LookUpIntegers(integers, keys.size(), key_ids);
        } else {
            std::fill_n(key_ids, keys.size(), 0);
        }
    };
    TryAddDictionaryFilter(pipeline, std::move(expression), look_up_keys);
}

void FuseColumnRanges(ScanPipeline& pipeline, const LogicalRemoteScan& scan) {
    for (const proto::ColumnRange& range : scan.ranges) {
        const auto slot = pipeline.FindScannedColumn(range.column_id());
        if (slot && pipeline.GetTask().options.use_encoded_filters &&
            IsIntegerOrdered(pipeline.GetBatch().GetType(*slot))) {
            pipeline.GetSelector().AddOptionalRanges(*slot, ListIntegerRanges(pruning::ValueSet(range)));
        }
    }
}

}  // namespace splitplan
