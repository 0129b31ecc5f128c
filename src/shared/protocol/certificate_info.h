#pragma once

#include <cstdint>
#include <string>

namespace seamfs {

// What a verified certificate says besides its role.
struct CertificateInfo {
  std::string name;  // A server's is "server-ID".
  uint64_t serial = 0;
  int64_t expiry_time = 0;    // In seconds since 1970.
  bool is_read_only = false;  // Only for the role of a client.
};

struct PeerIdentity {
  CertificateInfo certificate;
  std::string address;  // HOST:PORT.
};

inline bool is_certificate_of_server(const CertificateInfo& certificate, uint32_t server) {
  return certificate.name == "server-" + std::to_string(server);
}

}  // namespace seamfs
