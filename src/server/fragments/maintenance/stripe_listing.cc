#include "server/fragments/maintenance/stripe_listing.h"

#include <algorithm>
#include <array>
#include <memory>

#include "shared/cluster/fragment_slots.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

StripeKey get_next_key(const wire::FragmentList& list) {
  return list.next_inode() == 0 ? kEndKey : StripeKey{list.next_inode(), list.next_stripe()};
}

// Owned by the callbacks of its unanswered requests.
class PageListing : public std::enable_shared_from_this<PageListing> {
 public:
  PageListing(stripe::FragmentClient& client, MemberTable members, const ListingRange& range,
              Callback<StripePage> callback)
      : client_(client),
        members_(std::move(members)),
        range_(range),
        callback_(std::move(callback)),
        awaits_digests_(range.skips_complete_buckets && !members_.has_new_domains),
        awaits_file_digests_(awaits_digests_ && range.skips_complete_files) {}

  void advance_listing() {
    if (!status_) return callback_(std::unexpected(status_.error()));
    if (awaits_file_digests_ && !lists_.empty()) {
      awaits_file_digests_ = false;
      const StripeKey first_key = std::min(find_incomplete_file(), range_.end);
      if (first_key > range_.first) SEAMFS_COVER("repair.skipped_file");
      if (first_key == range_.end) return callback_(StripePage{.next_key = first_key});
      range_.first = std::max(range_.first, first_key);
      lists_.clear();
    }
    for (const auto& [target, member] : members_.running_members) {
      const auto list = lists_.find(target);
      // Digests are comparable only if they end at the same key.
      if (list == lists_.end() || (awaits_digests_ && get_next_key(list->second) != range_.end)) {
        request_list(target);
      }
    }
    if (unanswered_count_ > 0) return;
    if (!std::exchange(awaits_digests_, false)) return callback_(merge_entries());
    range_.skipped_buckets = find_complete_buckets();
    if (range_.skipped_buckets != UINT64_MAX) lists_.clear();
    advance_listing();
  }

 private:
  void request_list(TargetId target) {
    wire::FragmentRequest request = stripe::make_fragment_request(
        {members_.set, range_.first.first, range_.first.second}, members_.epoch);
    auto& list = *request.mutable_list();
    list.set_max_count(kMaxExaminedCount);
    list.set_skipped_buckets(range_.skipped_buckets);
    list.set_end_inode(range_.end.first);
    list.set_end_stripe(range_.end.second);
    list.set_returns_digests(awaits_digests_ && !awaits_file_digests_);
    list.set_returns_file_digests(awaits_file_digests_);
    ++unanswered_count_;
    client_.submit(target, std::move(request),
                   [this, self = shared_from_this(), target](Result<stripe::FragmentReply> reply) {
                     if (!reply) status_ = std::unexpected(reply.error());
                     if (status_) status_ = add_list(target, reply->response->list());
                     if (--unanswered_count_ == 0) advance_listing();
                   });
  }

  Status add_list(TargetId target, const wire::FragmentList& list) {
    if (get_next_key(list) <= range_.first ||
        (awaits_digests_ && !awaits_file_digests_ && list.digests_size() != kBucketCount)) {
      return make_error(EPROTO, "the fragment list of target {} is invalid", target);
    }
    for (const auto& entry : list.entries()) {
      SEAMFS_RETURN_IF_ERROR(stripe::decode_shape(entry.shape()));
    }
    range_.end = std::min(range_.end, get_next_key(list));
    lists_[target] = list;
    return {};
  }

  // Returns the first key of the first file that may have an incomplete stripe or a duplicate.
  [[nodiscard]] StripeKey find_incomplete_file() const {
    StripeKey key = kEndKey;
    std::map<InodeId, uint64_t> sums;
    for (const auto& [target, list] : lists_) {
      const bool is_leaving = members_.running_members.at(target).is_leaving;
      for (const wire::FragmentList::FileDigest& file : list.file_digests()) {
        if (!file.has_digest() || is_leaving) key = std::min(key, {file.inode(), 0});
        sums[file.inode()] += file.digest();
      }
    }
    for (const auto& [inode, sum] : sums) {
      if (sum != 0 && SEAMFS_RULE("S4.file_digest")) return std::min(key, {inode, 0});
    }
    return key;
  }

