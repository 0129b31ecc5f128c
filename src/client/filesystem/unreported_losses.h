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
// this client has truncated all of its ranges, or overwritten them after a report.
class UnreportedLosses {
 public:
  struct Loss {
    Error error;
    RangeSet ranges;
    std::set<uint32_t> notified_process_ids;
    std::set<uint32_t> acknowledging_process_ids;  // These have written after their report.
  };

  void record_loss(InodeId inode, ByteRange range, const Error& error) {
    Loss& loss = losses_[inode];
    loss.error = error;
    loss.ranges.insert(range);
    loss.notified_process_ids.clear();
    loss.acknowledging_process_ids.clear();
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
    if (loss->ranges.empty()) losses_.erase(inode);
  }
  [[nodiscard]] bool has_losses() const { return !losses_.empty(); }
  // Returns a loss that was recorded since the previous call. find_loss() still returns it.
  Status take_latest_loss() { return std::exchange(latest_loss_, {}); }
  // Fails if no handle has reported some loss.
  [[nodiscard]] Status check_all_files() const {
    for (const auto& [inode, loss] : losses_) {
      if (loss.notified_process_ids.empty()) return std::unexpected(loss.error);
    }
    return {};
  }

 private:
  std::map<InodeId, Loss> losses_;
  Status latest_loss_;
};

}  // namespace seamfs
