#include <openssl/conf.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "shared/rpc/frame_stream.h"
#include "shared/rpc/node_certificate.h"
#include "shared/rpc/socket.h"
#include "shared/rpc/tls_session.h"
#include "shared/rpc/transport_fixture.h"

namespace seamfs::rpc {
namespace {

// A peer on a blocking socket that uses libssl for everything, records included.
class LibsslPeer {
 public:
  // Verifies nothing, and presents no certificate if `files` has none.
  LibsslPeer(FileDescriptor socket, const TlsFiles& files) : socket_(std::move(socket)) {
    std::signal(SIGPIPE, SIG_IGN);
    fcntl(socket_.get(), F_SETFL, 0);
    if (!files.certificate.empty()) {
      SSL_use_certificate_file(session_.get(), files.certificate.c_str(), SSL_FILETYPE_PEM);
      SSL_use_PrivateKey_file(session_.get(), files.key.c_str(), SSL_FILETYPE_PEM);
    }
    SSL_set_fd(session_.get(), socket_.get());
    SSL_set_connect_state(session_.get());
  }

  bool exchange_greetings(char version = kProtocolVersion, bool encrypt_payload = true) {
    std::array<char, 32> greeting{'S', 'E', 'A', 'M', 'F', version, 1, encrypt_payload, 0};
    greeting[16] = kSupportedFeatures;
    return read_bytes(greeting.size()) && write_bytes(std::as_bytes(std::span(greeting)));
  }
  bool write_bytes(std::span<const std::byte> bytes) {
    return SSL_write(session_.get(), bytes.data(), bytes.size()) > 0;
  }
  std::optional<std::vector<std::byte>> read_bytes(size_t size) {
    std::vector<std::byte> bytes(size);
    for (size_t position = 0; position < size;) {
      const int count = SSL_read(session_.get(), &bytes[position], size - position);
      if (count <= 0) return std::nullopt;
      position += count;
    }
    return bytes;
  }
  SSL* get_session() { return session_.get(); }

 private:
  FileDescriptor socket_;
  OpensslPointer<SSL_CTX> context_{SSL_CTX_new(TLS_method())};
  OpensslPointer<SSL> session_{SSL_new(context_.get())};
};

class TlsTest : public CertificateFixture {
 protected:
  static LibsslPeer connect_peer(TestNode& node, const TlsFiles& files) {
    const uint16_t port = parse_address(node.start_listening()).value().port;
    return {start_connecting({asio::ip::address_v4::loopback(), port}).value(), files};
  }

