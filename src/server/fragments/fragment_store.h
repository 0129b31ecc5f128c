#pragma once

#include <deque>
#include <map>
#include <set>

#include "server/fragments/fragment_chunks.h"
#include "server/fragments/fragment_context.h"

namespace seamfs::fragments {

// Changes and lists the fragments in a target's store, and tracks which of them are corrupt.
class FragmentStore {
 public:
  using ListCallback = std::move_only_function<void(wire::FragmentList)>;

  explicit FragmentStore(const FragmentContext& context) : context_(context) {}

  // `mutation` is a result of make_fragment_mutation().
  void append(Mutation mutation, Task on_durable);
  void delete_fragment(const stripe::StripeAddress& address, Task on_durable);
  // Lists one page of a set. `callback` runs once the listed fragments are durable, which may be
  // within this call.
  void list_fragments(const stripe::StripeAddress& first, size_t max_count, ListCallback callback);
  // Runs `task` once the group's earlier mutations are durable, which may be within this call.
  void run_when_durable(GroupId group, Task task);

  // Returns false if the corruption was known.
  bool mark_corrupt(ChunkId chunk) { return corrupt_chunks_.insert(chunk).second; }
  // Forgets the corruption of fragments that no longer exist.
  void forget_deleted_fragments();
  [[nodiscard]] const std::set<ChunkId>& get_corrupt_chunks() const { return corrupt_chunks_; }

 private:
  [[nodiscard]] wire::FragmentList query_page(const stripe::StripeAddress& first,
                                              size_t max_count) const;

  const FragmentContext& context_;
  std::set<ChunkId> corrupt_chunks_;
  ChunkId next_checked_chunk_;
  // For each mutation that is not durable yet, oldest first, the tasks that wait for it.
  std::map<GroupId, std::deque<std::vector<Task>>> waiters_;
};

}  // namespace seamfs::fragments
