#pragma once

#include "shared/protocol/network.h"

namespace seamfs {

// Implemented by a Network that receives frames in parts. On a slow link one frame can take longer
// than any timeout, so its parts are the only evidence that the connection works.
class ReceiveProgressSource {
 public:
  virtual ~ReceiveProgressSource() = default;
  virtual bool take_receive_progress(ConnectionId connection) = 0;
};

// True if bytes of a frame that is still incomplete have arrived on `connection` since the last
// call. Requires the runtime lock.
inline bool take_receive_progress(Network& network, ConnectionId connection) {
  auto* source = dynamic_cast<ReceiveProgressSource*>(&network);
  return source != nullptr && source->take_receive_progress(connection);
}

}  // namespace seamfs
