#include "client/filesystem/write_error_tracker.h"

#include <algorithm>

#include "client/filesystem/session_manager.h"

namespace seamfs {

WriteErrorTracker::WriteErrorTracker(SessionManager& sessions, HandleTable& handles)
    : sessions_(sessions), losses_(sessions.get_losses()), handles_(handles) {}

void WriteErrorTracker::record_refused_writer(InodeId inode, uint32_t process_id) {
  losses_.record_refused_writer(inode, process_id,
                                std::bind_front(&SessionManager::is_file_in_use, &sessions_));
}

void WriteErrorTracker::inherit_loss(HandleId handle) {
  const Result<FileHandle> found = handles_.find_usable_handle(handle);
  if (!found) return;
  UnreportedLosses::Loss* loss = losses_.find_loss(found->inode);
  const auto is_rewritten = [&](ByteRange range) {
    return rewritten_ranges_[handle].contains(range);
  };
  if (loss == nullptr || loss->acknowledging_process_ids.contains(found->process_id) ||
      (loss->ranges.empty() && !loss->is_report_pending &&
       !loss->unnotified_writer_ids.contains(found->process_id)) ||
      (loss->notified_process_ids.contains(found->process_id) &&
       std::ranges::all_of(loss->ranges.list_ranges(), is_rewritten))) {
    return;
  }
  handles_.find_entry(handle)->inherited_loss = std::unexpected(loss->error);
  loss->is_report_pending = false;
  if (!loss->notified_process_ids.insert(found->process_id).second) return;
  for (auto& [id, other] : handles_.get_entries()) {
    if (other.inode == found->inode && other.is_writable && other.process_id == found->process_id)
      other.inherited_loss = std::unexpected(loss->error);
  }
  losses_.erase_writers(found->inode,
                        [&](uint32_t writer_id) { return writer_id == found->process_id; });
}

std::function<void(ByteRange)> WriteErrorTracker::make_rewrite_recorder(HandleId handle) {
  if (!losses_.has_losses()) return nullptr;
  const Result<FileHandle> found = handles_.find_usable_handle(handle);
  const UnreportedLosses::Loss* initial_loss = found ? losses_.find_loss(found->inode) : nullptr;
  // Before the first report, a write into the lost range may be new data at the lowered file size.
  if (initial_loss == nullptr || initial_loss->notified_process_ids.empty()) return nullptr;
  const bool is_notified =
      found->process_id != 0 && initial_loss->notified_process_ids.contains(found->process_id);
  return [this, handle, is_notified](ByteRange range) {
    const FileHandle* writer = handles_.find_entry(handle);
    if (writer == nullptr) return;
    UnreportedLosses::Loss* loss = losses_.find_loss(writer->inode);
    if (loss == nullptr) return;
    for (const ByteRange lost : loss->ranges.list_ranges(range))
      rewritten_ranges_[handle].insert(lost);
    // A further loss during the write has reset the notifications.
    if (is_notified && loss->notified_process_ids.contains(writer->process_id)) {
      loss->acknowledging_process_ids.insert(writer->process_id);
    }
  };
}

Callback<void> WriteErrorTracker::track_rewrite(HandleId handle, const ExtentList& extents,
                                                Callback<void> callback) {
  auto record_rewrite = make_rewrite_recorder(handle);
  if (!record_rewrite || extents.empty()) return callback;
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  return [record_rewrite, range, callback = std::move(callback)](Status status) mutable {
    if (status) record_rewrite(range);
    callback(std::move(status));
  };
}

Callback<uint64_t> WriteErrorTracker::track_rewrite(HandleId handle, const Buffer& data,
                                                    Callback<uint64_t> callback) {
  auto record_rewrite = make_rewrite_recorder(handle);
  if (!record_rewrite || data.empty()) return callback;
  return [record_rewrite, callback = std::move(callback)](Result<uint64_t> offset) mutable {
    // An append acknowledges the loss, but replaces no lost bytes even if it gets their offset.
    if (offset) record_rewrite({});
    callback(std::move(offset));
  };
}

Callback<void> WriteErrorTracker::add_inherited_loss(HandleId handle, uint32_t calling_process_id,
                                                     Callback<void> callback) {
  const FileHandle* entry = handles_.find_entry(handle);
  if (entry == nullptr) return callback;
  const FileHandle& file = *entry;
  // Only a mount has handles of other processes.
  if (file.process_id != calling_process_id) {
    callback = [this, file, callback = std::move(callback)](const Status& status) mutable {
      if (!status && status.error().code == ENOSPC) {
        record_refused_writer(file.inode, file.process_id);
      }
      callback(status);
    };
  }
  if (file.inherited_loss && !rewritten_ranges_.contains(handle)) return callback;
  return [this, inode = file.inode, loss = file.inherited_loss,
          ranges = rewritten_ranges_[handle].list_ranges(),
          callback = std::move(callback)](const Status& status) mutable {
    // After a newer loss, the sync of a handle that was open has failed.
    if (status) {
      for (const ByteRange range : ranges) losses_.erase_range(inode, range);
    }
    callback(loss ? status : loss);
  };
}

}  // namespace seamfs