  [[nodiscard]] uint64_t find_complete_buckets() const {
    uint64_t buckets = 0;
    for (uint32_t bucket = 0; bucket < kBucketCount; ++bucket) {
      uint64_t sum = 0;
      bool has_leaving_holder = false;
      for (const auto& [target, list] : lists_) {
        const uint64_t digest = list.digests(static_cast<int>(bucket));
        sum += digest;
        has_leaving_holder |= digest != 0 && members_.running_members.at(target).is_leaving;
      }
      if (sum == 0 && !has_leaving_holder) buckets |= uint64_t{1} << bucket;
    }
    return buckets;
  }

  [[nodiscard]] StripePage merge_entries() const {
    std::map<StripeKey, ListedStripe> stripes;
    for (const auto& [target, list] : lists_) {
      for (const wire::FragmentList::Entry& entry : list.entries()) {
        const StripeKey key{entry.inode(), entry.stripe()};
        if (key >= range_.end) break;
        ListedStripe& stripe = stripes[key];
        stripe.address = {members_.set, entry.inode(), entry.stripe()};
        stripe.write_epoch = entry.write_epoch();
        // A modified client can store fragments of different shapes. The widest has every index.
        if (entry.shape().data_count() + entry.shape().parity_count() >= stripe.get_width()) {
          stripe.data_count = entry.shape().data_count();
          stripe.parity_count = entry.shape().parity_count();
        }
        stripe.fragments.push_back({target, entry.shape().index(), entry.is_corrupt()});
      }
    }
    StripePage page{.next_key = range_.end};
    page.stripes.reserve(stripes.size());
    for (auto& [key, stripe] : stripes) page.stripes.push_back(std::move(stripe));
    return page;
  }

  stripe::FragmentClient& client_;
  const MemberTable members_;
  ListingRange range_;  // Its end falls to the lowest next key of the replies.
  Callback<StripePage> callback_;
  bool awaits_digests_;
  bool awaits_file_digests_;
  std::map<TargetId, wire::FragmentList> lists_;
  size_t unanswered_count_ = 0;
  Status status_;
};

}  // namespace

MemberTable::MemberTable(const ClusterMap& map, const wire::StripeSet& entry)
    : set(entry.id()),
      epoch(entry.epoch()),
      max_fragments_per_domain(get_max_fragments_per_domain(entry)),
      has_lost_disks(has_more_losses_than_parity(map, entry)),
      min_fragment_bytes(std::max(entry.min_fragment_bytes(), 1U)) {
  std::map<std::string_view, size_t> domains;
  std::map<std::string_view, size_t> hosts;
  FragmentSlots absent_slots(entry);
  FragmentSlots writable_slots(entry);
  for (const auto& member : entry.members()) {
    const wire::Target& target = map.targets.at(member.target());
    const size_t domain = domains.try_emplace(target.host(), domains.size()).first->second;
    has_new_domains |= member.host_checksum() != compute_host_checksum(target);
    has_interrupted_drain |= is_drain_interrupted(target);
    if (target.is_up()) {
      running_members[target.id()] = {
          .domain = domain,
          .is_leaving = member.is_leaving(),
          .weight = member.weight(),
          .host = hosts.try_emplace(get_host_name(target), hosts.size()).first->second};
      if (!member.is_leaving() && member.weight() > 0 && !target.is_slow()) {
        writable_slots.add_target(target);
      }
    } else if (!target.is_out()) {
      absent_slots.add_target(target);
    }
  }
  absent_domain_count = absent_slots.get_count();
  if (!entry.is_retired() && writable_slots.get_count() > entry.parity_count()) {
    max_data_count = std::min<uint32_t>(entry.max_data_count(),
                                        writable_slots.get_count() - entry.parity_count());
  }
}

std::vector<TargetId> MemberTable::list_running_targets() const {
  std::vector<TargetId> targets;
  targets.reserve(running_members.size());
  for (const auto& [target, member] : running_members) targets.push_back(target);
  return targets;
}

void list_stripes(stripe::FragmentClient& client, const MemberTable& members,
                  const ListingRange& range, Callback<StripePage> callback) {
  SEAMFS_CHECK(!members.running_members.empty() && range.first < range.end, "set={}", members.set);
  std::make_shared<PageListing>(client, members, range, std::move(callback))->advance_listing();
}

}  // namespace seamfs::fragments
