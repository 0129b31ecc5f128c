#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>
#include <string>

#include "shared/common/fork_guard.h"
#include "shared/common/result.h"
#include "shared/protocol/network.h"

namespace seamfs::rpc {

struct OpensslDeleter {
  void operator()(auto* object) const {
    const ForkGuard fork_guard;
    free_object(object);
  }

  static void free_object(BIO* bio) { BIO_free(bio); }
  static void free_object(EVP_CIPHER_CTX* context) { EVP_CIPHER_CTX_free(context); }
  static void free_object(EVP_PKEY* key) { EVP_PKEY_free(key); }
  static void free_object(SSL* session) { SSL_free(session); }
  static void free_object(SSL_CTX* context) { SSL_CTX_free(context); }
  static void free_object(SSL_SESSION* ticket) { SSL_SESSION_free(ticket); }
  static void free_object(X509* certificate) { X509_free(certificate); }
  static void free_object(X509_EXTENSION* extension) { X509_EXTENSION_free(extension); }
  static void free_object(X509_STORE_CTX* context) { X509_STORE_CTX_free(context); }
};

template <typename T>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter>;

// Returns the reason of this thread's oldest OpenSSL error, and clears the error queue.
std::string take_openssl_error();

// Both read a PEM file.
Result<OpensslPointer<X509>> read_certificate(const std::filesystem::path& path);
Result<OpensslPointer<EVP_PKEY>> read_private_key(const std::filesystem::path& path);

// A certificate's role is the organizational unit of its subject.
inline constexpr const char* kReadOnlyRoleName = "reader";  // A kind of Role::kClient.
const char* get_role_name(Role role);
Result<Role> get_certificate_role(const X509& certificate);
CertificateInfo get_certificate_info(const X509& certificate);

}  // namespace seamfs::rpc
