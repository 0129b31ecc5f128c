#include "shared/rpc/tls_session.h"

#include <openssl/err.h>

#include <cstring>
#include <utility>

#include "shared/rpc/frame.h"

namespace seamfs::rpc {
namespace {

constexpr std::chrono::seconds kTicketLifetime = std::chrono::days(7);

using TicketKeys = std::array<unsigned char, 80>;  // A name, and keys for HMAC and AES.

struct EncodedGreeting {
  std::array<char, 5> magic{'S', 'E', 'A', 'M', 'F'};
  uint8_t version = kProtocolVersion;
  uint8_t traffic_class = 0;
  uint8_t encrypt_payload = 1;
  uint8_t endpoint_index = 0;
  std::array<uint8_t, 7> reserved{};  // Ignored by the receiver.
  FeatureOffer features;
};
static_assert(sizeof(EncodedGreeting) == 32);
// The rest of the greeting's record is the forward address.
constexpr size_t kMaxForwardAddressBytes = 512;

Status check_features(const FeatureOffer& own, const FeatureOffer& peer) {
  if (const FeatureSet missing = own.required & ~peer.supported; missing != 0) {
    return make_error(
        EPROTO, "the peer runs an older release, without protocol features {:#x}: upgrade the peer",
        missing);
  }
  if (const FeatureSet missing = peer.required & ~own.supported; missing != 0) {
    return make_error(
        EPROTO,
        "the peer runs a newer release and requires protocol features {:#x}: upgrade this node",
        missing);
  }
  return {};
}

// libssl exports traffic secrets only as key log lines: "LABEL client_random secret".
void capture_secret(const SSL* session, const char* line) {
  const std::string_view text(line);
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& secrets = *static_cast<SessionSecrets*>(SSL_get_app_data(session));
  const bool is_client = SSL_is_server(session) == 0;
  TrafficSecret& secret = is_client_secret == is_client ? secrets.send : secrets.receive;
  size_t size = 0;
  OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(secret.bytes.data()), secret.bytes.size(),
                        &size, line + text.rfind(' ') + 1, '\0');
  SEAMFS_CHECK(size == secret.bytes.size(), "size={}", size);
  secret.sequence_number = 1;  // For the greeting.
}

// The record layer continues libssl's sequence numbers, and each ticket has taken one.
void count_ticket(int is_sent, int /*version*/, int content_type, const void* message, size_t size,
                  SSL* session, void* /*argument*/) {
  if (content_type != SSL3_RT_HANDSHAKE || size == 0 ||
      *static_cast<const uint8_t*>(message) != SSL3_MT_NEWSESSION_TICKET) {
    return;
  }
  auto& secrets = *static_cast<SessionSecrets*>(SSL_get_app_data(session));
  ++(is_sent != 0 ? secrets.send : secrets.receive).sequence_number;
}

// A resumption verifies no certificate. A full handshake then refuses an expired one.
bool has_valid_peer(SSL_SESSION& ticket) {
  const X509* certificate = SSL_SESSION_get0_peer(&ticket);
  return certificate != nullptr && X509_cmp_current_time(X509_get0_notAfter(certificate)) > 0;
}

SSL_TICKET_RETURN check_ticket(SSL* /*session*/, SSL_SESSION* ticket,
                               const unsigned char* /*key_name*/, size_t /*key_name_size*/,
                               SSL_TICKET_STATUS status, void* /*argument*/) {
  const bool is_decrypted = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
  return is_decrypted && has_valid_peer(*ticket) ? SSL_TICKET_RETURN_USE_RENEW
                                                 : SSL_TICKET_RETURN_IGNORE_RENEW;
}

// The keys depend only on the node's private key and its authority, so that tickets outlive a
// restart, after which all clients connect at once. Each resumption has its own key exchange.
Status derive_ticket_keys(SSL_CTX& context, EVP_PKEY& key, const X509& authority) {
  TicketKeys keys{};
  std::array<unsigned char, SHA256_DIGEST_LENGTH> salt{};
  unsigned char* secret = nullptr;
  const int secret_size = i2d_PrivateKey(&key, &secret);
  const bool is_derived =
      secret_size > 0 && X509_digest(&authority, EVP_sha256(), salt.data(), nullptr) == 1 &&
      PKCS5_PBKDF2_HMAC(reinterpret_cast<const char*>(secret), secret_size, salt.data(),
                        salt.size(), /*iter=*/1, EVP_sha256(), keys.size(), keys.data()) == 1 &&
      SSL_CTX_set_tlsext_ticket_keys(&context, keys.data(), keys.size()) == 1;
  OPENSSL_clear_free(secret, std::max(secret_size, 0));
  OPENSSL_cleanse(keys.data(), keys.size());
  if (is_derived) return {};
  return make_error(EINVAL, "cannot derive the keys of TLS tickets: {}", take_openssl_error());
}

std::string describe_verification_error(long code) {
  switch (code) {
    case X509_V_ERR_CERT_HAS_EXPIRED:
      return "has expired";
    case X509_V_ERR_CERT_NOT_YET_VALID:
      return "is not valid yet; check the clock";
    case X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY:
    case X509_V_ERR_SELF_SIGNED_CERT_IN_CHAIN:
    case X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT:
    case X509_V_ERR_CERT_SIGNATURE_FAILURE:
      return "was issued by another cluster's authority";
    default:
      return fmt::format("is invalid: {}", X509_verify_cert_error_string(code));
  }
}

Status verify_own_certificate(SSL_CTX& context, X509& certificate, const TlsFiles& files) {
  const OpensslPointer<X509_STORE_CTX> verifier(X509_STORE_CTX_new());
  X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(&context), &certificate, nullptr);
  if (X509_verify_cert(verifier.get()) != 1) {
    ERR_clear_error();
    return make_error(EACCES, "certificate {} {} (authority: {})", files.certificate.string(),
                      describe_verification_error(X509_STORE_CTX_get_error(verifier.get())),
                      files.authority.string());
  }
  if (const auto role = get_certificate_role(certificate); !role) {
    return make_error(EACCES, "{}: {}", files.certificate.string(), role.error().message);
  }
  return {};
}

