#pragma once

#include <set>

#include "server/fragments/fragment_context.h"
#include "server/fragments/service/fragment_store.h"

namespace seamfs::fragments {

// The fragments of one target that are known to be corrupt. They are recorded in the metadata of
// their groups, so that a restart does not make a lost stripe look complete.
class CorruptionTable {
 public:
  CorruptionTable(const FragmentContext& context, FragmentStore& fragments)
      : context_(context), fragments_(fragments) {}

  // Returns false if the corruption was known.
  bool insert(ChunkId chunk);
  void erase(ChunkId chunk);
  [[nodiscard]] bool contains(ChunkId chunk) const { return chunks_.contains(chunk); }
  [[nodiscard]] bool contains_file(GroupId group, InodeId inode) const;
  [[nodiscard]] size_t size() const { return chunks_.size(); }

  // Loads the stored entries at the first call, and appends the changes to the store's log.
  void synchronize_with_store();
  // Checks a few entries, and erases those of fragments that no longer exist.
  void erase_deleted_fragments();

 private:
  const FragmentContext& context_;
  FragmentStore& fragments_;
  bool is_loaded_ = false;
  std::set<ChunkId> chunks_;
  std::set<GroupId> changed_groups_;
  ChunkId next_checked_chunk_;
};

}  // namespace seamfs::fragments
