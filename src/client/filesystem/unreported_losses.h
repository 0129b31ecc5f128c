#pragma once

#include <map>
#include <set>
#include <utility>

#include "shared/common/range_set.h"
#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// The losses of SessionView::record_loss(), which outlive handles and sessions (P7). A report does
// not end one, because it may have gone to another program than the writer. It ends when
// this client has truncated or overwritten all of its ranges after a report, or emptied the file,
// and each of its writers has had a report. If no writer is known, any report counts.
class UnreportedLosses {
 public:
  struct Loss {
    Error error;
    RangeSet ranges;
    std::set<uint32_t> notified_process_ids;
    std::set<uint32_t> acknowledging_process_ids;  // These have written after their report.
    std::set<uint32_t> unnotified_writer_ids;      // From record_refused_writer().
    // The file was emptied before any report, and no writer was known.
    bool is_report_pending = false;
  };

  // A sync of the process has failed with ENOSPC. Forgets the writers of files that are not in use.
  void record_refused_writer(InodeId inode, uint32_t process_id, auto is_file_in_use) {
    std::erase_if(refused_writer_ids_,
                  [&](const auto& entry) { return !is_file_in_use(entry.first); });
    refused_writer_ids_[inode].insert(process_id);
  }
  void record_loss(InodeId inode, ByteRange range, const Error& error) {
    Loss& loss = losses_[inode];
    loss.error = error;
    loss.ranges.insert(range);
    loss.notified_process_ids.clear();
    loss.acknowledging_process_ids.clear();
    if (const auto entry = refused_writer_ids_.find(inode); entry != refused_writer_ids_.end()) {
      loss.unnotified_writer_ids.insert(entry->second.begin(), entry->second.end());
    }
    latest_loss_ = std::unexpected(error);
  }
  // Returns null if the file has no loss.
  Loss* find_loss(InodeId inode) {
    const auto entry = losses_.find(inode);
    return entry != losses_.end() ? &entry->second : nullptr;
  }
  void erase_range(InodeId inode, ByteRange range) {
    Loss* loss = find_loss(inode);
    if (loss == nullptr) return;
    loss->ranges.erase(range);
    erase_if_ended(inode, *loss);
  }
  // Before the first report, `size` may be the result of a size query that the loss has lowered.
  void record_truncation(InodeId inode, uint64_t size, bool follows_report) {
    Loss* loss = find_loss(inode);
    if (loss == nullptr) return;
    if (size == 0) {
      loss->is_report_pending = !is_reported(inode) && loss->unnotified_writer_ids.empty();
    } else if (!(follows_report && is_reported(inode)) && !loss->ranges.find_first({0, size})) {
      return;
    }
    erase_range(inode, {size, kMaxFileBytes});
  }
  // Erases the matching IDs from the loss's unnotified_writer_ids.
  void erase_writers(InodeId inode, auto predicate) {
    Loss* loss = find_loss(inode);
    if (loss == nullptr) return;
    std::erase_if(loss->unnotified_writer_ids, predicate);
    erase_if_ended(inode, *loss);
  }
  [[nodiscard]] bool is_reported(InodeId inode) {
    const Loss* loss = find_loss(inode);
    return loss != nullptr && !loss->notified_process_ids.empty();
  }
  [[nodiscard]] bool has_losses() const { return !losses_.empty(); }
  // Returns a loss that was recorded since the previous call. find_loss() still returns it.
  Status take_latest_loss() { return std::exchange(latest_loss_, {}); }
  // Fails if no handle has reported some loss.
  [[nodiscard]] Status check_all_files() const {
    for (const auto& [inode, loss] : losses_) {
      if (loss.notified_process_ids.empty() && !loss.ranges.empty()) {
        return std::unexpected(loss.error);
      }
    }
    return {};
  }

 private:
  void erase_if_ended(InodeId inode, const Loss& loss) {
    if (loss.ranges.empty() && loss.unnotified_writer_ids.empty() && !loss.is_report_pending) {
      losses_.erase(inode);
    }
  }

  std::map<InodeId, Loss> losses_;
  std::map<InodeId, std::set<uint32_t>> refused_writer_ids_;
  Status latest_loss_;
};

}  // namespace seamfs
