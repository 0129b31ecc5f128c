#include <gtest/gtest.h>

#include "shared/cluster/manager_link.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {
namespace {

// A network whose manager greets each connection when run_with_certificate() ends.
class CertificateRenewalTest : public testing::Test, Network, ManagerLink::Listener {
 protected:
  // Returns the serial number with which the link's latest connection was opened.
  uint64_t run_with_certificate(CertificateInfo certificate) {
    certificate_ = std::move(certificate);
    if (handler_ == nullptr) runtime_.run_exclusive([this] { link_.start(); });
    simulation_.run_for(std::chrono::seconds(1));
    runtime_.run_exclusive([this] {
      ReceivedMessage greeting;
      greeting.connection = serials_.size();
      greeting.header.mutable_manager_response()->set_is_leader(true);
      handler_->handle_message(std::move(greeting));
    });
    return serials_.back();
  }

  void close_connection() {
    runtime_.run_exclusive([this] { handler_->handle_close(serials_.size(), {ECONNRESET, ""}); });
  }

 private:
  ConnectionId connect(const std::string& /*address*/, Role /*expected_role*/,
                       TrafficClass /*traffic_class*/, ConnectionHandler& handler) override {
    handler_ = &handler;
    serials_.push_back(certificate_.serial);
    return serials_.size();
  }
  [[nodiscard]] CertificateInfo get_own_certificate() const override { return certificate_; }

  Status listen(const std::string& /*address*/, ConnectionHandler& /*handler*/) override {
    return {};
  }
  ConnectionId connect_through(const Peer& /*relay*/, const std::string& address,
                               Role expected_role, TrafficClass traffic_class,
                               ConnectionHandler& handler) override {
    return connect(address, expected_role, traffic_class, handler);
  }
  void set_forwarding_policy(ForwardingPolicy /*policy*/) override {}
  void send(ConnectionId /*connection*/, wire::Envelope /*header*/,
            BufferList /*payload*/) override {}
  void close(ConnectionId /*connection*/) override {}
  [[nodiscard]] size_t get_queued_bytes(ConnectionId /*connection*/) const override { return 0; }
  void set_receive_paused(ConnectionId /*connection*/, bool /*is_paused*/) override {}
  void handle_manager_connect() override {}
  void handle_manager_response(wire::ManagerResponse /*response*/) override {}

  Simulation simulation_{1};
  SimulatedRuntime& runtime_ = simulation_.add_node("node", Role::kServer).get_runtime();
  CertificateInfo certificate_;
  std::vector<uint64_t> serials_;  // Of each connection.
  ConnectionHandler* handler_ = nullptr;
  ManagerLink link_{runtime_, *this, {"manager-0"}, *this};
};

TEST_F(CertificateRenewalTest, ServerReconnectsOnlyWithItsOwnCertificate) {
  EXPECT_EQ(run_with_certificate({.name = "server-0", .serial = 1}), 1);
  EXPECT_EQ(run_with_certificate({.name = "server-1", .serial = 2}), 1);
  EXPECT_EQ(run_with_certificate({.name = "server-1", .serial = 3}), 1);
  EXPECT_EQ(run_with_certificate({.name = "server-0", .serial = 4}), 4);
}

TEST_F(CertificateRenewalTest, WriterReconnectsOnlyWithAWritableCertificate) {
  EXPECT_EQ(run_with_certificate({.name = "client", .serial = 1}), 1);
  EXPECT_EQ(run_with_certificate({.name = "reader", .serial = 2, .is_read_only = true}), 1);
  EXPECT_EQ(run_with_certificate({.name = "reader", .serial = 3, .is_read_only = true}), 1);
  EXPECT_EQ(run_with_certificate({.name = "server-0", .serial = 4}), 1);
  EXPECT_EQ(run_with_certificate({.name = "boat", .serial = 5}), 5);
}

TEST_F(CertificateRenewalTest, ClientWhoseNameStartsWithServerReconnects) {
  EXPECT_EQ(run_with_certificate({.name = "server-room", .serial = 1}), 1);
  EXPECT_EQ(run_with_certificate({.name = "boat", .serial = 2}), 2);
  EXPECT_EQ(run_with_certificate({.name = "server-2b", .serial = 3}), 3);
  EXPECT_EQ(run_with_certificate({.name = "server-", .serial = 4}), 4);
}

TEST_F(CertificateRenewalTest, WriterReconnectsOnceItsCertificateIsRestored) {
  EXPECT_EQ(run_with_certificate({.name = "client", .serial = 1}), 1);
  close_connection();
  EXPECT_EQ(run_with_certificate({.name = "reader", .serial = 2, .is_read_only = true}), 2);
  EXPECT_EQ(run_with_certificate({.name = "client", .serial = 1}), 1);
}

TEST_F(CertificateRenewalTest, ReaderReconnectsWithAReadOnlyCertificate) {
  EXPECT_EQ(run_with_certificate({.name = "reader", .serial = 1, .is_read_only = true}), 1);
  EXPECT_EQ(run_with_certificate({.name = "reader", .serial = 2, .is_read_only = true}), 2);
}

}  // namespace
}  // namespace seamfs::simulation
