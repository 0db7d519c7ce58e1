#include "base/failure_detector.hpp"

#include <algorithm>
#include <cmath>
#include <random>
#include <system_error>
#include <utility>

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Clock = FailureDetector::Clock;

/// The lower bound of the probe interval and of the probe timeout.
constexpr Clock::duration kMinTimeout = 100ms;
constexpr Clock::duration kMaxTimeout = 4s;
constexpr std::chrono::duration<double> kTimeoutHalfLife = 3s;
constexpr auto kCheckInterval = kMinTimeout / 5;
constexpr size_t kMaxAlternativeCount = 2;

/// Returns the delay that is small compared with repeating a call that has run for `age`.
Clock::duration GetTolerableDelay(Clock::duration age) { return std::max(kMinTimeout, age / 4); }

/// Returns a thread that is not joinable if the process is at its thread limit. Calls then have only their timeouts.
template <typename Function>
std::jthread TryStartThread(Function function) {
    try {
        return std::jthread(std::move(function));
    } catch (const std::system_error&) {
        return {};
    }
}

}  // namespace

std::vector<std::shared_ptr<Peer>> SampleAlternatives(std::vector<std::shared_ptr<Peer>> peers,
                                                      const Peer& excluded_peer) {
    std::erase_if(peers, [&](const auto& peer) { return peer.get() == &excluded_peer; });
    std::ranges::shuffle(peers, std::minstd_rand(Clock::now().time_since_epoch().count()));
    peers.resize(std::min(peers.size(), kMaxAlternativeCount));
    return peers;
}

FailureDetector::Call::Call(FailureDetector& detector, std::shared_ptr<Peer> peer)
    : detector_(detector), peer_(std::move(peer)), probe_time_(start_time_ + kMinTimeout) {
    const std::scoped_lock lock(detector_.mutex_);
    if (!detector_.monitor_thread_.joinable()) {
        detector_.monitor_thread_ = TryStartThread([&detector] { detector.RunMonitor(); });
    }
    position_ = detector_.calls_.insert(detector_.calls_.end(), this);
    if (probe_time_ < detector_.check_time_) {
        detector_.check_time_ = probe_time_;
        detector_.condition_.notify_one();
    }
}

FailureDetector::Call::~Call() {
    const std::scoped_lock lock(detector_.mutex_);
    detector_.calls_.erase(position_);
}

FailureDetector::~FailureDetector() {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    condition_.notify_one();
    for (const auto& [peer, suspicion] : suspicions_) {
        suspicion->stop_source.request_stop();
    }
}

void FailureDetector::RunMonitor() {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
        if (const auto now = Clock::now(); now >= check_time_) {
            check_time_ = CheckCalls(now);
        }
        // libstdc++ can convert the deadline to the system clock, which overflows for time_point::max().
        condition_.wait_until(lock, Clock::time_point(std::min(check_time_, Clock::now() + 1h)));
    }
}

Clock::time_point FailureDetector::CheckCalls(Clock::time_point now) {
    probe_threads_.remove_if([](const ProbeThread& probe) { return probe.is_finished || !probe.thread.joinable(); });
    std::erase_if(suspicions_, [&](const auto& entry) {
        return !UpdateSuspicion(entry.first, entry.second, now) && entry.second->stop_source.request_stop();
    });
    auto check_time = Clock::time_point::max();
    for (Call* call : calls_) {
        if (now >= call->probe_time_) {
            call->probe_time_ = now + GetTolerableDelay(now - call->start_time_);
            if (auto& suspicion = suspicions_[call->peer_]; !suspicion) {
                suspicion = std::make_shared<Suspicion>(now, call->peer_->CountTransferredBytes(),
                                                        call->peer_->ChooseRoundDelay());
                StartProbe(call->peer_, suspicion, &Suspicion::own_answer);
            }
        }
        check_time = std::min(check_time, call->probe_time_);
    }
    return suspicions_.empty() ? check_time : std::min(check_time, now + kCheckInterval);
}

