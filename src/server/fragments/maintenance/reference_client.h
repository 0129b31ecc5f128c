#pragma once

#include <functional>
#include <set>

#include "server/fragments/maintenance/stripe_plan.h"
#include "server/store/store.h"
#include "shared/common/range_set.h"
#include "shared/stripe/stripe_reader.h"
#include "shared/stripe/stripe_writer.h"

namespace seamfs::fragments {

struct LiveExtents {
  FileLayout layout;
  // Ascending. If `is_fragmented`, one for each stored extent, from its first live byte to its
  // last.
  ExtentList references;
  bool is_fragmented = false;  // The live bytes have more extents than a stripe can hold.
  Liveness liveness;
  std::set<GroupId> unverified_groups;  // No scrub has found their replicas equal.
  RangeSet overwritten_ranges;          // See wire::FragmentResponse.
};

// Returns the holders of `group` that must confirm its primary's answer before a stripe is deleted,
// because version 0.2.0 may have left the primary without a chunk.
std::vector<TargetId> list_backups(const ClusterMap& map, const wire::Group& group);

// A member's requests to the groups that refer to its set's stripes. Callbacks run after
// their calls have returned. A call that has failed may be repeated.
class ReferenceClient {
 public:
  ReferenceClient(Runtime& runtime, stripe::FragmentClient& client, const ClusterMap& map)
      : client_(client),
        map_(map),
        reader_(runtime, client, map, /*skips_out_members=*/true),
        writer_(runtime, client, map, stripe::SpacePolicy::kUseReserve) {}

  // Closes the stripe in all groups of its extents, and returns the references to it (S5).
  void close_stripe(const ListedStripe& stripe, Callback<LiveExtents> callback);
  // Moves the live bytes to a new stripe, or inline if no set accepts one (S6). `live` is a result
  // of close_stripe() with references, and `session` is this target's at the set's `epoch`.
  void rewrite_extents(const stripe::StripeAddress& address, uint64_t epoch, SessionId session,
                       LiveExtents live, bool allows_inline, Callback<void> callback);

  stripe::StripeReader& get_reader() { return reader_; }
  [[nodiscard]] const stripe::StripeWriter& get_writer() const { return writer_; }

 private:
  struct Rewrite {
    wire::FragmentRequest request;
    SessionId session = 0;  // 0: the bytes go inline.
    FileLayout layout;
    bool allows_inline = true;
    Callback<void> callback;
  };

  struct Collector;
  using ReceiverSelector = std::function<std::vector<TargetId>(const wire::Group&)>;

  // Returns `live`, with `may_have_lost_references` if a backup refers to the stripe of `request`.
  // The primaries must have answered `request` without references.
  void check_backups(wire::FragmentRequest request, const ExtentList& extents, LiveExtents live,
                     Callback<LiveExtents> callback);
  void write_bytes(Rewrite rewrite, const ExtentList& bytes);
  void replace_references(Rewrite rewrite, const ExtentList& extents);
  // Sends `request`, a Close or a Replace, for each chunk of `extents`, and joins the results.
  void send_to_groups(wire::FragmentRequest request, const FileLayout& layout,
                      const ExtentList& extents, const ReceiverSelector& list_receivers,
                      Callback<LiveExtents> callback);
  // Sends `request` for the parts of `extents` from `offset` on, which are in one chunk, until the
  // receiver has covered all of them.
  void send_pages(TargetId receiver, wire::FragmentRequest request, ExtentList extents,
                  uint64_t offset, std::shared_ptr<Collector> collector, Callback<void> done);

  stripe::FragmentClient& client_;
  const ClusterMap& map_;
  stripe::StripeReader reader_;
  stripe::StripeWriter writer_;
};

}  // namespace seamfs::fragments
