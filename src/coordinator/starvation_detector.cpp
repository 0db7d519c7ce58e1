#include "coordinator/starvation_detector.hpp"

#include <spdlog/spdlog.h>

#include <ctime>
#include <random>

#include "base/error.hpp"
#include "rpc/authentication.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kStarvationReportTimeout = 1s;
/// Each return of a coordinator that is still starved delays some queries.
constexpr auto kRecoveryDuration = 3s;
/// A coordinator's own load delays its threads too. The peer that receives its clients then looks starved in turn, and
/// each move restarts every query. So for this long after a recovery, a coordinator keeps its clients while it is busy.
constexpr auto kMinServingDuration = 1h;
constexpr double kMinBusyCoreCount = 0.2;
constexpr auto kMinIdleDuration = 2s;

}  // namespace

bool StarvationDetector::DetectStarvation(std::vector<NodeDescription> coordinators) {
    std::erase_if(coordinators, [&](const NodeDescription& node) { return node.name == config_.name(); });
    const auto now = std::chrono::steady_clock::now();
    const bool is_starved_while_idle = DetectIdleStarvation(now);
    const bool has_recovered_recently = recovery_time_ < now && now < recovery_time_ + kMinServingDuration;
    if (!coordinators.empty() && (!has_recovered_recently || is_starved_while_idle) && monitor_.IsStarved()) {
        const NodeDescription& peer = coordinators[std::random_device()() % coordinators.size()];
        try {
            const auto delay =
                CallUnaryMethod(channels_.GetChannel(peer.address), peer.name,
                                &proto::SchedulingDelayService::Stub::GetSchedulingDelay, {}, kStarvationReportTimeout);
            if (delay.is_serving() && monitor_.IsStarved(std::chrono::microseconds(delay.microseconds()))) {
                recovery_time_ = std::chrono::steady_clock::now() + kRecoveryDuration;
            }
        } catch (const Error& error) {
            spdlog::debug("cannot compare scheduling delays: {}", error.what());
        }
    }
    return std::chrono::steady_clock::now() < recovery_time_;
}

bool StarvationDetector::DetectIdleStarvation(std::chrono::steady_clock::time_point now) {
    const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    if (!monitor_.IsStarved()) {
        starvation_start_time_ = now;
        initial_cpu_seconds_ = cpu_seconds;
    }
    const std::chrono::duration<double> duration = now - starvation_start_time_;
    return duration >= kMinIdleDuration && cpu_seconds - initial_cpu_seconds_ < kMinBusyCoreCount * duration.count();
}

grpc::Status StarvationDetector::GetSchedulingDelay(grpc::ServerContext* context,
                                                    const proto::GetSchedulingDelayRequest* /*request*/,
                                                    proto::SchedulingDelay* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        response->set_microseconds(monitor_.GetSchedulingDelay().count());
        response->set_is_serving(is_serving_);
    });
}

}  // namespace splitplan
