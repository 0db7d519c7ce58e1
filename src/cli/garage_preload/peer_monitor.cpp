#include "cli/garage_preload/peer_monitor.hpp"

#include <netdb.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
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
        std::optional<FailureDetector::Call> call;
        Clock::time_point call_start_time;
    };

    /// The stream is encrypted, so any traffic counts as the start of a call.
    void PollConnection(int descriptor, Connection& connection) {
        const TcpStatistics current = GetTcpStatistics(descriptor);
        const TcpStatistics previous = std::exchange(connection.statistics, current);
        const auto now = Clock::now();
        const bool has_answered = connection.peer->HasAnsweredSince(connection.call_start_time);
        const bool is_stopped = connection.call && connection.call->GetStopToken().stop_requested();
        const bool has_sent = current.sent_segment_count != previous.sent_segment_count;
        // Garage sends no calls before its handshake is answered.
        const bool is_in_use = current.is_established && current.received_bytes > 0;
        if (is_in_use && (current.received_bytes != previous.received_bytes || (has_sent && has_answered) ||
                          (is_stopped && now - disconnect_time_ < kMinDisconnectInterval))) {
            connection.call.emplace(detector_, connection.peer);
            connection.call_start_time = now;
        } else if (is_in_use && is_stopped) {
            std::ignore = std::fputs("closing the connection to a Garage node that answers no probe\n", stderr);
            shutdown(descriptor, SHUT_RDWR);
            disconnect_time_ = now;
            connection.peer->StartReconnection();
        } else if (!is_in_use || (has_answered && !current.has_sent_last)) {
            connection.call.reset();
        }
    }

    FailureDetector detector_;
    std::mutex connection_mutex_;  ///< Is acquired before the detector's mutex.
    std::map<int, Connection> connections_;
    Clock::time_point disconnect_time_;
    std::mutex peer_mutex_;  ///< Is acquired after the detector's mutex.
    std::map<std::string, std::shared_ptr<GaragePeer>> peers_;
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
    static std::mutex spawn_mutex;
    const std::scoped_lock lock(spawn_mutex);
    std::istringstream peer_names(std::getenv(kGaragePeersVariable));  // NOLINT(concurrency-mt-unsafe)
    for (std::string peer_name; !monitor_.IsConnected(*this) && peer_names >> peer_name;) {
        std::array<std::string, 3> words{"garage", "node", "connect"};
        const std::array<char*, 5> arguments{words[0].data(), words[1].data(), words[2].data(), peer_name.data()};
        if (pid_t pid = 0; HasAddress(peer_name, address_) &&
                           posix_spawn(&pid, "/proc/self/exe", nullptr, nullptr, arguments.data(), environ) == 0) {
            // The command waits forever if the peer becomes silent again.
            for (const auto deadline = Clock::now() + kConnectTimeout; waitpid(pid, nullptr, WNOHANG) == 0;) {
                if (Clock::now() > deadline) {
                    kill(pid, SIGKILL);
                }
                std::this_thread::sleep_for(kPollInterval);
            }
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
