#include "server/replication/resync/listing.h"

#include "server/replication/commit/log_entry.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {
namespace {

// A page is read under the runtime lock.
constexpr size_t kPageFileCount = 64;

bool is_valid_key(ListingKey key) { return key.position <= get_chunk_index(kMaxFileBytes) + 1; }

}  // namespace

ListingValue describe_file(const FileState& file) {
  return {{},
          file.size_floor,
          file.modification_time_ns,
          file.stored_layout,
          file.write_version,
          file.metadata};
}

ListingValue decode_file(const wire::FileAttributes& file) {
  return {{},
          file.size_floor(),
          file.modification_time_ns(),
          file.stored_layout(),
          decode_version(file.write_version()),
          file.metadata()};
}

void encode_file(const ListingValue& file, wire::FileAttributes* output) {
  output->set_size_floor(file.size_floor);
  output->set_modification_time_ns(file.modification_time_ns);
  output->set_stored_layout(file.stored_layout);
  encode_version(file.write_version, output->mutable_write_version());
  output->set_metadata(file.metadata);
}

ListingPage read_listing_page(Store& store, const ClusterMap& map, GroupId group,
                              ListingKey begin) {
  ListingPage page{.begin = begin, .end = kListingEnd};
  const std::vector<FileState> files = store.list_files(group, begin.inode, kPageFileCount);
  size_t remaining_count = kListingPageChunkCount;
  for (const FileState& file : files) {
    if (map.is_deleted(file.inode)) continue;
    const uint64_t position = file.inode == begin.inode ? begin.position : 0;
    if (position == 0) page.items[{file.inode, 0}] = describe_file(file);
    const ChunkId first{group, file.inode, position == 0 ? 0 : position - 1};
    for (const ChunkInfo& chunk : store.list_chunk_versions(first, remaining_count)) {
      page.items[{file.inode, chunk.index + 1}] = {.chunk_version = chunk.version};
      if (--remaining_count == 0) {
        page.end = {file.inode, chunk.index + 2};
        page.last_file_digest = file.chunk_digest;
        return page;
      }
    }
  }
  if (files.size() == kPageFileCount) page.end = {files.back().inode + 1, 0};
  return page;
}

ListingKey find_compared_end(const ListingPage& left, const ListingPage& right) {
  if (left.end.inode != right.end.inode || left.last_file_digest == 0 ||
      (left.last_file_digest != right.last_file_digest && SEAMFS_RULE("R5.digest"))) {
    return std::min(left.end, right.end);
  }
  SEAMFS_COVER("replication.resync_skipped_file");
  return {left.end.inode + 1, 0};
}

void encode_key(ListingKey key, wire::ListingKey* output) {
  output->set_inode(key.inode);
  output->set_position(key.position);
}

Result<ListingPage> decode_page(const wire::ListingPage& page) {
  ListingPage result{.begin = decode_key(page.begin()),
                     .end = decode_key(page.end()),
                     .last_file_digest = page.last_file_digest()};
  if (!is_valid_key(result.begin) || result.end <= result.begin) {
    return make_error(EINVAL, "invalid listing range: inode={} position={}", result.begin.inode,
                      result.begin.position);
  }
  for (const wire::ListingPage::Item& item : page.items()) {
    const ListingKey key = decode_key(item.key());
    if (key < result.begin || key >= result.end || !is_valid_key(key)) {
      return make_error(EINVAL, "listing item is outside its page: inode={} position={}", key.inode,
                        key.position);
    }
    result.items[key] = key.position == 0 ? decode_file(item.file())
                                          : ListingValue{decode_version(item.chunk_version())};
  }
  return result;
}

void encode_page(const ListingPage& page, wire::ListingPage* output) {
  encode_key(page.begin, output->mutable_begin());
  encode_key(page.end, output->mutable_end());
  output->set_last_file_digest(page.last_file_digest);
  for (const auto& [key, value] : page.items) {
    wire::ListingPage::Item& item = *output->add_items();
    encode_key(key, item.mutable_key());
    if (key.position == 0) {
      encode_file(value, item.mutable_file());
    } else {
      encode_version(value.chunk_version, item.mutable_chunk_version());
    }
  }
}

}  // namespace seamfs::replication
