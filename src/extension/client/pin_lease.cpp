#include "extension/client/pin_lease.hpp"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/error.hpp"
#include "base/thread.hpp"

namespace splitplan {

PinLease::PinLease(std::shared_ptr<RemoteSession> session, proto::Pin pin)
    : session_(std::move(session)),
      pin_(std::move(pin)),
      thread_(StartThread([this](const std::stop_token& stop_token) { RenewUntilStopped(stop_token); })) {}

void PinLease::RenewUntilStopped(const std::stop_token& stop_token) {
    const auto interval = std::chrono::milliseconds(std::chrono::seconds(std::max(pin_.lease_ttl_seconds(), 1U))) / 4;
    proto::UpdatePinsRequest renewal;
    *renewal.add_renewed_pins() = pin_;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_signal;
    while (!stop_signal.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); })) {
        UpdatePins(renewal, stop_token);
    }
    proto::UpdatePinsRequest release;
    *release.add_released_pins() = pin_;
    UpdatePins(release, stop_token);
}

void PinLease::UpdatePins(const proto::UpdatePinsRequest& request, const std::stop_token& stop_token) {
    constexpr std::chrono::seconds kAttemptTimeout{3};
    try {
        session_->GetConnection().CallWithFailover(
            [&](const std::shared_ptr<grpc::Channel>& channel, const std::string& endpoint) {
                grpc::ClientContext context;
                context.set_deadline(std::chrono::system_clock::now() + kAttemptTimeout);
                proto::UpdatePinsResponse response;
                const auto status = proto::QueryService::Stub(channel).UpdatePins(&context, request, &response);
                if (!stop_token.stop_requested()) {
                    CheckStatus(status, endpoint);
                }
            });
    } catch (const Error& error) {
        spdlog::debug("cannot update pin_id={}: {}", pin_.pin_id(), error.GetCodeName());
    }
}

}  // namespace splitplan
