#pragma once

#include <mutex>

#include "shared/rpc/openssl_support.h"
#include "shared/rpc/options.h"
#include "shared/rpc/ticket_cache.h"

namespace seamfs::rpc {

// A node's TLS context, whose handshakes use the newest valid certificate and key that the node's
// files have had. Thread-safe.
class NodeCertificate {
 public:
  // Fails as create_tls_context() does.
  static Result<std::shared_ptr<NodeCertificate>> load_files(const TlsFiles& files);

  SSL_CTX& get_context() { return *context_; }
  CertificateInfo get_info();
  TicketCache& get_tickets() { return tickets_; }
  // Reads the files if they have changed. Ignores invalid ones, such as a half-copied pair.
  // Only the thread that runs the accepting side's handshakes may call this.
  void reload_files();

 private:
  using FileVersion = std::pair<std::filesystem::file_time_type, std::filesystem::file_time_type>;

  static int select_certificate(SSL* session, void* argument);
  [[nodiscard]] FileVersion read_file_version() const;
  void adopt_certificate(const SSL_CTX& source);

  TlsFiles files_;
  OpensslPointer<SSL_CTX> context_;
  FileVersion file_version_;
  FileVersion invalid_file_version_;
  TicketCache tickets_;

  std::mutex mutex_;  // Guards the rest.
  OpensslPointer<X509> certificate_;
  OpensslPointer<EVP_PKEY> key_;
  CertificateInfo info_;
};

}  // namespace seamfs::rpc
