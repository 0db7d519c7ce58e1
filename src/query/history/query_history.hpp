// Collects the records of this coordinator's finished queries, and stores them in the background.
#pragma once

#include <deque>

#include "base/periodic_task.hpp"
#include "query/history/category_values.hpp"
#include "query/history/history_store.hpp"
#include "query/history/totals_store.hpp"
#include "query/history/workload_totals.hpp"
#include "rpc/authentication.hpp"

namespace splitplan {

/// `summary` is empty if the query failed.
proto::QueryRecord CreateQueryRecord(const proto::QueryDescription& description, const proto::QuerySummary& summary,
                                     proto::QueryProfile profile);

/// A crash loses the records of the last few seconds. A failure of the object store never affects a query. Thread-safe.
class QueryHistory {
public:
    QueryHistory(Database& database, uint64_t capacity_bytes);
    QueryHistory(const QueryHistory&) = delete;
    QueryHistory& operator=(const QueryHistory&) = delete;
    /// Stores the remaining records.
    ~QueryHistory();

    /// Does not block. `plan` becomes `record.plan`, and the details of the profile's operators are removed. A record
    /// of RecordKind::kStart affects only the totals.
    void AddRecord(proto::QueryRecord record, RedactedPlan plan, Principal principal,
                   RecordKind kind = RecordKind::kWholeQuery);
    /// Returns this coordinator's records that a later ReadStoredRecords can miss.
    proto::QueryRecordList ListRecentRecords();
    [[nodiscard]] proto::QueryRecordList ReadStoredRecords() const { return store_.ReadRecords(); }

    /// Returns the totals of this process's queries. A crash loses those of the last minute.
    proto::WorkloadTotals GetTotals();
    /// Starts the idle time of a view that has no usage yet.
    void StartViewUsage(uint64_t view_id);
    [[nodiscard]] ObjectStore& GetObjectStore() const { return database_.GetObjectStore(); }

private:
    struct PendingRecord {
        proto::QueryRecord record;
        RedactedPlan plan;
        Principal principal;
        RecordKind kind = RecordKind::kWholeQuery;
    };

    /// The caller holds `store_mutex_`.
    void MovePendingRecords();
    /// The caller holds `store_mutex_`.
    [[nodiscard]] proto::WorkloadTotals BuildTotals() const;
    void FlushRecords();

    Database& database_;
    std::mutex pending_mutex_;
    std::deque<PendingRecord> pending_records_;
    std::mutex store_mutex_;  ///< Guards the following members, and is held during I/O.
    CategoryValues category_values_;
    HistoryStore store_;
    TotalsStore totals_store_;
    std::string writer_id_;
    WorkloadAccumulator totals_;
    bool has_unstored_totals_ = false;
    std::chrono::steady_clock::time_point next_checkpoint_time_;
    PeriodicTask flush_task_;
};

}  // namespace splitplan
