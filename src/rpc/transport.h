#pragma once

#include <memory>

#include "common/runtime.h"
#include "protocol/network.h"
#include "rpc/options.h"

namespace seamfs {

// The production Runtime and Network of one node: threads, TCP and mutual TLS 1.3. Socket I/O,
// encryption and header coding happen outside the runtime lock.
class Transport : public Runtime, public Network {
 public:
  // Starts the threads. Fails if a certificate is missing, expired or does not match its key.
  static Result<std::unique_ptr<Transport>> create(const TransportOptions& options);

  // Joins the threads. No task or handler runs afterwards, not even through run_exclusive().
  // Must be called, without the runtime lock, before the state machines are destroyed.
  virtual void stop() = 0;
};

}  // namespace seamfs
