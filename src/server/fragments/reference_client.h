#pragma once

#include <deque>
#include <set>

#include "server/fragments/stripe_iterator.h"
#include "shared/stripe/stripe_reader.h"
#include "shared/stripe/stripe_writer.h"

namespace seamfs::fragments {

struct LiveExtents {
  FileLayout layout;
  ExtentList references;     // Ascending.
  uint64_t total_bytes = 0;  // Of the stripe's extents, live or not.
  // A missing disk may have further references, so the stripe must not be deleted (P9).
  bool may_have_lost_references = false;
};

// A coordinator's requests to the groups that refer to its set's stripes. Callbacks run after
// their calls have returned. A call that has failed may be repeated.
class ReferenceClient {
 public:
  ReferenceClient(Runtime& runtime, stripe::FragmentClient& client, const ClusterMap& map)
      : client_(client), map_(map), reader_(runtime, client, map), writer_(runtime, client, map) {}

  // Closes the stripe in all groups of its extents, and returns the references to it (S5).
  void close_stripe(const ListedStripe& stripe, Callback<LiveExtents> callback);
  // Moves the live bytes to a new stripe, or inline if no set accepts one (S6).
  void rewrite_stripe(const ListedStripe& stripe, Callback<void> callback);
  // The same for a result of close_stripe() that has references.
  void rewrite_extents(const stripe::StripeAddress& address, LiveExtents live, bool allows_inline,
                       Callback<void> callback);
  // Deletes the listed fragments of a stripe that S5 allows to delete. `epoch` is the set's.
  void delete_stripe(const ListedStripe& stripe, uint64_t epoch, Callback<void> callback);
  // True for the latest stripes of delete_stripe(), which a listing may show as incomplete.
  [[nodiscard]] bool is_collected(const stripe::StripeAddress& address) const {
    return collected_stripes_.contains(address);
  }

 private:
  struct Rewrite {
    wire::FragmentRequest request;
    SessionId session = 0;
    FileLayout layout;
    bool allows_inline = true;
    Callback<void> callback;
  };

  void write_bytes(Rewrite rewrite, const ExtentList& bytes);
  void replace_references(Rewrite rewrite, const ExtentList& extents);
  // Sends `request`, a Close or a Replace, for each chunk of `extents`, and joins the results.
  void send_to_primaries(wire::FragmentRequest request, const FileLayout& layout,
                         const ExtentList& extents, Callback<ExtentList> callback);

  stripe::FragmentClient& client_;
  const ClusterMap& map_;
  stripe::StripeReader reader_;
  stripe::StripeWriter writer_;
  std::set<stripe::StripeAddress> collected_stripes_;
  std::deque<stripe::StripeAddress> collection_order_;
};

}  // namespace seamfs::fragments
