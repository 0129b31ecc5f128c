#include "shared/cluster/file_layout.h"

#include <openssl/hmac.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "shared/common/result.h"

namespace seamfs {

GroupId FileLayout::get_group(uint64_t offset) const {
  // Part of the disk format. Fibonacci hashing spreads the first chunks of consecutive inodes.
  const uint64_t rotation = (inode * 0x9e3779b97f4a7c15) >> 32;
  return first_group + (rotation + get_chunk_index(offset)) % group_count;
}

std::vector<GroupId> FileLayout::list_all_groups() const {
  std::vector<GroupId> groups(group_count);
  std::iota(groups.begin(), groups.end(), first_group);
  return groups;
}

FileLayout decode_layout(const wire::FileLayout& layout) {
  return {layout.inode(), layout.group_count(), layout.creation_revision(), layout.signature(),
          layout.first_group()};
}

void encode_layout(const FileLayout& layout, wire::FileLayout* output) {
  output->set_inode(layout.inode);
  output->set_group_count(layout.group_count);
  output->set_creation_revision(layout.creation_revision);
  output->set_signature(layout.signature);
  output->set_first_group(layout.first_group);
}

FileLayout sign_layout(uint64_t key, FileLayout layout) {
  // The binding stops compiling when FileLayout gains a field, which must be signed too.
  auto& [inode, group_count, creation_revision, signature, first_group] = layout;
  const auto fields = std::to_array<uint64_t>({inode, group_count, creation_revision, first_group});
  std::array<uint64_t, EVP_MAX_MD_SIZE / sizeof(uint64_t)> digest{};
  SEAMFS_CHECK(HMAC(EVP_sha256(), &key, sizeof(key),
                    reinterpret_cast<const unsigned char*>(fields.data()), sizeof(fields),
                    reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  signature = digest.front();
  return layout;
}

std::vector<GroupId> list_groups(const FileLayout& layout, const StridedRange& slots) {
  std::vector<GroupId> groups;
  ByteRange window = slots.get_bounds();
  while (const auto run = slots.find_first(window)) {
    if (groups.size() == layout.group_count) return layout.list_all_groups();
    groups.push_back(layout.get_group(run->begin));
    window.begin = get_chunk_range(get_chunk_index(run->begin)).end;
  }
  std::ranges::sort(groups);
  groups.erase(std::unique(groups.begin(), groups.end()), groups.end());
  return groups;
}

}  // namespace seamfs
