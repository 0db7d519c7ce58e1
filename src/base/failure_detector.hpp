// The rule for waiting on a process that has replicas: probe it, and abandon the wait if only a replica answers.
// See journal/failure-detector.md.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

namespace splitplan {

/// A remote process, or one connection to it. Implementations are thread-safe, and only SendProbe may block.
class Peer {
public:
    virtual ~Peer() = default;

    /// Sends a request that needs no work. Returns true once it is answered, or false after a failure or stop request.
    virtual bool SendProbe(const std::stop_token& stop_token) = 0;
    /// Returns a few peers that could serve this one's calls.
    virtual std::vector<std::shared_ptr<Peer>> ListAlternatives() = 0;
    /// Returns the least silence before the alternatives are probed, for a peer whose alternatives are costly to reach.
    virtual std::chrono::steady_clock::duration ChooseRoundDelay() { return {}; }
    /// Directs later calls to `alternative`, a result of ListAlternatives.
    virtual void FailOver(const std::shared_ptr<Peer>& /*alternative*/) {}
    /// While the result changes, the peer is not silent, although a probe may be queued behind other data.
    virtual uint64_t CountTransferredBytes() { return 0; }
};

/// Returns up to two random elements of `peers` other than `excluded_peer`.
std::vector<std::shared_ptr<Peer>> SampleAlternatives(std::vector<std::shared_ptr<Peer>> peers,
                                                      const Peer& excluded_peer);

/// Probes the peer of each slow call. If that probe is overdue, it also probes the alternatives, and if one of them
/// answers in under half of the time, it stops the call. Slow work, a slow link, a pause of this process and an outage
/// of all replicas therefore stop nothing. Probe intervals and timeouts grow with a call's age, so that a long call
/// causes little traffic and survives a short stall. Thread-safe.
class FailureDetector {
public:
    using Clock = std::chrono::steady_clock;

    /// Monitors one call until its destruction, which must precede that of the detector.
    class Call {
    public:
        Call(FailureDetector& detector, std::shared_ptr<Peer> peer);
        Call(const Call&) = delete;
        Call& operator=(const Call&) = delete;
        ~Call();

        /// A stop request means that the caller should fail over. Callbacks must not block or use the detector.
        [[nodiscard]] std::stop_token GetStopToken() const { return stop_source_.get_token(); }

    private:
        friend class FailureDetector;

        FailureDetector& detector_;
        std::shared_ptr<Peer> peer_;
        std::stop_source stop_source_;
        Clock::time_point start_time_ = Clock::now();
        Clock::time_point probe_time_;
        std::list<Call*>::iterator position_;
    };

    FailureDetector() = default;
    FailureDetector(const FailureDetector&) = delete;
    FailureDetector& operator=(const FailureDetector&) = delete;
    ~FailureDetector();

private:
    struct Answer {
        std::shared_ptr<Peer> peer;
        Clock::time_point start_time;
        Clock::time_point end_time;
    };

    /// Exists from the first probe of a peer until it answers or has no calls.
    struct Suspicion {
        Clock::time_point silence_start_time;
        uint64_t transferred_bytes = 0;
        Clock::duration round_delay{};
        Clock::time_point last_round_time;  ///< When the alternatives were last probed.
        std::optional<Answer> own_answer;
        std::optional<Answer> alternative_answer;
        bool has_failed_over = false;
        std::stop_source stop_source;  ///< Of its probes.
    };

    struct ProbeThread {
        bool is_finished = false;
        std::jthread thread;
    };

    void RunMonitor();
    // The caller of these methods holds `mutex_`.
    /// Returns the time of the next check.
    Clock::time_point CheckCalls(Clock::time_point now);
    /// Returns false once the suspicion has ended.
    bool UpdateSuspicion(const std::shared_ptr<Peer>& peer, const std::shared_ptr<Suspicion>& suspicion,
                         Clock::time_point now);
    void StartProbe(const std::shared_ptr<Peer>& peer, const std::shared_ptr<Suspicion>& suspicion,
                    std::optional<Answer> Suspicion::* answer);
    [[nodiscard]] Clock::duration GetTimeout(Clock::time_point now) const;
    void RaiseTimeout(Clock::duration timeout, Clock::time_point now);

    std::mutex mutex_;
    std::condition_variable condition_;
    bool is_stopping_ = false;
    Clock::time_point check_time_ = Clock::time_point::max();
    std::list<Call*> calls_;
    std::map<std::shared_ptr<Peer>, std::shared_ptr<Suspicion>> suspicions_;
    Clock::duration raised_timeout_{};
    Clock::time_point raise_time_;
    std::list<ProbeThread> probe_threads_;
    std::jthread monitor_thread_;  ///< Started by the first call.
};

/// A FailureDetector for a fixed list of replicas, of which one is current. Thread-safe.
class ReplicaSet {
public:
    /// Implements Peer::SendProbe.
    using ReplicaProbe = std::function<bool(size_t replica_index, const std::stop_token&)>;

    ReplicaSet(size_t replica_count, ReplicaProbe probe_replica);

    [[nodiscard]] size_t GetCurrentIndex() const { return current_index_; }
    void SelectReplica(size_t index) { current_index_ = index; }
    /// Selects the next replica if the one at `index` is current.
    void RecordFailure(size_t index) { ReplaceCurrentIndex(index, (index + 1) % replicas_.size()); }
    [[nodiscard]] FailureDetector::Call MonitorCall(size_t index) { return {detector_, replicas_[index]}; }

private:
    class Replica;

    void ReplaceCurrentIndex(size_t old_index, size_t new_index) {
        current_index_.compare_exchange_strong(old_index, new_index);
    }

    ReplicaProbe probe_replica_;
    std::vector<std::shared_ptr<Peer>> replicas_;
    std::atomic<size_t> current_index_ = 0;
    FailureDetector detector_;
};

}  // namespace splitplan
