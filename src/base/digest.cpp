#include "base/digest.hpp"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <xxhash.h>

#include "base/error.hpp"

namespace splitplan {

void CheckOpenSslResult(int result, std::string_view function_name) {
    if (result <= 0) {
        throw Error(ErrorCode::kInternal, "{} returned {}", function_name, result);
    }
}

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

DigestBuilder::DigestBuilder() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
    // With EVP_sha256, OpenSSL looks up the implementation under a lock each time, which costs more than a short
    // digest.
    static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
    CheckOpenSslResult(EVP_DigestInit(context_.get(), kAlgorithm), "EVP_DigestInit");
}

void DigestBuilder::AddBytes(std::string_view bytes) {
    CheckOpenSslResult(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()), "EVP_DigestUpdate");
}

std::string DigestBuilder::FinishDigest() {
    std::string digest(SHA256_DIGEST_LENGTH, '\0');
    CheckOpenSslResult(EVP_DigestFinal(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr),
                       "EVP_DigestFinal");
    return digest;
}

std::string ComputeDigest(std::string_view bytes) {
    DigestBuilder builder;
    builder.AddBytes(bytes);
    return builder.FinishDigest();
}

std::string EncodeHex(std::string_view bytes) { return absl::BytesToHexString(bytes); }

std::string GenerateRandomId(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    CheckOpenSslResult(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)),
                       "RAND_bytes");
    return EncodeHex(bytes);
}

uint64_t GenerateRandomInteger() { return ComputeChecksum(GenerateRandomId()); }

}  // namespace splitplan
