#include "gateway/protocol/socket_stream.hpp"

#include <netinet/in.h>
#include <openssl/err.h>
#include <sys/socket.h>

#include <array>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr size_t kReadBytes = 16 << 10;

std::string TakeOpenSslError() {
    const auto code = ERR_get_error();
    ERR_clear_error();
    const char* reason = ERR_reason_error_string(code);
    return reason != nullptr ? reason : std::generic_category().message(ERR_GET_REASON(code));
}

}  // namespace

TlsContextPointer LoadTlsContext(const std::string& certificate_file, const std::string& key_file) {
    TlsContextPointer context(SSL_CTX_new(TLS_server_method()));
    if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) != 1 ||
        SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1 ||
        SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context.get()) != 1) {
        throw Error(ErrorCode::kInvalidArgument, "cannot load --tls-certificate {} with --tls-key {}: {}",
                    certificate_file, key_file, TakeOpenSslError());
    }
    SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
    SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
    return context;
}

SocketStream::SocketStream(int descriptor) : descriptor_(descriptor), bio_(BIO_new_socket(descriptor, BIO_CLOSE)) {}

void SocketStream::ShutDown() const { shutdown(descriptor_, SHUT_RDWR); }

void SocketStream::StartTls(SSL_CTX& context) {
    BIO* tls_bio = BIO_new_ssl(&context, /*client=*/0);
    if (tls_bio == nullptr) {
        throw ConnectionClosed();
    }
    bio_.reset(BIO_push(tls_bio, bio_.release()));
    if (BIO_do_handshake(bio_.get()) != 1) {
        throw ConnectionClosed();
    }
}

std::string_view SocketStream::PeekBytes(size_t byte_count) {
    // The buffer grows with the bytes that arrive, and not with the length that a header claims.
    while (GetBufferedBytes().size() < byte_count) {
        input_.erase(0, std::exchange(input_offset_, 0));
        std::array<char, kReadBytes> bytes;
        size_t read_count = 0;
        if (BIO_read_ex(bio_.get(), bytes.data(), bytes.size(), &read_count) != 1 && !BIO_should_retry(bio_.get())) {
            throw ConnectionClosed();
        }
        input_.append(bytes.data(), read_count);
    }
    return GetBufferedBytes().substr(0, byte_count);
}

void SocketStream::ConsumeBytes(size_t byte_count) {
    input_offset_ += byte_count;
    if (byte_count > kReadBytes) {
        input_.erase(0, std::exchange(input_offset_, 0));
        input_.shrink_to_fit();
    }
}

void SocketStream::WriteBytes(std::string_view bytes) {
    while (!bytes.empty()) {
        size_t written_count = 0;
        if (BIO_write_ex(bio_.get(), bytes.data(), bytes.size(), &written_count) != 1 &&
            !BIO_should_retry(bio_.get())) {
            throw ConnectionClosed();
        }
        bytes.remove_prefix(written_count);
    }
}

SocketListener::SocketListener(const std::string& host, uint16_t port) {
    BIO_ADDRINFO* address = nullptr;
    // "localhost" selects IPv4, to which every client falls back.
    const int family = host.find(':') == std::string::npos ? AF_INET : AF_INET6;
    BIO_lookup(host.c_str(), std::to_string(port).c_str(), BIO_LOOKUP_SERVER, family, SOCK_STREAM, &address);
    const std::unique_ptr<BIO_ADDRINFO, void (*)(BIO_ADDRINFO*)> address_owner(address, BIO_ADDRINFO_free);
    bio_.reset(BIO_new_socket(BIO_socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0, 0), BIO_CLOSE));
    // An accepted socket inherits the last two options.
    constexpr int kOptions = BIO_SOCK_REUSEADDR | BIO_SOCK_NONBLOCK | BIO_SOCK_KEEPALIVE | BIO_SOCK_NODELAY;
    if (address == nullptr || BIO_listen(GetDescriptor(), BIO_ADDRINFO_address(address), kOptions) != 1) {
        throw Error(ErrorCode::kInvalidArgument, "cannot listen on host={} port={}: {}; change --listen", host, port,
                    TakeOpenSslError());
    }
}

uint16_t SocketListener::GetPort() const {
    const std::unique_ptr<BIO_ADDR, void (*)(BIO_ADDR*)> address(BIO_ADDR_new(), BIO_ADDR_free);
    BIO_sock_info_u information{.addr = address.get()};
    BIO_sock_info(GetDescriptor(), BIO_SOCK_INFO_ADDRESS, &information);
    return ntohs(BIO_ADDR_rawport(address.get()));
}

std::unique_ptr<SocketStream> SocketListener::TryAcceptConnection() {
    const int descriptor = accept4(GetDescriptor(), nullptr, nullptr, SOCK_CLOEXEC);
    return descriptor < 0 ? nullptr : std::make_unique<SocketStream>(descriptor);
}

}  // namespace splitplan
