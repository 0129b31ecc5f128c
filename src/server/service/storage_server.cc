#include "server/service/storage_server.h"

#include <spdlog/spdlog.h>

#include <set>

#include "server/service/primary.h"

namespace seamfs {
namespace {

using server::ClientTable;
using server::ManagerSession;
using server::MapChange;
using server::Primary;
using server::Request;
using server::ServerContext;

// A backup can receive a file's last mutations after its tombstone, so deletions are repeated
// once, after one to two of these intervals.
constexpr Duration kDeletionRepeatInterval = std::chrono::seconds(10);

}  // namespace

class StorageServer::Implementation final : private ConnectionHandler,
                                            private ManagerSession::Observer,
                                            private ClientTable::Observer {
 public:
  Implementation(Runtime& runtime, Network& network, Store& store, ServerOptions options,
                 FatalErrorHandler handle_fatal_error)
      : runtime_(runtime),
        network_(network),
        store_(store),
        options_(std::move(options)),
        handle_fatal_error_(std::move(handle_fatal_error)),
        manager_(runtime, network, store, options_, *this),
        clients_(runtime, network, manager_.get_map(), options_, *this),
        heartbeat_timer_(runtime),
        deletion_timer_(runtime) {}

  void start(Callback<void> callback) {
    Store::Observer observer{
        .handle_failure = [this](const Error& error) { stop_after_error(error); },
        .handle_corruption =
            [this](ChunkId chunk) {
              if (is_running_) replicator_->repair_chunk(chunk);
            },
    };
    store_.open(std::move(observer), [this, callback = std::move(callback)](Status status) mutable {
      callback(status ? start_serving() : status);
    });
  }

  [[nodiscard]] wire::TargetStatistics get_statistics() const override {
    wire::TargetStatistics statistics = counters_;
    if (!is_running_) return statistics;
    const StoreStatistics store = store_.get_statistics();
    statistics.set_capacity_bytes(store.capacity_bytes);
    statistics.set_free_bytes(store.free_bytes);
    statistics.set_stored_bytes(store.stored_bytes);
    statistics.set_scrubbed_bytes_total(store.scrubbed_bytes);
    statistics.set_compacted_bytes_total(store.compacted_bytes);
    statistics.set_scrubs_running(store.is_scrubbing ? 1 : 0);
    statistics.set_damaged_segments(store.damaged_segment_count);
    const DiskWriteStatistics& writes = store.disk_writes;
    statistics.set_disk_writes_total(writes.write_count);
    statistics.set_disk_written_bytes_total(writes.byte_count);
    statistics.set_disk_write_microseconds_total(writes.latency_sum / std::chrono::microseconds(1));
    statistics.set_disk_busy_microseconds_total(writes.busy_time / std::chrono::microseconds(1));
    statistics.set_client_connections(clients_.get_connection_count());
    replicator_->collect_statistics(statistics);
    return statistics;
  }

 private:
  Status start_serving() {
    SEAMFS_RETURN_IF_ERROR(network_.listen(options_.listen_address, *this));
    replicator_ = Replicator::create({
        .runtime = runtime_,
        .network = network_,
        .store = store_,
        .map = manager_.get_map(),
        .target = options_.id,
        .send_to_manager =
            [this](wire::ManagerRequest request) { manager_.send(std::move(request)); },
        .handle_group_serving = [this](GroupId group) { primary_->handle_group_serving(group); },
    });
    primary_.emplace(ServerContext{runtime_, store_, *replicator_, manager_, manager_.get_map(),
                                   clients_, options_, counters_});
    is_running_ = true;
    manager_.start();
    run_periodic_work();
    return {};
  }

  void stop_after_error(const Error& error) {
    if (!std::exchange(is_running_, false)) return;
    manager_.stop();
    // A store call that failed returns a meaningless result, which must not reach a client.
    clients_.close_all();
    heartbeat_timer_.cancel();
    deletion_timer_.cancel();
    handle_fatal_error_(error);
  }

  void run_periodic_work() {
    heartbeat_timer_.start(options_.heartbeat_interval, [this] { run_periodic_work(); });
    manager_.send_heartbeat();
    clients_.check_timeouts();
    primary_->check_timeouts();
  }

  void delete_files(const RangeSet& inodes) {
    store_.delete_files(inodes);
    for (const ByteRange range : inodes.list_ranges()) recent_deletions_.insert(range);
    if (!deletion_timer_.is_pending()) schedule_repeated_deletion();
  }

  void schedule_repeated_deletion() {
    if (recent_deletions_.empty()) return;
    deletion_timer_.start(kDeletionRepeatInterval,
                          [this, inodes = std::exchange(recent_deletions_, {})] {
                            store_.delete_files(inodes);
                            schedule_repeated_deletion();
                          });
  }

  void handle_accept(ConnectionId connection, Role peer_role) override {
    if (peer_role == Role::kClient) {
      clients_.handle_accept(connection);
    } else if (peer_role == Role::kServer) {
      peer_connections_.insert(connection);
    } else {
      spdlog::warn("closing connection {}: only clients and servers may connect", connection);
      network_.close(connection);
    }
  }

  void handle_message(ReceivedMessage message) override {
    if (!is_running_) return;
    if (message.peer_role == Role::kClient) {
      clients_.handle_message(std::move(message));
    } else if (message.peer_role == Role::kServer && message.header.has_peer_message()) {
      replicator_->handle_peer_message(std::move(message));
    } else {
      spdlog::warn("closing connection {}: its role may not send message kind {}",
                   message.connection, static_cast<int>(message.header.body_case()));
      network_.close(message.connection);
      handle_close(message.connection, {});
    }
  }

  void handle_close(ConnectionId connection, const Error& /*reason*/) override {
    if (peer_connections_.erase(connection) == 0) {
      clients_.close(connection);
    } else if (is_running_) {
      replicator_->handle_peer_close(connection);
    }
  }

  void handle_map_change(const MapChange& change) override {
    clients_.refuse_expired_sessions(change);
    if (!change.deleted_inodes.empty()) delete_files(change.deleted_inodes);
    replicator_->handle_map_change();
    primary_->handle_map_change(change);
    clients_.resume_after_map_change();
  }

  void handle_lease_start() override { primary_->handle_manager_lease_start(); }
  void handle_replacement(const Error& error) override { stop_after_error(error); }
  void handle_request(Request request) override { primary_->handle_request(std::move(request)); }
  void handle_disconnect(ConnectionId connection) override {
    primary_->handle_disconnect(connection);
  }

  Runtime& runtime_;
  Network& network_;
  Store& store_;
  const ServerOptions options_;
  FatalErrorHandler handle_fatal_error_;
  bool is_running_ = false;
  wire::TargetStatistics counters_;
  ManagerSession manager_;
  ClientTable clients_;
  std::unique_ptr<Replicator> replicator_;
  std::optional<Primary> primary_;
  std::set<ConnectionId> peer_connections_;
  RangeSet recent_deletions_;
  Timer heartbeat_timer_;
  Timer deletion_timer_;
};

StorageServer::StorageServer(Runtime& runtime, Network& network, Store& store,
                             ServerOptions options, FatalErrorHandler handle_fatal_error)
    : implementation_(std::make_unique<Implementation>(runtime, network, store, std::move(options),
                                                       std::move(handle_fatal_error))) {}

StorageServer::~StorageServer() = default;

void StorageServer::start(Callback<void> callback) { implementation_->start(std::move(callback)); }

wire::TargetStatistics StorageServer::get_statistics() const {
  return implementation_->get_statistics();
}

}  // namespace seamfs
