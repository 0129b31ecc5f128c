#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "shared/stripe/get_cache.h"

namespace seamfs::stripe {

// Fetches and verifies the bytes that references name (S3). Destroying it drops the callbacks, and
// requires that the FragmentClient runs no more of its own.
class StripeReader {
 public:
  // With `skips_out_members`, the fragments of a member that is down and out count as missing.
  StripeReader(Runtime& runtime, FragmentClient& client, const ClusterMap& map,
               bool skips_out_members = false)
      : runtime_(runtime),
        client_(client),
        map_(map),
        skips_out_members_(skips_out_members),
        late_timer_(runtime),
        get_task_(runtime, [this] { send_gets(); }) {}

  // Returns `extents` with bytes in place of the references, of which there is at least one. Fails
  // as start_degraded_read() does. `callback` runs after this call has returned.
  void resolve_references(InodeId inode, ExtentList extents, Callback<ExtentList> callback);

  [[nodiscard]] uint64_t get_degraded_read_count() const { return degraded_read_count_; }

 private:
  // One call of resolve_references().
  struct Resolution {
    InodeId inode = 0;
    ExtentList extents;
    Callback<ExtentList> callback;
    size_t unfinished_count = 0;
    Status status;
  };
  // One stored extent. Overwrites can split it into thousands of parts, which are fetched together.
  struct Read {
    std::shared_ptr<Resolution> resolution;
    Extent extent;  // From the first part to the last.
    absl::InlinedVector<Extent*, 1> parts;
    TimePoint start_time;
    bool is_degraded = false;
    bool uses_cache = true;
  };
  // A target with unanswered gets.
  struct Holder {
    size_t get_count = 0;
    TimePoint last_progress_time;
  };
  using ReadMap = std::map<uint64_t, Read>;

  void add_reads(const std::shared_ptr<Resolution>& resolution);
  void send_gets();
  // Sends one get for the reads `ids`, which are adjacent in one fragment.
  void read_from_holder(std::vector<uint64_t> ids);
  void handle_holder_reply(uint64_t id, const Result<FragmentReply>& reply);
  void read_from_set(ReadMap::iterator entry);
  void handle_degraded_failure(uint64_t id, const Error& error);
  void finish_read(uint64_t id, Result<Extent> bytes);
  [[nodiscard]] Duration get_late_time() const;
  [[nodiscard]] bool is_silent(TargetId target) const;
  // Returns for how long more servers have been silent than decoding could bypass.
  [[nodiscard]] Duration get_common_silence() const;
  void bypass_late_holders();

  Runtime& runtime_;
  FragmentClient& client_;
  const ClusterMap& map_;
  const bool skips_out_members_;
  GetCache cache_{runtime_, client_};
  ReadMap reads_;  // Oldest first.
  std::map<TargetId, Holder> holders_;
  uint64_t last_read_id_ = 0;
  Duration mean_latency_{};
  uint64_t bypass_count_ = 0;    // In reads.
  uint64_t degraded_score_ = 0;  // Rises with each degraded read, and falls with each other one.
  uint64_t degraded_read_count_ = 0;
  Timer late_timer_;
  std::vector<uint64_t> unsent_ids_;
  CoalescedTask get_task_;
};

}  // namespace seamfs::stripe
