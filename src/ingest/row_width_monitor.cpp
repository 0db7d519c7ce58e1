#include "ingest/row_width_monitor.hpp"

#include <duckdb/main/extension/extension_loader.hpp>

#include "base/digest.hpp"
#include "ingest/row_group_reader.hpp"

namespace splitplan {

std::string RowWidthMonitor::WrapQuery(IngestSession& session, const std::string& source_sql) {
    const auto check_width = [this](duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
        MeasureChunk(arguments);
        if (FindRequiredShare()) {
            throw Error(ErrorCode::kLimitExceeded, "the rows are wider than assumed_share={} allows", assumed_share_);
        }
        result.Reference(duckdb::Value::BOOLEAN(true));
    };
    duckdb::ScalarFunction function("check_width_" + GenerateRandomId(), {}, duckdb::LogicalTypeId::BOOLEAN,
                                    check_width);
    function.varargs = duckdb::LogicalTypeId::ANY;
    function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    function.stability = duckdb::FunctionStability::VOLATILE;
    function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;  // Keeps the filter above the source's casts.
    duckdb::ExtensionLoader(*session.GetDatabase().instance, "splitplan").RegisterFunction(function);
    return std::format("SELECT * FROM ({}) WHERE {}(*COLUMNS(*))", source_sql, function.name);
}

std::optional<double> RowWidthMonitor::FindRequiredShare() {
    const std::scoped_lock lock(mutex_);
    return excess_bytes_ > max_excess_bytes_ ? std::optional(min_share_) : std::nullopt;
}

void RowWidthMonitor::MeasureChunk(duckdb::DataChunk& chunk) {
    auto columns = duckdb::make_uniq<duckdb::DataChunk>();
    columns->InitializeEmpty(chunk.GetTypes());
    columns->Reference(chunk);
    RowGroupRows rows;
    rows.AddChunk(std::move(columns));
    const auto fixed_bytes = static_cast<double>(rows.chunks.front()->GetAllocationSize());
    const auto total_bytes = static_cast<double>(rows.byte_count);
    if (const double excess_bytes = total_bytes - (2 * fixed_bytes / assumed_share_); excess_bytes > 0) {
        const std::scoped_lock lock(mutex_);
        excess_bytes_ += excess_bytes;
        min_share_ = std::min(min_share_, fixed_bytes / total_bytes);
    }
}

}  // namespace splitplan
