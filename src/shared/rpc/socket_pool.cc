#include "shared/rpc/socket_pool.h"

namespace seamfs::rpc {
namespace {

using namespace std::chrono_literals;

// TCP's retransmission backoff outlasts a partition, so a new socket recovers sooner.
constexpr Duration kMinAgeOfStalledSocket = 2s;
// For a peer whose operating system acknowledges. A busy one answers long before.
constexpr Duration kOpenTimeout = 15s;
constexpr Duration kIdleCheckInterval = 1s;
constexpr int kMaxIdleIntervalCount = 5;

}  // namespace

bool Socket::is_path_working() const {
  if (connection->is_established()) return connection->is_acknowledged();
  const auto pending_handshake = handshake.lock();
  // Without a handshake, its socket is on the way to the connection's loop.
  return pending_handshake ? pending_handshake->is_path_working() : !connection->is_closed();
}

std::shared_ptr<SocketPool::Entry> SocketPool::acquire_socket(const Key& key,
                                                              uint64_t certificate_serial) {
  std::shared_ptr<Entry>& entry = entries_[key];
  if (entry && has_stalled(*entry)) {
    close_socket_(std::exchange(entry, nullptr)->socket);
  } else if (entry && (entry->certificate_serial != certificate_serial ||
                       entry->last_channel_number == UINT32_MAX)) {
    outdated_entries_.push_back(std::exchange(entry, nullptr));
  }
  if (!entry) {
    entry =
        std::make_shared<Entry>(Entry{start_socket_(key), runtime_.get_time(), certificate_serial});
  }
  entry->idle_interval_count = 0;
  if (!std::exchange(is_timer_pending_, true)) {
    runtime_.schedule(kIdleCheckInterval, [this] { close_idle_sockets(); });
  }
  return entry;
}

std::shared_ptr<SocketPool::Entry> SocketPool::select_carrier(Key key, std::shared_ptr<Entry> own) {
  if (key.traffic_class != TrafficClass::kSharedRequests ||
      own->socket.connection->is_established() ||
      runtime_.get_time() - own->start_time < kMaxHandshakeWait) {
    return own;
  }
  key.traffic_class = TrafficClass::kSharedFragments;
  const auto found = entries_.find(key);
  if (found == entries_.end()) return own;
  const Entry& other = *found->second;
  const bool is_usable = other.socket.connection->is_established() && !has_stalled(other) &&
                         other.certificate_serial == own->certificate_serial &&
                         other.last_channel_number < UINT32_MAX;
  return is_usable ? found->second : own;
}

std::vector<Socket> SocketPool::take_all_sockets() {
  std::vector<Socket> sockets;
  for (const auto& [key, entry] : std::exchange(entries_, {})) sockets.push_back(entry->socket);
  for (const auto& entry : std::exchange(outdated_entries_, {})) sockets.push_back(entry->socket);
  return sockets;
}

bool SocketPool::has_stalled(const Entry& entry) const {
  const Connection& connection = *entry.socket.connection;
  return connection.is_closed() || connection.get_unanswered_duration() > kOpenTimeout ||
         (runtime_.get_time() - entry.start_time > kMinAgeOfStalledSocket &&
          !entry.socket.is_path_working());
}

void SocketPool::close_idle_sockets() {
  const auto close_if_idle = [this](const std::shared_ptr<Entry>& entry) {
    // A slow handshake is finished, because its user may return.
    const bool is_idle = entry.use_count() == 1 && entry->socket.handshake.expired();
    entry->idle_interval_count = is_idle ? entry->idle_interval_count + 1 : 0;
    if (entry->idle_interval_count < kMaxIdleIntervalCount) return false;
    close_socket_(entry->socket);
    return true;
  };
  std::erase_if(entries_, [&](const auto& entry) { return close_if_idle(entry.second); });
  std::erase_if(outdated_entries_, close_if_idle);
  is_timer_pending_ = !entries_.empty() || !outdated_entries_.empty();
  if (is_timer_pending_) runtime_.schedule(kIdleCheckInterval, [this] { close_idle_sockets(); });
}

}  // namespace seamfs::rpc
