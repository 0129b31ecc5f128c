#include "manager/service/recovery/metadata_backup_service.h"

#include <spdlog/spdlog.h>
#include <ranges>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// A backup starts on kMaxHolderCount hosts, so that one or two failures cause no new scan.
constexpr size_t kMinHolderCount = 3;
constexpr size_t kMaxHolderCount = 5;
constexpr Duration kCheckInterval = 1s;
constexpr Duration kInitialRetryDelay = 1s;
constexpr int kMaxRetryDoublings = 5;
constexpr Duration kWarningAge = 5s;

}  // namespace

MetadataBackupService::MetadataBackupService(ControlState& state, DiskClient& disks)
    : state_(state), disks_(disks), current_time_(state.context.runtime.get_time()) {}

void MetadataBackupService::advance_backup() {
  std::erase_if(downloads_, [this](const auto& entry) {
    return !state_.context.connections.is_open(entry.first);
  });
  if (saved_revision_ == state_.head.revision()) current_time_ = state_.context.runtime.get_time();
  if (state_.awaits_any_backup() && count_running_servers() < 2) {
    state_.confirm_single_backup(durable_revisions_.newest_report.first);
  }
  if (state_.map.groups.empty()) return;
  // No frame of the replaced backup may be newer than the first consistent one of its successor.
  if (next_backup_ && next_backup_->is_scan_finished()) current_backup_ = std::move(next_backup_);
  start_scan_if_needed();
  for (std::unique_ptr<BackupWriter>* backup : {&current_backup_, &next_backup_}) {
    if (*backup && (*backup)->get_holder_count() == 0) backup->reset();
    if (*backup) (*backup)->advance_backup();
  }
}

void MetadataBackupService::record_heartbeat(const wire::ServerHeartbeat& heartbeat) {
  Revision durable_revision = 0;
  for (const wire::TargetReport& report : heartbeat.targets()) {
    const auto target =
        state_.map.targets.find(make_target_id(heartbeat.server(), report.disk_index()));
    // A recovery does not count a target that is down as missing.
    if (report.state() != wire::TargetReport::RUNNING || target == state_.map.targets.end() ||
        !target->second.is_up()) {
      continue;
    }
    durable_revision = std::max(durable_revision, report.durable_seen_revision());
  }
  record_seen_revision(heartbeat.server(), heartbeat.newest_seen_revision(), durable_revision);
}

void MetadataBackupService::record_seen_revision(ServerId server, Revision revision,
                                                 Revision durable_revision) {
  seen_revisions_.record_revision(server, revision);
  durable_revisions_.record_revision(server, durable_revision);
  state_.confirm_backup(std::min(seen_revisions_.revision, durable_revisions_.newest_report.first),
                        durable_revisions_.revision);
}

void MetadataBackupService::RevisionQuorum::record_revision(ServerId server,
                                                            Revision reached_revision) {
  const auto [newest_revision, newest_server] = newest_report;
  if (server != newest_server) {
    revision = std::max(revision, std::min(reached_revision, newest_revision));
  }
  if (reached_revision > newest_revision) newest_report = {reached_revision, server};
}

bool MetadataBackupService::is_draining(TargetId target) const {
  return state_.map.targets.at(target).is_draining() && SEAMFS_RULE("M5.drain");
}

size_t MetadataBackupService::count_running_servers() const {
  std::set<ServerId> servers;
  for (const auto& [id, disk] : disks_.list_disks()) servers.insert(get_server_id(id));
  return servers.size();
}

std::map<TargetId, DiskClient::Disk> MetadataBackupService::choose_holders() const {
  std::map<TargetId, DiskClient::Disk> holders;
  std::set<std::string> hosts;
  const auto disks = disks_.list_disks();
  for (const bool takes_draining : {false, true}) {
    // The servers with the lowest IDs are the most likely to share their hosts with etcd.
    for (const auto& [id, disk] : std::views::reverse(disks)) {
      if (holders.size() >= (takes_draining ? kMinHolderCount : kMaxHolderCount)) break;
      const auto target = state_.map.targets.find(id);
      const auto failure = failures_.find(id);
      if (target == state_.map.targets.end() || !target->second.is_up() ||
          is_draining(id) != takes_draining ||
          (failure != failures_.end() && state_.get_active_time() < failure->second.retry_time)) {
        continue;
      }
      if (hosts.insert(target->second.host()).second) holders[id] = disk;
    }
  }
  return holders;
}

