#include "server/replication/resync/chunk_digests.h"

#include "server/replication/commit/log_entry.h"

namespace seamfs::replication {
namespace {

// A page is read under the runtime lock.
constexpr size_t kPageFileCount = 64;
constexpr size_t kPageChunkCount = 128;
constexpr size_t kPageExtentCount = 4096;

// The sum over adjacent ranges with one `label` is the result for their union.
uint64_t hash_range(ByteRange range, uint64_t label) {
  const auto hash_offset = [label](uint64_t value) {
    for (int round = 0; round < 3; ++round) {
      value = (value ^ (value >> 29)) * 0x9e3779b97f4a7c15 + label;
    }
    return value;
  };
  return hash_offset(range.end) - hash_offset(range.begin);
}

uint64_t compute_digest(const std::vector<WrittenRange>& ranges, const ExtentList& references) {
  uint64_t digest = 0;
  for (const WrittenRange& written : ranges) digest += hash_range(written.range, written.writer);
  for (const Extent& extent : references) {
    digest += hash_range(extent.get_range(), extent.reference.stripe);
  }
  return digest;
}

}  // namespace

wire::DigestPage read_digest_page(Store& store, const ClusterMap& map, GroupId group,
                                  ListingKey begin, std::map<ListingKey, IndexedBytes>* details) {
  wire::DigestPage page;
  size_t extent_count = 0;
  const std::vector<FileState> files = store.list_files(group, begin.inode, kPageFileCount);
  for (const FileState& file : files) {
    if (map.is_deleted(file.inode)) continue;
    const uint64_t first_index = std::max(begin, {file.inode, 1}).position - 1;
    for (const auto& [index, version] : store.list_chunks({group, file.inode, first_index},
                                                          kPageChunkCount - page.chunks_size())) {
      const ChunkId chunk{group, file.inode, index};
      wire::DigestPage::Chunk& item = *page.add_chunks();
      encode_key({file.inode, index + 1}, item.mutable_key());
      encode_version(version, item.mutable_version());
      auto ranges = store.list_written_ranges(chunk, kWholeFile, kPageExtentCount);
      item.set_has_unverified_bytes(
          std::ranges::any_of(ranges, is_unverified, &WrittenRange::version));
      extent_count += ranges.size();
      std::optional<ExtentList> references;
      if (ranges.size() < kPageExtentCount) {
        references = store.list_references(chunk, kWholeFile).extents;
        item.set_digest(compute_digest(ranges, *references));
      }
      if (details != nullptr) {
        (*details)[decode_key(item.key())] = {std::move(ranges), std::move(references)};
      }
      if (extent_count >= kPageExtentCount || page.chunks_size() == kPageChunkCount) {
        encode_key({file.inode, index + 2}, page.mutable_end());
        return page;
      }
    }
  }
  encode_key(files.size() == kPageFileCount ? ListingKey{files.back().inode + 1, 0} : kListingEnd,
             page.mutable_end());
  return page;
}

PageComparison compare_digest_pages(const wire::DigestPage& older, const wire::DigestPage& newer,
                                    ListingKey end) {
  std::map<ListingKey, std::pair<wire::DigestPage::Chunk, wire::DigestPage::Chunk>> chunks;
  for (const auto& chunk : older.chunks()) chunks[decode_key(chunk.key())].first = chunk;
  for (const auto& chunk : newer.chunks()) chunks[decode_key(chunk.key())].second = chunk;
  PageComparison comparison;
  for (const auto& [key, copies] : chunks) {
    const auto& [old_chunk, new_chunk] = copies;
    const Version version = decode_version(new_chunk.version());
    if (key >= end) break;
    const bool is_written = version > decode_version(older.version());
    const bool has_digests = old_chunk.has_digest() && new_chunk.has_digest();
    if (!is_written && (version != decode_version(old_chunk.version()) ||
                        old_chunk.has_unverified_bytes() || new_chunk.has_unverified_bytes() ||
                        (has_digests && old_chunk.digest() != new_chunk.digest()))) {
      comparison.differing_keys.push_back(key);
    } else if (is_written || !has_digests) {
      comparison.uncompared_keys.push_back(key);
    }
  }
  return comparison;
}

}  // namespace seamfs::replication
