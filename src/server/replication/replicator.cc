#include "server/replication/replicator.h"

#include <spdlog/spdlog.h>

#include "server/replication/disk_watchdog.h"
#include "server/replication/group_reporter.h"
#include "server/replication/replica.h"
#include "server/replication/resync/resync_scheduler.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// Time during which this target did not run does not count against its peers.
constexpr Duration kMaxTickDuration = 2 * kHeartbeatInterval;

// The replicas of one target process, from the first map that has its incarnation.
class ReplicaTable {
 public:
  ReplicaTable(Replicator::Dependencies dependencies, MemberId self, TimePoint start_time)
      : accepted_connections_(dependencies.network, self),
        monitor_(dependencies.runtime, dependencies.network, self, dependencies.failure_timeouts,
                 {.send_to_manager = dependencies.send_to_manager,
                  .handle_suspicion = [this](TargetId target) { channels_.disconnect(target); },
                  .handle_lease_change = [this] { reconcile_primaries(); },
                  .extend_heartbeat_reply = dependencies.extend_heartbeat_reply,
                  .handle_heartbeat_reply = dependencies.handle_heartbeat_reply}),
        channels_(dependencies.runtime, dependencies.network, dependencies.store, self,
                  {.handle_request = std::bind_front(&ReplicaTable::handle_request, this),
                   .handle_reply = std::bind_front(&ReplicaTable::handle_reply, this),
                   .handle_disconnect = [this](TargetId target) { detach_backups(target); }}),
        repairer_(
            dependencies.runtime, dependencies.store, dependencies.map, channels_, monitor_,
            std::bind_front(&ReplicaTable::list_tail_entries, this),
            std::bind_front(&ReplicaTable::can_adopt_version, this),
            [this](GroupId group) { find_primary(group)->handle_adopted_version(); },
            std::bind_front(&ReplicaTable::get_known_commit, this)),
        resync_scheduler_(dependencies.runtime),
        context_{
            std::move(dependencies), self, accepted_connections_, monitor_, channels_, repairer_,
            resync_scheduler_},
        earlier_process_lease_{.expiry = start_time + kBackupLeaseDuration},
        tick_timer_(context_.runtime) {
    for (const GroupId group : context_.store.list_groups()) {
      if (context_.map.groups.contains(group)) get_replica(group);
    }
    schedule_tick();
  }

  ReplicationContext& get_context() { return context_; }

  PrimaryReplica* find_primary(GroupId group) {
    const auto replica = replicas_.find(group);
    return replica == replicas_.end() ? nullptr : replica->second.get_primary_role();
  }

  void apply_map() {
    PeerTable peers;
    PeerTable data_peers;  // Also the primaries of the surplus copies.
    bool has_stepped_down = false;
    for (const auto& [id, group] : context_.map.groups) {
      const bool is_held = is_holder(group, context_.target);
      if (!is_held && !replicas_.contains(id)) continue;
      has_stepped_down |= get_replica(id).update_view(group);
      if (!is_held) {
        if (!delete_if_surplus(id) && group.lease_epoch() != 0) {
          data_peers[group.primary()] = &context_.map.targets.at(group.primary());
        }
        continue;
      }
      for (const TargetId target : list_holders(group)) {
        if (target != context_.target) peers[target] = &context_.map.targets.at(target);
      }
    }
    monitor_.set_applied_revision(context_.map.revision);
    monitor_.set_peers(peers);
    data_peers.insert(peers.begin(), peers.end());
    channels_.set_peers(data_peers);
    if (has_stepped_down) {
      for (const auto& [target, description] : peers) monitor_.send_heartbeat(target);
    }
    reconcile_primaries();
  }

  void handle_message(ReceivedMessage message) {
    if (!accepted_connections_.admit_request(message)) return;
    const ConnectionId connection = message.connection;
    if (message.header.peer_message().has_heartbeat()) {
      monitor_.handle_heartbeat(connection, message.header.peer_message());
    } else if (!channels_.handle_request_batch(std::move(message))) {
      accepted_connections_.close_connection(connection);
    }
  }

