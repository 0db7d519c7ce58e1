// Checksums, content digests and random identifiers.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

struct evp_md_ctx_st;

namespace splitplan {

/// Size of the blocks that Segment.block_checksums covers.
inline constexpr uint64_t kChecksumBlockBytes = 1 << 20;

/// Returns the XXH3 64-bit hash of `bytes`.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

/// Incremental SHA-256. Not thread-safe.
class DigestBuilder {
public:
    DigestBuilder();
    void AddBytes(std::string_view bytes);
    /// Returns the 32-byte digest. The builder cannot be used afterwards.
    std::string FinishDigest();

private:
    std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

/// Returns the 32-byte SHA-256 digest of `bytes`.
std::string ComputeDigest(std::string_view bytes);

/// Throws INTERNAL unless `result` is positive, which is how OpenSSL functions report success.
void CheckOpenSslResult(int result, std::string_view function_name);

std::string EncodeHex(std::string_view bytes);

/// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string GenerateRandomId(size_t byte_count = 16);

uint64_t GenerateRandomInteger();

}  // namespace splitplan
