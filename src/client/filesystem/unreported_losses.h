#pragma once

#include <map>
#include <utility>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// The losses of SessionView::record_loss(), which outlive handles and sessions until one reports
// them (P7).
class UnreportedLosses {
 public:
  void record_loss(InodeId inode, const Error& error) {
    errors_.insert_or_assign(inode, error);
    latest_loss_ = std::unexpected(error);
  }
  // Returns the file's loss, if it has one, and forgets it.
  Status take_loss(InodeId inode) {
    auto entry = errors_.extract(inode);
    return entry ? std::unexpected(std::move(entry.mapped())) : Status();
  }
  void erase_loss(InodeId inode) { errors_.erase(inode); }
  // Returns a loss that was recorded since the previous call. take_loss() still returns it.
  Status take_latest_loss() { return std::exchange(latest_loss_, {}); }
  [[nodiscard]] Status check_all_files() const {
    return errors_.empty() ? Status() : std::unexpected(errors_.begin()->second);
  }

 private:
  std::map<InodeId, Error> errors_;
  Status latest_loss_;
};

}  // namespace seamfs