  void take_member_delays(wire::PerformanceReport& report) {
    for (auto& [group, replica] : replicas_) {
      if (const PrimaryReplica* primary = replica.get_primary_role()) primary->add_pending_delay();
    }
    monitor_.get_delays().take_delays(report);
  }

  void fill_report(wire::TargetReport& report) {
    start_due_scrubs();
    wire::TargetStatistics& statistics = *report.mutable_statistics();
    uint64_t serving_count = 0;
    uint64_t inactive_count = 0;
    for (auto& [group, replica] : replicas_) {
      const bool is_serving = replica.has_served_recently();
      if (is_serving) ++serving_count;
      if (PrimaryReplica* primary = replica.get_primary_role()) {
        if (!is_serving && !primary->is_starting()) ++inactive_count;
        primary->add_scrub_report(report);
      }
    }
    for (const InodeId inode : repairer_.list_unrepaired_inodes()) report.add_corrupt_inodes(inode);
    statistics.set_stored_groups(replicas_.size());
    statistics.set_serving_groups(serving_count);
    statistics.set_inactive_groups(inactive_count);
    statistics.set_resync_bytes_total(context_.resync_bytes_total);
    statistics.set_resync_pending_chunks(resync_scheduler_.get_pending_chunk_count());
    statistics.set_corrupt_chunks_total(repairer_.get_corrupt_count());
    statistics.set_repaired_chunks_total(repairer_.get_repaired_count());
  }

 private:
  Replica& get_replica(GroupId group) {
    return replicas_.try_emplace(group, context_, group, earlier_process_lease_).first->second;
  }

  [[nodiscard]] std::vector<LogEntry> list_tail_entries(ChunkId chunk) const {
    const auto replica = replicas_.find(chunk.group);
    if (replica == replicas_.end()) return {};
    return replica->second.get_log().list_tail_entries(chunk);
  }

  [[nodiscard]] Version get_known_commit(GroupId group, Version limit) const {
    const auto replica = replicas_.find(group);
    if (replica == replicas_.end()) return {};
    return replica->second.get_log().get_known_commit(replica->second.get_view(), limit);
  }

  bool can_adopt_version(GroupId group, Version version) {
    const PrimaryReplica* primary = find_primary(group);
    return primary != nullptr && primary->can_adopt_version(version);
  }

  // Returns false if the copy stays.
  bool delete_if_surplus(GroupId group) {
    const Replica& replica = replicas_.at(group);
    if (!replica.has_surplus_verdict(SurplusComparer::Verdict::kRedundant)) return false;
    const wire::Group& view = replica.get_view();
    const auto entry = context_.map.groups.find(group);
    if (entry == context_.map.groups.end() || !context_.map.is_fully_replicated(view) ||
        has_lost_history(view, replica.get_log().get_state()) ||
        entry->second.verified_revision() < replica.get_surplus_revision() ||
        awaits_disk(entry->second, context_.map.targets.at(context_.target).disk_id())) {
      return false;
    }
    SEAMFS_COVER("replication.group_deleted");
    spdlog::info("target={} deletes its copy of group={}", context_.target, group);
    replicas_.erase(group);
    context_.store.delete_group(group, [] {});
    return true;
  }

  void advance_surplus_copies() {
    for (auto next = replicas_.begin(); next != replicas_.end();) {
      const auto& [group, replica] = *next++;
      SurplusComparer* comparer = replica.get_surplus_comparer();
      if (comparer != nullptr && !delete_if_surplus(group)) comparer->resume_comparison();
    }
  }

  const wire::GroupHistory* find_served_history(GroupId group) {
    PrimaryReplica* primary = find_primary(group);
    if (primary == nullptr || !primary->is_serving()) return nullptr;
    return &replicas_.at(group).get_log().get_history();
  }

