#include "deploy/hosts/certificate_authority.hpp"

#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/digest.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

constexpr int kAuthorityValidityDays = 3650;
constexpr int kHostValidityDays = 730;

template <typename Object>
using Handle = std::unique_ptr<Object, void (*)(Object*)>;

struct CertificateProfile {
    std::string common_name;
    int validity_days = 0;
    std::vector<std::pair<int, std::string>> extensions;  ///< Values are in the syntax of x509v3_config(5).
};

template <typename Object>
Handle<Object> TakeOwnership(Object* object, void (*free_function)(Object*), std::string_view function_name) {
    CheckOpenSslResult(object == nullptr ? 0 : 1, function_name);
    return {object, free_function};
}

Handle<BIO> CreateBuffer(const std::string& content = "") {
    auto buffer = TakeOwnership(BIO_new(BIO_s_mem()), BIO_vfree, "BIO_new");
    BIO_puts(buffer.get(), content.c_str());
    return buffer;
}

std::string ReadBuffer(const Handle<BIO>& buffer) {
    std::string content(BIO_ctrl_pending(buffer.get()), '\0');
    CheckOpenSslResult(BIO_read(buffer.get(), content.data(), static_cast<int>(content.size())), "BIO_read");
    return content;
}

void SetSubject(X509* certificate, EVP_PKEY* key, const CertificateProfile& profile) {
    const auto serial_number = TakeOwnership(s2i_ASN1_INTEGER(nullptr, ("0x" + GenerateRandomId()).c_str()),
                                             ASN1_INTEGER_free, "s2i_ASN1_INTEGER");
    const auto name = TakeOwnership(X509_NAME_new(), X509_NAME_free, "X509_NAME_new");
    const auto* common_name = reinterpret_cast<const unsigned char*>(profile.common_name.c_str());
    CheckOpenSslResult(X509_NAME_add_entry_by_txt(name.get(), "CN", MBSTRING_UTF8, common_name, -1, -1, 0),
                       "X509_NAME_add_entry_by_txt");
    X509_set_version(certificate, X509_VERSION_3);
    X509_set_serialNumber(certificate, serial_number.get());
    X509_set_subject_name(certificate, name.get());
    X509_set_pubkey(certificate, key);
    // Starting a day earlier tolerates a host whose clock is behind.
    X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
    X509_time_adj_ex(X509_getm_notAfter(certificate), profile.validity_days, 0, nullptr);
}

void SignCertificate(X509* certificate, const CertificateProfile& profile, X509* issuer, EVP_PKEY* issuer_key) {
    X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
    for (const auto& [extension_id, value] : profile.extensions) {
        const auto extension = TakeOwnership(X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()),
                                             X509_EXTENSION_free, "X509V3_EXT_conf_nid");
        CheckOpenSslResult(X509_add_ext(certificate, extension.get(), -1), "X509_add_ext");
    }
    CheckOpenSslResult(X509_sign(certificate, issuer_key, EVP_sha256()), "X509_sign");
}

/// The certificate is self-signed if `issuer` is null.
proto::Credentials CreateCredentials(const CertificateProfile& profile, X509* issuer, EVP_PKEY* issuer_key) {
    const auto key =
        TakeOwnership(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free, "EVP_PKEY_Q_keygen");
    const auto certificate = TakeOwnership(X509_new(), X509_free, "X509_new");
    SetSubject(certificate.get(), key.get(), profile);
    SignCertificate(certificate.get(), profile, issuer == nullptr ? certificate.get() : issuer,
                    issuer == nullptr ? key.get() : issuer_key);

    proto::Credentials credentials;
    const auto buffer = CreateBuffer();
    CheckOpenSslResult(PEM_write_bio_X509(buffer.get(), certificate.get()), "PEM_write_bio_X509");
    credentials.set_certificate(ReadBuffer(buffer));
    CheckOpenSslResult(PEM_write_bio_PrivateKey(buffer.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr),
                       "PEM_write_bio_PrivateKey");
    credentials.set_private_key(ReadBuffer(buffer));
    return credentials;
}

}  // namespace

proto::Credentials CreateCertificateAuthority() {
    const CertificateProfile profile{.common_name = "splitplan CA " + GenerateRandomId(4),
                                     .validity_days = kAuthorityValidityDays,
                                     .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                                    {NID_key_usage, "critical,keyCertSign"},
                                                    {NID_subject_key_identifier, "hash"}}};
    return CreateCredentials(profile, nullptr, nullptr);
}

proto::Credentials IssueHostCredentials(const proto::Credentials& authority, const std::vector<std::string>& names) {
    const auto issuer =
        TakeOwnership(PEM_read_bio_X509(CreateBuffer(authority.certificate()).get(), nullptr, nullptr, nullptr),
                      X509_free, "PEM_read_bio_X509");
    const auto issuer_key =
        TakeOwnership(PEM_read_bio_PrivateKey(CreateBuffer(authority.private_key()).get(), nullptr, nullptr, nullptr),
                      EVP_PKEY_free, "PEM_read_bio_PrivateKey");
    const std::string alternative_names = absl::StrJoin(names, ",", [](std::string* output, const std::string& name) {
        *output += (IsIpAddress(name) ? "IP:" : "DNS:") + name;
    });
    const CertificateProfile profile{.common_name = "splitplan host",
                                     .validity_days = kHostValidityDays,
                                     .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                                    {NID_key_usage, "critical,digitalSignature"},
                                                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                    {NID_authority_key_identifier, "keyid"},
                                                    {NID_subject_alt_name, alternative_names}}};
    return CreateCredentials(profile, issuer.get(), issuer_key.get());
}

}  // namespace splitplan
