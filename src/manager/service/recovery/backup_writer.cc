#include "manager/service/recovery/backup_writer.h"

namespace seamfs {
namespace {

// Between the frames for which no response waits.
constexpr Duration kChangeInterval = std::chrono::milliseconds(100);
constexpr uint64_t kMaxExcessBytes = 4 * kMiB;
// A scan pauses while a holder has the first backlog. A holder with the second is dropped.
constexpr size_t kMaxScanBacklogBytes = 2 * kMiB;
constexpr size_t kMaxBacklogBytes = 16 * kMiB;

}  // namespace

BackupWriter::BackupWriter(ControlState& state, DiskClient& disks,
                           const std::map<TargetId, DiskClient::Disk>& holders,
                           ProgressHandler handle_progress)
    : state_(state),
      disks_(disks),
      handle_progress_(std::move(handle_progress)),
      backup_id_(state.context.runtime.generate_random()) {
  for (const auto& [target, disk] : holders) holders_[target].disk = disk;
}

std::vector<TargetId> BackupWriter::list_holders(bool is_consistent) const {
  std::vector<TargetId> targets;
  for (const auto& [target, holder] : holders_) {
    if (holder.is_consistent || !is_consistent) targets.push_back(target);
  }
  return targets;
}

bool BackupWriter::is_oversized() const {
  return is_scan_finished() && stream_.get_size() > 2 * scan_size_ + kMaxExcessBytes;
}

void BackupWriter::advance_backup() {
  bool is_due = state_.get_awaited_backup_revision() > read_progress_.revision;
  if (!is_scan_finished()) {
    is_due |= std::ranges::all_of(holders_, [](const auto& entry) {
      return entry.second.unsent_frames.size() < kMaxScanBacklogBytes;
    });
  } else if (state_.is_changed() || state_.head.revision() > read_progress_.consistent_revision) {
    is_due |= state_.get_active_time() >= next_frame_time_;
  }
  if (!is_due || std::exchange(is_frame_pending_, true)) return;
  stream_.read_frame([this](const BackupStream::Frame& frame) { handle_frame(frame); });
}

void BackupWriter::handle_frame(const BackupStream::Frame& frame) {
  if (state_.get_corruption()) return;  // The disks keep their last backup.
  is_frame_pending_ = false;
  read_progress_.revision = frame.revision;
  if (frame.is_consistent) {
    read_progress_.consistent_revision = frame.revision;
    read_progress_.consistent_time = state_.context.runtime.get_time();
    next_frame_time_ = state_.get_active_time() + kChangeInterval;
    if (scan_size_ == 0) scan_size_ = stream_.get_size();
  }
  std::erase_if(holders_, [this](const auto& entry) {
    const size_t backlog_bytes = entry.second.unsent_frames.size();
    if (backlog_bytes < kMaxBacklogBytes) return false;
    handle_progress_(entry.first, make_error(ENOBUFS, "it lags by {} bytes", backlog_bytes));
    return true;
  });
  for (auto& [target, holder] : holders_) {
    holder.unsent_frames += frame.bytes;
    send_frames(target, holder);
  }
}

void BackupWriter::send_frames(TargetId target, Holder& holder) {
  if (holder.unsent_frames.empty() || std::exchange(holder.is_writing, true)) return;
  wire::DiskCommand command;
  wire::DiskCommand::WriteBackup& write = *command.mutable_write_backup();
  write.set_backup_id(backup_id_);
  write.set_offset(stream_.get_size() - holder.unsent_frames.size());
  write.set_frame(std::exchange(holder.unsent_frames, {}));
  write.set_is_consistent(is_scan_finished());
  write.set_revision(read_progress_.revision);
  auto handle_reply = [this, target,
                       progress = read_progress_](const Result<wire::DiskReply>& reply) {
    const auto entry = holders_.find(target);
    if (entry == holders_.end()) return;
    if (!reply) {
      holders_.erase(entry);
      return handle_progress_(target, std::unexpected(reply.error()));
    }
    entry->second.is_writing = false;
    entry->second.is_consistent = progress.consistent_revision != 0;
    send_frames(target, entry->second);
    handle_progress_(target, progress);
  };
  disks_.send_command(holder.disk, std::move(command), scope_.bind(std::move(handle_reply)));
}

}  // namespace seamfs
