#pragma once

#include <deque>
#include <map>

#include "server/fragments/fragment_context.h"
#include "server/fragments/service/fragment_chunks.h"

namespace seamfs::fragments {

// Changes the fragments in a target's store, and tracks which changes are durable.
class FragmentStore {
 public:
  explicit FragmentStore(const FragmentContext& context) : context_(context) {}

  // `mutation` is a result of make_fragment_mutation().
  void append(Mutation mutation, Task on_durable);
  void delete_fragment(const stripe::StripeAddress& address, Task on_durable);
  // Runs `task` once the group's earlier mutations are durable, which may be within this call.
  void run_when_durable(GroupId group, Task task);
  // Returns wire::FragmentList::watermark, which is durable after run_when_durable().
  Version advance_watermark(StripeSetId set, uint64_t epoch);

 private:
  Version get_group_version(GroupId group);
  void set_group_version(GroupId group, Version version);

  const FragmentContext& context_;
  // For each mutation that is not durable yet, oldest first, the tasks that wait for it.
  std::map<GroupId, std::deque<std::vector<Task>>> waiters_;
  // The watermark, with its sequence increased by 1 if fragments were stored since it last rose.
  std::map<GroupId, Version> group_versions_;
};

}  // namespace seamfs::fragments
