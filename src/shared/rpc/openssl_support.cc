#include "shared/rpc/openssl_support.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>
#include <cstring>
#include <ctime>

namespace seamfs::rpc {
namespace {

int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_write*/, void* /*context*/) {
  return -1;
}

template <typename T>
Result<OpensslPointer<T>> read_pem_file(const std::filesystem::path& path, std::string_view kind,
                                        T* (*parse)(BIO*, T**, pem_password_cb*, void*)) {
  ERR_clear_error();
  const OpensslPointer<BIO> file(BIO_new_file(path.c_str(), "re"));
  if (!file) {
    const int code = ERR_GET_REASON(ERR_get_error());
    ERR_clear_error();
    return make_error(code, "cannot read {} {}: {}", kind, path.string(), std::strerror(code));
  }
  OpensslPointer<T> object(parse(file.get(), nullptr, refuse_passphrase, nullptr));
  if (!object) {
    return make_error(EINVAL, "{} is not a PEM {}: {}", path.string(), kind, take_openssl_error());
  }
  return object;
}

std::string get_subject_field(const X509& certificate, int field) {
  std::array<char, 256> text{};
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field,
                                               text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max(length, 0))};
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

Result<OpensslPointer<X509>> read_certificate(const std::filesystem::path& path) {
  return read_pem_file(path, "certificate", PEM_read_bio_X509);
}

Result<OpensslPointer<EVP_PKEY>> read_private_key(const std::filesystem::path& path) {
  return read_pem_file(path, "private key", PEM_read_bio_PrivateKey);
}

const char* get_role_name(Role role) {
  constexpr std::array kNames{"client", "server", "manager", "admin"};
  return kNames.at(std::to_underlying(role));
}

Result<Role> get_certificate_role(const X509& certificate) {
  const std::string name = get_subject_field(certificate, NID_organizationalUnitName);
  if (name == kReadOnlyRoleName) return Role::kClient;
  for (const Role role : {Role::kClient, Role::kServer, Role::kManager, Role::kAdmin}) {
    if (name == get_role_name(role)) return role;
  }
  return make_error(EACCES, "the certificate has no valid role: OU=\"{}\"", name);
}

CertificateInfo get_certificate_info(const X509& certificate) {
  const ForkGuard fork_guard;
  CertificateInfo info{.name = get_subject_field(certificate, NID_commonName),
                       .is_read_only = get_subject_field(certificate, NID_organizationalUnitName) ==
                                       kReadOnlyRoleName};
  // Of a longer serial number, which another tool has chosen, the last 64 bits count.
  const ASN1_INTEGER* serial = X509_get0_serialNumber(&certificate);
  for (int index = 0; index < ASN1_STRING_length(serial); ++index) {
    info.serial = info.serial << 8 | ASN1_STRING_get0_data(serial)[index];
  }
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) == 1) {
    info.expiry_time = timegm(&expiry);
  }
  return info;
}

}  // namespace seamfs::rpc
