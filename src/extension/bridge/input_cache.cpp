#include "extension/bridge/input_cache.hpp"

#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/storage/object_cache.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include "base/digest.hpp"
#include "extension/file_cache/file_cache.hpp"
#include "planner/determinism.hpp"
#include "planner/placement/portability.hpp"
#include "planner/placement/projection_map.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kCapacityBytes = 256 << 20;
/// Built-ins such as age(timestamp) read the current date or UTC offset, which change only at multiples of this period.
constexpr std::chrono::minutes kClockPeriod{15};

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

}  // namespace

InputCache& GetInputCache(duckdb::ClientContext& context) {
    return duckdb::ObjectCache::GetObjectCache(context)
        .GetOrCreate<InputCacheEntry>(InputCacheEntry::ObjectType())
        ->cache;
}

std::optional<std::string> ComputeInputKey(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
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
        write_field(node->expressions);
        write_field(map != nullptr ? *map : ProjectionMap());
    }
    const auto scan_identity = IdentifyCachedScan(*node);
    if (!scan_identity) {
        return std::nullopt;
    }
    write_field(*scan_identity);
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
    write_field(std::chrono::microseconds(context.ActiveTransaction().start_timestamp.value) / kClockPeriod);
    return ComputeDigest({duckdb::const_char_ptr_cast(stream.GetData()), stream.GetPosition()});
}

}  // namespace splitplan