  TestNode server{make_options(Role::kServer)};
  TlsFiles client_files = make_options(Role::kClient).tls;
  Buffer header = encode_frame_header(make_header(9), 0).value();
};

TEST_F(TlsTest, DecryptsRecordsAndKeyUpdatesOfLibssl) {
  LibsslPeer peer = connect_peer(server, client_files);
  ASSERT_TRUE(peer.exchange_greetings());
  for (const size_t size : {0, 1, 15, 4097, 100'000}) {
    const Buffer payload = generate_bytes(size, size);
    peer.write_bytes(encode_frame_header(make_header(size), size).value().get_bytes());
    SSL_key_update(peer.get_session(), SSL_KEY_UPDATE_NOT_REQUESTED);
    peer.write_bytes(payload.get_bytes());
    EXPECT_TRUE(
        std::ranges::equal(server.messages.pop_value().payload.get_bytes(), payload.get_bytes()));
  }
}

TEST_F(TlsTest, LibsslDecryptsRecordsAndKeyUpdates) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  const FileDescriptor socket(sockets[0]);
  LibsslPeer peer(FileDescriptor{sockets[1]}, client_files);
  std::jthread greeter([&] { EXPECT_TRUE(peer.exchange_greetings()); });
  const auto context = create_tls_context(make_options(Role::kServer).tls).value();
  TlsSession session(*context, socket.get(), {}, std::nullopt);
  ASSERT_EQ(session.advance_handshake().value(), TlsSession::Progress::kDone);
  greeter.join();

  RecordEncryptor encryptor(session.get_parameters().secrets.value().send, /*records_per_key=*/3);
  std::vector<std::byte> record(RecordEncryptor::kMaxOutputBytes);
  for (size_t size = 1; size <= kMaxRecordContentBytes; size += 43 * 3) {
    Buffer content = generate_bytes(size, size);
    std::byte* data = content.get_mutable_bytes().data();
    const std::array parts{iovec{data, size / 3}, iovec{data + size / 3, size - size / 3}};
    const size_t record_size = encryptor.encrypt_record(parts, record.data());
    ASSERT_EQ(write(socket.get(), record.data(), record_size), record_size);
    ASSERT_TRUE(std::ranges::equal(peer.read_bytes(size).value(), content.get_bytes()));
  }
}

TEST_F(TlsTest, AcceptsPlaintextOnlyIfBothEndsDisableEncryption) {
  TestNode trusting_server(make_options(Role::kServer, /*encrypt_payload=*/false));
  const auto send_plaintext = [&](TestNode& node, bool encrypt_payload) {
    LibsslPeer peer = connect_peer(node, client_files);
    ASSERT_TRUE(peer.exchange_greetings(kProtocolVersion, encrypt_payload));
    ASSERT_GT(write(SSL_get_fd(peer.get_session()), header.data(), header.size()), 0);
  };
  send_plaintext(server, false);
  EXPECT_THAT(server.close_reasons.pop_value(), is_error(EPROTO, "malformed TLS record"));
  send_plaintext(trusting_server, true);
  EXPECT_THAT(trusting_server.close_reasons.pop_value(), is_error(EPROTO, "malformed TLS record"));
  send_plaintext(trusting_server, false);
  EXPECT_EQ(get_request_id(trusting_server.messages.pop_value().header), 9);
  EXPECT_TRUE(server.messages.empty());
}

TEST_F(TlsTest, ClosesOnAnOversizedFrameAfterDeliveringEarlierOnes) {
  LibsslPeer peer = connect_peer(server, client_files);
  ASSERT_TRUE(peer.exchange_greetings());
  const FramePrefix oversized{.payload_size = UINT32_MAX};
  peer.write_bytes(header.get_bytes());
  peer.write_bytes(std::as_bytes(std::span(&oversized, 1)));
  EXPECT_THAT(server.close_reasons.pop_value(), is_error(EPROTO, "oversized frame"));
  EXPECT_EQ(get_request_id(server.messages.pop_value().header), 9);
  EXPECT_FALSE(peer.read_bytes(1));
}

TEST_F(TlsTest, RefusesAClientWithAForeignAnExpiredOrNoCertificate) {
  for (const TlsFiles& files :
       {issue_files(make_authority("other"), {.name = "foreign"}),
        issue_files(authority, {.name = "expired", .validity_days = -1}), TlsFiles{}}) {
    EXPECT_FALSE(connect_peer(server, files).exchange_greetings());
  }
  EXPECT_TRUE(server.accepted.empty());
}

// Runs both ends of handshakes on the calling thread. Each has a new context, as after a restart.
class ResumptionTest : public TlsTest {
 protected:
  Result<SessionParameters> run_handshake() {
    return run_handshake(*create_tls_context(server_files).value());
  }

