#pragma once

#include <mutex>

#include "shared/common/result.h"

namespace seamfs {

// The first loss of accepted writes that a closed file has had, for the mount's exit status. The
// kernel discards the error of a RELEASE, and a program may ignore that of close(). Thread-safe.
class LossRecord {
 public:
  // `status` is that of a writable handle's close. EPERM means that a write-once file has refused
  // bytes. ENOSPC leaves the bytes waiting, and ESTALE means that the file was deleted.
  void record_close(const Status& status) {
    const std::lock_guard lock(mutex_);
    if (!first_loss_ || status) return;
    if (status.error().code != EIO && status.error().code != EPERM) return;
    first_loss_ = make_error(EIO, "a closed file was not saved: {}", status.error().message);
  }

  [[nodiscard]] Status check_no_loss() const {
    const std::lock_guard lock(mutex_);
    return first_loss_;
  }

 private:
  mutable std::mutex mutex_;
  Status first_loss_;
};

}  // namespace seamfs
