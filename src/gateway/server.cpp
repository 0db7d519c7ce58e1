#include "gateway/server.hpp"

#include <poll.h>

#include "base/file.hpp"
#include "base/shutdown_signal.hpp"
#include "base/thread.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kSupervisionInterval{10};
constexpr std::chrono::milliseconds kIdleInterval{250};
constexpr std::chrono::seconds kPasswordTimeout{30};
/// Leaves capacity for cancellation requests when --max-connections is reached.
constexpr size_t kExtraConnectionCount = 256;

std::filesystem::path CreateSpillDirectory() {
    std::string path = std::filesystem::temp_directory_path() / "splitplan-gateway-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) {
        ThrowSystemError("create", path);
    }
    return std::filesystem::canonical(path);
}

}  // namespace

GatewayServer::GatewayServer(const GatewayOptions& options)
    : listener_(options.host, options.port),
      resources_{.options = options,
                 .tls_context = options.certificate_file.empty()
                                    ? nullptr
                                    : LoadTlsContext(options.certificate_file, options.key_file),
                 .spill_directory = CreateSpillDirectory(),
                 .file_tables = FileTables(options.files_directory),
                 .session_slots = std::counting_semaphore<>(options.max_connection_count),
                 .cancel_statement = [this](uint64_t key) { CancelStatement(key); }} {}

GatewayServer::~GatewayServer() {
    for (ConnectionThread& thread : threads_) {
        thread.connection->Terminate();
    }
    while (!threads_.empty()) {
        SuperviseConnections();
        std::this_thread::sleep_for(kSupervisionInterval);
    }
    task_helpers_ = {};
    std::error_code ignored_error;
    std::filesystem::remove_all(resources_.spill_directory, ignored_error);
}

void GatewayServer::ServeUntilShutdownSignal() {
    auto supervision_time = std::chrono::steady_clock::now();
    while (!WaitForShutdownSignal(std::chrono::milliseconds(0))) {
        PollSockets();
        AcceptConnections();
        if (const auto now = std::chrono::steady_clock::now(); now >= supervision_time + kSupervisionInterval) {
            supervision_time = now;
            SuperviseConnections();
        }
    }
}

void GatewayServer::PollSockets() {
    std::vector<pollfd> sockets;
    for (const ConnectionThread& thread : threads_) {
        sockets.push_back({.fd = thread.is_terminated ? -1 : thread.connection->GetDescriptor(), .events = POLLRDHUP});
    }
    sockets.push_back({.fd = listener_.GetDescriptor(), .events = POLLIN});
    poll(sockets.data(), sockets.size(), (threads_.empty() ? kIdleInterval : kSupervisionInterval).count());
    for (size_t index = 0; ConnectionThread& thread : threads_) {
        if (sockets[index++].revents != 0) {
            // The thread still reads what has arrived, which can be a cancellation request.
            thread.connection->GetControl().Terminate();
            thread.is_terminated = true;
        }
    }
}

void GatewayServer::AcceptConnections() {
    for (size_t count = 0; count < kExtraConnectionCount; ++count) {
        auto stream = listener_.TryAcceptConnection();
        if (!stream) {
            if (errno == EMFILE || errno == ENFILE) {  // The listener stays readable.
                std::this_thread::sleep_for(kSupervisionInterval);
            }
            return;
        }
        const auto connection = std::make_shared<ClientConnection>(resources_, std::move(stream));
        try {
            if (threads_.size() >= resources_.options.max_connection_count + kExtraConnectionCount) {
                throw SqlError(sqlstate::kTooManyConnections, "the gateway has {} connections; retry later",
                               threads_.size());
            }
            const MutexLock lock(mutex_);
            threads_.push_back(
                {.connection = connection, .result = StartAsyncTask(&ClientConnection::Serve, connection.get())});
            connections_by_key_[connection->GetCancellationKey()] = connection;
        } catch (const std::exception& exception) {
            connection->Refuse(SqlError::Convert(exception));
        }
    }
}

void GatewayServer::SuperviseConnections() {
    const auto now = std::chrono::steady_clock::now();
    threads_.remove_if([&](const ConnectionThread& thread) {
        if (thread.result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
            return false;
        }
        const MutexLock lock(mutex_);
        connections_by_key_.erase(thread.connection->GetCancellationKey());
        return true;
    });
    for (const ConnectionThread& thread : threads_) {
        if (!thread.connection->HasPassword() && now > thread.start_time + kPasswordTimeout) {
            thread.connection->Terminate();
        }
        if (const auto database = thread.connection->GetControl().Supervise()) {
            task_helpers_.HelpDatabase(database);
        }
    }
}

void GatewayServer::CancelStatement(uint64_t cancellation_key) {
    const MutexLock lock(mutex_);
    if (const auto entry = connections_by_key_.find(cancellation_key); entry != connections_by_key_.end()) {
        entry->second->GetControl().CancelWork();
    }
}

}  // namespace splitplan
