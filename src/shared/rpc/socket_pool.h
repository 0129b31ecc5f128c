#pragma once

#include <map>

#include "shared/common/runtime.h"
#include "shared/rpc/connection.h"

namespace seamfs::rpc {

// A socket of this node, and the handshake that establishes it unless it was accepted.
struct Socket {
  std::shared_ptr<Connection> connection;
  std::shared_ptr<FrameInbox> inbox;  // Of the connection's loop.
  std::weak_ptr<Handshake> handshake;

  // As Network::is_path_working().
  [[nodiscard]] bool is_path_working() const;
};

// The shared sockets that one transport has connected: one for each peer and traffic class. A
// socket outlives its channels, so a user that replaces a silent channel repeats no handshake.
// Requires the runtime lock.
class SocketPool {
 public:
  struct Key {
    Peer destination;
    std::optional<Peer> relay;
    TrafficClass traffic_class = TrafficClass::kSharedRequests;

    auto operator<=>(const Key&) const = default;
  };
  struct Entry {
    Socket socket;
    TimePoint start_time;
    uint64_t certificate_serial = 0;
    uint32_t last_channel_number = 0;
    int idle_interval_count = 0;
  };

  // A new primary gets a handshake from every client at once, and needs seconds for thousands. So
  // requests wait only this long for theirs if the socket for fragments works.
  static constexpr Duration kMaxHandshakeWait = std::chrono::milliseconds(100);

  SocketPool(Runtime& runtime, std::function<Socket(const Key&)> start_socket,
             std::function<void(const Socket&)> close_socket)
      : runtime_(runtime),
        start_socket_(std::move(start_socket)),
        close_socket_(std::move(close_socket)) {}

  // Returns the socket for a new channel, and keeps it open while the result has a copy. Replaces a
  // socket that has stalled, or presented another certificate than this node's current one.
  std::shared_ptr<Entry> acquire_socket(const Key& key, uint64_t certificate_serial);
  // Returns the socket that should carry the channels of `key` now. That is `own`, the result of
  // acquire_socket(), or the socket for fragments while the one for requests is late.
  std::shared_ptr<Entry> select_carrier(Key key, std::shared_ptr<Entry> own);
  std::vector<Socket> take_all_sockets();

 private:
  [[nodiscard]] bool has_stalled(const Entry& entry) const;
  void close_idle_sockets();

  Runtime& runtime_;
  std::function<Socket(const Key&)> start_socket_;
  std::function<void(const Socket&)> close_socket_;
  std::map<Key, std::shared_ptr<Entry>> entries_;
  std::vector<std::shared_ptr<Entry>> outdated_entries_;  // They get no further channel.
  bool is_timer_pending_ = false;
};

}  // namespace seamfs::rpc
