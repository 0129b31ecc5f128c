#include "server/fragments/maintenance/stripe_locator.h"

#include <algorithm>

namespace seamfs::fragments {

using stripe::FragmentReply;
using stripe::StripeAddress;

namespace {

// With one member on an old disk, `min_parity_count` absent targets can hold all that is left.
bool may_regain_fragments(const ClusterMap& map, const wire::StripeSet& set) {
  const size_t down_count =
      std::ranges::count_if(map.targets, [](const auto& entry) { return !entry.second.is_up(); });
  return set.repaired_epoch() != set.epoch() || down_count >= set.min_parity_count();
}

}  // namespace

void StripeLocator::locate_stripe(InodeId inode, const StripeReference& reference,
                                  Callback<void> callback) {
  const StripeAddress address{reference.set, inode, reference.stripe};
  send_get(
      reference.holder, address,
      [this, address, callback = std::move(callback)](const Result<FragmentReply>& reply) mutable {
        if (reply) return callback({});
        search_members(address, std::move(callback));
      });
}

void StripeLocator::send_get(TargetId target, const StripeAddress& address,
                             Callback<FragmentReply> callback) {
  const auto set = map_.stripe_sets.find(address.set);
  wire::FragmentRequest request = stripe::make_fragment_request(
      address, set != map_.stripe_sets.end() ? set->second.epoch() : 0);
  request.mutable_get();
  client_.submit(target, std::move(request), std::move(callback));
}

void StripeLocator::search_members(const StripeAddress& address, Callback<void> callback) {
  const auto set = map_.stripe_sets.find(address.set);
  if (set != map_.stripe_sets.end() &&
      std::ranges::any_of(set->second.accepted_loss().files(),
                          [&](const auto& file) { return file.inode() == address.inode; })) {
    return callback({});
  }
  if (set == map_.stripe_sets.end() || set->second.members().empty() ||
      may_regain_fragments(map_, set->second)) {
    return callback(
        make_error(EAGAIN, "set={} cannot be searched for inode={}", address.set, address.inode));
  }
  struct Search {
    int remaining_count = 0;
    Callback<void> callback;
  };
  const auto search =
      std::make_shared<Search>(Search{set->second.members_size(), std::move(callback)});
  for (const auto& member : set->second.members()) {
    send_get(member.target(), address, [search](const Result<FragmentReply>& reply) {
      if (!search->callback) return;
      if (!reply && reply.error().code == ENOENT && --search->remaining_count > 0) return;
      std::exchange(search->callback, nullptr)(reply ? Status() : std::unexpected(reply.error()));
    });
  }
}

}  // namespace seamfs::fragments
