#pragma once

#include "server/fragments/stripe_iterator.h"
#include "shared/stripe/stripe_reader.h"
#include "shared/stripe/stripe_writer.h"

namespace seamfs::fragments {

struct LiveExtents {
  FileLayout layout;
  ExtentList references;  // Ascending. If there is none, the stripe may be deleted.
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

 private:
  struct Rewrite {
    wire::FragmentRequest request;
    SessionId session = 0;
    FileLayout layout;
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
};

}  // namespace seamfs::fragments
