#include "extension/bridge/input_key.hpp"

#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include <algorithm>
#include <set>

#include "base/digest.hpp"
#include "duckdb_compat/pass_through.hpp"
#include "extension/file_cache/csv_scan.hpp"
#include "extension/file_cache/file_version.hpp"
#include "plan/determinism.hpp"
#include "plan/icu_version.hpp"
#include "plan/plan_builder.hpp"
#include "plan/portability.hpp"
#include "plan/projection_map.hpp"
#include "plan/subexpressions.hpp"
#include "rpc/channel.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// A checksum of this many bytes takes about as long as reading and encoding one row.
constexpr uint64_t kChecksummedBytesPerRow = 100;

bool CanReadClock(LogicalOperator& node) {
    bool can_read_clock = false;
    ForEachSubexpression(node, [&](duckdb::Expression& expression) {
        const auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
        can_read_clock |= expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION ||
                          (cast != nullptr && !cast->return_type.IsNumeric());
    });
    return can_read_clock;
}

/// The offset of an expression in the statement's text changes when an unrelated clause is edited.
ExpressionList CopyWithoutLocations(const ExpressionList& expressions) {
    auto copies = CopyExpressions(expressions);
    for (const auto& copy : copies) {
        ForEachSubexpression(*copy, [](duckdb::Expression& part) { part.SetQueryLocation({}); });
    }
    return copies;
}

/// A top-n operator outside the input can change a dynamic filter during the scan.
bool IsDynamicFilter(const duckdb::TableFilter& filter) {
    if (const auto* conjunction = dynamic_cast<const duckdb::ConjunctionFilter*>(&filter)) {
        return std::ranges::any_of(conjunction->child_filters, [](auto& child) { return IsDynamicFilter(*child); });
    }
    const auto* optional = dynamic_cast<const duckdb::OptionalFilter*>(&filter);
    return optional != nullptr ? IsDynamicFilter(*optional->child_filter)
                               : filter.filter_type == duckdb::TableFilterType::DYNAMIC_FILTER;
}

/// Each Add method returns false if its argument is not cacheable.
class KeyBuilder {
public:
    explicit KeyBuilder(duckdb::ClientContext& context) : context_(context) {}

    bool AddInput(const InputPlan& input) {
        WriteField(input.sort_column.has_value());
        WriteField(input.columns->size());
        for (const auto& column : *input.columns) {
            WriteField(static_cast<uint8_t>(column.exposure));
            id_spaces_.push_back(column.id_space.get());
            WriteField(std::ranges::find(id_spaces_, id_spaces_.back()) - id_spaces_.begin());
            duckdb::vector<duckdb::Value> constants;
            if (column.id_space) {
                std::ranges::transform(column.id_space->constants, std::back_inserter(constants),
                                       &IdSpace::Constant::value);
            }
            WriteField(constants);
        }
        const uint64_t row_count = std::min<uint64_t>(input.plan->estimated_cardinality, UINT32_MAX);
        max_checksummed_bytes_ += row_count * kChecksummedBytesPerRow;
        return AddPlan(*input.plan);
    }

    std::optional<InputKey> FinishKey() {
        if (key_.csv_scans.empty() && key_.parquet_scans.empty()) {
            return std::nullopt;
        }
        WriteField(std::format("{} {} {} {}", SPLITPLAN_VERSION, kProtocolVersion, duckdb::DuckDB::LibraryVersion(),
                               GetIcuVersion(context_)));
        const auto settings = CapturePlanSettings(context_);
        WriteField(std::map<std::string, std::string>(settings.begin(), settings.end()));
        key_.plan_digest = ComputeDigest({duckdb::const_char_ptr_cast(stream_.GetData()), stream_.GetPosition()});
        return std::move(key_);
    }

private:
    template <typename Value>
    void WriteField(const Value& value) {
        serializer_.Begin();
        serializer_.WriteProperty(0, "field", value);
        serializer_.End();
    }

