#include "simulation/runner/metadata_loss.h"

#include "shared/common/test_hooks.h"
#include "simulation/cluster/recovery_command.h"
#include "simulation/model/checker.h"
#include "simulation/runner/disk_swapper.h"
#include "simulation/runner/replica_checker.h"
#include "simulation/runner/saved_files.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxOperatorAttempts = 8;
constexpr Duration kMaxServerDelay = 25s;

class MetadataLoss {
 public:
  explicit MetadataLoss(SimulatedCluster& cluster) : cluster_(cluster) {}

  Status run_and_check() {
    if (!cluster_.wait_for_full_replication()) return make_violation("the cluster does not start");
    SEAMFS_RETURN_IF_ERROR(files_.connect_client());
    for (size_t round = random_.draw_integer(1, 3); round > 0; --round) {
      cluster_.run_for(3s);  // A new cluster has no backup.
      SEAMFS_RETURN_IF_ERROR(change_files_and_servers());
      replace_store();
      SEAMFS_RETURN_IF_ERROR(recover_cluster());
      if (const std::set<GroupId> lost_groups = list_lost_groups(); !lost_groups.empty()) {
        return accept_loss_and_check_files(lost_groups);
      }
      // A group of two waits if one of them was a blank disk that has been removed again.
      if (has_used_blank_disks_ && !cluster_.wait_for_full_replication(10s))
        operator_.accept_loss();
      SEAMFS_RETURN_IF_ERROR(files_.connect_client());
      SEAMFS_RETURN_IF_ERROR(files_.check_files());
      if (!cluster_.wait_for_full_replication()) {
        return make_violation("no full replication after a recovery");
      }
    }
    cluster_.run_for(3s);
    return check_replicas(cluster_);
  }

 private:
  Status change_files_and_servers() {
    std::optional<size_t> stopped_server;
    for (size_t step = random_.draw_integer(2, 12); step > 0; --step) {
      // Some copies are taken within a call.
      cluster_.schedule(random_.draw_duration(0s, 40ms), [this] { copy_metadata(); });
      if (random_.draw_boolean(0.25)) {
        if (stopped_server) cluster_.start_server(*stopped_server);
        if (!cluster_.wait_for_full_replication()) return make_violation("no full replication");
        stopped_server = random_.draw_index(cluster_.get_server_count());
        cluster_.stop_server(*stopped_server);
      }
      SEAMFS_RETURN_IF_ERROR(files_.change_file());
      cluster_.run_for(random_.choose_value<Duration>({0s, 0s, 10ms, 300ms, 4s}));
    }
    return {};
  }

  void copy_metadata() {
    stores_.push_back(cluster_.get_metadata().get_contents());
    const auto& files = cluster_.get_disk(0).get_image().metadata_files;
    const auto backup = files.find("backup");
    // Until the disks are back, blank ones may hold the backup of a new file system.
    if (cluster_.get_time() > fault_end_ && backup != files.end() &&
        backup->second.size() < 100 * kKiB) {
      backup_files_.push_back(backup->second);
    }
  }

