#pragma once

#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

// Finds references whose stripe has no fragment at all. Maintenance cannot, because it lists
// fragments.
class StripeLocator {
 public:
  StripeLocator(Runtime& runtime, Network& network, const ClusterMap& map)
      : map_(map), client_(runtime, network, map) {}

  void handle_map_change() { client_.handle_map_change(); }
  // Reads no bytes. Succeeds if a fragment exists, or a loss of the file is accepted. ENOENT: every
  // member has denied having a fragment, and no absent disk can explain that. Other errors leave it
  // undecided. `callback` runs after this call has returned.
  void locate_stripe(InodeId inode, const StripeReference& reference, Callback<void> callback);

 private:
  void send_get(TargetId target, const stripe::StripeAddress& address,
                Callback<stripe::FragmentReply> callback);
  void search_members(const stripe::StripeAddress& address, Callback<void> callback);

  const ClusterMap& map_;
  stripe::FragmentClient client_;
};

}  // namespace seamfs::fragments
