#pragma once

#include <atomic>

#include "shared/common/types.h"

namespace seamfs {

// Keeps one worker awake between the requests of a caller that issues them back to back. That saves
// one of the two thread wake-ups that dominate a cached call. Thread-safe.
class RequestPoller {
 public:
  // Must precede the other calls.
  void set_device(int descriptor) { descriptor_ = descriptor; }
  // Returns true if the request that starts now follows the last reply closely.
  [[nodiscard]] bool is_back_to_back() const;
  // Records a reply. If `is_next_expected`, and no other worker polls, polls the FUSE device until
  // it has a request or a short timeout ends.
  void finish_request(bool is_next_expected);

 private:
  int descriptor_ = -1;
  std::atomic<TimePoint> last_reply_time_;
  std::atomic<bool> is_polling_ = false;
};

}  // namespace seamfs
