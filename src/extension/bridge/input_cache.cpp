#include "extension/bridge/input_cache.hpp"

#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/storage/object_cache.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include "base/digest.hpp"
#include "bridge/expiring_cache.hpp"
#include "extension/bridge/input_entry.hpp"
#include "extension/file_cache/csv_scan.hpp"
#include "planner/determinism.hpp"
#include "planner/placement/portability.hpp"
#include "planner/placement/projection_map.hpp"
#include "planner/placement/subexpressions.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kCapacityBytes = 256 << 20;
constexpr uint64_t kMinInputsPerDirectory = 32;
/// A cached file with fewer rows is scanned and encoded in a few milliseconds.
constexpr uint64_t kMinPersistentRowCount = 500'000;
/// Built-ins such as age(timestamp) read the current date or UTC offset, which change only at multiples of this period.
constexpr std::chrono::minutes kClockPeriod{15};

using InputCache = ExpiringCache<std::string, const EncodedInput>;

struct InputCacheEntry final : duckdb::ObjectCacheEntry {
    static std::string ObjectType() { return "splitplan_input_cache"; }
    std::string GetObjectType() override { return ObjectType(); }

    InputCache cache{kCapacityBytes, kClockPeriod};
};

bool IsRepeatable(duckdb::ClientContext& context, duckdb::LogicalOperator& node) {
    using enum duckdb::LogicalOperatorType;
    return (node.type == LOGICAL_PROJECTION || node.type == LOGICAL_FILTER) && !HasVolatileExpression(node) &&
           !FindLocalReason(context, node);
}

bool CanReadClock(duckdb::LogicalOperator& node) {
    bool can_read_clock = false;
    ForEachSubexpression(node, [&](duckdb::Expression& expression) {
        const auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
        can_read_clock |= expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION ||
                          (cast != nullptr && !cast->return_type.IsNumeric());
    });
    return can_read_clock;
}

/// The offset of an expression in the statement's text changes when an unrelated clause is edited.
auto CopyWithoutLocations(const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& expressions) {
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> copies;
    for (const auto& expression : expressions) {
        ForEachSubexpression(*copies.emplace_back(expression->Copy()),
                             [](duckdb::Expression& part) { part.SetQueryLocation({}); });
    }
    return copies;
}

InputCache& GetInputCache(duckdb::ClientContext& context) {
    return duckdb::ObjectCache::GetObjectCache(context)
        .GetOrCreate<InputCacheEntry>(InputCacheEntry::ObjectType())
        ->cache;
}

}  // namespace

std::optional<InputCacheSlot> InputCacheSlot::TryCreate(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                        const std::vector<UploadColumn>& columns, bool is_sorted) {
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer serializer(stream);
    const auto write_field = [&](const auto& value) {
        serializer.Begin();
        serializer.WriteProperty(0, "field", value);
        serializer.End();
    };

    auto* node = &plan;
    for (; IsRepeatable(context, *node); node = node->children[0].get()) {
        const auto* map = FindProjectionMap(*node, 0);
        write_field(node->type);
        write_field(CopyWithoutLocations(node->expressions));
        write_field(map != nullptr ? *map : ProjectionMap());
        if (CanReadClock(*node)) {
            write_field(std::chrono::microseconds(context.ActiveTransaction().start_timestamp.value) / kClockPeriod);
        }
    }
    auto scan = FindCacheableScan(*node);
    if (!scan) {
        return std::nullopt;
    }
    write_field(scan->column_ids);
    write_field(scan->data->ranges.size());
    for (const auto& range : scan->data->ranges) {
        write_field(range.SerializeAsString());
    }
    write_field(is_sorted);
    for (const auto& column : columns) {
        if (column.id_space && column.id_space->spans_inputs) {
            return std::nullopt;
        }

        write_field(static_cast<uint8_t>(column.exposure));
        write_field(std::ranges::find(columns, column.id_space, &UploadColumn::id_space) - columns.begin());
        duckdb::vector<duckdb::Value> constants;
        if (column.id_space) {
            std::ranges::transform(column.id_space->constants, std::back_inserter(constants),
                                   &IdSpace::Constant::value);
        }
        write_field(constants);
    }
    const auto settings = CapturePlanSettings(context);
    write_field(std::map<std::string, std::string>(settings.begin(), settings.end()));
    return InputCacheSlot(std::move(*scan),
                          ComputeDigest({duckdb::const_char_ptr_cast(stream.GetData()), stream.GetPosition()}));
}

SharedInput InputCacheSlot::FindInput(duckdb::ClientContext& context) const {
    const auto path = ComputeEntryPath();
    if (!path) {
        return nullptr;
    }
    auto& cache = GetInputCache(context);
    if (auto input = cache.FindValue(*path)) {
        return input;
    }
    const auto input = IsPersistent() ? TryReadInputEntry(*path) : nullptr;
    return input ? cache.InsertValue(*path, input) : nullptr;
}

void InputCacheSlot::StoreInput(duckdb::ClientContext& context, const SharedInput& input) const {
    const auto path = ComputeEntryPath();
    if (!path) {
        return;
    }
    GetInputCache(context).InsertValue(*path, input);
    // A parsed file saves more time per byte, so one input must not evict much of the directory.
    const uint64_t capacity_bytes = scan_.data->cache_capacity_bytes;
    if (IsPersistent() && input->GetByteCount() <= capacity_bytes / kMinInputsPerDirectory) {
        TryWriteInputEntry(*path, capacity_bytes, *input);
    }
}

std::optional<std::filesystem::path> InputCacheSlot::ComputeEntryPath() const {
    const CsvBindData& data = *scan_.data;
    if (!scan_.reads_entry && !data.is_recorded) {
        return std::nullopt;
    }
    const auto digest = ComputeDigest(plan_digest_ + data.entry_path.filename().native() + data.schema.file_version());
    return data.entry_path.parent_path() / EncodeHex(digest).append(kCacheEntryExtension);
}

bool InputCacheSlot::IsPersistent() const { return scan_.data->schema.estimated_row_count() >= kMinPersistentRowCount; }

}  // namespace splitplan