Result<OpensslPointer<SSL_CTX>> create_configured_context() {
  // An application may exit while the transport's threads still use OpenSSL.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OpensslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()));
  // X25519 is as strong as the cipher and the certificates. A system default of P-384 would make
  // a handshake six times as expensive.
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") != 1) {
    return make_error(EINVAL, "cannot configure TLS 1.3: {}", take_openssl_error());
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  constexpr std::array<unsigned char, 6> kSessionContext{'s', 'e', 'a', 'm', 'f', 's'};
  SSL_CTX_set_session_id_context(context.get(), kSessionContext.data(), kSessionContext.size());
  SSL_CTX_set_num_tickets(context.get(), 1);
  SSL_CTX_set_timeout(context.get(), kTicketLifetime.count());
  SSL_CTX_set_session_ticket_cb(context.get(), nullptr, check_ticket, nullptr);
  SSL_CTX_set_msg_callback(context.get(), count_ticket);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  // openssl.cnf may enable kernel TLS, which would protect each record a second time.
  SSL_CTX_clear_options(context.get(),
                        SSL_OP_ENABLE_KTLS | SSL_OP_NO_TICKET | SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_keylog_callback(context.get(), capture_secret);
  return context;
}

}  // namespace

Result<OpensslPointer<SSL_CTX>> create_tls_context(const TlsFiles& files) {
  const ForkGuard fork_guard;
  auto context = create_configured_context();
  SEAMFS_RETURN_IF_ERROR(context);
  const auto authority = read_certificate(files.authority);
  SEAMFS_RETURN_IF_ERROR(authority);
  const auto certificate = read_certificate(files.certificate);
  SEAMFS_RETURN_IF_ERROR(certificate);
  const auto key = read_private_key(files.key);
  SEAMFS_RETURN_IF_ERROR(key);

  X509_STORE_add_cert(SSL_CTX_get_cert_store(context->get()), authority->get());
  SEAMFS_RETURN_IF_ERROR(verify_own_certificate(**context, **certificate, files));
  if (SSL_CTX_use_cert_and_key(context->get(), certificate->get(), key->get(), nullptr, 1) != 1) {
    return make_error(EINVAL, "key {} does not match certificate {}: {}", files.key.string(),
                      files.certificate.string(), take_openssl_error());
  }
  SEAMFS_RETURN_IF_ERROR(derive_ticket_keys(**context, **key, **authority));
  return context;
}

