#include "rpc/transport.h"

#include <sys/resource.h>

#include <map>

#include "protocol/conversions.h"
#include "rpc/connection.h"
#include "rpc/listener.h"
#include "rpc/threaded_runtime.h"

namespace seamfs::rpc {
namespace {

// With fewer data threads the lock is rarely contended, and a handoff only adds a wake-up.
constexpr unsigned kMinThreadsForTaskLoop = 4;

// A loop submits its frames early at this size, while they are still in its cache.
constexpr size_t kMaxInboxBytes = kMiB;

using Output = ThreadedRuntime::Output;

ConnectionId allocate_connection_id() {
  static std::atomic<ConnectionId> last_id = 0;
  return ++last_id;
}

// The usual soft limit of 1,024 is below the number of clients of a server.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

class TcpTransport final : public Transport, private Connection::Observer {
 public:
  TcpTransport(const TransportOptions& options, OpensslPointer<SSL_CTX> tls_context)
      : encrypt_payload_(options.encrypt_payload),
        tls_context_(std::move(tls_context)),
        task_loop_(options.data_thread_count >= kMinThreadsForTaskLoop
                       ? std::make_unique<EventLoop>("seamfs-tasks")
                       : nullptr) {
    for (unsigned index = 0; index < options.data_thread_count; ++index) {
      data_loops_.push_back(std::make_unique<EventLoop>(fmt::format("seamfs-data-{}", index)));
      inboxes_[data_loops_.back().get()];
    }
    inboxes_[&control_loop_];
  }
  ~TcpTransport() override { TcpTransport::stop(); }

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

  void stop() override {
    runtime_.stop();
    handshake_loop_.stop();
    control_loop_.stop();
    for (const auto& loop : data_loops_) loop->stop();
    if (task_loop_) task_loop_->stop();
    listeners_.clear();
    for (const auto& [id, entry] : connections_) {
      entry.connection->close_socket();
      if (const auto handshake = entry.handshake.lock()) handshake->cancel();
    }
    connections_.clear();
  }

  Status listen(const std::string& address, ConnectionHandler& handler) override {
    raise_descriptor_limit();
    auto socket = open_listening_socket(address);
    SEAMFS_RETURN_IF_ERROR(socket);
    listeners_.push_back(std::make_unique<Listener>(
        handshake_loop_, *tls_context_, Greeting{.encrypt_payload = encrypt_payload_},
        std::move(*socket), [this, &handler](AuthenticatedSocket accepted) {
          const SessionParameters& parameters = accepted.parameters;
          EventLoop& loop = select_loop(parameters.traffic_class, parameters.peer_role);
          loop.post_task([this, &loop, &handler, accepted = std::move(accepted)]() mutable {
            adopt_socket(loop, std::move(accepted), handler);
          });
        }));
    return {};
  }

  ConnectionId connect(const std::string& address, Role expected_role, TrafficClass traffic_class,
                       ConnectionHandler& handler) override {
    const ConnectionId id = allocate_connection_id();
    EventLoop& loop = select_loop(traffic_class, std::nullopt);
    auto connection = create_connection(id, loop);
    auto handshake = std::make_shared<Handshake>(
        handshake_loop_, *tls_context_, Greeting{traffic_class, encrypt_payload_},
        [&loop, connection](Result<AuthenticatedSocket> socket) {
          loop.post_task([connection, socket = std::move(socket)]() mutable {
            connection->start(std::move(socket));
          });
        });
    connections_.emplace(id, Entry{std::move(connection), &handler, handshake});
    post_to_handshake_loop([handshake = std::move(handshake), address, expected_role] {
      handshake->start_as_client(address, expected_role);
    });
    return id;
  }

