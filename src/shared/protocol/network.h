#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/protocol/certificate_info.h"
#include "shared/protocol/envelope.pb.h"
#include "shared/protocol/features.h"

namespace seamfs {

using ConnectionId = uint64_t;  // Never 0 and never reused within a process.

inline constexpr size_t kMaxHeaderBytes = 32 * kMiB;
inline constexpr size_t kMaxPayloadBytes = 16 * kMiB;

// The role in a peer's certificate.
enum class Role { kClient, kServer, kManager, kAdmin };

// Control connections carry no payload and are not delayed by the work of data connections. The
// connections of a shared class to the endpoints of one process are channels of one socket.
enum class TrafficClass { kControl, kData, kSharedRequests, kSharedFragments };

constexpr bool is_shared(TrafficClass traffic_class) {
  return traffic_class >= TrafficClass::kSharedRequests;
}

struct Peer {
  std::string address;  // HOST:PORT.
  Role role = Role::kServer;

  auto operator<=>(const Peer&) const = default;
};

// Whose connections a process forwards, and where to. Only clients may ask for that.
struct ForwardingPolicy {
  std::set<std::string> addresses;          // HOST:PORT of the cluster's nodes.
  std::set<uint64_t> revoked_certificates;  // Serial numbers.

  [[nodiscard]] bool permits(Role role, uint64_t serial, const std::string& address) const {
    return role == Role::kClient && !revoked_certificates.contains(serial) &&
           addresses.contains(address);
  }
};

// Bytes of a payload that are known to have the CRC32C `checksum`.
struct VerifiedSlice {
  uint64_t position = 0;
  uint64_t length = 0;
  uint32_t checksum = 0;

  bool operator==(const VerifiedSlice&) const = default;
};

struct ReceivedMessage {
  ConnectionId connection = 0;
  Role peer_role = Role::kClient;
  wire::Envelope header;
  Buffer payload;
  // Checked outside the runtime lock, in ascending order. May be incomplete.
  std::vector<VerifiedSlice> verified_slices;
  FeatureSet features = kSupportedFeatures;  // Those that both ends of the connection support.
};

// Called under the runtime lock, never from within a call to Network.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  // Only for connections accepted by listen(), after authentication.
  virtual void handle_accept(ConnectionId /*connection*/, Role /*peer_role*/) {}
  virtual void handle_message(ReceivedMessage message) = 0;
  // The connection failed or the peer closed it. ECONNREFUSED: nothing listens at the address.
  // EACCES: authentication failed. EPROTO: a malformed frame or another protocol version.
  virtual void handle_close(ConnectionId connection, const Error& reason) = 0;
};

// Authenticated, ordered message streams. A connection delivers a prefix of what was sent. It
// may stall without limit and without an error, so users need their own timeouts. All methods
// require the runtime lock and ignore connections that are closed.
class Network {
 public:
  virtual ~Network() = default;

  virtual Status listen(const std::string& address, ConnectionHandler& handler) = 0;
  // Returns at once. Messages may be sent before the connection is established.
  virtual ConnectionId connect(const std::string& address, Role expected_role,
                               TrafficClass traffic_class, ConnectionHandler& handler) = 0;
  // As connect(), but `relay` forwards the bytes. Authentication and encryption stay end to end. If
  // the relay refuses, or cannot connect, the error is ECONNRESET.
  virtual ConnectionId connect_through(const Peer& relay, const std::string& address,
                                       Role expected_role, TrafficClass traffic_class,
                                       ConnectionHandler& handler) = 0;
  // Applies to all listening sockets of the process. They forward nothing by default.
  virtual void set_forwarding_policy(ForwardingPolicy policy) = 0;
  virtual void send(ConnectionId connection, wire::Envelope header, BufferList payload = {}) = 0;
  // No handler is called for the connection afterwards. Queued messages may be lost.
  virtual void close(ConnectionId connection) = 0;

  // Returns the bytes that send() accepted and the operating system has not.
  [[nodiscard]] virtual size_t get_queued_bytes(ConnectionId connection) const = 0;
  // Backpressure on an accepted connection. Messages that were already read may still be delivered.
  virtual void set_receive_paused(ConnectionId connection, bool is_paused) = 0;
  // True if the peer's operating system acknowledges what an outgoing connection sends. A peer that
  // is silent then is busy or stopped, and another connection would only add to its load.
  [[nodiscard]] virtual bool is_path_working(ConnectionId /*connection*/) const { return false; }

  // Returns null for a connection that is closed or was not accepted, and on a network without
  // certificates. The result is valid until the next call that opens or closes a connection.
  [[nodiscard]] virtual const PeerIdentity* find_peer(ConnectionId /*connection*/) const {
    return nullptr;
  }
  // Returns the certificate that this node's next connection will use.
  [[nodiscard]] virtual CertificateInfo get_own_certificate() const { return {}; }
};

}  // namespace seamfs
