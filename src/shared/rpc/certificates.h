#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/result.h"
#include "shared/protocol/network.h"
#include "shared/rpc/options.h"

namespace seamfs {

struct AuthorityFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

struct CertificateRequest {
  std::string name;
  Role role = Role::kClient;
  std::vector<std::string> hosts;  // DNS names and IP addresses, which etcd verifies.
  int validity_days = 3650;
  bool is_read_only = false;  // Requires Role::kClient.
};

// Both create ECDSA P-256 keys with mode 0600, create missing directories, and replace existing
// files atomically. Certificates are valid for both ends of a TLS connection.
Status create_authority(const std::string& name, const AuthorityFiles& output);
// Writes output.certificate, output.key, and a copy of the authority's certificate.
Status issue_certificate(const AuthorityFiles& authority, const CertificateRequest& request,
                         const TlsFiles& output);

struct CertificateDescription {
  Role role = Role::kClient;
  CertificateInfo info;
};

// Does not verify the certificate.
Result<CertificateDescription> read_certificate_file(const std::filesystem::path& path);
// Returns the host names and IP addresses of CertificateRequest::hosts.
Result<std::vector<std::string>> read_certificate_hosts(const std::filesystem::path& path);

}  // namespace seamfs
