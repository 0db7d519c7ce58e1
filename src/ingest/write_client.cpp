#include "ingest/write_client.hpp"

#include "base/backoff.hpp"
#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

constexpr int kMaxCommitAttemptCount = 10;

proto::BeginWriteResponse BeginWrite(ClusterConnection& connection, const std::string& table_name,
                                     const std::string& batch_id) {
    proto::BeginWriteRequest request;
    request.set_table_name(table_name);
    request.set_batch_id(batch_id);
    return CallCoordinator(connection, &WriteStub::BeginWrite, request, std::chrono::seconds(20));
}

}  // namespace

WriteTransaction::WriteTransaction(ClusterConnection& connection, const std::string& table_name,
                                   const std::string& batch_id)
    : connection_(connection),
      write_(BeginWrite(connection, table_name, batch_id)),
      lease_(connection, write_.lease()) {}

const proto::TableSchema* WriteTransaction::FindTable() const { return write_.has_table() ? &write_.table() : nullptr; }

std::optional<proto::CommitResponse> WriteTransaction::FindCommit(proto::CommitRequest request) {
    *request.mutable_lease() = write_.lease();
    const auto response = CallCoordinator(connection_, &WriteStub::FindCommit, request);
    return response.has_commit() ? std::optional(response.commit()) : std::nullopt;
}

proto::Segment WriteTransaction::PutSegment(const std::filesystem::path& path) {
    const File file(path, O_RDONLY);
    const uint64_t byte_count = file.GetSize();
    proto::Segment segment;
    connection_.CallWithFailover([&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
        WriteStub stub(channel);
        grpc::ClientContext context;
        const auto stream = stub.PutSegment(&context, &segment);
        proto::PutSegmentRequest request;
        *request.mutable_lease() = write_.lease();
        std::string& content = *request.mutable_content();
        std::vector<uint64_t> checksums;
        for (uint64_t offset = 0; offset < byte_count; offset += kChecksumBlockBytes) {
            content.resize(kChecksumBlockBytes);
            content.resize(file.ReadAt(offset, content));
            checksums.push_back(ComputeChecksum(content));
            if (!stream->Write(request)) {
                break;
            }
        }
        stream->WritesDone();
        CheckStatus(stream->Finish(), endpoint);
        if (segment.byte_count() != byte_count || !std::ranges::equal(checksums, segment.block_checksums())) {
            throw Error(ErrorCode::kUnavailable,
                        "{} stored a segment whose checksums differ from those of the {} bytes sent", endpoint,
                        byte_count);
        }
    });
    return segment;
}

proto::CommitResponse WriteTransaction::Commit(proto::CommitRequest request,
                                               const std::vector<uint32_t>& merge_column_ids,
                                               const std::vector<uint32_t>& updated_column_ids) {
    *request.mutable_lease() = write_.lease();
    proto::MergeRequest merge;
    *merge.mutable_commit() = std::move(request);
    merge.mutable_key_column_ids()->Assign(merge_column_ids.begin(), merge_column_ids.end());
    if (!updated_column_ids.empty()) {
        proto::ColumnUpdate& update = *merge.mutable_column_update();
        update.mutable_key_column_ids()->Swap(merge.mutable_key_column_ids());
        update.mutable_updated_column_ids()->Assign(updated_column_ids.begin(), updated_column_ids.end());
    }
    proto::CommitResponse response;
    lease_.EndOnRefusal([&] { response = SendCommit(merge); });
    return response;
}

proto::CommitResponse WriteTransaction::SendCommit(const proto::MergeRequest& merge) {
    // The stored segments belong to the lease, so a new transaction would have to store them again.
    Backoff backoff(std::chrono::milliseconds(100), std::chrono::seconds(5));
    for (int attempt_count = 1;; ++attempt_count) {
        try {
            return merge.key_column_ids().empty() && !merge.has_column_update()
                       ? lease_.SendRequest(&WriteStub::Commit, merge.commit())
                       : lease_.SendRequest(&WriteStub::Merge, merge);
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kOverloaded || attempt_count == kMaxCommitAttemptCount) {
                throw;
            }
        }
        backoff.WaitBeforeRetry();
    }
}

}  // namespace splitplan
