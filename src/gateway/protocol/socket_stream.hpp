// Blocking sockets and TLS, on OpenSSL's BIO interface.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

namespace splitplan {

struct OpenSslDeleter {
    void operator()(BIO* bio) const { BIO_free_all(bio); }
    void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
};
using BioPointer = std::unique_ptr<BIO, OpenSslDeleter>;
using TlsContextPointer = std::unique_ptr<SSL_CTX, OpenSslDeleter>;

/// Both files are PEM.
TlsContextPointer LoadTlsContext(const std::string& certificate_file, const std::string& key_file);

/// Does not derive from std::exception, so that no handler of a statement's errors catches it.
struct ConnectionClosed {};

/// A read or write throws ConnectionClosed if it fails. Only `ShutDown` and `GetDescriptor` are thread-safe.
class SocketStream {
public:
    /// Takes ownership of `descriptor`.
    explicit SocketStream(int descriptor);

    [[nodiscard]] int GetDescriptor() const { return descriptor_; }
    /// Makes every current and later read and write fail.
    void ShutDown() const;

    /// Performs the server's side of the handshake.
    void StartTls(SSL_CTX& context);

    /// Waits for the next `byte_count` bytes, and returns them without consuming them.
    std::string_view PeekBytes(size_t byte_count);
    void ConsumeBytes(size_t byte_count);
    /// Returns the bytes that have been received and not consumed.
    [[nodiscard]] std::string_view GetBufferedBytes() const { return std::string_view(input_).substr(input_offset_); }

    void WriteBytes(std::string_view bytes);

private:
    int descriptor_;
    BioPointer bio_;
    std::string input_;
    size_t input_offset_ = 0;
};

class SocketListener {
public:
    /// Port 0 selects a free port.
    SocketListener(const std::string& host, uint16_t port);

    [[nodiscard]] int GetDescriptor() const { return static_cast<int>(BIO_get_fd(bio_.get(), nullptr)); }
    [[nodiscard]] uint16_t GetPort() const;
    /// Returns nullptr if no connection is waiting.
    std::unique_ptr<SocketStream> TryAcceptConnection();

private:
    BioPointer bio_;
};

}  // namespace splitplan
