#include "manager/service/files/trash_measurer.h"

#include "manager/service/files/file_measurement.h"
#include "manager/service/storage/keys.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
// A client withdraws a closed file within a second.
constexpr Duration kCloseDelay = std::chrono::milliseconds(1500);
constexpr size_t kMaxClosedFilesPerPage = 250;

}  // namespace

void TrashMeasurer::advance_measurement() {
  if (is_waiting_) return;
  if (!files_.empty()) return save_sizes();
  const metadata::Head& head = state_.head;
  const bool has_new_entries = head.last_measured_event() < head.last_trashed_event();
  if ((!has_new_entries && trash_.get_open_entries().empty()) ||
      state_.get_active_time() < next_start_time_) {
    return;
  }
  next_start_time_ = state_.get_active_time() + kRetryDelay;
  for (const auto& [id, inode] : trash_.get_open_entries()) {
    if (!open_files_.may_have_handle(inode)) add_file(id, inode);
    if (files_.size() == kMaxClosedFilesPerPage) break;
  }
  if (!files_.empty()) return ask_primaries();
  if (!has_new_entries) return;
  is_waiting_ = true;
  read_events(
      state_, keys::kTrash, head.last_measured_event(),
      [this, last_id = head.last_trashed_event()](const Result<wire::NamespaceReply>& page) {
        is_waiting_ = false;
        if (page && state_.head.is_serving()) handle_page(*page, last_id);
      });
}

void TrashMeasurer::add_file(uint64_t entry_id, InodeId inode) {
  files_.push_back({entry_id, inode, open_files_.may_be_open(inode) && SEAMFS_RULE("M9.open"),
                    open_files_.may_have_handle(inode)});
}

void TrashMeasurer::handle_page(const wire::NamespaceReply& page, uint64_t last_id) {
  if (page.events().empty()) {
    state_.head.set_last_measured_event(last_id);
    return state_.mark_changed();
  }
  for (const wire::AuditEvent& event : page.events()) {
    if (get_trash_age(state_.head, event.service_time_ms()) < kCloseDelay &&
        open_files_.may_be_open(event.inode()))
      break;
    add_file(event.id(), event.inode());
  }
  if (!files_.empty()) ask_primaries();
}

void TrashMeasurer::ask_primaries() {
  std::vector<InodeId> inodes;
  inodes.reserve(files_.size());
  for (const File& file : files_) inodes.push_back(file.inode);
  is_waiting_ = true;
  measure_files(state_.map, disks_, inodes, [this](const auto& measured_files) {
    is_waiting_ = false;
    if (!measured_files) return files_.clear();
    for (size_t index = 0; index < files_.size(); ++index) {
      files_[index].size = (*measured_files)[index].size();
      files_[index].stored_bytes = (*measured_files)[index].stored_bytes();
    }
  });
}

void TrashMeasurer::save_sizes() {
  std::vector<Result<TrashTable::Entry>> entries;
  entries.reserve(files_.size());
  for (const File& file : files_) entries.push_back(trash_.find_entry(file.entry_id));
  const auto is_missed = [](const auto& entry) {
    return !entry && entry.error().code == kCacheMiss;
  };
  if (std::ranges::any_of(entries, is_missed)) return;

  const InodeId last_inode_with_loss = get_last_inode_with_loss(state_.map);
  for (size_t index = 0; index < files_.size(); ++index) {
    const File& file = files_[index];
    if (!entries[index]) continue;  // It was restored or purged meanwhile.
    if (file.size == 0 && !file.may_grow && file.inode > last_inode_with_loss) {
      trash_.purge_file(*entries[index], nullptr, "empty");
    } else {
      trash_.set_size(std::move(*entries[index]), file.size, file.stored_bytes, file.has_handle);
    }
  }
  state_.head.set_last_measured_event(
      std::max(state_.head.last_measured_event(), files_.back().entry_id));
  state_.mark_changed();
  files_.clear();
  next_start_time_ = state_.get_active_time();
}

}  // namespace seamfs
