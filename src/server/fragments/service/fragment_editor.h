#pragma once

#include "server/fragments/maintenance/holder_delay_table.h"
#include "server/fragments/service/corruption_table.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

// Rebuilds, verifies and deletes the fragments of one target for the other members (S4).
class FragmentEditor {
 public:
  FragmentEditor(const FragmentContext& context, FragmentStore& fragments,
                 CorruptionTable& corruption, stripe::FragmentClient& client,
                 HolderDelayTable& holder_delays, std::function<void(ChunkId)> handle_corruption)
      : context_(context),
        fragments_(fragments),
        corruption_(corruption),
        client_(client),
        holder_delays_(holder_delays),
        handle_corruption_(std::move(handle_corruption)) {}

  // `callback` runs unless the result is an error, possibly within this call.
  Status start_request(const wire::FragmentRequest& request,
                       Callback<wire::FragmentResponse> callback);
  // Returns how many corrupt fragments it has replaced.
  [[nodiscard]] uint64_t get_repaired_count() const { return repaired_count_; }

 private:
  struct RebuiltFragment {
    StripeSetId set = 0;
    uint64_t epoch = 0;
    Mutation mutation;
    Callback<wire::FragmentResponse> callback;
    bool is_stored = false;  // The target has the same bytes already.
  };

  Status start_rebuild(const stripe::StripeAddress& address, const wire::FragmentRequest& request,
                       Callback<wire::FragmentResponse> callback);
  void compare_with_stored(RebuiltFragment fragment);
  void store_fragment(RebuiltFragment fragment, std::optional<stripe::FragmentShape> stored_shape);
  void verify_fragment(const stripe::StripeAddress& address, bool returns_signature,
                       Callback<wire::FragmentResponse> callback);
  Status start_duplicate_deletion(const stripe::StripeAddress& address,
                                  const wire::FragmentRequest& request,
                                  Callback<wire::FragmentResponse> callback);
  // Runs `task` with the shape that is stored at that moment.
  void load_shape(ChunkId chunk,
                  std::move_only_function<void(std::optional<stripe::FragmentShape>)> task);

  const FragmentContext& context_;
  FragmentStore& fragments_;
  CorruptionTable& corruption_;
  stripe::FragmentClient& client_;
  HolderDelayTable& holder_delays_;
  const std::function<void(ChunkId)> handle_corruption_;
  // These await the verification of another copy, and are therefore not verified themselves.
  std::set<stripe::StripeAddress> pending_deletions_;
  uint64_t repaired_count_ = 0;
};

}  // namespace seamfs::fragments