void copy_ticket_keys(SSL_CTX& source, SSL_CTX& destination) {
  TicketKeys keys{};
  SEAMFS_CHECK(SSL_CTX_get_tlsext_ticket_keys(&source, keys.data(), keys.size()) == 1 &&
               SSL_CTX_set_tlsext_ticket_keys(&destination, keys.data(), keys.size()) == 1);
  OPENSSL_cleanse(keys.data(), keys.size());
}

TlsSession::TlsSession(SSL_CTX& context, int socket, Greeting greeting,
                       std::optional<Role> expected_role)
    : session_(SSL_new(&context)), greeting_(std::move(greeting)), expected_role_(expected_role) {
  const ForkGuard fork_guard;
  SEAMFS_CHECK(session_ && SSL_set_fd(session_.get(), socket) == 1);
  SSL_set_app_data(session_.get(), &secrets_);
  (expected_role ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
}

void TlsSession::offer_ticket(const OpensslPointer<SSL_SESSION>& ticket) {
  const ForkGuard fork_guard;
  if (ticket && has_valid_peer(*ticket)) SSL_set_session(session_.get(), ticket.get());
}

OpensslPointer<SSL_SESSION> TlsSession::get_ticket() {
  const ForkGuard fork_guard;
  const SSL_SESSION* ticket = SSL_get_session(session_.get());
  // libssl invalidates its own object when the session ends without a shutdown.
  return OpensslPointer<SSL_SESSION>(SSL_SESSION_has_ticket(ticket) == 1 ? SSL_SESSION_dup(ticket)
                                                                         : nullptr);
}

bool TlsSession::has_received_bytes() const {
  return BIO_number_read(SSL_get_rbio(session_.get())) > 0;
}

Result<TlsSession::Progress> TlsSession::advance_handshake() {
  const ForkGuard fork_guard;
  // The connecting side reads first, so that it sees the alert if its certificate is refused.
  constexpr std::array kConnectSteps{&TlsSession::authenticate_peer, &TlsSession::receive_greeting,
                                     &TlsSession::send_greeting};
  constexpr std::array kAcceptSteps{&TlsSession::authenticate_peer, &TlsSession::send_greeting,
                                    &TlsSession::receive_greeting};
  const auto& steps = expected_role_ ? kConnectSteps : kAcceptSteps;
  for (; step_index_ < steps.size(); ++step_index_) {
    ERR_clear_error();
    auto progress = (this->*steps[step_index_])();
    if (progress != Progress::kDone) return progress;
  }
  // Both greetings have been sent, so both sides can name the cause.
  SEAMFS_RETURN_IF_ERROR(check_features(greeting_.features, peer_greeting_.features));
  return Progress::kDone;
}

SessionParameters TlsSession::get_parameters() const {
  SessionParameters parameters{peer_role_,
                               (expected_role_ ? greeting_ : peer_greeting_).traffic_class};
  if (parameters.traffic_class == TrafficClass::kControl || greeting_.encrypt_payload ||
      peer_greeting_.encrypt_payload) {
    parameters.secrets = secrets_;
  }
  parameters.features = greeting_.features.supported & peer_greeting_.features.supported;
  parameters.endpoint_index = peer_greeting_.endpoint_index;
  parameters.peer_certificate = get_certificate_info(*SSL_get0_peer_certificate(session_.get()));
  parameters.forward_address = peer_greeting_.forward_address;
  parameters.is_resumed = SSL_session_reused(session_.get()) == 1;
  return parameters;
}

Result<TlsSession::Progress> TlsSession::authenticate_peer() {
  const int result = SSL_do_handshake(session_.get());
  if (result != 1) return classify_failure(result);
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  if (certificate == nullptr) return make_error(EACCES, "the peer sent no certificate");
  SEAMFS_CHECK(secrets_.send.sequence_number > 0 && secrets_.receive.sequence_number > 0);
  const auto role = get_certificate_role(*certificate);
  SEAMFS_RETURN_IF_ERROR(role);
  if (expected_role_ && *role != *expected_role_) {
    return make_error(EACCES, "the peer's certificate has role {}, expected {}",
                      get_role_name(*role), get_role_name(*expected_role_));
  }
  peer_role_ = *role;
  return Progress::kDone;
}

Result<TlsSession::Progress> TlsSession::send_greeting() {
  const EncodedGreeting encoded{.traffic_class = static_cast<uint8_t>(greeting_.traffic_class),
                                .encrypt_payload = greeting_.encrypt_payload,
                                .endpoint_index = greeting_.endpoint_index,
                                .features = greeting_.features};
  SSL_set_mode(session_.get(), SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  const std::string record = std::string(reinterpret_cast<const char*>(&encoded), sizeof(encoded)) +
                             greeting_.forward_address;
  const int size = SSL_write(session_.get(), record.data(), static_cast<int>(record.size()));
  return size > 0 ? Progress::kDone : classify_failure(size);
}

Result<TlsSession::Progress> TlsSession::receive_greeting() {
  std::array<char, sizeof(EncodedGreeting) + kMaxForwardAddressBytes> record{};
  const int size = SSL_read(session_.get(), record.data(), record.size());
  if (size <= 0) return classify_failure(size);
  EncodedGreeting encoded;
  std::memcpy(&encoded, record.data(), sizeof(encoded));
  // The greetings of other versions have other sizes.
  const bool has_magic =
      size > std::ssize(encoded.magic) && encoded.magic == EncodedGreeting().magic;
  if (has_magic && encoded.version != kProtocolVersion) {
    return make_error(EPROTO, "the peer has protocol version {}, expected {}: upgrade {}",
                      encoded.version, kProtocolVersion,
                      encoded.version < kProtocolVersion ? "the peer" : "this node");
  }
  if (!has_magic || std::cmp_less(size, sizeof(encoded)) || SSL_pending(session_.get()) != 0 ||
      encoded.traffic_class > static_cast<uint8_t>(TrafficClass::kSharedFragments)) {
    return make_error(EPROTO, "the peer is not a SeamFS node: malformed greeting");
  }
  peer_greeting_ = {static_cast<TrafficClass>(encoded.traffic_class), encoded.encrypt_payload != 0,
                    encoded.endpoint_index, encoded.features,
                    std::string(record.begin() + sizeof(encoded), record.begin() + size)};
  return Progress::kDone;
}

Result<TlsSession::Progress> TlsSession::classify_failure(int return_value) {
  const int system_error = errno;
  const int kind = SSL_get_error(session_.get(), return_value);
  if (kind == SSL_ERROR_WANT_READ) return Progress::kNeedsRead;
  if (kind == SSL_ERROR_WANT_WRITE) return Progress::kNeedsWrite;
  if (const long code = SSL_get_verify_result(session_.get()); code != X509_V_OK) {
    return make_error(EACCES, "the peer's certificate {}", describe_verification_error(code));
  }
  if (kind == SSL_ERROR_SYSCALL && system_error != 0) {
    return make_error(system_error, "{}", std::strerror(system_error));
  }
  switch (kind == SSL_ERROR_SSL ? ERR_GET_REASON(ERR_peek_error()) : 0) {
    case 0:
    case SSL_R_UNEXPECTED_EOF_WHILE_READING:
      return make_error(ECONNRESET, "connection closed by the peer during the handshake");
    case SSL_R_PEER_DID_NOT_RETURN_A_CERTIFICATE:
      return make_error(EACCES, "the peer sent no certificate");
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
      return make_error(EACCES, "the peer refused this node's certificate: {}",
                        take_openssl_error());
    default:
      return make_error(EPROTO, "the peer is not a SeamFS node: TLS handshake failed: {}",
                        take_openssl_error());
  }
}

}  // namespace seamfs::rpc
