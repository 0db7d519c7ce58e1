#include "ingest/view_creation.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/digest.hpp"
#include "base/thread.hpp"
#include "ingest/client_lease.hpp"
#include "proto/view.grpc.pb.h"

namespace splitplan {
namespace {

constexpr int kMaxConsecutiveFailureCount = 5;
constexpr std::chrono::milliseconds kBuildPollInterval(100);

/// One step of a build can take minutes.
proto::BuildViewResponse RunBuildStep(ClusterConnection& connection, const proto::BuildViewRequest& request,
                                      const std::function<void()>& check_interrupt) {
    proto::BuildViewResponse response;
    connection.CallWithFailover([&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
        check_interrupt();
        grpc::ClientContext context;
        auto status =
            StartAsyncTask([&] { return proto::ViewService::Stub(channel).BuildView(&context, request, &response); });
        const absl::Cleanup cancel_call = [&] { context.TryCancel(); };
        while (status.wait_for(kBuildPollInterval) != std::future_status::ready) {
            check_interrupt();
        }
        CheckStatus(status.get(), endpoint);
    });
    return response;
}

}  // namespace

void CallWithRetries(const std::function<void()>& call) {
    for (int failure_count = 1;; ++failure_count) {
        try {
            return call();
        } catch (const Error& error) {
            if (!error.IsRetryable() || error.GetCode() == ErrorCode::kUnavailable ||
                failure_count == kMaxConsecutiveFailureCount) {
                throw;
            }
        }
        std::this_thread::sleep_for(std::chrono::seconds(failure_count - 1));
    }
}

proto::ViewDescription CreateAndBuildView(ClusterConnection& connection, const proto::CreateViewRequest& request,
                                          const ViewCreationListener& listener) {
    CallWithRetries([&] { CallWithLease(connection, &proto::ViewService::Stub::CreateView, request); });
    proto::BuildViewRequest build;
    build.set_name(request.name());
    try {
        while (true) {
            proto::BuildViewResponse progress;
            CallWithRetries([&] { progress = RunBuildStep(connection, build, listener.check_interrupt); });
            if (progress.is_complete()) {
                return progress.view();
            }
            build.set_last_segment_id(progress.last_segment_id());
            listener.report_progress(progress.view());
        }
    } catch (const Error& error) {
        if (error.GetCode() == ErrorCode::kTableNotFound) {
            throw;
        }
        throw Error(error.GetCode(), "{} \"{}\" is incomplete until you repeat the command or drop it: {}",
                    request.has_key_index() ? "index" : "materialized view", request.name(), error.GetMessage());
    }
}

uint64_t DropNamedView(ClusterConnection& connection, const std::string& name) {
    proto::DropViewRequest request;
    request.set_name(name);
    request.set_batch_id(GenerateRandomId());
    return CallWithLease(connection, &proto::ViewService::Stub::DropView, request).snapshot_id();
}

}  // namespace splitplan
