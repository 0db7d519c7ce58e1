#include "query/upload_service.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "bridge/batch_codec.hpp"
#include "bridge/batch_stream.hpp"
#include "rpc/authentication.hpp"
#include "rpc/status.hpp"

namespace splitplan {
namespace {

constexpr int kMaxUploadCount = 1024;
constexpr uint64_t kMaxBatchCount = 1'000'000;
constexpr uint64_t kMaxRowCount = 1ULL << 40U;  // Keeps the arithmetic of task sizing from overflowing.

void CheckDeclaredSizes(const proto::StartQuery& start, uint64_t max_upload_bytes) {
    if (std::max(start.uploads_size(), start.included_digests_size()) > kMaxUploadCount) {
        throw Error(ErrorCode::kLimitExceeded, "the query has more than {} local inputs; combine them with UNION ALL",
                    kMaxUploadCount);
    }
    uint64_t available_bytes = max_upload_bytes;
    uint64_t available_batch_count = kMaxBatchCount;
    for (const proto::Upload& upload : start.uploads()) {
        if (upload.byte_count() > available_bytes || upload.batch_count() > available_batch_count) {
            throw Error(ErrorCode::kLimitExceeded,
                        "input_id={} with byte_count={} and batch_count={} takes the query past max_upload_bytes={} or "
                        "{} batches; filter the local input, or load it into a table",
                        upload.input_id(), upload.byte_count(), upload.batch_count(), max_upload_bytes, kMaxBatchCount);
        }
        if (upload.row_count() > kMaxRowCount) {
            throw Error(ErrorCode::kLimitExceeded, "input_id={} declares row_count={}, above the limit of {}",
                        upload.input_id(), upload.row_count(), kMaxRowCount);
        }
        available_bytes -= upload.byte_count();
        available_batch_count -= upload.batch_count();
    }
}

}  // namespace

// Idle uploads take at most half of the disk budget, which leaves the other half for the ones being received.
UploadService::UploadService(proto::SecurityConfig security, const std::filesystem::path& spill_directory,
                             const QueryLimits& limits)
    : security_(std::move(security)),
      limits_(limits),
      storage_(spill_directory, limits.upload_memory_bytes),
      store_(limits.upload_disk_bytes / 2, limits.upload_ttl) {}

grpc::Status UploadService::FetchBatches(grpc::ServerContext* context, const proto::FetchBatchesRequest* request,
                                         grpc::ServerWriter<proto::BatchList>* writer) {
    return HandleCall([&] {
        AuthenticateNode(*context, security_);
        auto upload = store_.FindUpload(request->user(), request->upload().digest());
        upload = upload ? upload : parts_.FindUpload(request->user(), request->upload().digest());
        if (!upload) {
            throw Error(ErrorCode::kUnitLost, "the coordinator does not hold input_id={} of query_id={}",
                        request->upload().input_id(), request->query_id());
        }
        BatchStreamWriter stream(*writer);
        for (uint64_t index = 0; index < upload->GetBatchCount(); ++index) {
            stream.WriteBatch(upload->ReadBatch(index));
        }
        stream.FinishStream();
    });
}

QueryUploads::QueryUploads(UploadService& service, std::string user, const proto::StartQuery& start)
    : service_(service), start_(start), user_(std::move(user)) {
    CheckDeclaredSizes(start, service_.limits_.max_upload_bytes);
    for (const proto::Upload& upload : start.uploads()) {
        const bool is_included = std::ranges::count(start.included_digests(), upload.digest()) > 0;
        auto stored_upload = is_included ? nullptr : service_.store_.FindUpload(user_, upload.digest());
        if (stored_upload) {
            held_uploads_.push_back(std::move(stored_upload));
        } else if (receivers_.try_emplace(upload.digest(), service_.storage_, upload).second && !is_included &&
                   upload.batch_count() > 0) {
            missing_uploads_.add_digests(upload.digest());
        }
    }
    StoreCompleteUploads();
}

void QueryUploads::AppendChunk(proto::UploadChunk chunk) {
    const auto receiver = receivers_.find(chunk.digest());
    if (receiver == receivers_.end() && !chunk.batches().empty()) {
        throw Error(ErrorCode::kInvalidBatch, "an upload chunk has a digest that the query is not waiting for");
    }
    const uint64_t max_spilled_bytes = service_.limits_.upload_disk_bytes;
    if (service_.storage_.GetSpilledBytes() > max_spilled_bytes) {
        throw Error(ErrorCode::kOverloaded, "uploads fill upload_disk_bytes={}; run the query again later",
                    max_spilled_bytes);
    }
    for (std::string& batch : *chunk.mutable_batches()) {
        receiver->second.AppendBatch(std::move(batch));
    }
    StoreCompleteUploads();
}

bool QueryUploads::TryReadRows(uint32_t input_id, duckdb::DataChunk& rows) const {
    const auto upload = std::ranges::find(start_.uploads(), input_id, &proto::Upload::input_id);
    if (upload == start_.uploads().end() || upload->row_count() > rows.GetCapacity() || upload->batch_count() > 1) {
        return false;
    }
    const auto batches = FindBatches(*upload);
    if (batches == nullptr || batches->GetBatchCount() != 1) {
        return batches != nullptr && batches->GetBatchCount() == 0;
    }
    const std::string batch = batches->ReadBatch(0);
    BatchDecoder(rows.GetTypes(), batch).ReadChunk(rows);
    return rows.size() == upload->row_count();
}

bool QueryUploads::TryVisitRows(uint32_t input_id, const duckdb::vector<duckdb::LogicalType>& types,
                                uint64_t max_row_count,
                                const std::function<void(duckdb::DataChunk& rows)>& visit) const {
    constexpr uint64_t kMaxVisitedBytes = 4 << 20;
    const auto upload = std::ranges::find(start_.uploads(), input_id, &proto::Upload::input_id);
    const bool is_small = upload != start_.uploads().end() && upload->row_count() <= max_row_count &&
                          upload->byte_count() <= kMaxVisitedBytes;
    const auto batches = is_small ? service_.store_.FindUpload(user_, upload->digest()) : nullptr;
    if (batches == nullptr) {
        return false;
    }
    duckdb::DataChunk rows;
    rows.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    for (uint64_t index = 0, row_count = 0; index < batches->GetBatchCount(); ++index) {
        const std::string batch = batches->ReadBatch(index);
        for (BatchDecoder decoder(types, batch); decoder.ReadChunk(rows);) {
            row_count += rows.size();
            if (row_count > max_row_count) {
                return false;  // The declared row count is the client's.
            }
            visit(rows);
        }
    }
    return true;
}

bool QueryUploads::HasCapacityForParts() const {
    // Idle uploads can take half of the budget, and the last quarter remains for the ones being received.
    return service_.storage_.GetSpilledBytes() <= service_.limits_.upload_disk_bytes / 4 * 3;
}

uint64_t QueryUploads::CountPartitioning(const std::shared_ptr<const BatchBuffer>& batches) const {
    const MutexLock lock(service_.mutex_);
    std::erase_if(service_.partitioning_counts_, [](const auto& entry) { return entry.first.expired(); });
    return ++service_.partitioning_counts_[batches];
}

void QueryUploads::StoreCompleteUploads() {
    for (auto entry = receivers_.begin(); entry != receivers_.end();) {
        if (entry->second.IsComplete()) {
            held_uploads_.push_back(service_.store_.InsertUpload(user_, entry->first, entry->second.FinishUpload()));
            entry = receivers_.erase(entry);
        } else {
            ++entry;
        }
    }
}

}  // namespace splitplan
