#pragma once

#include <deque>
#include <map>

#include "shared/cluster/cluster_map.h"
#include "shared/cluster/file_layout.h"
#include "shared/protocol/conversions.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::server {

inline constexpr InodeId kInode = 7;
inline constexpr int kPending = -1;  // In place of an error code: no response has arrived.

wire::DataRequest make_lease_request(StridedRange pattern, ByteRange needed);
inline wire::DataRequest make_lease_request(ByteRange needed) {
  return make_lease_request(StridedRange::from_range(needed), needed);
}
wire::DataRequest make_read_request(ByteRange range,
                                    wire::ReadRequest::Mode mode = wire::ReadRequest::COHERENT);
wire::DataRequest make_lock_request(wire::FileLock::Mode mode, ByteRange range, bool is_blocking);

// Sends single messages of data.proto about file kInode to the primary of one group, and
// records what arrives. Each call lets the simulation run long enough for an immediate response.
class ProtocolClient : private ConnectionHandler {
 public:
  ProtocolClient(simulation::Simulation& simulation, const ClusterMap& map, SessionId session,
                 GroupId group, Role role);

  // Opens a connection and sends nothing. The previous one stays open and is ignored.
  void open_connection();
  // Opens a connection and sends a hello with the next generation.
  void connect();
  void send_report(wire::LeaseReport report = {});
  void send_envelope(wire::Envelope envelope, BufferList payload = {});

  // These return the request ID.
  uint64_t send(wire::DataRequest request, BufferList payload = {});
  uint64_t acquire(ByteRange needed) { return send(make_lease_request(needed)); }
  uint64_t flush(uint64_t offset, std::string_view bytes);
  uint64_t read(ByteRange range) { return send(make_read_request(range)); }
  uint64_t query_size();

  void release(uint64_t lease_id, ByteRange range = kWholeFile);
  void cancel(uint64_t request_id);
  void reply_to_callback(size_t index, bool is_complete = true);
  // Acquires, flushes and releases.
  void save(uint64_t offset, std::string_view bytes);

  // Returns the signed layout of kInode, which send() adds to a request that has none.
  [[nodiscard]] FileLayout get_layout(Revision creation_revision = 0) const;
  // Returns 0, an errno value or kPending.
  [[nodiscard]] int get_error(uint64_t request_id) const;
  [[nodiscard]] const wire::DataResponse& get_response(uint64_t request_id) const {
    return responses_.at(request_id);
  }
  // Returns the bytes of a read reply without its holes, or "(no reply)".
  [[nodiscard]] std::string get_bytes(uint64_t request_id) const;
  [[nodiscard]] std::vector<ByteRange> get_windows(uint64_t request_id) const;

  const SessionId session;
  uint64_t generation = 0;
  uint64_t next_request_id = 1;
  ConnectionId connection = 0;
  Duration response_delay = std::chrono::milliseconds(50);
  std::deque<wire::Callback> callbacks;
  size_t batch_count = 0;
  bool is_closed = false;
  bool is_refused = false;
  simulation::SimulatedNode& node;

 private:
  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId closed, const Error& /*reason*/) override {
    is_closed = is_closed || closed == connection;
  }

  simulation::Simulation& simulation_;
  const ClusterMap& map_;
  GroupId group_;
  std::map<uint64_t, wire::DataResponse> responses_;
  std::map<uint64_t, std::string> read_bytes_;
};

}  // namespace seamfs::server
