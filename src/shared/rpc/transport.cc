#include "shared/rpc/transport.h"

#include <absl/cleanup/cleanup.h>

#include <map>

#include "shared/common/address.h"
#include "shared/protocol/receive_progress.h"
#include "shared/rpc/connection.h"
#include "shared/rpc/listener_table.h"
#include "shared/rpc/node_certificate.h"
#include "shared/rpc/socket_pool.h"
#include "shared/rpc/threaded_runtime.h"
#include "shared/rpc/transport_loops.h"

namespace seamfs::rpc {
namespace {

using Output = ThreadedRuntime::Output;

ConnectionId allocate_connection_id() {
  static std::atomic<ConnectionId> last_id = 0;
  return ++last_id;
}

class TcpTransport final : public Transport,
                           public ReceiveProgressSource,
                           private FrameInbox::Receiver {
 public:
  // Without `parent_listeners`, the transport has listening sockets of its own.
  static Result<std::unique_ptr<Transport>> start(const TransportOptions& options,
                                                  std::shared_ptr<NodeCertificate> certificate,
                                                  ListenerTable* parent_listeners) {
    try {
      return std::make_unique<TcpTransport>(options, std::move(certificate), parent_listeners);
    } catch (const std::system_error& error) {
      return make_error(error.code().value(), "cannot start the network threads: {}", error.what());
    }
  }

  TcpTransport(const TransportOptions& options, std::shared_ptr<NodeCertificate> certificate,
               ListenerTable* parent_listeners)
      : encrypt_payload_(options.encrypt_payload),
        features_(options.features),
        certificate_(std::move(certificate)),
        loops_(options.data_thread_count),
        listeners_(parent_listeners != nullptr ? *parent_listeners : own_listeners_) {
    FrameInbox::Receiver& receiver = *this;
    for (EventLoop* loop : loops_.list_connection_loops())
      inboxes_[loop] = std::make_shared<FrameInbox>(*loop, runtime_, receiver);
    if (parent_listeners == nullptr) runtime_.run_exclusive([this] { schedule_reload(); });
  }
  ~TcpTransport() override { TcpTransport::stop(); }

  Result<std::unique_ptr<Transport>> create_child(unsigned data_thread_count) override {
    listeners_.add_child(data_thread_count);
    return start({.encrypt_payload = encrypt_payload_,
                  .data_thread_count = data_thread_count,
                  .features = features_},
                 certificate_, &listeners_);
  }

  [[nodiscard]] TimePoint get_time() const override { return runtime_.get_time(); }
  [[nodiscard]] int64_t get_wall_time_ns() const override { return runtime_.get_wall_time_ns(); }
  uint64_t generate_random() override { return runtime_.generate_random(); }
  TimerId schedule(Duration delay, Task task) override {
    return runtime_.schedule(delay, std::move(task));
  }
  void cancel(TimerId timer) override { runtime_.cancel(timer); }
  void defer(Task task) override { runtime_.defer(std::move(task)); }
  void defer_output(Task task) override { runtime_.defer_output(std::move(task)); }
  void run_after_unlock(Task task) override { runtime_.run_after_unlock(std::move(task)); }
  void run_exclusive(Task task) override { runtime_.run_exclusive(std::move(task)); }
  void run_exclusive_and_send(Task task) override {
    runtime_.run_exclusive(std::move(task), Output::kDirect);
  }
  void send_directly() override { runtime_.set_output_mode(Output::kDirect); }
  void submit_exclusive(Task task) override { runtime_.submit_exclusive(std::move(task)); }
  void post(Task task) override { runtime_.post(std::move(task)); }

  [[nodiscard]] const PeerIdentity* find_peer(ConnectionId id) const override {
    const Entry* entry = find_entry(id);
    return entry != nullptr && entry->peer ? &*entry->peer : nullptr;
  }
  [[nodiscard]] uint64_t get_peer_serial(ConnectionId id) const override {
    const Entry* entry = find_entry(id);
    if (entry == nullptr || !entry->socket.connection->is_established()) return 0;
    return entry->socket.connection->get_parameters().peer_certificate.serial;
  }
  [[nodiscard]] CertificateInfo get_own_certificate() const override {
    return certificate_->get_info();
  }

  void halt() override {
    remove_endpoints();
    while (!connections_.empty()) close(connections_.begin()->first);
    for (const Socket& socket : pool_.take_all_sockets()) close_socket(socket);
    runtime_.halt();
  }

  void stop() override {
    runtime_.stop();
    remove_endpoints();
    for (const auto& [loop, inbox] : inboxes_) inbox->stop();
    loops_.stop();
    for (const auto& [loop, inbox] : inboxes_) inbox->discard_events();
    own_listeners_.close_sockets();
    std::vector<Socket> sockets = pool_.take_all_sockets();
    for (const auto& [id, entry] : std::exchange(connections_, {})) {
      if (entry.socket.inbox) {
        sockets.push_back(entry.socket);
      } else {  // The socket's loop may belong to the parent.
        entry.socket.connection->request_channel_close(entry.channel);
        entry.socket.connection->write_directly();
      }
    }
    for (const Socket& socket : sockets) {
      socket.connection->close_socket();
      if (const auto handshake = socket.handshake.lock()) handshake->cancel();
    }
  }

  Status listen(const std::string& address, ConnectionHandler& handler) override {
    const auto select_loop = [this](const SessionParameters& parameters) -> EventLoop& {
      return loops_.select_loop(parameters.traffic_class, parameters.peer_role);
    };
    const auto accept_socket = [this, &handler, select_loop](AuthenticatedSocket accepted) {
      EventLoop& loop = select_loop(accepted.parameters);
      loop.post_task([this, &loop, &handler, accepted = std::move(accepted)]() mutable {
        adopt_socket(loop, std::move(accepted), handler);
      });
    };
    const auto accept_channel = [this, &handler](const std::shared_ptr<Connection>& connection,
                                                 uint32_t number) {
      return adopt_channel(connection, number, handler);
    };
    SEAMFS_RETURN_IF_ERROR(
        listeners_.add_endpoint(address, {accept_socket, select_loop, accept_channel}));
    endpoint_addresses_.push_back(address);
    return {};
  }

  ConnectionId connect(const std::string& address, Role expected_role, TrafficClass traffic_class,
                       ConnectionHandler& handler) override {
    return open_channel(std::nullopt, address, expected_role, traffic_class, handler);
  }

  ConnectionId connect_through(const Peer& relay, const std::string& address, Role expected_role,
                               TrafficClass traffic_class, ConnectionHandler& handler) override {
    return open_channel(relay, address, expected_role, traffic_class, handler);
  }

  void set_forwarding_policy(ForwardingPolicy policy) override {
    listeners_.set_forwarding_policy(std::move(policy));
  }

  void send(ConnectionId id, wire::Envelope header, BufferList payload) override {
    const Entry* entry = find_entry(id);
    if (entry == nullptr) return;
    const std::shared_ptr<Connection>& connection = entry->socket.connection;
    if (!connection->request_send(entry->channel, header, std::move(payload))) return;
    // Payloads must not delay the heartbeats of the control loop.
    if (runtime_.get_output_mode() == Output::kHandedOver || loops_.is_dedicated_control_thread()) {
      return wake_after_unlock(connection);
    }
    runtime_.run_after_unlock([connection] { connection->write_directly(); });
  }

  void close(ConnectionId id) override {
    auto node = connections_.extract(id);
    if (node.empty()) return;
    const Entry& entry = node.mapped();
    if (!entry.socket.connection->is_shared()) return close_socket(entry.socket);
    entry.socket.connection->request_channel_close(entry.channel);
    wake_after_unlock(entry.socket.connection);
  }

  [[nodiscard]] size_t get_queued_bytes(ConnectionId id) const override {
    const Entry* entry = find_entry(id);
    return entry != nullptr ? entry->channel->get_queued_bytes().load() : 0;
  }

  [[nodiscard]] bool is_path_working(ConnectionId id) const override {
    const Entry* entry = find_entry(id);
    return entry != nullptr && entry->socket.is_path_working();
  }

  bool take_receive_progress(ConnectionId id) override {
    const auto entry = connections_.find(id);
    if (entry == connections_.end()) return false;
    const uint64_t progress = entry->second.socket.connection->get_receive_progress();
    return std::exchange(entry->second.receive_progress, progress) != progress && progress != 0;
  }

  void set_receive_paused(ConnectionId id, bool is_paused) override {
    const Entry* entry = find_entry(id);
    if (entry == nullptr || !entry->channel->set_paused(is_paused)) return;
    if (!entry->socket.connection->is_shared()) return wake_after_unlock(entry->socket.connection);
    runtime_.run_after_unlock([channel = entry->channel] { channel->resume_delivery(); });
  }

 private:
  struct Entry {
    Socket socket;  // Has no inbox if it was accepted and is shared.
    std::shared_ptr<Channel> channel;
    ConnectionHandler* handler = nullptr;
    std::shared_ptr<SocketPool::Entry> pool_entry;
    std::optional<PeerIdentity> peer;  // Of an accepted connection.
    uint64_t receive_progress = 0;
  };

  ConnectionId open_channel(std::optional<Peer> relay, const std::string& address,
                            Role expected_role, TrafficClass traffic_class,
                            ConnectionHandler& handler) {
    const EndpointAddress endpoint = split_endpoint_address(address);
    const SocketPool::Key key{
        {endpoint.socket_address, expected_role}, std::move(relay), traffic_class};
    const ConnectionId id = allocate_connection_id();
    Entry entry{.handler = &handler};
    uint32_t number = 0;
    if (is_shared(traffic_class)) {
      const auto own = pool_.acquire_socket(key, certificate_->get_info().serial);
      entry.pool_entry = pool_.select_carrier(key, own);
      if (traffic_class == TrafficClass::kSharedRequests &&
          (entry.pool_entry != own || !own->socket.connection->is_established())) {
        watch_carrier(id, key, own);
      }
      entry.socket = entry.pool_entry->socket;
      number = ++entry.pool_entry->last_channel_number;
      wake_after_unlock(entry.socket.connection);
    } else {
      entry.socket = start_socket(key, endpoint.endpoint_index);
    }
    entry.channel = std::make_shared<Channel>(id, number, entry.socket.connection,
                                              entry.socket.inbox, /*grants_credit=*/false);
    entry.socket.connection->request_open(entry.channel, endpoint.endpoint_index);
    connections_.emplace(id, std::move(entry));
    return id;
  }

  // Resets a channel that is on the wrong socket, so that its user reconnects on the right one.
  // Ends when the channel is on `own`, and that is established.
  void watch_carrier(ConnectionId id, const SocketPool::Key& key,
                     std::shared_ptr<SocketPool::Entry> own) {
    runtime_.schedule(SocketPool::kMaxHandshakeWait, [this, id, key, own = std::move(own)] {
      const Entry* entry = find_entry(id);
      if (entry == nullptr) return;
      const Connection& connection = *own->socket.connection;
      if (entry->pool_entry == own && (connection.is_established() || connection.is_closed()))
        return;
      if (entry->pool_entry != pool_.select_carrier(key, own) || connection.is_closed()) {
        return dispatch_failure(id, {ECONNRESET, "the requests move to another socket"});
      }
      watch_carrier(id, key, own);
    });
  }

  Socket start_socket(const SocketPool::Key& key, uint8_t endpoint_index) {
    EventLoop& loop = loops_.select_loop(key.traffic_class, std::nullopt);
    auto connection = std::make_shared<Connection>(loop, is_shared(key.traffic_class));
    auto handshake = std::make_shared<Handshake>(
        loops_.get_handshake_loop(), certificate_->get_context(),
        Greeting{key.traffic_class, encrypt_payload_, endpoint_index, features_},
        [&loop, connection](Result<AuthenticatedSocket> socket) {
          loop.post_task([connection, socket = std::move(socket)]() mutable {
            connection->start(std::move(socket));
          });
        });
    post_to_handshake_loop([this, handshake, key] {
      handshake->start_as_client(key.destination, key.relay, certificate_->get_tickets());
    });
    return {std::move(connection), inboxes_.at(&loop), handshake};
  }

  void close_socket(const Socket& socket) {
    socket.connection->request_close();
    wake_after_unlock(socket.connection);
    if (auto handshake = socket.handshake.lock()) {
      post_to_handshake_loop([handshake = std::move(handshake)] { handshake->cancel(); });
    }
  }

  void remove_endpoints() {
    for (const auto& address : std::exchange(endpoint_addresses_, {})) {
      listeners_.remove_endpoint(address);
    }
  }

  void dispatch_message(ReceivedMessage message) override {
    if (const Entry* entry = find_entry(message.connection))
      entry->handler->handle_message(std::move(message));
  }

  void dispatch_failure(ConnectionId id, const Error& reason) override {
    const Entry* entry = find_entry(id);
    if (entry == nullptr) return;
    ConnectionHandler& handler = *entry->handler;
    close(id);
    handler.handle_close(id, reason);
  }

  [[nodiscard]] const Entry* find_entry(ConnectionId id) const {
    const auto entry = connections_.find(id);
    return entry != connections_.end() ? &entry->second : nullptr;
  }

  // Runs on the thread of `loop`.
  void adopt_socket(EventLoop& loop, AuthenticatedSocket socket, ConnectionHandler& handler) {
    const auto connection = std::make_shared<Connection>(loop, /*is_shared=*/false);
    const auto channel = std::make_shared<Channel>(allocate_connection_id(), 0, connection,
                                                   inboxes_.at(&loop), /*grants_credit=*/false);
    connection->request_open(channel, 0);
    const Entry entry{.socket = {connection, inboxes_.at(&loop)},
                      .channel = channel,
                      .handler = &handler,
                      .peer = PeerIdentity{socket.parameters.peer_certificate,
                                           get_peer_address(socket.socket.get())}};
    bool is_added = false;  // Stays false after halt().
    run_exclusive([&] {
      add_accepted_entry(entry, socket.parameters.peer_role);
      is_added = true;
    });
    if (is_added) connection->start(std::move(socket));
  }

  // Runs on the thread of the connection's loop, which must not wait for the runtime lock.
  std::shared_ptr<Channel> adopt_channel(const std::shared_ptr<Connection>& connection,
                                         uint32_t number, ConnectionHandler& handler) {
    const SessionParameters& parameters = connection->get_parameters();
    EventLoop* loop = loops_.find_current_loop();
    if (loop == nullptr) loop = &loops_.select_loop(parameters.traffic_class, parameters.peer_role);
    auto channel = std::make_shared<Channel>(allocate_connection_id(), number, connection,
                                             inboxes_.at(loop), /*grants_credit=*/true);
    // A new primary gets a channel from every client, so they must share acquisitions of the lock.
    loop->post_task(
        [this, &handler, &inbox = *inboxes_.at(loop), channel,
         weak_connection = std::weak_ptr(connection),
         peer = PeerIdentity{parameters.peer_certificate, connection->get_peer_address()},
         role = parameters.peer_role] {
          const auto connection = weak_connection.lock();
          if (!connection) return;
          std::ignore = channel->set_paused(false);
          absl::Cleanup close_after_halt = [connection, channel] {
            connection->request_channel_close(channel);
            connection->wake_loop();
          };
          inbox.add_task([this, entry = Entry{{connection}, channel, &handler, nullptr, peer}, role,
                          close_after_halt = std::move(close_after_halt)]() mutable {
            std::move(close_after_halt).Cancel();
            add_accepted_entry(entry, role);
          });
          channel->resume_delivery();
        });
    return channel;
  }

  void add_accepted_entry(const Entry& entry, Role peer_role) {
    connections_.emplace(entry.channel->get_id(), entry);
    entry.handler->handle_accept(entry.channel->get_id(), peer_role);
  }

  void schedule_reload() {
    runtime_.schedule(std::chrono::seconds(1), [this] {
      post_to_handshake_loop([certificate = certificate_] { certificate->reload_files(); });
      schedule_reload();
    });
  }

  void wake_after_unlock(std::shared_ptr<Connection> connection) {
    runtime_.run_after_unlock([connection = std::move(connection)] { connection->wake_loop(); });
  }

  void post_to_handshake_loop(Task task) {
    runtime_.run_after_unlock([this, task = std::move(task)]() mutable {
      loops_.get_handshake_loop().post_task(std::move(task));
    });
  }

  const bool encrypt_payload_;
  const FeatureOffer features_;
  std::shared_ptr<NodeCertificate> certificate_;
  std::map<const EventLoop*, std::shared_ptr<FrameInbox>> inboxes_;
  TransportLoops loops_;
  ThreadedRuntime runtime_{loops_.get_control_loop(), loops_.get_task_loop()};
  ListenerTable own_listeners_{loops_.get_handshake_loop(),
                               certificate_->get_context(),
                               {.encrypt_payload = encrypt_payload_, .features = features_}};
  ListenerTable& listeners_;

  // Guarded by the runtime lock.
  std::vector<std::string> endpoint_addresses_;
  absl::flat_hash_map<ConnectionId, Entry> connections_;
  SocketPool pool_{runtime_, [this](const SocketPool::Key& key) { return start_socket(key, 0); },
                   std::bind_front(&TcpTransport::close_socket, this)};
};

}  // namespace
}  // namespace seamfs::rpc

namespace seamfs {

Result<std::unique_ptr<Transport>> Transport::create(const TransportOptions& options) {
  auto certificate = rpc::NodeCertificate::load_files(options.tls);
  SEAMFS_RETURN_IF_ERROR(certificate);
  return rpc::TcpTransport::start(options, std::move(*certificate), nullptr);
}

}  // namespace seamfs
