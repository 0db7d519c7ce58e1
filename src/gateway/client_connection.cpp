#include "gateway/client_connection.hpp"

#include <absl/cleanup/cleanup.h>
#include <openssl/rand.h>

#include "gateway/catalog/catalog_definitions.hpp"
#include "gateway/catalog/catalog_functions.hpp"
#include "gateway/session.hpp"

namespace splitplan {
namespace {

uint64_t GenerateCancellationKey() {
    uint64_t key = 0;
    if (RAND_bytes(reinterpret_cast<unsigned char*>(&key), sizeof(key)) != 1) {
        throw std::runtime_error("RAND_bytes has failed");
    }
    return key >> 1;  // Clients expect a positive process id.
}

void WriteAuthenticationMessage(MessageWriter& writer, int32_t code) {
    writer.WriteMessage(BackendMessage::kAuthentication, [&](std::string& output) { AppendInteger(code, output); });
}

/// Tells a client of a later minor version or with protocol options that the gateway has neither.
void NegotiateProtocolVersion(MessageWriter& writer, const StartupMessage& startup) {
    std::string option_names;
    int32_t option_count = 0;
    for (const auto& [name, value] : startup.parameters) {
        if (name.starts_with("_pq_.")) {
            AppendString(name, option_names);
            ++option_count;
        }
    }
    if (startup.minor_version > 0 || option_count > 0) {
        writer.WriteMessage(BackendMessage::kNegotiateProtocolVersion, [&](std::string& output) {
            AppendInteger<int32_t>(3 << 16, output);
            AppendInteger(option_count, output);
            output += option_names;
        });
    }
}

}  // namespace

ClientConnection::ClientConnection(GatewayResources& resources, std::unique_ptr<SocketStream> stream)
    : resources_(resources),
      stream_(std::move(stream)),
      writer_(*stream_),
      cancellation_key_(GenerateCancellationKey()) {}

void ClientConnection::Serve() {
    try {
        if (const auto startup = NegotiateConnection()) {
            NegotiateProtocolVersion(writer_, *startup);
            RunSession(*startup, RequestToken());
        }
    } catch (const std::exception& exception) {
        Refuse(SqlError::Convert(exception));
    } catch (const ConnectionClosed&) {  // NOLINT(bugprone-empty-catch)
    }
    stream_->ShutDown();
}

void ClientConnection::Refuse(const SqlError& error) {
    try {
        writer_.WriteError(error, /*is_fatal=*/true);
    } catch (const ConnectionClosed&) {  // NOLINT(bugprone-empty-catch)
    }
}

void ClientConnection::Terminate() {
    control_.Terminate();
    stream_->ShutDown();
}

std::optional<StartupMessage> ClientConnection::NegotiateConnection() {
    bool has_tls = false;
    // A client can ask for GSSAPI and for TLS before it starts.
    for (int message_count = 0; message_count < 3; ++message_count) {
        const size_t size = GetInitialMessageSize(stream_->PeekBytes(kInitialHeaderBytes));
        InitialMessage message = ParseInitialMessage(stream_->PeekBytes(size));
        stream_->ConsumeBytes(size);
        if (const auto* request = std::get_if<CancelRequest>(&message)) {
            resources_.cancel_statement(request->key);
            return std::nullopt;
        }
        if (auto* startup = std::get_if<StartupMessage>(&message)) {
            if (resources_.tls_context && !has_tls) {
                throw SqlError(sqlstate::kInvalidAuthorizationSpecification,
                               "the gateway requires TLS; set sslmode=verify-full");
            }
            return std::move(*startup);
        }
        if (has_tls || !stream_->GetBufferedBytes().empty()) {  // Those bytes would count as encrypted.
            break;
        }
        has_tls = resources_.tls_context && std::holds_alternative<TlsRequest>(message);
        stream_->WriteBytes(has_tls ? "S" : "N");
        if (has_tls) {
            stream_->StartTls(*resources_.tls_context);
        }
    }
    throw SqlError(sqlstate::kProtocolViolation, "unexpected data follows a request for encryption");
}

std::string ClientConnection::RequestToken() {
    constexpr int32_t kCleartextPasswordCode = 3;
    WriteAuthenticationMessage(writer_, kCleartextPasswordCode);
    writer_.Flush();
    const FrontendMessage message = ReadMessage();
    if (!std::holds_alternative<PasswordMessage>(message)) {
        throw ConnectionClosed();
    }
    const std::string& token = std::get<PasswordMessage>(message).password;
    // The extension would replace a blank token with that of the default profile.
    if (token.empty() ||
        !std::ranges::all_of(token, [](char character) { return character > ' ' && character <= '~'; })) {
        throw SqlError(sqlstate::kInvalidPassword, "the password must be a splitplan token");
    }
    const GatewayOptions& options = resources_.options;
    if (!options.files_directory.empty() &&
        (token.size() != options.owner_token.size() ||
         CRYPTO_memcmp(token.data(), options.owner_token.data(), token.size()) != 0)) {
        throw SqlError(sqlstate::kInvalidPassword,
                       "with --files, the password must be the token that started the gateway");
    }
    has_password_ = true;
    return token;
}

void ClientConnection::RunSession(const StartupMessage& startup, const std::string& token) {
    if (!resources_.session_slots.try_acquire()) {
        throw SqlError(sqlstate::kTooManyConnections, "the gateway has --max-connections {} connections; retry later",
                       resources_.options.max_connection_count);
    }
    const absl::Cleanup release_slot = [&] { resources_.session_slots.release(); };
    static std::atomic<uint64_t> session_count = 0;
    control_.BeginWork();
    SessionDatabase database(resources_.options, token, resources_.spill_directory / std::to_string(++session_count),
                             control_);
    SessionParameters parameters(database, startup.parameters);
    duckdb::DatabaseInstance& instance = *database.GetContext().db;
    RegisterCatalogFunctions(instance, parameters, resources_.file_tables);
    RegisterCatalogDefinitions(instance);
    resources_.file_tables.RegisterReplacementScan(instance);
    control_.EndWork();

    Session session(writer_, database, parameters, control_);
    WriteAuthenticationMessage(writer_, 0);
    writer_.WriteMessage(BackendMessage::kBackendKeyData,
                         [&](std::string& output) { AppendInteger(cancellation_key_, output); });
    session.WriteReadyForQuery();
    for (FrontendMessage message; !std::holds_alternative<TerminateMessage>(message = ReadMessage());) {
        session.HandleMessage(message, /*precedes_sync=*/stream_->GetBufferedBytes().starts_with('S'));
    }
}

FrontendMessage ClientConnection::ReadMessage() {
    const size_t size = GetMessageSize(stream_->PeekBytes(kMessageHeaderBytes), has_password_);
    FrontendMessage message = ParseFrontendMessage(stream_->PeekBytes(size));
    stream_->ConsumeBytes(size);
    return message;
}

}  // namespace splitplan