void MetadataBackupService::start_scan_if_needed() {
  // Returns the count of holders that are not draining, and the count of all.
  const auto count_holders = [this](const auto& targets) {
    const auto remains = [this](TargetId target) { return !is_draining(target); };
    return std::pair<size_t, size_t>(std::ranges::count_if(targets, remains),
                                     std::ranges::size(targets));
  };
  const BackupWriter* newest = next_backup_ ? next_backup_.get() : current_backup_.get();
  const auto holder_counts =
      count_holders(newest == nullptr || newest->is_oversized() ? std::vector<TargetId>()
                                                                : newest->list_holders());
  const TimePoint now = state_.get_active_time();
  if (holder_counts.first >= kMinHolderCount || now < next_check_time_) return;
  const auto holders = choose_holders();
  // At the start of a term, the servers are still connecting.
  if (holders.size() < kMinHolderCount && now < TimePoint(kCheckInterval)) return;
  next_check_time_ = now + kCheckInterval;
  if (count_holders(std::views::keys(holders)) <= holder_counts) return;
  SEAMFS_COVER("manager.backup_started");
  next_backup_ = std::make_unique<BackupWriter>(
      state_, disks_, holders, std::bind_front(&MetadataBackupService::handle_progress, this));
}

void MetadataBackupService::handle_progress(TargetId target,
                                            const Result<BackupWriter::Progress>& progress) {
  if (!progress) return record_failure(target, progress.error());
  record_seen_revision(get_server_id(target), progress->revision,
                       /*durable_revision=*/progress->revision);
  if (progress->consistent_revision == 0) return;
  failures_.erase(target);
  saved_revision_ = std::max(saved_revision_, progress->consistent_revision);
  current_time_ = std::max(current_time_, progress->consistent_time);
}

void MetadataBackupService::record_failure(TargetId target, const Error& error) {
  last_failure_ = fmt::format("{}: {}", describe_disk(target), error.message);
  spdlog::info("cannot write the metadata backup to {}", last_failure_);
  Failure& failure = failures_[target];
  failure.retry_time = state_.get_active_time() + kInitialRetryDelay * (1 << failure.count);
  failure.count = std::min(failure.count + 1, kMaxRetryDoublings);
}

Status MetadataBackupService::read_backup(const Request& request) {
  if (state_.map.groups.empty()) {
    return make_error(ENODATA,
                      "the metadata has no groups, so the cluster is new or etcd has lost it: "
                      "start all servers and see `seamfs status`");
  }
  const uint64_t offset = request.message.read_backup().offset();
  Download& download = downloads_[request.connection];
  if (offset == 0) download = {std::make_unique<BackupStream>(state_)};
  if (!download.stream || download.is_frame_pending || download.stream->get_size() != offset) {
    return make_error(EAGAIN, "the backup was interrupted at offset={}: run the command again",
                      offset);
  }
  download.is_frame_pending = true;
  download.stream->read_frame(
      [this, &download, caller = request.get_caller()](BackupStream::Frame frame) {
        if (const auto& error = state_.get_corruption())
          return state_.respond_with_error(caller, *error);
        download.is_frame_pending = false;
        wire::ManagerResponse response;
        wire::BackupPiece& piece = *response.mutable_backup_piece();
        piece.set_offset(frame.offset);
        piece.set_data(std::move(frame.bytes));
        piece.set_is_last(frame.is_consistent);
        state_.respond(caller, std::move(response));
      });
  return {};
}

Duration MetadataBackupService::get_age() const {
  if (state_.map.groups.empty() || saved_revision_ == state_.head.revision()) return {};
  return state_.context.runtime.get_time() - current_time_;
}

void MetadataBackupService::fill_status(wire::ClusterStatus& status) const {
  if (current_backup_) {
    for (const TargetId target : current_backup_->list_holders(/*is_consistent=*/true)) {
      status.add_backup_targets(target);
    }
  }
  if (get_age() < kWarningAge) return;
  status.add_warnings(fmt::format(
      "The metadata backup on the servers is {} seconds old. {} (last failure: {}). Stop no "
      "manager meanwhile, or save one with `seamfs backup ADMIN_FILE BACKUP_FILE`.",
      get_age() / 1s, next_backup_ ? "A new one is being written" : "No disk takes it",
      last_failure_.empty() ? "none" : last_failure_));
}

}  // namespace seamfs
