#include "manager/service/files/quota_meter.h"

#include <sys/stat.h>

#include <algorithm>

#include "manager/service/files/file_measurement.h"
#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

constexpr size_t kFilesPerPage = 500;
constexpr size_t kMaxBytesPerBatch = kMiB;  // A record with attributes and links has up to 45 KiB.
constexpr Duration kRoundInterval = std::chrono::milliseconds(500);
// The stored bytes are too high for a while after a large truncate, and always in format 1.
constexpr int kMaxInexactCount = 20;

}  // namespace

void QuotaMeter::load_file(const metadata::ChangingFileRecord& record) {
  files_[record.inode()].has_record = true;
  unread_inodes_[record.inode()] = true;
}

void QuotaMeter::handle_declaration(InodeId inode) { track_file(inode, /*needs_record=*/false); }

void QuotaMeter::handle_change(InodeId inode) { track_file(inode, /*needs_record=*/true); }

void QuotaMeter::await_measurement(InodeId inode) {
  handle_change(inode);
  if (files_.contains(inode)) awaited_inodes_.insert(inode);
}

void QuotaMeter::track_file(InodeId inode, bool needs_record) {
  if (inodes_.get_projects().empty() && files_.empty() && !state_.map.files.is_over_quota(inode)) {
    return;
  }
  const auto record = inodes_.find_inode(inode);
  if (!record && record.error().code == kCacheMiss) {
    unread_inodes_[inode] |= needs_record;
    return;
  }
  if (!record || record->project_id() == 0 || !S_ISREG(record->inode().mode())) {
    return erase_file(inode);
  }
  if (!needs_record && record->inode().seal_revision() != 0) return;
  File& file = files_[inode];
  file.project = record->project_id();
  file.is_settled = false;
  if (needs_record) {
    file.is_in_measurement = false;
    save_record(inode, file);
  }
  update_mark(inode, file.project);
}

void QuotaMeter::save_record(InodeId inode, File& file) {
  if (std::exchange(file.has_record, true)) return;
  metadata::ChangingFileRecord record;
  record.set_inode(inode);
  state_.put_record(keys::make_key(keys::kChangingFile, inode), record);
}

void QuotaMeter::erase_file(InodeId inode) {
  update_mark(inode, 0);
  awaited_inodes_.erase(inode);
  const auto file = files_.extract(inode);
  if (file && file.mapped().has_record) {
    state_.delete_record(keys::make_key(keys::kChangingFile, inode));
  }
}

// A file with a reservation has been charged for it, and loses it by storing more.
void QuotaMeter::update_mark(InodeId inode, ProjectId project) {
  const bool is_over_quota =
      inodes_.get_projects().lacks_bytes(project) && !reservations_.has_reservation(inode);
  if (is_over_quota != state_.map.files.is_over_quota(inode) && !state_.map.is_deleted(inode)) {
    inodes_.set_mark(inode, wire::InodeMark::OVER_QUOTA, is_over_quota);
  }
}

void QuotaMeter::advance_measurement() {
  auto next = unread_inodes_.begin();
  for (size_t count = 0; count < kFilesPerPage && next != unread_inodes_.end(); ++count) {
    const auto entry = unread_inodes_.extract(next++);
    track_file(entry.key(), entry.mapped());
  }
  const size_t byte_limit = state_.get_byte_count() + kMaxBytesPerBatch;
  std::erase_if(uncharged_files_, [&](const auto& measured) {
    return state_.get_byte_count() < byte_limit && charge_file(measured);
  });
  if (inodes_.get_projects().take_limit_change()) {
    // The rest get their marks with their next measurement.
    for (auto entry = files_.begin(); entry != files_.end() && !state_.is_batch_full(); ++entry) {
      if (!unread_inodes_.contains(entry->first)) update_mark(entry->first, entry->second.project);
    }
  }
  if (!files_.empty() && !is_measuring_ && uncharged_files_.empty() &&
      (next_inode_ != 0 || state_.get_active_time() >= next_round_time_)) {
    start_measurement();
  }
}

void QuotaMeter::start_measurement() {
  if (next_inode_ == 0) next_round_time_ = state_.get_active_time() + kRoundInterval;
  std::vector<InodeId> page;
  auto entry = files_.lower_bound(next_inode_);
  for (; entry != files_.end() && page.size() < kFilesPerPage; ++entry) {
    auto& [inode, file] = *entry;
    page.push_back(inode);
    file.is_in_measurement = true;
    file.is_settled = !reservations_.has_reservation(inode) && !truncations_.is_pending(inode) &&
                      !open_files_.may_be_open(inode);
  }
  next_inode_ = entry != files_.end() ? entry->first : 0;
  if (page.empty()) return;
  is_measuring_ = true;
  measure_files(state_.map, disks_, page, [this](Result<std::vector<wire::StoredFile>> files) {
    is_measuring_ = false;
    if (files) uncharged_files_ = *std::move(files);
  });
}

bool QuotaMeter::charge_file(const wire::StoredFile& measured) {
  const InodeId inode = measured.inode();
  const auto entry = files_.find(inode);
  if (entry == files_.end()) return true;
  auto record = inodes_.find_inode(inode);
  if (!record && record.error().code == kCacheMiss) return false;
  if (!record || record->project_id() == 0) {
    erase_file(inode);
    return true;
  }
  File& file = entry->second;
  const uint64_t byte_count =
      std::max(measured.stored_bytes(), reservations_.get_final_stored_bytes(inode));
  const bool has_changed = byte_count != record->charged_bytes();
  if (has_changed) {
    inodes_.get_projects().charge_inode(*record, record->project_id(), byte_count);
    inodes_.save_inode(*record);
  }
  if (file.is_in_measurement) awaited_inodes_.erase(inode);
  if (file.is_settled &&
      (!measured.has_inexact_stored_bytes() || ++file.inexact_count > kMaxInexactCount)) {
    erase_file(inode);
    return true;
  }
  if (has_changed) save_record(inode, file);
  update_mark(inode, record->project_id());
  return true;
}

}  // namespace seamfs
