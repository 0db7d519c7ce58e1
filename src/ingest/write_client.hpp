// The client side of WriteService.
#pragma once

#include <chrono>
#include <filesystem>

#include "base/periodic_task.hpp"
#include "proto/write.grpc.pb.h"
#include "rpc/channel.hpp"
#include "rpc/status.hpp"

namespace splitplan {

using WriteStub = proto::WriteService::Stub;

/// Calls a unary method, on another coordinator if necessary. `timeout` applies to each attempt.
template <typename Request, typename Response>
Response CallWriteService(ClusterConnection& connection,
                          grpc::Status (WriteStub::*method)(grpc::ClientContext*, const Request&, Response*),
                          const Request& request, std::chrono::milliseconds timeout = std::chrono::hours(24)) {
    Response response;
    connection.CallWithFailover([&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
        WriteStub stub(channel);
        grpc::ClientContext context;
        context.set_deadline(std::chrono::system_clock::now() + timeout);
        CheckStatus((stub.*method)(&context, request, &response), endpoint);
    });
    return response;
}

/// One write to a table. It renews its lease until destruction; without a commit, its segments become garbage.
class WriteTransaction {
public:
    WriteTransaction(ClusterConnection& connection, const std::string& table_name);

    /// Returns nullptr if the table does not exist.
    [[nodiscard]] const proto::TableSchema* FindTable() const;
    /// Thread-safe.
    proto::Segment PutSegment(const std::filesystem::path& path);
    proto::CommitResponse Commit(proto::CommitRequest request);

private:
    ClusterConnection& connection_;
    proto::BeginWriteResponse write_;
    std::chrono::milliseconds renewal_interval_;
    PeriodicTask lease_renewal_;
};

}  // namespace splitplan
