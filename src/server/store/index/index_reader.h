#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "server/store/index/index.h"
#include "server/store/read/pending_reads.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Keeps the index's disk reads out of the runtime lock. Code that needs rows first runs its
// queries as a probe, in which a row that is not in memory appears absent and is read in the
// background. After a probe without such a miss, the same queries need no disk in this event.
class IndexReader {
 public:
  // Arranges for its argument to run once a suspended probe is worth repeating.
  using Subscriber = std::move_only_function<void(Task)>;

  IndexReader(Runtime& runtime, Index& index, std::function<void(const Error&)> handle_failure)
      : runtime_(runtime), index_(index), handle_failure_(std::move(handle_failure)) {}

  // Returns null after a miss in a probe, and after a failure. Outside a probe it may block. The
  // result is valid until the current task ends.
  const IndexRows* read_rows(const IndexQuery& query);

  // Returns false if `queries`, which must change nothing, had a miss.
  [[nodiscard]] bool probe(absl::FunctionRef<void()> queries);
  // Runs `task` right after the first successful probe of `queries`, possibly within this call.
  void run_when_loaded(Task queries, Task task);
  [[nodiscard]] bool is_probing() const { return is_probing_; }
  // Makes the probe in progress miss.
  void suspend_probe(Subscriber subscribe);

  // A commit has ended, so that the rows read so far may be out of date.
  void invalidate_rows();
  [[nodiscard]] Duration get_stall_time() const { return pending_reads_.get_stall_time(); }

 private:
  struct Lookup {
    std::optional<IndexRows> rows;
    bool is_reading = false;
    size_t pin_count = 0;
    std::vector<Task> waiters;
  };
  using Pin = std::map<IndexQuery, Lookup>::iterator;
  struct Load {
    Task queries;
    Task task;
    std::vector<Pin> pins;  // Guarantee progress, however small the caches are.
  };

  void continue_load(Load load);
  void start_read(Pin lookup);
  void release_pins(const std::vector<Pin>& pins);

  Runtime& runtime_;
  Index& index_;
  std::function<void(const Error&)> handle_failure_;
  std::map<IndexQuery, Lookup> lookups_;
  std::vector<Pin> event_pins_;
  bool is_probing_ = false;
  Subscriber first_miss_;  // Of the last probe.
  uint64_t commit_count_ = 0;
  PendingReads pending_reads_{runtime_};
};

}  // namespace seamfs::store
