#include "query/history/history_store.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <format>
#include <ranges>
#include <set>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "storage/record_object.hpp"

namespace splitplan {
namespace {

constexpr const char* kPrefix = "query_history/";
constexpr uint64_t kPagesPerCapacity = 64;
/// Each restart leaves a page that is not full.
constexpr size_t kMaxPageCount = 4 * kPagesPerCapacity;
/// Bounds the time for which a page keeps a record beyond kRetention.
constexpr std::chrono::hours kMaxOpenTime{6};
constexpr std::chrono::hours kDeletionInterval{1};
constexpr size_t kReadThreadCount = 16;

}  // namespace

HistoryStore::HistoryStore(ObjectStore& object_store, uint64_t capacity_bytes)
    : object_store_(object_store), capacity_bytes_(capacity_bytes) {}

void HistoryStore::AppendRecord(proto::QueryRecord record) {
    if (page_.records().empty()) {
        page_id_ = GenerateRandomId(8);
        page_start_time_ = std::chrono::system_clock::now();
    }
    page_bytes_ += record.ByteSizeLong();
    *page_.add_records() = std::move(record);
    is_dirty_ = true;
    if (page_bytes_ > capacity_bytes_ / 2) {
        int dropped_count = 0;
        for (; dropped_count + 1 < page_.records_size() && page_bytes_ > capacity_bytes_ / 4; ++dropped_count) {
            page_bytes_ -= page_.records(dropped_count).ByteSizeLong();
        }
        page_.mutable_records()->DeleteSubrange(0, dropped_count);
    }
}

void HistoryStore::FlushRecords() {
    // Deleting first makes room in a store that is full.
    if (std::chrono::steady_clock::now() >= next_deletion_time_) {
        std::vector<std::string> keys;
        for (const Page& page : ListPages() | std::views::filter(&Page::is_obsolete)) {
            keys.push_back(page.key);
        }
        object_store_.DeleteObjects(keys);
        next_deletion_time_ = std::chrono::steady_clock::now() + kDeletionInterval;
    }
    if (is_dirty_) {
        WriteOpenPage();
    }
    if (!page_.records().empty() && (page_bytes_ >= capacity_bytes_ / kPagesPerCapacity ||
                                     std::chrono::system_clock::now() >= page_start_time_ + kMaxOpenTime)) {
        page_.Clear();
        page_bytes_ = 0;
        page_key_.clear();
        next_deletion_time_ = {};
    }
}

void HistoryStore::WriteOpenPage() {
    const std::string key =
        std::format("{}{:020}-{}-{}", kPrefix, absl::ToUnixMicros(absl::Now()), page_id_, page_bytes_);
    WriteRecordObject(object_store_, key, page_);
    is_dirty_ = false;
    if (const std::string old_key = std::exchange(page_key_, key); !old_key.empty()) {
        object_store_.DeleteObjects({old_key});
    }
}

std::vector<HistoryStore::Page> HistoryStore::ListPages() const {
    const int64_t oldest_time = absl::ToUnixMicros(absl::Now() - absl::FromChrono(std::chrono::hours(kRetention)));
    std::vector<Page> pages;
    std::set<std::string> page_ids;
    uint64_t total_bytes = 0;
    const std::vector<std::string> keys = object_store_.ListObjects(kPrefix, "");
    for (const std::string& key : std::views::reverse(keys)) {
        const std::vector<std::string> parts = absl::StrSplit(key.substr(std::string_view(kPrefix).size()), '-');
        int64_t write_time = 0;
        Page page{.key = key};
        if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &write_time) ||
            !absl::SimpleAtoi(parts[2], &page.byte_count)) {
            continue;  // Another application's object.
        }
        const bool is_replaced = !page_ids.insert(parts[1]).second;
        total_bytes += is_replaced ? 0 : page.byte_count;
        page.is_obsolete =
            is_replaced || total_bytes > capacity_bytes_ || page_ids.size() > kMaxPageCount || write_time < oldest_time;
        pages.push_back(std::move(page));
    }
    return pages;
}

proto::QueryRecordList HistoryStore::ReadRecords() const {
    const std::vector<Page> pages = ListPages();
    std::vector<proto::QueryRecordList> contents(pages.size());
    RunParallelLoop(pages.size(), kReadThreadCount, [&](size_t index) {
        try {
            if (!pages[index].is_obsolete) {
                ReadRecordObject(object_store_, pages[index].key, contents[index]);
            }
        } catch (const Error& error) {
            if (error.GetCode() == ErrorCode::kCorruptObject) {
                spdlog::warn("skipping the corrupt object_key={} of the query history", pages[index].key);
            } else if (error.GetCode() != ErrorCode::kObjectNotFound) {  // Its writer has replaced it.
                throw;
            }
        }
    });
    proto::QueryRecordList records;
    for (const proto::QueryRecordList& content : contents) {
        records.MergeFrom(content);
    }
    return records;
}

}  // namespace splitplan
