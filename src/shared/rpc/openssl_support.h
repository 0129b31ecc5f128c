#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <memory>
#include <string>

#include "shared/common/result.h"
#include "shared/protocol/network.h"

namespace seamfs::rpc {

struct OpensslDeleter {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
  void operator()(X509_STORE_CTX* context) const { X509_STORE_CTX_free(context); }
};

template <typename T>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter>;

// Returns the reason of this thread's oldest OpenSSL error, and clears the error queue.
std::string take_openssl_error();

// Both read a PEM file.
Result<OpensslPointer<X509>> read_certificate(const std::filesystem::path& path);
Result<OpensslPointer<EVP_PKEY>> read_private_key(const std::filesystem::path& path);

// A certificate's role is the organizational unit of its subject.
const char* get_role_name(Role role);
Result<Role> get_certificate_role(const X509& certificate);

}  // namespace seamfs::rpc
