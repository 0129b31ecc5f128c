#pragma once

#include <deque>
#include <map>
#include <memory>

#include "server/replication/replicator.h"
#include "server/service/request.h"
#include "shared/common/callback_scope.h"
#include "shared/protocol/control.pb.h"
#include "shared/stripe/stripe_reader.h"

namespace seamfs::server {

// Answers the flushes that cover saved bytes of a write-once file, by comparing the bytes (M14).
// It changes nothing, and saved bytes stay, so no other request of a group waits for it.
class RepeatChecker {
 public:
  RepeatChecker(Runtime& runtime, Network& network, Replicator& replicator, const ClusterMap& map)
      : runtime_(runtime), replicator_(replicator), map_(map), client_(runtime, network, map) {}

  // `flush` has repeated_extents, and its other extents are committed.
  void check_flush(Request flush);
  void handle_map_change() { client_.handle_map_change(); }
  // Moves the refusals since the previous call to `report`.
  void take_refusals(wire::SessionReport& report);

 private:
  struct Flush {
    Request request;
    size_t unfinished_count = 0;
    RangeSet refused_ranges;
    bool has_unreadable_stripe = false;  // Of the flushed references.
    Status read_status;                  // Of the saved bytes.
  };
  // The repeated extents of one chunk.
  struct Comparison {
    std::shared_ptr<Flush> flush;
    ExtentList extents;
    int failure_count = 0;
  };

  void start_comparisons();
  void read_saved_extents(Comparison comparison);
  void compare_extents(Comparison comparison, const ExtentList& saved_extents);
  // `results` has the saved and then the flushed bytes of each of `ranges`.
  void compare_bytes(Comparison comparison, const std::vector<ByteRange>& ranges,
                     const std::vector<Result<ExtentList>>& results, RangeSet equal_ranges);
  void retry_comparison(Comparison comparison);
  void finish_comparison(const Comparison& comparison, const RangeSet& equal_ranges);
  void respond(const Flush& flush);
  // False once the client will resend the flush, or no longer needs it.
  [[nodiscard]] bool is_current(const Request& request) const;

  Runtime& runtime_;
  Replicator& replicator_;
  const ClusterMap& map_;
  stripe::FragmentClient client_;
  stripe::StripeReader reader_{runtime_, client_, map_, /*skips_out_members=*/true};
  std::deque<Comparison> queue_;
  size_t running_count_ = 0;
  std::map<std::pair<SessionId, InodeId>, uint64_t> refused_offsets_;  // The first of each.
  CallbackScope scope_;
};

}  // namespace seamfs::server
