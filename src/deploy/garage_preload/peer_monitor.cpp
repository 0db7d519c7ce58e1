#include "deploy/garage_preload/peer_monitor.hpp"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <sstream>
#include <string>
#include <utility>

#include "base/failure_detector.hpp"
#include "base/tcp_statistics.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;
using Clock = FailureDetector::Clock;

constexpr auto kPollInterval = 50ms;
/// Garage reconnects to a live peer within 1 s, so wrong verdicts never remove two replicas at once.
constexpr auto kMinDisconnectInterval = 2s;
/// Every node has a connection to every other, so the silence that causes a probe grows by this with each connection
/// beyond kPromptlyProbedCount. That bounds a node's probe rate.
constexpr auto kProbeDelayPerConnection = 10ms;
constexpr std::ptrdiff_t kPromptlyProbedCount = 10;
/// Shorter than TCP's first retransmission, so that a new probe follows the end of a partition promptly.
constexpr timeval kProbeTimeout{.tv_sec = 1, .tv_usec = 0};
constexpr auto kReconnectInterval = 250ms;
constexpr auto kConnectTimeout = 5s;
constexpr std::string_view kProbeRequest = "GET /health HTTP/1.0\r\n\r\n";

/// The sockets of such a thread are not Garage's.
thread_local bool is_probing_thread = false;

/// Returns true if `peer_name`, an entry of kGaragePeersVariable, resolves to the socket address `address`.
bool HasAddress(const std::string& peer_name, std::string_view address) {
    const size_t host_offset = peer_name.find('@') + 1;
    const size_t colon_offset = peer_name.rfind(':');
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* results = nullptr;
    if (getaddrinfo(peer_name.substr(host_offset, colon_offset - host_offset).c_str(),
                    peer_name.substr(colon_offset + 1).c_str(), &hints, &results) != 0) {
        return false;
    }
    bool has_address = false;
    for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
        has_address |= address == std::string_view(reinterpret_cast<const char*>(result->ai_addr), result->ai_addrlen);
    }
    freeaddrinfo(results);
    return has_address;
}

/// `peer_names` is a JSON array of entries of kGaragePeersVariable.
void RunConnectCommand(std::string peer_names) {
    std::array<std::string, 3> words{"garage", "json-api", "ConnectClusterNodes"};
    const std::array<char*, 5> arguments{words[0].data(), words[1].data(), words[2].data(), peer_names.data()};
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
    if (pid_t pid = 0; posix_spawn(&pid, "/proc/self/exe", &actions, nullptr, arguments.data(), environ) == 0) {
        // The command waits forever if a peer becomes silent again.
        for (const auto deadline = Clock::now() + kConnectTimeout; waitpid(pid, nullptr, WNOHANG) == 0;) {
            if (Clock::now() > deadline) {
                kill(pid, SIGKILL);
            }
            std::this_thread::sleep_for(kPollInterval);
        }
    }
    posix_spawn_file_actions_destroy(&actions);
}

/// The time for which a peer must stay silent after the detector's verdict. It doubles with each wrong disconnection
/// and decays to zero, so a node whose peers stall at random converges to one of those per half-life.
class DisconnectBackoff {
public:
    [[nodiscard]] std::chrono::duration<double> GetDelay(Clock::time_point now) const {
        return delay_ * std::exp2(-((now - update_time_) / kHalfLife));
    }

    void RecordWrongDisconnection(Clock::time_point now) {
        delay_ = std::clamp(2 * GetDelay(now), kMinDelay, kMaxDelay);
        update_time_ = now;
    }

private:
    static constexpr std::chrono::duration<double> kMinDelay = 100ms;
    static constexpr std::chrono::duration<double> kMaxDelay = 10s;
    static constexpr std::chrono::duration<double> kHalfLife = 30s;

    std::chrono::duration<double> delay_{};
    Clock::time_point update_time_;
};

class PeerMonitor;

class GaragePeer final : public Peer {
public:
    GaragePeer(PeerMonitor& monitor, std::string address) : monitor_(monitor), address_(std::move(address)) {}