  void replace_store() {
    const bool restarts_managers = random_.draw_boolean(0.7);
    for (size_t index = 0; restarts_managers && index < cluster_.get_manager_count(); ++index) {
      cluster_.start_manager(index);
    }
    copy_metadata();
    // An earlier store may also be one that a recovery has replaced.
    const bool is_blank = random_.draw_boolean(0.5);
    if (is_blank) SEAMFS_COVER("fault.beyond_blank_store");
    if (!is_blank) SEAMFS_COVER("fault.beyond_old_store");
    const size_t store_index = random_.draw_index(stores_.size());
    cluster_.print_trace("FAULT replace the store: is_blank={} index={}", is_blank, store_index);
    cluster_.get_metadata().restore(is_blank ? SimulatedMetadata::Contents()
                                             : stores_[store_index]);

    const double restart_probability = random_.choose_value({0.0, 0.5, 1.0});
    const double blank_probability = random_.choose_value({0.0, 0.0, 0.4, 1.0});
    const auto max_delay = random_.choose_value<Duration>({0s, 1s, kMaxServerDelay});
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      if (random_.draw_boolean(restart_probability)) cluster_.stop_server(index);
      if (!cluster_.get_server_node(index).is_crashed()) continue;
      const bool is_blank_first = random_.draw_boolean(blank_probability);
      start_server_late(index, random_.draw_duration(0s, max_delay), is_blank_first);
    }
    fault_end_ = cluster_.get_time() + max_delay;
    if (random_.draw_boolean(0.2)) schedule_store_return(stores_.back());
  }

  // `is_blank_first`: until then it runs on empty directories, as before its disks are mounted.
  void start_server_late(size_t index, Duration delay, bool is_blank_first) {
    std::map<TargetId, DiskImage> images;
    for (const TargetId target : list_targets(cluster_, index)) {
      images[target] = cluster_.get_disk(target).get_image();
      cluster_.get_disk(target).restore_image({});
    }
    if (is_blank_first) {
      has_used_blank_disks_ = true;
      cluster_.print_trace("FAULT blank disks in server-{}", index);
      cluster_.start_server(index);
    }
    cluster_.schedule(delay, [this, index, images = std::move(images)] {
      cluster_.stop_server(index);
      for (const auto& [target, image] : images) {
        removed_disks_.insert(cluster_.get_disk(target).get_image().disk_id);
        cluster_.get_disk(target).restore_image(image);
      }
      cluster_.start_server(index);
    });
  }

  [[nodiscard]] int count_remaining_disks(const wire::Group& group) const {
    const auto is_removed = [this](const wire::Member& member) {
      return member.disk_id() != 0 && removed_disks_.contains(member.disk_id());
    };
    return group.in_sync_size() -
           static_cast<int>(std::ranges::count_if(group.in_sync(), is_removed));
  }

  // A group can move to blank disks, which are then all removed. That destroys its data. If one of
  // four members remains, it has the data but cannot prove that it has every write (R6).
  [[nodiscard]] std::set<GroupId> list_lost_groups() const {
    std::set<GroupId> groups;
    for (const auto& [id, group] : cluster_.get_map().groups) {
      const int required_count = group.in_sync_size() == 4 ? 2 : 1;
      if (count_remaining_disks(group) < required_count) groups.insert(id);
    }
    return groups;
  }

  // A salvage must return the sizes and saved records of each group that has kept a disk.
  Status accept_loss_and_check_files(const std::set<GroupId>& lost_groups) {
    SEAMFS_COVER("fault.beyond_filled_disks_removed");
    std::set<GroupId> salvaged_groups = lost_groups;
    std::erase_if(salvaged_groups, [this](GroupId id) {
      return count_remaining_disks(cluster_.get_map().groups.at(id)) == 0;
    });
    operator_.accept_loss();
    SEAMFS_RETURN_IF_ERROR(files_.connect_client());
    SEAMFS_RETURN_IF_ERROR(files_.check_files({lost_groups}));
    if (salvaged_groups.empty()) return {};
    operator_.salvage_files({});
    return files_.check_files({lost_groups, salvaged_groups});
  }

  void schedule_store_return(SimulatedMetadata::Contents contents) {
    const Duration delay = random_.draw_duration(0s, 15s);
    fault_end_ = std::max(fault_end_, cluster_.get_time() + delay);
    cluster_.schedule(delay, [this, contents = std::move(contents)] {
      SEAMFS_COVER("fault.beyond_store_returned");
      cluster_.print_trace("FAULT the store returns");
      cluster_.get_metadata().restore(contents);
    });
  }

  // As systemd does. Only the registration of a process on blank disks may make a server exit.
  Status restart_exited_servers() {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      const std::optional<Error>& error = cluster_.get_server_error(index);
      if (!error) continue;
      if (error->code != EEXIST || !has_used_blank_disks_) {
        return make_violation("a server has exited\n  server={}: {}", index, error->message);
      }
      cluster_.start_server(index);
      fault_end_ = std::max(fault_end_, cluster_.get_time());
    }
    return {};
  }

  Result<wire::RecoveryReport> run_recovery(const RecoveryCommand::Options& options) {
    const PendingCall<wire::RecoveryReport> call(cluster_);
    command_.start(options, call.make_callback());
    return call.wait_for_result();
  }

  // Only a leader that refuses to serve decodes an uploaded file.
  bool is_recovery_needed() { return get_error_code(run_recovery({"invalid"})) == EBADMSG; }

  // The operator repeats the command until it finds the metadata intact after the last fault.
  Status recover_cluster() {
    RecoveryCommand::Options options{.accepts_loss = random_.draw_boolean(0.1)};
    if (!backup_files_.empty() && random_.draw_boolean(0.4)) {
      options.backup_file = backup_files_[random_.draw_index(backup_files_.size())];
    }
    const bool loses_disk_backups = !options.backup_file.empty() && random_.draw_boolean(0.5);
    std::string last_error;
    for (int attempt = 0; attempt < kMaxOperatorAttempts;) {
      cluster_.run_for(random_.draw_duration(0s, 5s));
      SEAMFS_RETURN_IF_ERROR(restart_exited_servers());
      const bool have_faults_ended = cluster_.get_time() > fault_end_ + 6s;
      attempt += have_faults_ended ? 1 : 0;
      // Otherwise the recovery would prefer a newer backup to the file.
      if (loses_disk_backups && is_recovery_needed()) cluster_.remove_backups();
      const auto report = run_recovery(options);
      last_error = report ? report->ShortDebugString() : report.error().message;
      cluster_.print_trace("OPERATOR recover: accepts_loss={}: {}", options.accepts_loss,
                           last_error);
      if (get_error_code(report) == EALREADY && have_faults_ended) return {};
      has_recovered_ |= report.has_value();
      // A blank disk that was filled and then removed stays missing.
      const bool requires_loss = get_error_code(report) == ENOTRECOVERABLE ||
                                 (get_error_code(report) == ENXIO && have_faults_ended);
      // Only blank disks, or an earlier recovery that conflicts with the file, excuse that.
      const bool may_conflict = has_recovered_ && !options.backup_file.empty();
      if (requires_loss && !has_used_blank_disks_ && !may_conflict) {
        return make_violation("the recovery needs --accept-loss\n  {}", last_error);
      }
      options.accepts_loss |= requires_loss;
    }
    return make_violation("the recovery fails\n  {}", last_error);
  }

  SimulatedCluster& cluster_;
  Random& random_ = cluster_.get_random();
  SavedFiles files_{cluster_};
  RecoveryCommand command_{cluster_};
  ClusterOperator operator_{cluster_};
  bool has_used_blank_disks_ = false;
  bool has_recovered_ = false;
  std::set<uint64_t> removed_disks_;
  std::vector<SimulatedMetadata::Contents> stores_;
  std::vector<std::string> backup_files_;
  Duration fault_end_{};
};

}  // namespace

Status check_metadata_loss(SimulatedCluster& cluster) {
  return MetadataLoss(cluster).run_and_check();
}

}  // namespace seamfs::simulation
