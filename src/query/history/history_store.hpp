// The query history's objects. See docs/storage-format.md.
#pragma once

#include <chrono>

#include "object_store/object_store.hpp"
#include "proto/history.pb.h"

namespace splitplan {

/// A writer has one open page of records, which each flush replaces with a new object until the page is full. So the
/// number of objects follows the size of the history, and not the number of flushes. Any writer deletes the oldest
/// pages of all writers beyond the limits. Nothing else refers to the objects. Not thread-safe, except as stated.
class HistoryStore {
public:
    static constexpr std::chrono::days kRetention{7};

    HistoryStore(ObjectStore& object_store, uint64_t capacity_bytes);

    /// If flushes fail for long, the oldest unwritten records are dropped.
    void AppendRecord(proto::QueryRecord record);
    /// Throws the errors of ObjectStore; a later call then writes the same records.
    void FlushRecords();
    /// Returns the records that a concurrent ReadRecords can miss.
    [[nodiscard]] const proto::QueryRecordList& GetOpenPage() const { return page_; }
    /// Returns the stored records of all writers, possibly with duplicates. Skips unreadable pages. Thread-safe.
    [[nodiscard]] proto::QueryRecordList ReadRecords() const;

private:
    struct Page {
        std::string key;
        uint64_t byte_count = 0;
        bool is_obsolete = false;
    };

    [[nodiscard]] std::vector<Page> ListPages() const;
    void WriteOpenPage();

    ObjectStore& object_store_;
    uint64_t capacity_bytes_;
    proto::QueryRecordList page_;
    uint64_t page_bytes_ = 0;
    std::string page_id_;
    std::string page_key_;  ///< Of the last object of the open page.
    bool is_dirty_ = false;
    std::chrono::system_clock::time_point page_start_time_;
    std::chrono::steady_clock::time_point next_deletion_time_;
};

}  // namespace splitplan
