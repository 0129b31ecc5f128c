#pragma once

#include <memory>
#include <utility>

#include "shared/common/types.h"

namespace seamfs::client {

// Counts the active read streams of all files of a session, which share the read-ahead memory.
class ReadStreamCounter {
 public:
  // A stream counts until its token is destroyed, or is not renewed for two intervals.
  using Token = std::shared_ptr<const void>;

  // Returns the number of active streams, including that of `token`.
  size_t renew_token(Token& token, TimePoint now) {
    if (now >= interval_end_) {
      previous_ = std::exchange(current_, std::make_shared<bool>());
      if (now >= interval_end_ + kInterval) previous_.reset();
      interval_end_ = now + kInterval;
    }
    token = current_;
    return current_.use_count() - 1 + previous_.use_count();
  }

 private:
  static constexpr Duration kInterval = std::chrono::seconds(1);

  Token current_ = std::make_shared<bool>();
  std::weak_ptr<const void> previous_;
  TimePoint interval_end_;
};

}  // namespace seamfs::client
