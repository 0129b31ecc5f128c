#include "server/service/target.h"

#include <spdlog/spdlog.h>

#include "server/service/peer_permissions.h"
#include "shared/common/address.h"
#include "shared/common/arithmetic.h"

namespace seamfs::server {
namespace {

// A backup can receive a file's last mutations after its tombstone, so deletions are repeated
// once, after one to two of these intervals.
constexpr Duration kDeletionRepeatInterval = std::chrono::seconds(10);

}  // namespace

Target::Target(TargetId id, TargetResources resources, const ServerOptions& options,
               Observer observer)
    : id_(id),
      resources_(std::move(resources)),
      options_(options),
      observer_(std::move(observer)),
      manager_(runtime_, store_, options_, *this),
      clients_(runtime_, network_, manager_.get_map(), options_, *this),
      deletion_timer_(runtime_) {}

void Target::start() {
  Store::Observer observer{
      .handle_failure = [this](const Error& error) { stop_after_error(error); },
      .handle_corruption =
          [this](ChunkId chunk) {
            if (has_failed_) return;
            if (is_fragment_group(chunk.group))
              return fragments_.get_maintenance().handle_corruption(chunk);
            if (replicator_) replicator_->repair_chunk(chunk);
          },
  };
  store_.open(std::move(observer), [this](Status status) {
    if (status) status = start_serving();
    if (!status) stop_after_error(status.error());
  });
}

Status Target::start_serving() {
  const Result<DiskId> disk_id = resources_.read_disk_id();
  SEAMFS_RETURN_IF_ERROR(disk_id);
  disk_id_ = *disk_id;
  SEAMFS_RETURN_IF_ERROR(
      network_.listen(make_endpoint_address(options_.listen_address, get_disk_index(id_)), *this));
  replicator_ = Replicator::create({
      .runtime = runtime_,
      .network = network_,
      .store = store_,
      .ledger = ledger_,
      .map = manager_.get_map(),
      .target = id_,
      .failure_timeouts = options_.failure_timeouts,
      .tail_limits = options_.tail_limits,
      .send_to_manager =
          [this](wire::ManagerRequest request) { manager_.send(std::move(request)); },
      .handle_group_serving = [this](GroupId group) { primary_->handle_group_serving(group); },
      .handle_restored_chunk = [this](ChunkId chunk) { primary_->handle_restored_chunk(chunk); },
      .locate_stripe = std::bind_front(&fragments::StripeLocator::locate_stripe, &stripe_locator_),
      .extend_heartbeat_reply =
          std::bind_front(&SessionContacts::relay_contacts, &clients_.get_contacts()),
      .handle_heartbeat_reply =
          std::bind_front(&SessionContacts::record_relayed_contacts, &clients_.get_contacts()),
  });
  repeat_checker_.emplace(runtime_, network_, *replicator_, manager_.get_map());
  primary_.emplace(
      ServerContext{id_, runtime_, store_, ledger_, *replicator_, manager_, manager_.get_map(),
                    clients_, options_, counters_, *repeat_checker_, fragments_.get_flush_writer(),
                    fragments_.get_maintenance().get_converter(), [this](const Mutation& mutation) {
                      fragments_.get_maintenance().get_crop_reporter().record_write(mutation);
                    }});
  manager_.start();
  return {};
}

Status Target::verify_client_request(ConnectionId connection,
                                     const wire::FragmentRequest& request) {
  const ClusterMap& map = manager_.get_map();
  const PeerIdentity* peer = map.authorizations.empty() ? nullptr : network_.find_peer(connection);
  const wire::Authorization* authorization =
      peer != nullptr ? map.find_authorization(peer->certificate.name) : nullptr;
  if (authorization != nullptr) {
    const bool is_put = request.has_put();
    if (map.revision < request.put().session_revision()) {
      return make_error(EAGAIN, "the map of target {} may lack the key of the token", id_);
    }
    SEAMFS_RETURN_IF_ERROR(access_verifier_.verify_token(
        *authorization, request.inode(),
        is_put ? request.put().layout().access_token() : request.get().access_token(), is_put));
  }
  if (request.has_get()) return {};
  const uint64_t key = manager_.get_layout_key();
  if (!layout_verifier_.is_signed(key, decode_layout(request.put().layout()))) {
    return make_error(EINVAL, "the manager has not issued this layout: inode={}", request.inode());
  }
  return writer_verifier_.verify_put(key, map, request, /*is_restricted=*/authorization != nullptr);
}

void Target::stop_after_error(const Error& error) {
  if (std::exchange(has_failed_, true)) return;
  resources_.halt_executor();
  observer_.handle_failure(error);
}

void Target::run_periodic_work() {
  manager_.send_heartbeat();
  clients_.set_manager_responsive(manager_.is_manager_responsive());
  clients_.check_timeouts();
  contact_relay_.send_relays();
  ledger_.expire_grants(runtime_.get_time());
  primary_->check_timeouts();
  fragments_.get_maintenance().run_periodic_work();
}

void Target::start_scrub() { store_.start_scrub(); }

void Target::send_to_manager(wire::ManagerRequest request) {
  request.set_disk_index(get_disk_index(id_));
  if (!has_failed_) observer_.send_to_manager(std::move(request));
}

wire::TargetReport Target::make_report() const {
  wire::TargetReport report;
  report.set_disk_id(disk_id_);
  wire::TargetStatistics& statistics = *report.mutable_statistics() = counters_;
  const StoreStatistics store = store_.get_statistics();
  statistics.set_capacity_bytes(store.capacity_bytes);
  statistics.set_free_bytes(store.free_bytes);
  statistics.set_available_bytes(
      subtract_saturating(store_.get_space().available_bytes, ledger_.get_granted_bytes()));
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
  replicator_->fill_report(report);
  fragments_.get_maintenance().collect_statistics(statistics);
  if (performance_monitor_) performance_monitor_->collect_statistics(statistics);
  return report;
}

void Target::handle_saved_tombstones(const RangeSet& files) {
  RangeSet inodes = files;
  for (const ByteRange range : files.list_ranges()) {
    inodes.insert({get_band_table_inode(range.begin), get_band_table_inode(range.end)});
  }
  store_.delete_files(inodes);
  for (const ByteRange range : inodes.list_ranges()) recent_deletions_.insert(range);
  if (!deletion_timer_.is_pending()) schedule_repeated_deletion();
}

void Target::handle_first_tombstones(FileStateTable files) {
  const auto is_deleted = [files = std::make_shared<const FileStateTable>(std::move(files))](
                              InodeId inode) { return files->is_deleted(get_file_inode(inode)); };
  store_.delete_matching_files(is_deleted);
  first_deletion_timer_.start(kDeletionRepeatInterval,
                              [this, is_deleted] { store_.delete_matching_files(is_deleted); });
}

void Target::schedule_repeated_deletion() {
  if (recent_deletions_.empty()) return;
  deletion_timer_.start(kDeletionRepeatInterval,
                        [this, inodes = std::exchange(recent_deletions_, {})] {
                          store_.delete_files(inodes);
                          schedule_repeated_deletion();
                        });
}

void Target::handle_accept(ConnectionId connection, Role peer_role) {
  if (peer_role == Role::kClient) {
    clients_.handle_accept(connection);
  } else if (peer_role == Role::kServer) {
    peer_connections_.insert(connection);
  } else {
    spdlog::warn("closing connection {}: only clients and servers may connect", connection);
    network_.close(connection);
  }
}

void Target::handle_message(ReceivedMessage message) {
  if (message.header.has_receiver_target() && message.header.receiver_target() != id_) {
    spdlog::debug("closing connection {}: receiver_target={} is not target {}", message.connection,
                  message.header.receiver_target(), id_);
    network_.close(message.connection);
    return handle_close(message.connection, {});
  }
  if (const PeerIdentity* peer = network_.find_peer(message.connection)) {
    const Status status = check_permissions(manager_.get_map(), peer->certificate, message.header);
    if (!status) {
      spdlog::warn("closing the connection from {}: {}", peer->address, status.error().message);
      network_.close(message.connection);
      return handle_close(message.connection, status.error());
    }
  }
  if (performance_monitor_) {
    performance_monitor_->record_fragment_latency(message.header.fragment_requests());
  }
  if (message.peer_role == Role::kClient && !message.payload.empty()) {
    replicator_->record_client_load();
  }
  if (fragments_.has_connection(message.connection)) {
    fragments_.handle_message(std::move(message));
  } else if (message.header.has_fragment_requests() &&
             (peer_connections_.erase(message.connection) > 0 ||
              clients_.release_unused_connection(message.connection))) {
    fragments_.add_connection(message.connection);
    fragments_.handle_message(std::move(message));
  } else if (message.peer_role == Role::kClient) {
    contact_relay_.record_requests(message.header.client_batch());
    clients_.handle_message(std::move(message));
  } else if (message.peer_role == Role::kServer &&
             message.header.peer_message().has_heartbeat_reply()) {
    // From a ContactRelay. The replies to this target's heartbeats arrive on its own connections.
    clients_.get_contacts().record_relayed_contacts(
        message.header.peer_message().heartbeat_reply());
  } else if (message.peer_role == Role::kServer && message.header.has_peer_message()) {
    replicator_->handle_peer_message(std::move(message));
  } else {
    spdlog::warn("closing connection {}: its role may not send message kind {}", message.connection,
                 static_cast<int>(message.header.body_case()));
    network_.close(message.connection);
    handle_close(message.connection, {});
  }
}

void Target::handle_close(ConnectionId connection, const Error& /*reason*/) {
  if (fragments_.has_connection(connection)) {
    fragments_.handle_close(connection);
  } else if (peer_connections_.erase(connection) == 0) {
    clients_.close(connection);
  } else {
    replicator_->handle_peer_close(connection);
  }
}

void Target::handle_map_change(const MapChange& change) {
  const ClusterMap& map = manager_.get_map();
  const auto reserved = map.reserved_bytes.find(id_);
  ledger_.set_balances(reserved != map.reserved_bytes.end() ? reserved->second : 0,
                       map.unwritten_bytes);
  clients_.refuse_expired_sessions(change);
  replicator_->handle_map_change();
  primary_->handle_map_change(change);
  fragments_.handle_map_change();
  stripe_locator_.handle_map_change();
  repeat_checker_->handle_map_change();
  clients_.resume_after_map_change();
  if (!performance_monitor_) {
    performance_monitor_.emplace(
        runtime_, store_, *replicator_, manager_.get_map(), id_,
        [this](wire::ManagerRequest request) { manager_.send(std::move(request)); });
  }
}

}  // namespace seamfs::server
