#pragma once

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <condition_variable>
#include <deque>
#include <random>

#include "shared/common/file_descriptor.h"
#include "shared/common/temporary_directory.h"
#include "shared/rpc/certificates.h"
#include "shared/rpc/transport.h"

namespace seamfs {

template <typename T>
class BlockingQueue {
 public:
  void push_value(T value) {
    const std::lock_guard lock(mutex_);
    values_.push_back(std::move(value));
    condition_.notify_all();
  }

  T pop_value() {
    std::unique_lock lock(mutex_);
    if (!condition_.wait_for(lock, std::chrono::minutes(1), [&] { return !values_.empty(); })) {
      throw std::runtime_error("timeout while waiting for an event");
    }
    T value = std::move(values_.front());
    values_.pop_front();
    return value;
  }

  bool empty() {
    const std::lock_guard lock(mutex_);
    return values_.empty();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<T> values_;
};

// A transport that records its events.
struct TestNode : ConnectionHandler {
  explicit TestNode(const TransportOptions& options)
      : transport(Transport::create(options).value()) {}
  explicit TestNode(std::unique_ptr<Transport> child) : transport(std::move(child)) {}
  ~TestNode() override { transport->stop(); }

  void handle_accept(ConnectionId connection, Role /*peer_role*/) override {
    accepted.push_value(connection);
  }
  void handle_message(ReceivedMessage message) override { messages.push_value(std::move(message)); }
  void handle_close(ConnectionId /*connection*/, const Error& reason) override {
    close_reasons.push_value(reason);
  }

  // Returns a loopback address whose port stays reserved, with no listener, while the node lives.
  std::string reserve_address() {
    reserved_socket = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    setsockopt(reserved_socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    EXPECT_EQ(bind(reserved_socket.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    getsockname(reserved_socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
    return fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  Status listen_on(const std::string& address) {
    Status status;
    transport->run_exclusive([&] { status = transport->listen(address, *this); });
    return status;
  }

  std::string start_listening() {
    std::string address = reserve_address();
    EXPECT_TRUE(listen_on(address));
    return address;
  }

  ConnectionId connect_to(const std::string& address, Role expected_role = Role::kServer,
                          TrafficClass traffic_class = TrafficClass::kData) {
    ConnectionId connection = 0;
    transport->run_exclusive(
        [&] { connection = transport->connect(address, expected_role, traffic_class, *this); });
    return connection;
  }

  void send_message(ConnectionId connection, wire::Envelope header, BufferList payload = {}) {
    transport->run_exclusive(
        [&] { transport->send(connection, std::move(header), std::move(payload)); });
  }

  BlockingQueue<ConnectionId> accepted;
  BlockingQueue<ReceivedMessage> messages;
  BlockingQueue<Error> close_reasons;
  FileDescriptor reserved_socket;
  std::unique_ptr<Transport> transport;
};

inline wire::Envelope make_header(uint64_t request_id) {
  wire::Envelope header;
  header.mutable_manager_request()->set_request_id(request_id);
  return header;
}

inline uint64_t get_request_id(const wire::Envelope& header) {
  return header.manager_request().request_id();
}

inline Buffer generate_bytes(size_t size, uint64_t seed) {
  Buffer buffer = Buffer::allocate(size);
  std::minstd_rand engine(seed + 1);
  for (std::byte& byte : buffer.get_mutable_bytes()) byte = static_cast<std::byte>(engine() >> 8);
  return buffer;
}

MATCHER_P2(is_error, code, text, "") {
  *result_listener << "code=" << arg.code << " message=" << arg.message;
  return arg.code == code && arg.message.find(text) != std::string::npos;
}

// Provides certificates in a temporary directory.
class CertificateFixture : public testing::Test {
 protected:
  ~CertificateFixture() override { std::filesystem::remove_all(directory); }

  AuthorityFiles make_authority(const std::string& name) {
    const AuthorityFiles files{directory / name / "authority.pem", directory / name / "key.pem"};
    EXPECT_TRUE(create_authority("seamfs", files));
    return files;
  }

  TlsFiles issue_files(const AuthorityFiles& issuer, const CertificateRequest& request) {
    const auto node = directory / std::to_string(certificate_count++);
    const TlsFiles files{node / "authority.pem", node / "certificate.pem", node / "key.pem"};
    EXPECT_TRUE(issue_certificate(issuer, request, files));
    return files;
  }

  TransportOptions make_options(Role role, bool encrypt_payload = true) {
    return {issue_files(authority, {.name = "node", .role = role}), encrypt_payload,
            role == Role::kServer ? 4U : 0U};
  }

  std::filesystem::path directory = create_temporary_directory();
  AuthorityFiles authority = make_authority("cluster");
  int certificate_count = 0;
};

}  // namespace seamfs