  void send(ConnectionId id, wire::Envelope header, BufferList payload) override {
    const Entry* entry = find_entry(id);
    if (entry == nullptr || !entry->connection->request_send(header, std::move(payload))) return;
    // Payloads must not delay the heartbeats of the control loop.
    if (runtime_.get_output_mode() == Output::kHandedOver ||
        (!data_loops_.empty() && control_loop_.is_current_thread())) {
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
  };

  struct ReceivedFrame {
    ConnectionId connection = 0;
    Role peer_role = Role::kClient;
    Frame frame;
    std::vector<VerifiedSlice> verified_slices;
  };

  // The frames that one loop has read and not yet submitted.
  struct alignas(64) Inbox {
    std::vector<ReceivedFrame> frames;
    size_t payload_bytes = 0;
  };

  // Collects the frames of all sockets that are ready, so that they share one acquisition of the
  // lock, and their output shares frames and disk writes.
  void handle_frames(ConnectionId id, Role peer_role, std::vector<Frame> frames,
                     EventLoop& loop) override {
    Inbox& inbox = inboxes_.at(&loop);
    if (inbox.frames.empty()) loop.post_task([this, &inbox] { submit_frames(inbox); });
    for (Frame& frame : frames) {
      inbox.payload_bytes += frame.payload.size();
      auto verified_slices = verify_slices(frame.header.get_bytes(), frame.payload);
      inbox.frames.push_back({id, peer_role, std::move(frame), std::move(verified_slices)});
    }
    if (inbox.payload_bytes >= kMaxInboxBytes) submit_frames(inbox);
  }

  void submit_frames(Inbox& inbox) {
    if (inbox.frames.empty()) return;
    inbox.payload_bytes = 0;
    submit_exclusive([this, frames = std::exchange(inbox.frames, {})]() mutable {
      for (ReceivedFrame& frame : frames) {
        dispatch_frame(std::move(frame));
        runtime_.run_deferred_tasks();
      }
    });
  }

  // The header is parsed here, because its many small objects would be cache misses on another core
  // than the one that allocated them.
  void dispatch_frame(ReceivedFrame received) {
    const Entry* entry = find_entry(received.connection);
    if (entry == nullptr) return;
    ReceivedMessage message{.connection = received.connection,
                            .peer_role = received.peer_role,
                            .payload = std::move(received.frame.payload),
                            .verified_slices = std::move(received.verified_slices)};
    const Status status = decode_frame_header(received.frame.header, message.header);
    if (!status) return dispatch_failure(received.connection, status.error());
    entry->handler->handle_message(std::move(message));
  }

  void handle_failure(ConnectionId id, const Error& reason, EventLoop& loop) override {
    submit_frames(inboxes_.at(&loop));
    submit_exclusive([this, id, reason] { dispatch_failure(id, reason); });
  }

  void dispatch_failure(ConnectionId id, const Error& reason) {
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
    Connection::Observer& observer = *this;
    return std::make_shared<Connection>(id, loop, observer);
  }

  // `accepted_role` is absent for an outgoing connection. Each kind of connection is dealt out by
  // itself, because the few between servers carry most of the bytes.
  EventLoop& select_loop(TrafficClass traffic_class, std::optional<Role> accepted_role) {
    if (traffic_class == TrafficClass::kControl || data_loops_.empty()) return control_loop_;
    const size_t count = data_loops_.size();
    if (!accepted_role) return *data_loops_[outgoing_count_++ % count];
    if (accepted_role == Role::kServer) return *data_loops_[count - 1 - server_count_++ % count];
    return *data_loops_[client_count_++ % count];
  }

  // Runs on the thread of `loop`.
  void adopt_socket(EventLoop& loop, AuthenticatedSocket socket, ConnectionHandler& handler) {
    const ConnectionId id = allocate_connection_id();
    const auto connection = create_connection(id, loop);
    run_exclusive([&] {
      connections_.emplace(id, Entry{connection, &handler});
      handler.handle_accept(id, socket.parameters.peer_role);
    });
    connection->start(std::move(socket));
  }

  void wake_after_unlock(std::shared_ptr<Connection> connection) {
    runtime_.run_after_unlock([connection = std::move(connection)] { connection->wake_loop(); });
  }

  void post_to_handshake_loop(Task task) {
    runtime_.run_after_unlock(
        [this, task = std::move(task)]() mutable { handshake_loop_.post_task(std::move(task)); });
  }

  const bool encrypt_payload_;
  OpensslPointer<SSL_CTX> tls_context_;
  std::map<const EventLoop*, Inbox> inboxes_;  // Each only for the thread of its loop.
  // The handshake loop is destroyed first: its pending tasks own connections of the other loops.
  EventLoop control_loop_{"seamfs-control"};
  std::vector<std::unique_ptr<EventLoop>> data_loops_;
  EventLoop handshake_loop_{"seamfs-connect"};
  std::unique_ptr<EventLoop> task_loop_;
  ThreadedRuntime runtime_{control_loop_, task_loop_.get()};

  // Guarded by the runtime lock.
  std::vector<std::unique_ptr<Listener>> listeners_;
  absl::flat_hash_map<ConnectionId, Entry> connections_;
  size_t outgoing_count_ = 0;

  // Only for the handshake loop's thread.
  size_t server_count_ = 0;
  size_t client_count_ = 0;
};

}  // namespace
}  // namespace seamfs::rpc

namespace seamfs {

Result<std::unique_ptr<Transport>> Transport::create(const TransportOptions& options) {
  auto tls_context = rpc::create_tls_context(options.tls);
  SEAMFS_RETURN_IF_ERROR(tls_context);
  try {
    return std::make_unique<rpc::TcpTransport>(options, std::move(*tls_context));
  } catch (const std::system_error& error) {
    return make_error(error.code().value(), "cannot start the network threads: {}", error.what());
  }
}

}  // namespace seamfs
