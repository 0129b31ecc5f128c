#pragma once

#include <optional>

#include "shared/rpc/openssl_support.h"
#include "shared/rpc/options.h"
#include "shared/rpc/record_layer.h"

namespace seamfs::rpc {

// Returns a context for mutual TLS 1.3 that trusts only files.authority. Fails if a file is
// missing, or if the certificate is expired, foreign or does not match the key.
Result<OpensslPointer<SSL_CTX>> create_tls_context(const TlsFiles& files);
// Afterwards `destination` issues and accepts only the tickets of `source`. No handshake that it
// accepts may run on another thread meanwhile.
void copy_ticket_keys(SSL_CTX& source, SSL_CTX& destination);

// The first application data in each direction. The accepting side sends its greeting first.
struct Greeting {
  TrafficClass traffic_class = TrafficClass::kControl;  // Only from the connecting side.
  bool encrypt_payload = true;
  uint8_t endpoint_index = 0;  // Only from the connecting side.
  FeatureOffer features;
  // Only from the connecting side: the HOST:PORT to which the peer should forward the socket.
  std::string forward_address;
};

struct SessionSecrets {
  TrafficSecret send;
  TrafficSecret receive;
};

// What two authenticated peers have agreed on.
struct SessionParameters {
  Role peer_role = Role::kClient;
  TrafficClass traffic_class = TrafficClass::kControl;
  std::optional<SessionSecrets> secrets;  // Absent if frames travel without TLS.
  uint8_t endpoint_index = 0;             // Only on the accepting side.
  FeatureSet features = 0;
  CertificateInfo peer_certificate;
  bool is_resumed = false;
  std::string forward_address;  // Only on the accepting side.
};

// Runs the TLS handshake and the exchange of greetings on a non-blocking socket, and reads no
// byte beyond them. The calling thread must block SIGPIPE.
class TlsSession {
 public:
  enum class Progress { kNeedsRead, kNeedsWrite, kDone };

  // The connecting side has an `expected_role`; the accepting side has none.
  TlsSession(SSL_CTX& context, int socket, Greeting greeting, std::optional<Role> expected_role);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // For the connecting side, before the handshake. `ticket` may be null.
  void offer_ticket(const OpensslPointer<SSL_SESSION>& ticket);
  // Fails with EACCES if either side refuses the other's certificate, and with EPROTO if the peer
  // speaks another protocol or version, or if either side lacks a required feature.
  Result<Progress> advance_handshake();
  // Requires Progress::kDone.
  [[nodiscard]] SessionParameters get_parameters() const;
  // Requires Progress::kDone on the connecting side. Returns null if the peer sent no ticket.
  OpensslPointer<SSL_SESSION> get_ticket();
  [[nodiscard]] bool has_received_bytes() const;

 private:
  Result<Progress> authenticate_peer();
  Result<Progress> send_greeting();
  Result<Progress> receive_greeting();
  Result<Progress> classify_failure(int return_value);

  OpensslPointer<SSL> session_;
  Greeting greeting_;
  Greeting peer_greeting_;
  std::optional<Role> expected_role_;
  Role peer_role_ = Role::kClient;
  size_t step_index_ = 0;
  SessionSecrets secrets_;
};

}  // namespace seamfs::rpc