  Status handle_request(TargetId sender, const Route& route, const wire::GroupMessage& request,
                        MessagePayload payload) {
    if (request.has_fetch()) return repairer_.handle_fetch(route, request);
    if (request.has_surplus_ranges()) {
      return answer_surplus_ranges(context_, route, request.surplus_ranges(),
                                   [this, route] { return find_served_history(route.group); });
    }
    if (request.has_entry() && !request.extents().empty()) resync_scheduler_.record_client_load();
    // The primary's map may be ahead of this target's.
    if (request.has_attach() && !replicas_.contains(route.group)) {
      const auto known = context_.map.groups.find(route.group);
      if (known == context_.map.groups.end() ||
          known->second.epoch() < request.attach().group().epoch()) {
        get_replica(route.group);
      }
    }
    const auto replica = replicas_.find(route.group);
    if (replica == replicas_.end()) {
      channels_.add_message(route).set_is_detached(true);
      return {};
    }
    return replica->second.handle_request(sender, route, request, std::move(payload));
  }

  Status handle_reply(TargetId sender, const Route& route, const wire::GroupMessage& reply,
                      MessagePayload payload) {
    if (reply.has_fetched_version()) {
      return repairer_.handle_fetch_reply(route, reply, std::move(payload));
    }
    const auto replica = replicas_.find(route.group);
    if (replica == replicas_.end()) return {};
    if (PrimaryReplica* primary = replica->second.get_primary_role()) {
      return primary->handle_reply(sender, route, reply, std::move(payload));
    }
    SurplusComparer* comparer = replica->second.get_surplus_comparer();
    return comparer != nullptr ? comparer->handle_reply(route, reply) : Status();
  }

  void detach_backups(TargetId target) {
    for (auto& [group, replica] : replicas_) {
      if (PrimaryReplica* primary = replica.get_primary_role()) primary->detach_backup(target);
    }
  }

  void reconcile_primaries() {
    for (auto& [group, replica] : replicas_) {
      if (PrimaryReplica* primary = replica.get_primary_role()) primary->reconcile();
    }
  }

  void start_due_scrubs() {
    const uint64_t count = context_.store.get_statistics().started_scrub_count;
    if (std::exchange(started_scrub_count_, count) == count) return;
    for (auto& [group, replica] : replicas_) {
      if (PrimaryReplica* primary = replica.get_primary_role()) primary->start_scrub();
    }
  }

  void schedule_tick() {
    tick_timer_.start(kHeartbeatInterval, [this, start_time = context_.runtime.get_time()] {
      run_tick(std::min(context_.runtime.get_time() - start_time, kMaxTickDuration));
      schedule_tick();
    });
  }

  void run_tick(Duration elapsed) {
    monitor_.advance_time(elapsed,
                          disk_watchdog_.detect_stall(context_.store.get_statistics(), elapsed));
    channels_.advance_time(elapsed);
    repairer_.retry_fetches();
    repairer_.check_unrepaired_chunk();
    start_due_scrubs();
    reconcile_primaries();
    for (auto& [group, replica] : replicas_) {
      if (PrimaryReplica* primary = replica.get_primary_role()) {
        primary->announce_commit();
        primary->resume_scrub();
      }
      if (BackupReplica* backup = replica.get_backup_role()) backup->check_space();
      replica.save_commit_point();
    }
    advance_surplus_copies();
    reporter_.send_report_if_due(replicas_);
  }

  AcceptedConnections accepted_connections_;
  PeerMonitor monitor_;
  GroupChannels channels_;
  ChunkRepairer repairer_;
  ResyncScheduler resync_scheduler_;
  ReplicationContext context_;
  GroupReporter reporter_{context_};
  const OutstandingLease earlier_process_lease_;
  std::map<GroupId, Replica> replicas_;
  DiskWatchdog disk_watchdog_{context_.failure_timeouts};
  Timer tick_timer_;
  uint64_t started_scrub_count_ = 0;
};

