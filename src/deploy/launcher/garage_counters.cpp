#include "deploy/launcher/garage_counters.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "base/error.hpp"
#include "object_store/http_client.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kFetchTimeout{10};

/// Returns the empty string if `series` has no label `name`.
std::string GetLabel(std::string_view series, std::string_view name) {
    for (std::string_view label : absl::StrSplit(series, absl::ByAnyChar("{,}"))) {
        if (absl::ConsumePrefix(&label, name) && absl::ConsumePrefix(&label, "=\"")) {
            return std::string(absl::StripSuffix(label, "\""));
        }
    }
    return {};
}

void AddCallSample(std::string_view name, std::string_view series, uint64_t value, GarageCounters& counters) {
    const std::string endpoint = GetLabel(series, "rpc_endpoint");
    std::string_view table = endpoint;
    const bool is_sync_call = absl::ConsumePrefix(&table, "garage_table/sync.rs/Rpc:");
    if (name == "rpc_request_counter") {
        counters.call_count += value;
        if (is_sync_call) {
            counters.sync_call_count_by_table[std::string(table)] += value;
        }
    } else if (is_sync_call) {
        counters.failed_sync_call_count_by_peer[GetLabel(series, "to")] += value;
    }
}

void AddSample(std::string_view series, uint64_t value, GarageCounters& counters) {
    const std::string_view name = series.substr(0, series.find('{'));
    if (name == "rpc_request_counter" || name == "rpc_timeout_counter" || name == "rpc_netapp_error_counter" ||
        name == "rpc_garage_error_counter") {
        AddCallSample(name, series, value, counters);
    } else if (name == "table_size") {
        counters.entry_count_by_table[GetLabel(series, "table_name")] = value;
    } else if (name == "table_sync_items_sent" && GetLabel(series, "table_name") == "block_ref") {
        counters.sent_block_reference_count_by_peer[GetLabel(series, "to")] = value;
    } else if (name == "block_rc_size") {
        counters.known_block_count = value;
    } else if (name == "block_resync_queue_length") {
        counters.queued_block_count = value;
    } else if (name == "block_resync_errored_blocks") {
        counters.failed_block_count = value;
    } else if (name == "block_resync_counter") {
        counters.checked_block_count = value;
    }
}

}  // namespace

GarageCounters FetchGarageCounters(const std::string& metrics_address) {
    const std::string text = FetchUrl(std::format("http://{}/metrics", metrics_address), kFetchTimeout);
    GarageCounters counters;
    for (const std::string_view line : absl::StrSplit(text, '\n')) {
        const size_t value_offset = line.rfind(' ') + 1;
        if (uint64_t value = 0; value_offset > 0 && absl::SimpleAtoi(line.substr(value_offset), &value)) {
            AddSample(line.substr(0, value_offset - 1), value, counters);
        }
    }
    if (!counters.entry_count_by_table.contains("block_ref")) {
        throw Error(ErrorCode::kUnavailable, "the metrics at {} have no table_size", metrics_address);
    }
    return counters;
}

GarageCounters ParseGarageStatistics(std::string_view text) {
    GarageCounters counters{.has_metrics = false};
    for (const std::string_view line : absl::StrSplit(text, '\n')) {
        const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
        if (uint64_t value = 0; fields.size() > 2 && absl::SimpleAtoi(fields[1], &value)) {
            counters.entry_count_by_table[fields[0]] = value;
        }
    }
    if (!counters.entry_count_by_table.contains("block_ref")) {
        throw Error(ErrorCode::kUnavailable, "Garage's statistics have no size of table=block_ref");
    }
    return counters;
}

}  // namespace splitplan