bool FailureDetector::UpdateSuspicion(const std::shared_ptr<Peer>& peer, const std::shared_ptr<Suspicion>& suspicion,
                                      Clock::time_point now) {
    if (const auto& answer = suspicion->own_answer) {
        RaiseTimeout(2 * (answer->end_time - std::max(answer->start_time, suspicion->silence_start_time)), now);
        return false;
    }
    std::vector<Call*> calls;
    std::ranges::copy_if(calls_, std::back_inserter(calls),
                         [&](const Call* call) { return call->peer_ == peer && !call->stop_source_.stop_requested(); });
    if (calls.empty()) {
        return false;
    }
    if (const uint64_t byte_count = peer->CountTransferredBytes(); byte_count != suspicion->transferred_bytes) {
        suspicion->transferred_bytes = byte_count;
        suspicion->silence_start_time = now;
        suspicion->alternative_answer.reset();
    }
    const auto silence_start_time = suspicion->silence_start_time;
    const auto silence = now - silence_start_time;
    const auto timeout = GetTimeout(now);
    std::erase_if(
        calls, [&](const Call* call) { return silence < GetTolerableDelay(silence_start_time - call->start_time_); });
    if (calls.empty() || silence < timeout) {
        return true;
    }
    if (const auto& answer = suspicion->alternative_answer) {
        if (now - answer->end_time >= std::max(answer->end_time - answer->start_time, timeout / 2)) {
            peer->FailOver(answer->peer);
            for (Call* call : calls) {
                call->probe_time_ = Clock::time_point::max();
                call->stop_source_.request_stop();
            }
            if (!std::exchange(suspicion->has_failed_over, true)) {
                RaiseTimeout(2 * timeout, now);  // Bounds the rate of failovers if all replicas stall in turn.
            }
        }
    } else if (silence >= suspicion->round_delay && now - suspicion->last_round_time >= silence / 2) {
        suspicion->last_round_time = now;
        for (const auto& alternative : peer->ListAlternatives()) {
            StartProbe(alternative, suspicion, &Suspicion::alternative_answer);
        }
    }
    return true;
}

void FailureDetector::StartProbe(const std::shared_ptr<Peer>& peer, const std::shared_ptr<Suspicion>& suspicion,
                                 std::optional<Answer> Suspicion::* answer) {
    ProbeThread& probe = probe_threads_.emplace_back();
    probe.thread = TryStartThread([this, &probe, peer, suspicion, answer] {
        const std::stop_token stop_token = suspicion->stop_source.get_token();
        const auto start_time = Clock::now();
        std::condition_variable_any stop_signal;
        while (true) {
            const bool is_answered = peer->SendProbe(stop_token);
            const auto end_time = Clock::now();
            std::unique_lock lock(mutex_);
            if (is_answered && !(*suspicion.*answer)) {
                *suspicion.*answer = {.peer = peer, .start_time = start_time, .end_time = end_time};
            }
            // A failed probe of the suspect is repeated. The alternatives are replaced in the next round.
            if (is_answered || answer != &Suspicion::own_answer ||
                stop_signal.wait_for(lock, stop_token, std::max(kCheckInterval, (end_time - start_time) / 4),
                                     [&] { return stop_token.stop_requested(); })) {
                probe.is_finished = true;
                return;
            }
        }
    });
}

Clock::duration FailureDetector::GetTimeout(Clock::time_point now) const {
    const auto timeout = raised_timeout_ * std::exp2(-((now - raise_time_) / kTimeoutHalfLife));
    return std::max(kMinTimeout, std::chrono::duration_cast<Clock::duration>(timeout));
}

void FailureDetector::RaiseTimeout(Clock::duration timeout, Clock::time_point now) {
    raised_timeout_ = std::clamp(timeout, GetTimeout(now), kMaxTimeout);
    raise_time_ = now;
}

class ReplicaSet::Replica final : public Peer {
public:
    Replica(ReplicaSet& set, size_t index) : set_(set), index_(index) {}

    bool SendProbe(const std::stop_token& stop_token) override { return set_.probe_replica_(index_, stop_token); }
    std::vector<std::shared_ptr<Peer>> ListAlternatives() override { return SampleAlternatives(set_.replicas_, *this); }
    void FailOver(const std::shared_ptr<Peer>& alternative) override {
        set_.ReplaceCurrentIndex(index_, static_cast<const Replica&>(*alternative).index_);
    }

private:
    ReplicaSet& set_;
    size_t index_;
};

ReplicaSet::ReplicaSet(size_t replica_count, ReplicaProbe probe_replica) : probe_replica_(std::move(probe_replica)) {
    for (size_t index = 0; index < replica_count; ++index) {
        replicas_.push_back(std::make_shared<Replica>(*this, index));
    }
}

}  // namespace splitplan
