#pragma once

#include <memory>

#include "shared/common/runtime.h"
#include "shared/protocol/network.h"
#include "shared/rpc/options.h"

namespace seamfs {

// The production Runtime and Network of one node: threads, TCP and mutual TLS 1.3. Socket I/O,
// encryption and checksums happen outside the runtime lock.
class Transport : public Runtime, public Network {
 public:
  // Starts the threads. Fails if a certificate is missing, expired or does not match its key.
  static Result<std::unique_ptr<Transport>> create(const TransportOptions& options);
  // Returns a transport with a lock and threads of its own, which shares this one's certificate
  // and listening sockets (see make_endpoint_address()). Stop it before this one.
  virtual Result<std::unique_ptr<Transport>> create_child(unsigned data_thread_count) = 0;

  // As run_exclusive(), but this thread also writes the task's messages to their sockets, which
  // saves a wake-up. For a caller that waits for a reply afterwards.
  virtual void run_exclusive_and_send(Task task) = 0;
  // Has the same effect on the later messages of the current run_exclusive(). Requires the lock.
  virtual void send_directly() = 0;

  // Requires the lock. Returns the serial number of the peer's certificate, or 0 unless
  // `connection` is established.
  [[nodiscard]] virtual uint64_t get_peer_serial(ConnectionId connection) const = 0;

  // Requires the lock. Closes all connections and accepts no more. No task or handler runs after
  // the current one.
  virtual void halt() = 0;
  // Joins the threads. No task or handler runs afterwards, not even through run_exclusive().
  // Must be called, without the runtime lock, before the state machines are destroyed.
  virtual void stop() = 0;
};

}  // namespace seamfs