    bool AddPlan(LogicalOperator& plan) {
        if (dynamic_cast<LogicalPassThrough*>(&plan) != nullptr) {
            return AddPlan(*plan.children[0]);
        }
        WriteField(plan.type);
        if (plan.type == LOGICAL_GET) {
            return AddCsvScan(plan) || AddParquetScan(plan.Cast<duckdb::LogicalGet>());
        }
        return AddOperator(plan) && std::ranges::all_of(plan.children, [&](auto& child) { return AddPlan(*child); });
    }

    bool AddOperator(LogicalOperator& node) {
        static const std::set kOtherTypes = {LOGICAL_COMPARISON_JOIN, LOGICAL_CROSS_PRODUCT, LOGICAL_CHUNK_GET,
                                             LOGICAL_AGGREGATE_AND_GROUP_BY, LOGICAL_UNION};
        if (HasVolatileExpression(node) || FindLocalReason(context_, node)) {
            return false;
        }
        if (CanReadClock(node)) {
            WriteField(std::chrono::microseconds(context_.ActiveTransaction().start_timestamp.value) / kClockPeriod);
        }
        if (node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER) {
            const auto* map = FindProjectionMap(node, 0);
            WriteField(CopyWithoutLocations(node.expressions));
            WriteField(map != nullptr ? *map : ProjectionMap());
            return true;
        }
        if (!kOtherTypes.contains(node.type) || !IsDeterministicOperator(node)) {
            return false;
        }
        auto children = std::exchange(node.children, {});
        WriteField(node);
        node.children = std::move(children);
        return true;
    }

    bool AddCsvScan(LogicalOperator& node) {
        auto scan = FindCacheableScan(node);
        if (!scan) {
            return false;
        }
        WriteField(scan->data->entry_path.filename().native());
        WriteField(scan->column_ids);
        WriteField(scan->data->ranges.size());
        for (const auto& range : scan->data->ranges) {
            WriteField(range.SerializeAsString());
        }
        key_.scanned_row_count += scan->data->schema.estimated_row_count();
        key_.csv_scans.push_back(std::move(*scan));
        return true;
    }

    bool AddParquetScan(duckdb::LogicalGet& get) {
        auto files = ParquetFiles::TryOpen(get, max_checksummed_bytes_);
        if (!files) {
            return false;
        }
        WriteField(std::map(get.named_parameters.begin(), get.named_parameters.end()));
        WriteField(get.returned_types);
        WriteField(get.names);
        WriteField(get.GetColumnIds());
        WriteField(get.projection_ids);
        WriteField(get.ordinality_idx);
        duckdb::LogicalFilter filters;
        for (const auto& [column_id, filter] : get.table_filters.filters) {
            if (IsDynamicFilter(*filter)) {
                return false;
            }
            WriteField(filter->filter_type);
            const duckdb::BoundReferenceExpression column(get.GetColumnType(duckdb::ColumnIndex(column_id)), column_id);
            filters.expressions.push_back(filter->ToExpression(column));
        }
        key_.scanned_row_count += get.function.cardinality(context_, get.bind_data.get())->estimated_cardinality;
        key_.parquet_scans.push_back(std::move(*files));
        return AddOperator(filters);
    }

    duckdb::ClientContext& context_;
    uint64_t max_checksummed_bytes_ = kMaxChecksummedFileBytes;  ///< Per scan.
    std::vector<const IdSpace*> id_spaces_;                      ///< Of each column so far.
    duckdb::MemoryStream stream_;
    duckdb::BinarySerializer serializer_{stream_};
    InputKey key_;
};

}  // namespace

std::optional<InputKey> TryComputeInputKey(duckdb::ClientContext& context, std::span<const InputPlan> inputs) {
    KeyBuilder builder(context);
    const bool is_cacheable = std::ranges::all_of(inputs, [&](const auto& input) { return builder.AddInput(input); });
    return is_cacheable ? builder.FinishKey() : std::nullopt;
}

}  // namespace splitplan
