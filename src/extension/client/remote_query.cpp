#include "extension/client/remote_query.hpp"

#include <duckdb/common/exception.hpp>

#include <algorithm>
#include <random>
#include <thread>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "rpc/upload_size.hpp"

namespace splitplan {
namespace {

/// Bounds the number of coordinators that one query can crash, and the number of times that it repeats its work.
constexpr uint32_t kMaxSentPlanCount = 8;
constexpr uint64_t kMinUploadMessageBytes = 256 << 10;
constexpr std::chrono::seconds kShortQueryDuration{2};
constexpr std::chrono::seconds kMaxRestartDelay{10};

}  // namespace

RemoteQuery::RemoteQuery(std::shared_ptr<RemoteSession> session, proto::StartQuery start,
                         std::map<uint32_t, SharedUpload> uploads, std::shared_ptr<ReceiverThreads> threads,
                         std::function<bool()> is_interrupted)
    : session_(std::move(session)),
      start_(std::move(start)),
      uploads_(std::move(uploads)),
      threads_(std::move(threads)),
      is_interrupted_(std::move(is_interrupted)) {
    statistics_.query_id = GenerateRandomId();
    for (const auto& [input_id, upload] : uploads_) {
        auto& description = *start_.add_uploads() = upload->description;
        description.set_input_id(input_id);
        statistics_.rows_uploaded += upload->description.row_count();
    }
    connection_ =
        session_->GetConnections().AcquireQueryConnection(std::ranges::any_of(start_.uploads(), IsLargeUpload));
}

bool RemoteQuery::PollBatch(std::function<void()> on_ready) {
    if (!process_.IsCurrent()) {
        throw Error(ErrorCode::kUnsupported, "a forked process cannot fetch its parent's result; run the query again");
    }
    if (reception_.valid() || next_batch_index_ < chunk_.batches_size() || result_row_count_) {
        return true;
    }
    std::packaged_task<void()> receive([this] {
        reception_start_time_ = std::chrono::steady_clock::now();
        try {
            ReceiveWithFailover();
        } catch (const duckdb::InterruptException&) {
            if (HasTimedOut()) {
                ThrowStatementTimeout(start_.statement_timeout_seconds());
            }
            throw;
        }
    });
    reception_ = receive.get_future();
    // The query cannot join the thread: `on_ready` takes a lock of DuckDB's executor, which destroys the query under
    // that lock.
    threads_->StartReceiver([receive = std::move(receive), on_ready = std::move(on_ready)]() mutable {
        receive();
        on_ready();
    });
    return false;
}

bool RemoteQuery::HasTimedOut() const {
    constexpr std::chrono::seconds kResponseTimeout{1};
    const double timeout_seconds = start_.statement_timeout_seconds();
    const auto now = std::chrono::steady_clock::now();
    const std::chrono::duration<double> overdue_age = now - creation_time_ - kResponseTimeout;
    return timeout_seconds > 0 && start_.statement_age_seconds() + overdue_age.count() > timeout_seconds &&
           now - reception_start_time_ > kResponseTimeout;
}

void RemoteQuery::Cancel() {
    is_cancelled_ = true;
    if (!process_.IsCurrent()) {
        LeakInheritedObject(std::move(stream_));
    } else if (reception_.valid()) {
        reception_.wait();
    }
}

std::optional<std::string> RemoteQuery::ReadBatch() {
    PollBatch([] {});
    if (reception_.valid()) {
        while (reception_.wait_for(kInterruptPollInterval) == std::future_status::timeout) {
            CheckInterrupt(is_interrupted_());
        }
        reception_.get();
        WatchStream();
    }
    if (next_batch_index_ == chunk_.batches_size()) {
        return std::nullopt;
    }
    return std::move(*chunk_.mutable_batches(next_batch_index_++));
}

void RemoteQuery::WatchStream() {
    if (!stream_ || watched_stream_.lock() == stream_) {
        return;
    }
    watched_stream_ = stream_;
    threads_->StartReceiver([&threads = *threads_, is_interrupted = is_interrupted_, weak_stream = watched_stream_,
                             weak_connection = std::weak_ptr(connection_),
                             pin_release = pin_lease_ ? pin_lease_->GetReleaseSource() : std::stop_source()]() mutable {
        while (!threads.WaitForStop(kInterruptPollInterval) && !weak_stream.expired()) {
            if (is_interrupted()) {
                const auto connection = weak_connection.lock();  // It must outlive the stream.
                if (const auto stream = weak_stream.lock()) {
                    stream->CancelCall();
                }
                pin_release.request_stop();
                return;
            }
        }
    });
}

void RemoteQuery::CheckRowCount(uint64_t row_count) const {
    if (result_row_count_ != row_count) {
        throw Error(ErrorCode::kInvalidBatch, "the result's batches hold {} rows, but its summary states row_count={}",
                    row_count, result_row_count_.value_or(0));
    }
}

void RemoteQuery::ReceiveWithFailover() {
    std::exception_ptr final_error;
    bool has_lost_connection = false;
    const auto receive = [&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
        CheckInterrupt(IsInterrupted());
        try {
            if (!stream_) {
                if (has_lost_connection && !start_.has_resume_position()) {
                    WaitBeforeRestart();
                }
                StartCall(channel, endpoint);
            }
            while (next_batch_index_ == chunk_.batches_size() && !result_row_count_) {
                ReceiveResponse(channel, endpoint);
            }
        } catch (const Error&) {
            has_lost_connection = stream_ && stream_->HasLostConnection();
            stream_.reset();
            if (sent_plan_count_ < kMaxSentPlanCount) {
                throw;
            }
            final_error = std::current_exception();
        }
    };
    // The time for which a query ran before it lost its connection is not time spent finding a coordinator.
    connection_->CallWithFailover(receive, [&] { return has_lost_connection; });
    if (final_error) {
        std::rethrow_exception(final_error);
    }
    if (result_row_count_) {  // DuckDB keeps the query until the caller has fetched past its last row.
        stream_.reset();
        connection_.reset();
        if (pin_lease_) {
            pin_lease_->GetReleaseSource().request_stop();
        }
    }
}

void RemoteQuery::WaitBeforeRestart() const {
    const auto now = std::chrono::steady_clock::now();
    const auto max_delay =
        std::min<std::chrono::duration<double>>(now - call_start_time_ - kShortQueryDuration, kMaxRestartDelay);
    std::random_device random;
    const auto restart_time = now + (max_delay * std::uniform_real_distribution()(random));
    while (std::chrono::steady_clock::now() < restart_time) {
        std::this_thread::sleep_for(kInterruptPollInterval);
        CheckInterrupt(IsInterrupted());
    }
}

void RemoteQuery::StartCall(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint,
                            UploadQueue::Digests included_digests) {
    proto::ExecuteRequest request;
    auto& start = *request.mutable_start() = start_;
    start.set_query_id(statistics_.query_id);
    const std::chrono::duration<double> age = std::chrono::steady_clock::now() - creation_time_;
    start.set_statement_age_seconds(start.statement_age_seconds() + age.count());
    *start.mutable_session() = session_->DescribeClient();
    if (start.has_resume_position() && !start.snapshot().has_pin()) {
        *start.mutable_snapshot()->mutable_pin() = pin_;
    }
    if (sent_plan_count_ > 0) {
        start.mutable_chunk_prefix()->set_byte_count(chunk_prefix_.size());
        start.mutable_chunk_prefix()->set_checksum(ComputeChecksum(chunk_prefix_));
    }
    for (const auto& upload : start.uploads()) {
        if (session_->RecordUpload(upload.digest()) && !IsLargeUpload(upload)) {
            included_digests.insert(upload.digest());
        }
    }
    start.mutable_included_digests()->Assign(included_digests.begin(), included_digests.end());

    call_start_time_ = std::chrono::steady_clock::now();
    stream_ = std::make_shared<ExecuteStream>(channel, endpoint, [this] { return IsInterrupted(); });
    if (SendRequest(request)) {
        ++statistics_.round_trip_count;
        statistics_.execution.set_retry_count(sent_plan_count_++);
        SendUploads(start.included_digests());
    }
}

bool RemoteQuery::SendRequest(const proto::ExecuteRequest& request) {
    const bool is_sent = stream_->WriteRequest(request);
    statistics_.bytes_uploaded += is_sent ? kMessageHeaderBytes + request.ByteSizeLong() : 0;
    return is_sent;
}

void RemoteQuery::SendUploads(const google::protobuf::RepeatedPtrField<std::string>& digests) {
    for (const auto& digest : digests) {
        const auto upload = std::ranges::find(
            uploads_, digest, [](const auto& candidate) { return candidate.second->description.digest(); });
        if (upload == uploads_.end()) {
            throw Error(ErrorCode::kInternal, "the coordinator requested the unknown upload {}", EncodeHex(digest));
        }
        const auto& batches = upload->second->batches;
        for (auto batch = batches.begin(); batch != batches.end();) {
            proto::ExecuteRequest request;
            request.mutable_upload()->set_digest(digest);
            for (uint64_t byte_count = 0; batch != batches.end() && byte_count < kMinUploadMessageBytes; ++batch) {
                request.mutable_upload()->add_batches(*batch);
                byte_count += batch->size();
            }
            if (!SendRequest(request)) {
                return;
            }
        }
    }
}

void RemoteQuery::SendMissingUploads(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint,
                                     const google::protobuf::RepeatedPtrField<std::string>& digests) {
    const auto is_large_and_missing = [&](const proto::Upload& upload) {
        return IsLargeUpload(upload) && std::ranges::find(digests, upload.digest()) != digests.end();
    };
    if (std::ranges::none_of(start_.uploads(), is_large_and_missing)) {
        SendUploads(digests);
        return;
    }
    UploadQueue::Ticket ticket(session_->GetUploadQueue(), {digests.begin(), digests.end()});
    if (ticket.IsFirst()) {
        SendUploads(digests);
    } else {
        stream_.reset();     // The coordinator would end a call that sends nothing.
        --sent_plan_count_;  // It has not run the plan.
        StartCall(channel, endpoint, ticket.WaitForTurn([this] { return IsInterrupted(); }));
    }
    // If the call failed, the coordinator asks the other queries for these uploads again.
    ticket.MarkSent();
}

std::optional<proto::ResultChunk> RemoteQuery::AppendFragment(const proto::ChunkFragment& fragment) {
    if (fragment.offset() == 0) {
        chunk_prefix_.clear();
    } else if (fragment.offset() != chunk_prefix_.size()) {
        throw Error(ErrorCode::kUnitLost, "received a fragment with offset={} but expected {}; run the query again",
                    fragment.offset(), chunk_prefix_.size());
    }
    chunk_prefix_ += fragment.data();
    start_.mutable_resume_position();  // Even at chunk_count=0, it makes the next call read the same snapshot.
    if (!fragment.is_last()) {
        return std::nullopt;
    }
    proto::ResultChunk chunk;
    if (!chunk.ParseFromString(chunk_prefix_)) {
        throw Error(ErrorCode::kInvalidBatch, "the fragments with byte_count={} are not a ResultChunk",
                    chunk_prefix_.size());
    }
    return chunk;
}

void RemoteQuery::ReceiveResponse(const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
    auto response = stream_->ReadResponse();
    statistics_.bytes_downloaded += kMessageHeaderBytes + response.ByteSizeLong();
    if (!response.missing_uploads().digests().empty()) {
        ++statistics_.round_trip_count;
        SendMissingUploads(channel, endpoint, response.missing_uploads().digests());
    }
    progress_percent_ = std::max(progress_percent_.load(), response.has_summary() ? 100 : response.progress_percent());
    if (response.has_pin()) {
        const std::string& pin_id = response.pin().pin_id();
        if (!pin_id.empty() && pin_id != pin_.pin_id() && pin_id != start_.snapshot().pin().pin_id()) {
            pin_lease_.emplace(session_, response.pin());
        }
        pin_ = response.pin();
        statistics_.snapshot_id = pin_.snapshot().snapshot_id();
        session_->RecordSnapshot(pin_.snapshot().snapshot_id());
    }
    if (auto chunk = response.has_fragment() ? AppendFragment(response.fragment()) : std::nullopt) {
        *response.mutable_result() = std::move(*chunk);
    }
    if (response.has_result()) {
        chunk_prefix_ = {};
        auto& position = *start_.mutable_resume_position();
        if (response.result().chunk_index() != position.chunk_count()) {
            throw Error(ErrorCode::kUnitLost, "received chunk_index={} but expected {}; run the query again",
                        response.result().chunk_index(), position.chunk_count());
        }
        chunk_ = std::move(*response.mutable_result());
        next_batch_index_ = 0;
        position.set_chunk_count(position.chunk_count() + 1);
        position.set_checksum(chunk_.checksum());
    }
    if (response.has_summary()) {
        result_row_count_ = response.summary().row_count();
        write_result_ = response.summary().write_result();
        statistics_.execution = response.summary().statistics();
        statistics_.execution.set_retry_count(statistics_.execution.retry_count() + sent_plan_count_ - 1);
        statistics_.view_decisions.assign(response.summary().view_decisions().begin(),
                                          response.summary().view_decisions().end());
        statistics_.passes.assign(response.summary().passes().begin(), response.summary().passes().end());
        if (response.summary().has_profile()) {
            statistics_.profiles = {response.summary().profile()};
        }
    }
}

}  // namespace splitplan
