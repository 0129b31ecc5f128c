#include "server/fragments/service/corruption_table.h"

#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMaxCheckedCount = 16;
constexpr int kMaxStoredCount = 1024;  // For each set.

}  // namespace

bool CorruptionTable::insert(ChunkId chunk) {
  if (!chunks_.insert(chunk).second) return false;
  changed_groups_.insert(chunk.group);
  return true;
}

void CorruptionTable::erase(ChunkId chunk) {
  if (chunks_.erase(chunk) > 0) changed_groups_.insert(chunk.group);
}

bool CorruptionTable::contains_file(GroupId group, InodeId inode) const {
  const auto chunk = chunks_.lower_bound({group, inode});
  return chunk != chunks_.end() && chunk->group == group && chunk->inode == inode;
}

void CorruptionTable::synchronize_with_store() {
  if (!std::exchange(is_loaded_, true) && SEAMFS_RULE("S4.stored_corruption")) {
    for (const StripeSetId set : context_.store.list_stripe_sets()) {
      const GroupId group = kFirstFragmentGroup + set;
      wire::FragmentList list;
      // A scrub finds the entries that did not fit.
      if (!list.ParseFromString(context_.store.get_group_metadata(group)) ||
          list.entries_size() == kMaxStoredCount) {
        context_.store.start_scrub();
      }
      for (const auto& entry : list.entries())
        chunks_.insert({group, entry.inode(), entry.stripe()});
    }
  }
  for (const GroupId group : std::exchange(changed_groups_, {})) {
    wire::FragmentList list;
    for (auto chunk = chunks_.lower_bound({group});
         chunk != chunks_.end() && chunk->group == group && list.entries_size() < kMaxStoredCount;
         ++chunk) {
      wire::FragmentList::Entry& entry = *list.add_entries();
      entry.set_inode(chunk->inode);
      entry.set_stripe(chunk->index);
    }
    fragments_.append({.kind = Mutation::Kind::kSetGroupMetadata,
                       .group = group,
                       .sets_group_version = false,
                       .group_metadata = list.SerializeAsString()},
                      [] {});
  }
}

void CorruptionTable::erase_deleted_fragments() {
  auto next = chunks_.lower_bound(next_checked_chunk_);
  for (size_t count = 0; count < kMaxCheckedCount && next != chunks_.end(); ++count) {
    const ChunkId chunk = *next++;
    const auto query_version = [&store = context_.store, chunk] {
      return store.get_chunk_version(chunk);
    };
    if (context_.map.is_deleted(chunk.inode) ||
        context_.store.query_or_load(query_version, [] {}) == Version{}) {
      erase(chunk);
    }
  }
  next_checked_chunk_ = next == chunks_.end() ? ChunkId{} : *next;
}

}  // namespace seamfs::fragments
