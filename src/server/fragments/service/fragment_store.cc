#include "server/fragments/service/fragment_store.h"

#include <algorithm>

#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"

namespace seamfs::fragments {

void FragmentStore::append(Mutation mutation, Task on_durable) {
  const GroupId group = mutation.group;
  if (!mutation.extents.empty()) {
    const Version version = get_group_version(group);
    if (version.sequence % 2 == 0) set_group_version(group, {version.epoch, version.sequence + 1});
  }
  waiters_[group].emplace_back().push_back(std::move(on_durable));
  context_.store.append(std::move(mutation), [this, group] {
    auto& queue = waiters_.at(group);
    std::vector<Task> tasks = std::move(queue.front());
    queue.pop_front();
    for (Task& task : tasks) task();
  });
}

void FragmentStore::delete_fragment(const stripe::StripeAddress& address, Task on_durable) {
  append(make_fragment_mutation(address, 0, {}, {}), std::move(on_durable));
}

void FragmentStore::run_when_durable(GroupId group, Task task) {
  auto& queue = waiters_[group];
  if (queue.empty() || !SEAMFS_RULE("S4.durable")) return task();
  queue.back().push_back(std::move(task));
}

Version FragmentStore::advance_watermark(StripeSetId set, uint64_t epoch) {
  const GroupId group = kFirstFragmentGroup + set;
  const Version version = get_group_version(group);
  if (version.sequence % 2 == 0) return version;
  const Version watermark{version.epoch, version.sequence - 1};
  const wire::StripeSet::Member* member = context_.find_membership(set, epoch);
  if (member == nullptr ||
      (watermark < decode_version(member->watermark()) && SEAMFS_RULE("S4.frozen_watermark"))) {
    return watermark;
  }
  set_group_version(group, {std::max(epoch, version.epoch), version.sequence + 1});
  return get_group_version(group);
}

Version FragmentStore::get_group_version(GroupId group) {
  const auto [entry, is_new] = group_versions_.try_emplace(group);
  if (is_new) entry->second = context_.store.get_group_version(group);
  return entry->second;
}

void FragmentStore::set_group_version(GroupId group, Version version) {
  group_versions_[group] = version;
  // No stripe has the ID 0, so this deletes nothing.
  append({.kind = Mutation::Kind::kReplaceChunk,
          .group = group,
          .version = version,
          .inode = kRootInode},
         [] {});
}

}  // namespace seamfs::fragments
