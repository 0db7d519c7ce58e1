// One client, from its first message to its last.
#pragma once

#include <atomic>
#include <functional>
#include <semaphore>

#include "gateway/catalog/file_tables.hpp"
#include "gateway/engine/session_control.hpp"
#include "gateway/options.hpp"
#include "gateway/protocol/frontend_messages.hpp"
#include "gateway/protocol/message_writer.hpp"

namespace splitplan {

/// What all connections share. Thread-safe.
struct GatewayResources {
    GatewayOptions options;
    TlsContextPointer tls_context;
    std::filesystem::path spill_directory;
    FileTables file_tables;
    std::counting_semaphore<> session_slots;
    std::function<void(uint64_t cancellation_key)> cancel_statement;
};

/// `Serve` runs on the connection's thread. The other methods are thread-safe.
class ClientConnection {
public:
    ClientConnection(GatewayResources& resources, std::unique_ptr<SocketStream> stream);

    void Serve();
    /// Sends `error` without reading anything.
    void Refuse(const SqlError& error);
    /// Makes `Serve` return soon.
    void Terminate();

    [[nodiscard]] int GetDescriptor() const { return stream_->GetDescriptor(); }
    [[nodiscard]] uint64_t GetCancellationKey() const { return cancellation_key_; }
    [[nodiscard]] bool HasPassword() const { return has_password_; }
    SessionControl& GetControl() { return control_; }

private:
    /// Returns nullopt after a CancelRequest.
    std::optional<StartupMessage> NegotiateConnection();
    std::string RequestToken();
    void RunSession(const StartupMessage& startup, const std::string& token);
    FrontendMessage ReadMessage();

    GatewayResources& resources_;
    const std::unique_ptr<SocketStream> stream_;
    MessageWriter writer_;
    const uint64_t cancellation_key_;
    std::atomic<bool> has_password_ = false;
    SessionControl control_;
};

}  // namespace splitplan
