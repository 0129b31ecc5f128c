#include "manager/service/backup_service.h"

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
constexpr Duration kScanInterval = 25ms;
constexpr Duration kChangeInterval = 100ms;
// A new scan starts when the changes exceed the last scan's size by this much.
constexpr uint64_t kMaxExcessBytes = 4 * kMiB;
constexpr Duration kInitialRetryDelay = 1s;
constexpr int kMaxRetryDoublings = 9;
constexpr Duration kWarningAge = 15min;

}  // namespace

BackupService::BackupService(ControlState& state, DiskClient& disks)
    : state_(state),
      disks_(disks),
      next_check_time_(kCheckInterval),
      current_time_(state.context.runtime.get_time()) {}

void BackupService::advance_backup() {
  std::erase_if(downloads_, [this](const auto& entry) {
    return !state_.context.connections.is_open(entry.first);
  });
  const bool is_current = saved_revision_ == state_.head.revision();
  if (is_current) current_time_ = state_.context.runtime.get_time();
  if (is_frame_pending_ || state_.map.groups.empty()) return;
  restart_if_needed();
  const bool needs_frame = !is_current || state_.is_changed() || scan_size_ == 0;
  if (!stream_ || !needs_frame || state_.get_active_time() < next_frame_time_) return;
  is_frame_pending_ = true;
  stream_->read_frame([this](const BackupStream::Frame& frame) { send_frame(frame); });
}

std::map<TargetId, DiskClient::Disk> BackupService::choose_holders() const {
  std::map<TargetId, DiskClient::Disk> holders;
  std::set<std::string> hosts;
  const auto disks = disks_.list_disks();
  // The servers with the lowest IDs are the most likely to share their hosts with etcd.
  for (const auto& [id, disk] : std::views::reverse(disks)) {
    const auto target = state_.map.targets.find(id);
    const auto failure = failures_.find(id);
    if (target == state_.map.targets.end() || !target->second.is_up() ||
        (failure != failures_.end() && state_.get_active_time() < failure->second.retry_time)) {
      continue;
    }
    if (hosts.insert(disk.target.host()).second) holders[id] = disk;
    if (holders.size() == kMaxHolderCount) break;
  }
  return holders;
}

void BackupService::restart_if_needed() {
  if (holders_.empty()) stream_.reset();
  const bool is_oversized =
      stream_ && scan_size_ != 0 && stream_->get_size() > 2 * scan_size_ + kMaxExcessBytes;
  if ((!is_oversized && holders_.size() >= kMinHolderCount) ||
      state_.get_active_time() < next_check_time_) {
    return;
  }
  next_check_time_ = state_.get_active_time() + kCheckInterval;
  auto holders = choose_holders();
  if (holders.empty() || (!is_oversized && holders.size() <= holders_.size())) return;
  SEAMFS_COVER("manager.backup_started");
  holders_ = std::move(holders);
  stream_.emplace(state_);
  backup_id_ = state_.context.runtime.generate_random();
  scan_size_ = 0;
}

void BackupService::send_frame(const BackupStream::Frame& frame) {
  wire::DiskCommand command;
  wire::DiskCommand::WriteBackup& write = *command.mutable_write_backup();
  write.set_backup_id(backup_id_);
  write.set_offset(frame.offset);
  write.set_frame(frame.bytes);
  write.set_is_consistent(frame.is_consistent);
  next_frame_time_ =
      state_.get_active_time() + (frame.is_consistent ? kChangeInterval : kScanInterval);
  pending_reply_count_ = holders_.size();
  for (const auto& [id, disk] : holders_) {
    auto handle_reply =
        [this, id, is_consistent = frame.is_consistent, revision = frame.revision,
         time = state_.context.runtime.get_time()](const Result<wire::DiskReply>& reply) {
          is_frame_pending_ = --pending_reply_count_ != 0;
          if (!reply) return remove_holder(id, reply.error());
          if (!is_consistent) return;
          failures_.erase(id);
          if (scan_size_ == 0) scan_size_ = stream_->get_size();
          saved_revision_ = revision;
          current_time_ = std::max(current_time_, time);
        };
    disks_.send_command(disk, command, std::move(handle_reply));
  }
}

void BackupService::remove_holder(TargetId target, const Error& error) {
  last_failure_ = fmt::format("{}: {}", describe_disk(target), error.message);
  spdlog::info("cannot write the metadata backup to {}", last_failure_);
  holders_.erase(target);
  Failure& failure = failures_[target];
  failure.retry_time = state_.get_active_time() + kInitialRetryDelay * (1 << failure.count);
  failure.count = std::min(failure.count + 1, kMaxRetryDoublings);
}

Status BackupService::read_backup(const Request& request) {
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

Duration BackupService::get_age() const {
  if (state_.map.groups.empty() || saved_revision_ == state_.head.revision()) return {};
  return state_.context.runtime.get_time() - current_time_;
}

void BackupService::fill_status(wire::ClusterStatus& status) const {
  if (get_age() < kWarningAge) return;
  status.add_warnings(fmt::format(
      "The metadata backup on the servers is {} minutes old (last failure: {}). Save one with "
      "`seamfs backup ADMIN_FILE BACKUP_FILE`.",
      get_age() / 1min, last_failure_.empty() ? "none" : last_failure_));
}

}  // namespace seamfs
