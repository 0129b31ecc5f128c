#pragma once

#include <functional>
#include <optional>
#include <set>

#include "manager/service/options.h"
#include "manager/service/storage/metadata_store.h"
#include "shared/common/runtime.h"
#include "shared/protocol/metadata.pb.h"

namespace seamfs {

// A standby claims a term only after it has seen one head for this long. Hence no other manager
// leads within this time from the start of a transaction that committed.
inline constexpr Duration kTakeoverTimeout = std::chrono::milliseconds(1500);

struct ElectionResult {
  metadata::Head head;                // Committed.
  Revision newest_seen_revision = 0;  // By this process, in any term.
  // The previous leader was serving moments ago, so the store has not been through a cold start.
  bool is_warm = false;
};

// Polls the head while this manager is a standby, and claims the next term when it stops
// changing (M1).
class Election {
 public:
  Election(Runtime& runtime, MetadataStore& store, const ManagerOptions& options,
           std::function<void(ElectionResult)> handle_elected);

  // Polls, after `delay`, until a claim succeeds.
  void start(Duration delay);
  // Records a head that is known to have been committed.
  void record_head(const metadata::Head& head);

 private:
  void poll_head();
  void claim_term(metadata::Head head);
  void execute(Transaction transaction);
  void handle_head(const std::string& value);
  [[nodiscard]] Result<metadata::Head> parse_head(const std::string& value) const;
  void retry_after_error(const Error& error);

  Runtime& runtime_;
  MetadataStore& store_;
  const ManagerOptions& options_;
  std::function<void(ElectionResult)> handle_elected_;
  Timer timer_;

  std::optional<std::string> observed_value_;
  TimePoint claim_time_;  // When observed_value_ may be replaced.
  std::string claimed_value_;
  uint64_t newest_sequence_ = 0;
  Revision newest_revision_ = 0;
  std::optional<TimePoint> last_service_time_;
  TimePoint next_log_time_ = TimePoint::min();
  std::set<int> logged_error_codes_;  // In the interval that ends at next_log_time_.
};

}  // namespace seamfs