  // Offers the ticket of the previous handshake. Returns what the accepting side has learned.
  Result<SessionParameters> run_handshake(SSL_CTX& server_context) {
    std::signal(SIGPIPE, SIG_IGN);
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    const std::array sockets{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
    TlsSession acceptor(server_context, sockets[0].get(), {}, std::nullopt);
    TlsSession connector(*client_context, sockets[1].get(), {}, Role::kServer);
    connector.offer_ticket(ticket);
    while (true) {
      const auto connect_progress = connector.advance_handshake();
      SEAMFS_RETURN_IF_ERROR(connect_progress);
      const auto accept_progress = acceptor.advance_handshake();
      SEAMFS_RETURN_IF_ERROR(accept_progress);
      if (*accept_progress == TlsSession::Progress::kDone) break;
    }
    ticket = connector.get_ticket();
    return acceptor.get_parameters();
  }

  TlsFiles server_files = make_options(Role::kServer).tls;
  OpensslPointer<SSL_CTX> client_context = create_tls_context(client_files).value();
  OpensslPointer<SSL_SESSION> ticket;
};

TEST_F(ResumptionTest, KeepsThePeersSerialNumberAcrossARestart) {
  const SessionParameters first = run_handshake().value();
  EXPECT_FALSE(first.is_resumed);
  for (int count = 0; count < 2; ++count) {
    const SessionParameters next = run_handshake().value();
    EXPECT_TRUE(next.is_resumed);
    EXPECT_EQ(next.peer_certificate.serial, first.peer_certificate.serial);
    EXPECT_NE(next.secrets.value().send.bytes, first.secrets.value().send.bytes);
  }
}

TEST_F(ResumptionTest, IgnoresTheTicketOfAnotherServer) {
  ASSERT_TRUE(run_handshake());
  server_files = make_options(Role::kServer).tls;
  EXPECT_FALSE(run_handshake().value().is_resumed);
}

// Whoever has the previous private key can compute its ticket keys.
TEST_F(ResumptionTest, RenewalOfARunningServerReplacesItsTicketKeys) {
  const auto node = NodeCertificate::load_files(server_files).value();
  ASSERT_TRUE(run_handshake(node->get_context()));
  ASSERT_TRUE(run_handshake(node->get_context()).value().is_resumed);

  const TlsFiles renewed_files = make_options(Role::kServer).tls;
  std::filesystem::last_write_time(renewed_files.key,
                                   last_write_time(server_files.key) + std::chrono::seconds(1));
  std::filesystem::rename(renewed_files.certificate, server_files.certificate);
  std::filesystem::rename(renewed_files.key, server_files.key);
  node->reload_files();
  EXPECT_FALSE(run_handshake(node->get_context()).value().is_resumed);
  EXPECT_TRUE(run_handshake().value().is_resumed);  // After a restart.
}

TEST_F(ResumptionTest, RefusesAClientWhoseCertificateHasExpiredSince) {
  X509* certificate = SSL_CTX_get0_certificate(client_context.get());
  const auto authority_key = read_private_key(authority.key).value();
  // Repeats if the machine stalls for longer than the certificate lasts.
  do {
    X509_gmtime_adj(X509_getm_notAfter(certificate), 1);
    ASSERT_GT(X509_sign(certificate, authority_key.get(), EVP_sha256()), 0);
  } while (!run_handshake());
  while (X509_cmp_current_time(X509_get0_notAfter(certificate)) > 0) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  const auto parameters = run_handshake();
  ASSERT_FALSE(parameters);
  EXPECT_THAT(parameters.error(), is_error(EACCES, "has expired"));
}

TEST_F(TlsTest, RefusesAnotherProtocolVersion) {
  LibsslPeer peer = connect_peer(server, client_files);
  ASSERT_TRUE(peer.exchange_greetings(kProtocolVersion + 1));
  EXPECT_FALSE(peer.read_bytes(1));
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(TlsTest, RefusesVersion1AfterAGreetingFromWhichItCanReadTheVersion) {
  LibsslPeer peer = connect_peer(server, client_files);
  const std::array<char, 8> greeting{'S', 'E', 'A', 'M', 'F', 1, 1, 1};
  const auto received = peer.read_bytes(greeting.size());
  ASSERT_TRUE(received);
  EXPECT_EQ(std::string_view(reinterpret_cast<const char*>(received->data()), 6), "SEAMF\2");
  ASSERT_TRUE(peer.read_bytes(SSL_pending(peer.get_session())));
  peer.write_bytes(std::as_bytes(std::span(greeting)));
  EXPECT_FALSE(peer.read_bytes(1));
  EXPECT_TRUE(server.accepted.empty());
}

TEST_F(TlsTest, BothEndsLearnTheirCommonFeaturesOrTheMissingOnes) {
  const auto make_node = [this](Role role, FeatureOffer features) {
    TransportOptions options = make_options(role);
    options.features = features;
    return TestNode(options);
  };
  TestNode listener = make_node(Role::kServer, {.supported = 0b0111, .required = 0b0001});
  const std::string address = listener.start_listening();

  TestNode compatible = make_node(Role::kClient, {.supported = 0b1011, .required = 0});
  compatible.send_message(compatible.connect_to(address), make_header(1));
  const ReceivedMessage request = listener.messages.pop_value();
  EXPECT_EQ(request.features, 0b0011);
  listener.send_message(request.connection, make_header(2));
  EXPECT_EQ(compatible.messages.pop_value().features, 0b0011);

  TestNode older = make_node(Role::kClient, {.supported = 0, .required = 0});
  older.connect_to(address);
  EXPECT_THAT(older.close_reasons.pop_value(), is_error(EPROTO, "0x1: upgrade this node"));
  TestNode newer = make_node(Role::kClient, {.supported = 0b1111, .required = 0b1001});
  newer.connect_to(address);
  EXPECT_THAT(newer.close_reasons.pop_value(), is_error(EPROTO, "0x8: upgrade the peer"));
}

// These are the greetings of releases 0.2.0, 0.3.0 and 0.4.0.
TEST_F(TlsTest, OlderReleaseIsRefusedInBothDirections) {
  for (const FeatureSet supported :
       {FeatureSet{0}, kFormat3Feature, kFormat3Feature | kFormat4Feature}) {
    const auto make_older_options = [&](Role role) {
      TransportOptions options = make_options(role);
      options.features = {.supported = supported, .required = 0};
      return options;
    };
    TestNode current_server(make_options(Role::kServer));
    TestNode older_client(make_older_options(Role::kClient));
    older_client.connect_to(current_server.start_listening());
    EXPECT_THAT(older_client.close_reasons.pop_value(), is_error(EPROTO, "upgrade this node"));

    TestNode older_server(make_older_options(Role::kServer));
    TestNode current_client(make_options(Role::kClient));
    current_client.connect_to(older_server.start_listening());
    EXPECT_THAT(current_client.close_reasons.pop_value(),
                is_error(EPROTO, "runs an older release"));
  }
}

TEST_F(TlsTest, OverridesSystemDefaultsThatWouldBreakTheRecordLayer) {
  const auto path = directory / "openssl.cnf";
  std::ofstream(path) << "openssl_conf = modules\n[modules]\nssl_conf = ssl\n"
                         "[ssl]\nsystem_default = defaults\n[defaults]\n"
                         "Options = KTLS\nNumTickets = 2\nRecordPadding = 512\n"
                         "Ciphersuites = TLS_CHACHA20_POLY1305_SHA256\n";
  ASSERT_EQ(CONF_modules_load_file(path.c_str(), nullptr, 0), 1);
  const OpensslPointer<SSL_CTX> default_context(SSL_CTX_new(TLS_method()));
  const auto context = create_tls_context(client_files).value();
  TestNode receiver(make_options(Role::kServer));
  TestNode sender(make_options(Role::kClient));
  CONF_modules_finish();

  EXPECT_NE(SSL_CTX_get_options(default_context.get()) & SSL_OP_ENABLE_KTLS, 0);
  EXPECT_EQ(SSL_CTX_get_options(context.get()) & SSL_OP_ENABLE_KTLS, 0);
  sender.send_message(sender.connect_to(receiver.start_listening()), make_header(1));
  receiver.send_message(receiver.accepted.pop_value(), make_header(2));
  EXPECT_EQ(get_request_id(receiver.messages.pop_value().header), 1);
  EXPECT_EQ(get_request_id(sender.messages.pop_value().header), 2);
}

TEST_F(TlsTest, NamesTheFaultOfTheOwnFiles) {
  const auto get_error = [](const TlsFiles& files) { return Transport::create({files}).error(); };
  const auto& [own_authority, certificate, key] = client_files;
  const TlsFiles foreign = issue_files(make_authority("other"), {.name = "foreign"});
  EXPECT_THAT(get_error({own_authority, directory / "absent.pem", key}),
              is_error(ENOENT, "absent.pem"));
  EXPECT_THAT(get_error({own_authority, key, key}), is_error(EINVAL, "not a PEM certificate"));
  EXPECT_THAT(get_error({own_authority, certificate, foreign.key}),
              is_error(EINVAL, "does not match"));
  EXPECT_THAT(get_error({foreign.authority, certificate, key}),
              is_error(EACCES, "another cluster"));
  EXPECT_THAT(get_error({own_authority, authority.certificate, authority.key}),
              is_error(EACCES, "no valid role"));
  EXPECT_THAT(get_error(issue_files(authority, {.name = "expired", .validity_days = -1})),
              is_error(EACCES, "has expired"));
}

TEST_F(TlsTest, IssuesPrivateKeysAndHostNames) {
  const TlsFiles files = issue_files(authority, {.name = "node", .hosts = {"localhost", "::1"}});
  for (const auto& key : {files.key, authority.key}) {
    EXPECT_EQ(std::filesystem::status(key).permissions(), std::filesystem::perms{0600});
  }
  const auto certificate = read_certificate(files.certificate).value();
  EXPECT_EQ(X509_check_host(certificate.get(), "localhost", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "::1", 0), 1);
  EXPECT_THAT(issue_certificate(authority, {.name = "node", .hosts = {"a,DNS:b"}}, files).error(),
              is_error(EINVAL, "not a host name"));
}

}  // namespace
}  // namespace seamfs::rpc
