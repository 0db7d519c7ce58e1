#include "extension/client/execute_stream.hpp"

#include "base/error.hpp"

namespace splitplan {

ExecuteStream::ExecuteStream(const std::shared_ptr<grpc::Channel>& channel, std::string endpoint,
                             std::function<bool()> is_interrupted)
    : endpoint_(std::move(endpoint)), is_interrupted_(std::move(is_interrupted)) {
    // The headers travel with the first request, so starting the call is not an operation of its own.
    context_.set_initial_metadata_corked(true);
    stream_ = proto::QueryService::Stub(channel).AsyncExecute(&context_, &queue_, this);
}

ExecuteStream::~ExecuteStream() {
    context_.TryCancel();
    queue_.Shutdown();
}

bool ExecuteStream::WriteRequest(const proto::ExecuteRequest& request) {
    if (is_writable_) {
        stream_->Write(request, this);
        is_writable_ = WaitForOperation();
        has_sent_request_ |= is_writable_;
    }
    return is_writable_;
}

proto::ExecuteResponse ExecuteStream::ReadResponse() {
    proto::ExecuteResponse response;
    stream_->Read(&response, this);
    if (WaitForOperation()) {
        return response;
    }
    stream_->Finish(&status_, this);
    WaitForOperation();
    CheckStatus(status_, endpoint_);
    throw Error(ErrorCode::kUnavailable, "{} ended the result without a summary; run the query again", endpoint_);
}

bool ExecuteStream::WaitForOperation() {
    void* tag = nullptr;
    bool has_succeeded = false;
    while (queue_.AsyncNext(&tag, &has_succeeded, std::chrono::system_clock::now() + kInterruptPollInterval) ==
           grpc::CompletionQueue::TIMEOUT) {
        if (is_interrupted_()) {
            context_.TryCancel();
        }
    }
    CheckInterrupt(is_interrupted_());
    return has_succeeded;
}

}  // namespace splitplan
