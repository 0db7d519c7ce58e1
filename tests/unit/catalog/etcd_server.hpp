// A real single-member etcd on loopback for tests.
#pragma once

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <format>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "catalog/etcd_client.hpp"
#include "unit/reserved_port.hpp"

namespace splitplan {

class EtcdServer {
public:
    /// `quota_bytes` 0 selects etcd's default.
    explicit EtcdServer(uint64_t quota_bytes = 0) : quota_bytes_(quota_bytes), channels_(MakeSecurityConfig()) {
        config_.add_endpoints(client_port_.GetAddress());
        StartProcess();
    }

    ~EtcdServer() {
        KillProcess();
        std::filesystem::remove_all(directory_);
    }

    /// Calls `while_stopped` with the data directory.
    void RestartProcess(const std::function<void(const std::filesystem::path&)>& while_stopped = [](const auto&) {}) {
        KillProcess();
        while_stopped(directory_);
        StartProcess();
    }

    /// Applies at the next restart.
    void SetQuota(uint64_t quota_bytes) { quota_bytes_ = quota_bytes; }

    [[nodiscard]] const proto::CatalogConfig& GetConfig() const { return config_; }
    ChannelPool& GetChannels() { return channels_; }

private:
    void StartProcess() {
        const std::string client_url = "http://" + client_port_.GetAddress();
        const std::string peer_url = "http://" + peer_port_.GetAddress();
        const std::string cluster = "default=" + peer_url;
        const std::string quota = std::to_string(quota_bytes_);
        pid_ = fork();
        if (pid_ < 0) {
            ThrowSystemError("fork", "etcd");
        }
        if (pid_ == 0) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            execlp("etcd", "etcd", "--data-dir", directory_.c_str(), "--listen-client-urls", client_url.c_str(),
                   "--advertise-client-urls", client_url.c_str(), "--listen-peer-urls", peer_url.c_str(),
                   "--initial-advertise-peer-urls", peer_url.c_str(), "--initial-cluster", cluster.c_str(),
                   "--heartbeat-interval=10", "--election-timeout=50", "--grpc-keepalive-min-time=1s", "--logger=zap",
                   "--log-outputs=/dev/null", "--quota-backend-bytes", quota.c_str(), nullptr);
            _exit(1);
        }
        EtcdClient(config_, channels_).GetValue("ready");
    }

    void KillProcess() const {
        kill(pid_, SIGKILL);
        waitpid(pid_, nullptr, 0);
    }

    static proto::SecurityConfig MakeSecurityConfig() {
        proto::SecurityConfig security;
        security.set_cluster_secret(GenerateRandomId());
        return security;
    }

    uint64_t quota_bytes_;
    std::filesystem::path directory_ = std::filesystem::temp_directory_path() / ("etcd-" + GenerateRandomId());
    ReservedPort client_port_;
    ReservedPort peer_port_;
    ChannelPool channels_;
    proto::CatalogConfig config_;
    pid_t pid_ = 0;
};

}  // namespace splitplan
