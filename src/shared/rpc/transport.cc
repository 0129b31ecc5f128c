#include "shared/rpc/transport.h"

#include <map>

#include "shared/common/address.h"
#include "shared/protocol/receive_progress.h"
#include "shared/rpc/connection.h"
#include "shared/rpc/listener_table.h"
#include "shared/rpc/node_certificate.h"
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
      inboxes_.try_emplace(loop, *loop, runtime_, receiver);
    if (parent_listeners == nullptr) runtime_.run_exclusive([this] { schedule_reload(); });
  }
  ~TcpTransport() override { TcpTransport::stop(); }

  Result<std::unique_ptr<Transport>> create_child(unsigned data_thread_count) override {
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
    return entry != nullptr ? entry->connection->get_peer_serial() : 0;
  }
  [[nodiscard]] CertificateInfo get_own_certificate() const override {
    return certificate_->get_info();
  }

  void halt() override {
    remove_endpoints();
    while (!connections_.empty()) close(connections_.begin()->first);
    runtime_.halt();
  }

  void stop() override {
    runtime_.stop();
    remove_endpoints();
    loops_.stop();
    own_listeners_.close_sockets();
    for (const auto& [id, entry] : connections_) {
      entry.connection->close_socket();
      if (const auto handshake = entry.handshake.lock()) handshake->cancel();
    }
    connections_.clear();
  }

  Status listen(const std::string& address, ConnectionHandler& handler) override {
    const auto handle_accept = [this, &handler](AuthenticatedSocket accepted) {
      const SessionParameters& parameters = accepted.parameters;
      EventLoop& loop = loops_.select_loop(parameters.traffic_class, parameters.peer_role);
      loop.post_task([this, &loop, &handler, accepted = std::move(accepted)]() mutable {
        adopt_socket(loop, std::move(accepted), handler);
      });
    };
    SEAMFS_RETURN_IF_ERROR(listeners_.add_endpoint(address, handle_accept));
    endpoint_addresses_.push_back(address);
    return {};
  }

  ConnectionId connect(const std::string& address, Role expected_role, TrafficClass traffic_class,
                       ConnectionHandler& handler) override {
    const ConnectionId id = allocate_connection_id();
    EventLoop& loop = loops_.select_loop(traffic_class, std::nullopt);
    auto connection = create_connection(id, loop);
    const EndpointAddress endpoint = split_endpoint_address(address);
    auto handshake = std::make_shared<Handshake>(
        loops_.get_handshake_loop(), certificate_->get_context(),
        Greeting{traffic_class, encrypt_payload_, endpoint.endpoint_index, features_},
        [&loop, connection](Result<AuthenticatedSocket> socket) {
          loop.post_task([connection, socket = std::move(socket)]() mutable {
            connection->start(std::move(socket));
          });
        });
    connections_.emplace(id, Entry{std::move(connection), &handler, handshake});
    post_to_handshake_loop([handshake = std::move(handshake), endpoint, expected_role] {
      handshake->start_as_client(endpoint.socket_address, expected_role);
    });
    return id;
  }

  void send(ConnectionId id, wire::Envelope header, BufferList payload) override {
    const Entry* entry = find_entry(id);
    if (entry == nullptr || !entry->connection->request_send(header, std::move(payload))) return;
    // Payloads must not delay the heartbeats of the control loop.
    if (runtime_.get_output_mode() == Output::kHandedOver || loops_.is_dedicated_control_thread()) {
      return wake_after_unlock(entry->connection);
    }
    runtime_.run_after_unlock([connection = entry->connection] { connection->write_directly(); });
  }

  void close(ConnectionId id) override {
    auto node = connections_.extract(id);
    if (node.empty()) return;
    Entry& entry = node.mapped();
    entry.connection->request_close();
    wake_after_unlock(std::move(entry.connection));
    if (auto handshake = entry.handshake.lock()) {
      post_to_handshake_loop([handshake = std::move(handshake)] { handshake->cancel(); });
    }
  }

  [[nodiscard]] size_t get_queued_bytes(ConnectionId id) const override {
    const Entry* entry = find_entry(id);
    return entry != nullptr ? entry->connection->get_queued_bytes() : 0;
  }

  bool take_receive_progress(ConnectionId id) override {
    const Entry* entry = find_entry(id);
    return entry != nullptr && entry->connection->take_receive_progress();
  }

  void set_receive_paused(ConnectionId id, bool is_paused) override {
    const Entry* entry = find_entry(id);
    if (entry != nullptr && entry->connection->request_pause(is_paused)) {
      wake_after_unlock(entry->connection);
    }
  }

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    ConnectionHandler* handler = nullptr;
    std::weak_ptr<Handshake> handshake;
    std::optional<PeerIdentity> peer;  // Of an accepted connection.
  };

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

  std::shared_ptr<Connection> create_connection(ConnectionId id, EventLoop& loop) {
    return std::make_shared<Connection>(id, loop, inboxes_.at(&loop));
  }

  // Runs on the thread of `loop`.
  void adopt_socket(EventLoop& loop, AuthenticatedSocket socket, ConnectionHandler& handler) {
    const ConnectionId id = allocate_connection_id();
    const auto connection = create_connection(id, loop);
    PeerIdentity peer{socket.parameters.peer_certificate, get_peer_address(socket.socket.get())};
    bool is_adopted = false;  // Stays false after halt().
    run_exclusive([&] {
      is_adopted = true;
      connections_.emplace(
          id, Entry{.connection = connection, .handler = &handler, .peer = std::move(peer)});
      handler.handle_accept(id, socket.parameters.peer_role);
    });
    if (is_adopted) connection->start(std::move(socket));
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
  std::map<const EventLoop*, FrameInbox> inboxes_;
  TransportLoops loops_;
  ThreadedRuntime runtime_{loops_.get_control_loop(), loops_.get_task_loop()};
  ListenerTable own_listeners_{loops_.get_handshake_loop(),
                               certificate_->get_context(),
                               {.encrypt_payload = encrypt_payload_, .features = features_}};
  ListenerTable& listeners_;

  // Guarded by the runtime lock.
  std::vector<std::string> endpoint_addresses_;
  absl::flat_hash_map<ConnectionId, Entry> connections_;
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
