#include "query/history/totals_store.hpp"

#include <absl/time/clock.h>

#include <format>
#include <ranges>

#include "base/error.hpp"
#include "query/history/workload_totals.hpp"
#include "storage/record_object.hpp"

namespace splitplan {
namespace {

constexpr const char* kTotalsPrefix = "query_history/totals/";
constexpr size_t kMaxWriterCount = 128;

std::string MakeTotalsKey(int64_t time_microseconds, const std::string& writer_id) {
    return std::format("{}{:020}/{}", kTotalsPrefix, time_microseconds, writer_id);
}

}  // namespace

void TotalsStore::WriteTotals(const proto::WorkloadTotals& totals) {
    const int64_t time = absl::ToUnixMicros(absl::Now());
    const std::string oldest_key = MakeTotalsKey(time - kTotalsRetention.count(), "");
    const std::vector<std::string> keys = object_store_.ListObjects(kTotalsPrefix, "");
    WriteRecordObject(object_store_, MakeTotalsKey(time, totals.writer_id()), totals);
    std::vector<std::string> obsolete_keys;
    for (size_t index = 0; index < keys.size(); ++index) {
        if (keys[index].ends_with(totals.writer_id()) || keys[index] < oldest_key ||
            index + kMaxWriterCount < keys.size()) {
            obsolete_keys.push_back(keys[index]);
        }
    }
    if (!obsolete_keys.empty()) {
        object_store_.DeleteObjects(obsolete_keys);
    }
}

std::map<std::string, proto::WorkloadTotals> TotalsStore::ReadTotals() {
    const std::vector<std::string> keys = object_store_.ListObjects(kTotalsPrefix, "");
    std::erase_if(totals_by_key_, [&](const auto& entry) { return !std::ranges::binary_search(keys, entry.first); });
    for (const std::string& key : keys) {
        try {
            if (proto::WorkloadTotals totals; !totals_by_key_.contains(key)) {
                ReadRecordObject(object_store_, key, totals);
                totals_by_key_.emplace(key, std::move(totals));
            }
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kCorruptObject && error.GetCode() != ErrorCode::kObjectNotFound) {
                throw;
            }
        }
    }
    std::map<std::string, proto::WorkloadTotals> totals_by_writer_id;
    for (const proto::WorkloadTotals& totals : std::views::values(totals_by_key_)) {
        totals_by_writer_id[totals.writer_id()] = totals;
    }
    return totals_by_writer_id;
}

}  // namespace splitplan