    bool SendProbe(const std::stop_token& stop_token) override {
        is_probing_thread = true;
        sockaddr_storage address{};
        address_.copy(reinterpret_cast<char*>(&address), sizeof(address));
        auto& port = reinterpret_cast<sockaddr_in&>(address).sin_port;  // sin6_port has the same offset.
        port = htons(ntohs(port) + 1);
        const int descriptor = socket(address.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
        for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
            setsockopt(descriptor, SOL_SOCKET, option, &kProbeTimeout, sizeof(kProbeTimeout));
        }
        std::array<char, 1024> response{};
        const bool is_answered = !stop_token.stop_requested() &&
                                 connect(descriptor, reinterpret_cast<sockaddr*>(&address), address_.size()) == 0 &&
                                 send(descriptor, kProbeRequest.data(), kProbeRequest.size(), MSG_NOSIGNAL) > 0 &&
                                 recv(descriptor, response.data(), response.size(), MSG_WAITALL) > 0;
        close(descriptor);
        if (is_answered) {
            answer_time_ = Clock::now();
        }
        return is_answered;
    }

    std::vector<std::shared_ptr<Peer>> ListAlternatives() override;

    [[nodiscard]] bool HasAnsweredSince(Clock::time_point time) const { return answer_time_.load() > time; }

    /// Garage's own attempt can be waiting for a TCP retransmission, or for 30 s after an error.
    void StartReconnection() {
        if (is_reconnecting_.exchange(true)) {
            return;
        }
        try {
            std::thread([this] {
                ReconnectAfterAnswer();
                is_reconnecting_ = false;
            }).detach();
        } catch (const std::system_error&) {
            is_reconnecting_ = false;
        }
    }

private:
    void ReconnectAfterAnswer();

    PeerMonitor& monitor_;
    std::string address_;  ///< The bytes of a sockaddr.
    std::atomic<Clock::time_point> answer_time_;
    std::atomic<bool> is_reconnecting_ = false;
};

/// Is never destroyed, because Garage's threads can close sockets during exit.
class PeerMonitor {
public:
    PeerMonitor() {
        std::thread([this] {
            while (true) {
                std::this_thread::sleep_for(kPollInterval);
                const std::scoped_lock lock(connection_mutex_);
                UpdateBackoff();
                for (auto& [descriptor, connection] : connections_) {
                    PollConnection(descriptor, connection);
                }
            }
        }).detach();
    }

    void AddConnection(int descriptor, const std::string& address) {
        const std::scoped_lock lock(connection_mutex_, peer_mutex_);
        auto& peer = peers_[address];
        if (!peer) {
            peer = std::make_shared<GaragePeer>(*this, address);
        }
        connections_[descriptor].peer = peer;
    }

    void RemoveConnection(int descriptor) {
        const std::scoped_lock lock(connection_mutex_);
        if (const auto entry = connections_.extract(descriptor)) {
            entry.mapped().peer->StartReconnection();
        }
    }

    bool IsConnected(const GaragePeer& peer) {
        const std::scoped_lock lock(connection_mutex_);
        return std::ranges::any_of(connections_, [&](const auto& entry) {
            return entry.second.peer.get() == &peer && GetTcpStatistics(entry.first).is_established;
        });
    }

    /// One command connects all peers that became reachable during the previous one.
    void ConnectPeer(const GaragePeer& peer, const std::string& peer_name) {
        std::unique_lock peer_lock(peer_mutex_);
        reachable_peers_[peer_name] = &peer;
        peer_lock.unlock();
        const std::scoped_lock command_lock(command_mutex_);
        peer_lock.lock();
        const auto peers = std::exchange(reachable_peers_, {});
        peer_lock.unlock();
        std::string names;
        for (const auto& [name, reachable_peer] : peers) {
            if (!IsConnected(*reachable_peer)) {
                names += (names.empty() ? "[\"" : ",\"") + name + '"';
            }
        }
        if (!names.empty()) {
            RunConnectCommand(names + ']');
        }
    }

    std::vector<std::shared_ptr<Peer>> ListPeers() {
        const std::scoped_lock lock(peer_mutex_);
        std::vector<std::shared_ptr<Peer>> peers;
        std::ranges::transform(peers_, std::back_inserter(peers), [](const auto& entry) { return entry.second; });
        return peers;
    }

private:
    struct Connection {
        std::shared_ptr<GaragePeer> peer;
        TcpStatistics statistics;
        std::optional<Clock::time_point> silence_start_time;  ///< Is set while Garage may be waiting for the peer.
        std::optional<FailureDetector::Call> call;
        std::optional<Clock::time_point> verdict_time;  ///< Of the first verdict since the peer last responded.
    };

    void UpdateBackoff() {
        const auto now = Clock::now();
        if (now - disconnect_time_ > kMinDisconnectInterval) {
            disconnected_peer_.reset();
        } else if (disconnected_peer_ && disconnected_peer_->HasAnsweredSince(disconnect_time_)) {
            backoff_.RecordWrongDisconnection(now);
            disconnected_peer_.reset();
        }
    }

