#pragma once

#include <map>
#include <utility>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// The losses of SessionView::record_loss(), which outlive handles and sessions (P7). A report does
// not end one, because it may have gone to another program than the writer.
class UnreportedLosses {
 public:
  struct Loss {
    Error error;
    bool is_reported = false;
  };

  void record_loss(InodeId inode, const Error& error) {
    losses_.insert_or_assign(inode, Loss{error});
    latest_loss_ = std::unexpected(error);
  }
  // Returns null if the file has no loss.
  Loss* find_loss(InodeId inode) {
    const auto entry = losses_.find(inode);
    return entry != losses_.end() ? &entry->second : nullptr;
  }
  void erase_loss(InodeId inode) { losses_.erase(inode); }
  [[nodiscard]] bool has_losses() const { return !losses_.empty(); }
  // Returns a loss that was recorded since the previous call. find_loss() still returns it.
  Status take_latest_loss() { return std::exchange(latest_loss_, {}); }
  // Fails if no handle has reported some loss.
  [[nodiscard]] Status check_all_files() const {
    for (const auto& [inode, loss] : losses_) {
      if (!loss.is_reported) return std::unexpected(loss.error);
    }
    return {};
  }

 private:
  std::map<InodeId, Loss> losses_;
  Status latest_loss_;
};

}  // namespace seamfs