class ReplicatorImplementation final : public Replicator {
 public:
  explicit ReplicatorImplementation(Dependencies dependencies)
      : dependencies_(std::move(dependencies)), start_time_(dependencies_.runtime.get_time()) {}

  void handle_map_change() override {
    if (!table_) {
      const MemberId self{dependencies_.target,
                          dependencies_.map.targets.at(dependencies_.target).incarnation()};
      table_ = std::make_unique<ReplicaTable>(dependencies_, self, start_time_);
    }
    table_->apply_map();
  }

  void handle_peer_message(ReceivedMessage message) override {
    if (table_) {
      table_->handle_message(std::move(message));
    } else {
      dependencies_.network.close(message.connection);
    }
  }

  void handle_peer_close(ConnectionId connection) override {
    if (table_) table_->get_context().accepted_connections.close_connection(connection);
  }

  void repair_chunk(ChunkId chunk) override {
    if (table_) table_->get_context().repairer.repair_chunk(chunk, {});
  }

  void record_client_load() override {
    if (table_) table_->get_context().resync_scheduler.record_client_load();
  }

  bool is_serving(GroupId group) override {
    PrimaryReplica* primary = table_ ? table_->find_primary(group) : nullptr;
    return primary != nullptr && primary->is_serving();
  }

  Version get_committed_version(GroupId group) override {
    return get_primary_role(group).get_committed_version();
  }

  bool accepts_moves(GroupId group) override { return get_primary_role(group).accepts_moves(); }
  SpaceVerdict check_space(GroupId group, const SpaceDemand& demand) override {
    return get_primary_role(group).get_space_credits().check_space(demand);
  }
  void request_space(GroupId group, const SpaceDemand& demand, Callback<void> callback) override {
    get_primary_role(group).get_space_credits().request_space(demand, std::move(callback));
  }
  void update_grant(GroupId group, InodeId inode, const SpaceLedger::GrantRequest& request,
                    Callback<void> callback) override {
    get_primary_role(group).get_space_credits().update_grant(inode, request, std::move(callback));
  }
  const FindingList& get_findings(GroupId group) override {
    return get_primary_role(group).get_findings();
  }
  bool has_compared_all_replicas(GroupId group) override {
    return get_primary_role(group).has_compared_all_replicas();
  }

  void probe_backups(GroupId group, InodeId inode, Callback<bool> callback) override {
    get_primary_role(group).get_file_probe().query_backups(inode, std::move(callback));
  }

  void submit(Mutation mutation, Callback<void> callback) override {
    PrimaryReplica& primary = get_primary_role(mutation.group);
    primary.submit(std::move(mutation), std::move(callback));
  }

  void wait_for_commit(GroupId group, Callback<void> callback) override {
    get_primary_role(group).wait_for_commit(std::move(callback));
  }

  void read(ChunkId chunk, ByteRange range, Callback<ChunkData> callback) override {
    get_primary_role(chunk.group).read(chunk, range, 0, std::move(callback));
  }

  void take_member_delays(wire::PerformanceReport& report) override {
    if (table_) table_->take_member_delays(report);
  }

  void fill_report(wire::TargetReport& report) const override {
    if (table_) return table_->fill_report(report);
    report.mutable_statistics()->set_stored_groups(dependencies_.store.list_groups().size());
  }

 private:
  PrimaryReplica& get_primary_role(GroupId group) {
    PrimaryReplica* primary = table_ ? table_->find_primary(group) : nullptr;
    SEAMFS_CHECK(primary != nullptr, "this target is not the primary of group={}", group);
    return *primary;
  }

  const Dependencies dependencies_;
  const TimePoint start_time_;
  std::unique_ptr<ReplicaTable> table_;
};

}  // namespace
}  // namespace seamfs::replication

namespace seamfs {

std::unique_ptr<Replicator> Replicator::create(Dependencies dependencies) {
  return std::make_unique<replication::ReplicatorImplementation>(std::move(dependencies));
}

}  // namespace seamfs
