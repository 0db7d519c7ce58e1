// A client's session with one cluster.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <unordered_set>
#include <vector>

#include "extension/client/upload_queue.hpp"
#include "proto/query.grpc.pb.h"
#include "rpc/channel.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {

/// True once the user has cancelled the statement, as with Ctrl-C.
using InterruptFlag = std::atomic<bool>;

inline constexpr std::chrono::milliseconds kInterruptPollInterval{50};

/// Throws duckdb::InterruptException if `interrupted` is set.
void CheckInterrupt(bool interrupted);

/// Shared by every connection of the DuckDB instance that attached the cluster. Thread-safe.
class RemoteSession {
public:
    explicit RemoteSession(const ClientOptions& options);

    /// Returns the connection for calls other than queries.
    ClusterConnection& GetConnection() { return connection_; }
    /// Returns the connection for a query, which counts as running until it releases the pointer. Large uploads have
    /// their own connection, and many concurrent queries are spread over several. See journal/client-connections.md.
    std::shared_ptr<ClusterConnection> AcquireQueryConnection(bool has_large_upload);

    /// Calls the idempotent `method`, with failover.
    template <typename Stub, typename Request, typename Response>
    Response Call(UnaryMethod<Stub, Request, Response> method, const Request& request,
                  const InterruptFlag& interrupted) {
        // After a failed statement, DuckDB leaves the flag set while it binds the next relation.
        const bool is_flag_stale = interrupted;
        Response response;
        connection_.CallWithFailover([&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
            CheckInterrupt(interrupted && !is_flag_stale);
            response = CallUnaryMethod(channel, endpoint, method, request, kCallTimeout);
        });
        return response;
    }

    /// Returns the versions and the highest snapshot that requests carry.
    [[nodiscard]] proto::ClientSession DescribeClient() const;
    void RecordSnapshot(uint64_t snapshot_id);

    /// Returns false if the upload with `digest` was recorded before, so that the cluster probably has it.
    bool RecordUpload(const std::string& digest);
    [[nodiscard]] bool WasUploaded(const std::string& digest) const;
    UploadQueue& GetUploadQueue() { return upload_queue_; }

private:
    static constexpr std::chrono::seconds kCallTimeout{15};

    mutable std::mutex mutex_;
    std::vector<std::shared_ptr<ClusterConnection>> query_connections_;
    ClusterConnection& connection_;  ///< The first of query_connections_.
    std::shared_ptr<ClusterConnection> large_upload_connection_;
    uint64_t highest_snapshot_id_ = 0;
    std::unordered_set<std::string> upload_digests_;
    UploadQueue upload_queue_;
};

}  // namespace splitplan
