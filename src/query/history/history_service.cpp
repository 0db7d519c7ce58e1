#include "query/history/history_service.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kPeerTimeout{2};
/// Only a process that has ended needs its checkpoint, and the totals that it last returned remain until the next read.
constexpr std::chrono::minutes kTotalsReadInterval{10};

}  // namespace

grpc::Status HistoryService::ListHistory(grpc::ServerContext* context, const proto::ListHistoryRequest* /*request*/,
                                         proto::QueryRecordList* response) {
    return HandleCall([&] { *response = ListRecords(*context, tokens_.AuthenticateUser(*context)); });
}

proto::QueryRecordList HistoryService::ListRecords(const grpc::ServerContext& context, const Principal& principal) {
    const std::scoped_lock lock(mutex_);
    if (context.IsCancelled()) {
        return {};
    }
    proto::QueryRecordList records = CollectRecords();
    std::map<std::tuple<int64_t, std::string, std::string>, proto::QueryRecord*> distinct_records;
    for (proto::QueryRecord& record : *records.mutable_records()) {
        if (principal.role == Role::kAdmin || record.user() == principal.user) {
            distinct_records[{record.start_time_microseconds(), record.coordinator(), record.query_id()}] = &record;
        }
    }
    proto::QueryRecordList result;
    for (const auto& [key, record] : distinct_records) {
        *result.add_records() = std::move(*record);
    }
    return result;
}

/// A page that is no longer recent has its final object, so the store is read last.
proto::QueryRecordList HistoryService::CollectRecords() {
    proto::QueryRecordList records = history_.ListRecentRecords();
    const auto coordinators = coordinators_.ListNodes();
    for (const NodeDescription& peer : *coordinators) {
        if (peer.name == config_.name()) {
            continue;
        }
        try {
            records.MergeFrom(CallUnaryMethod(channels_.GetChannel(peer.address), peer.name,
                                              &proto::QueryHistoryPeerService::Stub::ListRecentRecords, {},
                                              kPeerTimeout));
        } catch (const Error&) {
            spdlog::warn("skipping the recent query history of coordinator={}, which did not answer", peer.name);
        }
    }
    records.MergeFrom(history_.ReadStoredRecords());
    return records;
}

proto::WorkloadTotals HistoryService::CollectTotals() {
    const std::scoped_lock lock(totals_mutex_);
    if (const auto now = std::chrono::steady_clock::now(); now >= next_totals_read_time_) {
        totals_by_writer_id_ = totals_store_.ReadTotals();
        next_totals_read_time_ = now + kTotalsReadInterval;
    }
    const auto replace_totals = [&](proto::WorkloadTotals totals) {
        const std::string writer_id = totals.writer_id();
        totals_by_writer_id_[writer_id] = std::move(totals);
    };
    replace_totals(history_.GetTotals());
    const auto coordinators = coordinators_.ListNodes();
    for (const NodeDescription& peer : *coordinators) {
        try {
            if (peer.name != config_.name()) {
                replace_totals(CallUnaryMethod(channels_.GetChannel(peer.address), peer.name,
                                               &proto::QueryHistoryPeerService::Stub::GetWorkloadTotals, {},
                                               kPeerTimeout));
            }
        } catch (const Error& error) {
            spdlog::debug("using earlier workload totals of coordinator={}: {}", peer.name, error.GetCodeName());
        }
    }
    WorkloadAccumulator sum;
    for (const auto& [writer_id, totals] : totals_by_writer_id_) {
        sum.AddTotals(totals);
    }
    return sum.BuildTotals();
}

grpc::Status HistoryPeerService::GetWorkloadTotals(grpc::ServerContext* context,
                                                   const proto::ListHistoryRequest* /*request*/,
                                                   proto::WorkloadTotals* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, security_);
        *response = history_.GetTotals();
    });
}

grpc::Status HistoryPeerService::ListRecentRecords(grpc::ServerContext* context,
                                                   const proto::ListHistoryRequest* /*request*/,
                                                   proto::QueryRecordList* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, security_);
        *response = history_.ListRecentRecords();
    });
}

}  // namespace splitplan