    /// The stream is encrypted, so any traffic counts as the start of a call.
    void PollConnection(int descriptor, Connection& connection) {
        const TcpStatistics current = GetTcpStatistics(descriptor);
        const TcpStatistics previous = std::exchange(connection.statistics, current);
        const auto now = Clock::now();
        auto& silence_start_time = connection.silence_start_time;
        const bool has_answered = !silence_start_time || connection.peer->HasAnsweredSince(*silence_start_time);
        const bool has_sent = current.sent_segment_count != previous.sent_segment_count;
        // Garage sends no calls before its handshake is answered.
        const bool is_in_use = current.is_established && current.received_bytes > 0;
        const bool has_new_call =
            is_in_use && (current.received_bytes != previous.received_bytes || (has_sent && has_answered));
        if (has_new_call || !is_in_use || (has_answered && !current.has_sent_last)) {
            silence_start_time = has_new_call ? std::optional(now) : std::nullopt;
            connection.call.reset();
            connection.verdict_time.reset();
        }
        if (connection.call && connection.call->GetStopToken().stop_requested()) {
            connection.call.reset();
            HandleVerdict(descriptor, connection, now);
        }
        const auto probe_delay = kProbeDelayPerConnection * (std::ssize(connections_) - kPromptlyProbedCount);
        if (!connection.call && silence_start_time && now - *silence_start_time >= probe_delay) {
            connection.call.emplace(detector_, connection.peer);
        }
    }

    void HandleVerdict(int descriptor, Connection& connection, Clock::time_point now) {
        if (!connection.verdict_time || connection.peer->HasAnsweredSince(*connection.verdict_time)) {
            connection.verdict_time = now;
        }
        if (now + kPollInterval - *connection.verdict_time < backoff_.GetDelay(now) ||
            now - disconnect_time_ < kMinDisconnectInterval) {
            return;
        }
        std::ignore = std::fputs("closing the connection to a Garage node that answers no probe\n", stderr);
        shutdown(descriptor, SHUT_RDWR);
        disconnect_time_ = now;
        disconnected_peer_ = connection.peer;
        connection.peer->StartReconnection();
    }

    FailureDetector detector_;
    std::mutex connection_mutex_;  ///< Is acquired before the detector's mutex.
    std::map<int, Connection> connections_;
    Clock::time_point disconnect_time_;
    std::shared_ptr<GaragePeer> disconnected_peer_;  ///< Is set until the last disconnection has proved right or wrong.
    DisconnectBackoff backoff_;
    std::mutex peer_mutex_;  ///< Is acquired after the detector's mutex.
    std::map<std::string, std::shared_ptr<GaragePeer>> peers_;
    std::map<std::string, const GaragePeer*> reachable_peers_;  ///< By name. They wait for the next connect command.
    std::mutex command_mutex_;                                  ///< Is acquired first.
};

std::vector<std::shared_ptr<Peer>> GaragePeer::ListAlternatives() {
    // A firewall may block the admin port of a node that has never answered.
    return HasAnsweredSince({}) ? SampleAlternatives(monitor_.ListPeers(), *this)
                                : std::vector<std::shared_ptr<Peer>>();
}

void GaragePeer::ReconnectAfterAnswer() {
    do {
        std::this_thread::sleep_for(kReconnectInterval);
    } while (!SendProbe({}));
    std::istringstream peer_names(std::getenv(kGaragePeersVariable));  // NOLINT(concurrency-mt-unsafe)
    for (std::string peer_name; peer_names >> peer_name;) {
        if (HasAddress(peer_name, address_)) {
            monitor_.ConnectPeer(*this, peer_name);
        }
    }
}

PeerMonitor* FindMonitor() {
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    static auto* const monitor = std::getenv(kGaragePeersVariable) == nullptr ? nullptr : new PeerMonitor;
    return is_probing_thread ? nullptr : monitor;
}

}  // namespace

void MonitorPeerConnection(int descriptor, const sockaddr* address, socklen_t address_size) {
    int protocol = 0;
    socklen_t size = sizeof(protocol);
    getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size);
    if (PeerMonitor* monitor = FindMonitor(); monitor != nullptr && protocol == IPPROTO_TCP) {
        monitor->AddConnection(descriptor, {reinterpret_cast<const char*>(address), address_size});
    }
}

void RemovePeerConnection(int descriptor) {
    if (PeerMonitor* monitor = FindMonitor()) {
        monitor->RemoveConnection(descriptor);
    }
}

}  // namespace splitplan
