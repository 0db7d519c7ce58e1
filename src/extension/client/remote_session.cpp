#include "extension/client/remote_session.hpp"

#include <duckdb/main/database.hpp>

#include <algorithm>

namespace splitplan {

void CheckInterrupt(bool interrupted) {
    if (interrupted) {
        throw duckdb::InterruptException();
    }
}

RemoteSession::RemoteSession(const ClientOptions& options)
    : query_connections_{std::make_shared<ClusterConnection>(options)}, connection_(*query_connections_.front()) {}

std::shared_ptr<ClusterConnection> RemoteSession::AcquireQueryConnection(bool has_large_upload) {
    constexpr int64_t kQueriesPerConnection = 4;
    constexpr size_t kMaxConnectionCount = 16;
    const std::scoped_lock lock(mutex_);
    if (has_large_upload) {
        if (!large_upload_connection_) {
            large_upload_connection_ = std::make_shared<ClusterConnection>(connection_, 0);
        }
        return large_upload_connection_;
    }
    // Filling the first connections first reuses the uploads and partial results that their coordinators have cached.
    const auto get_load = [](const auto& connection) { return (connection.use_count() - 1) / kQueriesPerConnection; };
    const auto& connection = *std::ranges::min_element(query_connections_, {}, get_load);
    if (get_load(connection) == 0 || query_connections_.size() == kMaxConnectionCount) {
        return connection;
    }
    return query_connections_.emplace_back(std::make_shared<ClusterConnection>(connection_, query_connections_.size()));
}

proto::ClientSession RemoteSession::DescribeClient() const {
    proto::ClientSession session;
    session.set_protocol_version(kProtocolVersion);
    session.set_duckdb_version(duckdb::DuckDB::LibraryVersion());
    const std::scoped_lock lock(mutex_);
    session.set_highest_snapshot_id(highest_snapshot_id_);
    return session;
}

void RemoteSession::RecordSnapshot(uint64_t snapshot_id) {
    const std::scoped_lock lock(mutex_);
    highest_snapshot_id_ = std::max(highest_snapshot_id_, snapshot_id);
}

bool RemoteSession::RecordUpload(const std::string& digest) {
    constexpr size_t kMaxDigestCount = 4096;
    const std::scoped_lock lock(mutex_);
    if (upload_digests_.size() > kMaxDigestCount) {
        upload_digests_.clear();
    }
    return upload_digests_.insert(digest).second;
}

bool RemoteSession::WasUploaded(const std::string& digest) const {
    const std::scoped_lock lock(mutex_);
    return upload_digests_.contains(digest);
}

}  // namespace splitplan
