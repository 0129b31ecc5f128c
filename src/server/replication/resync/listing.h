#pragma once

#include <map>

#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/protocol/peer.pb.h"

namespace seamfs::replication {

// Orders the files and chunks of a group.
struct ListingKey {
  InodeId inode = 0;
  uint64_t position = 0;  // 0 for the file, and i + 1 for its chunk i.
  auto operator<=>(const ListingKey&) const = default;
};

inline constexpr ListingKey kListingEnd{UINT64_MAX, 0};
inline constexpr size_t kListingPageChunkCount = 512;

// The default value stands for a file or chunk that does not exist.
struct ListingValue {
  Version chunk_version;
  uint64_t size_floor = 0;
  int64_t modification_time_ns = 0;
  uint64_t stored_layout = 0;
  Version write_version;
  std::string metadata;
  bool operator==(const ListingValue&) const = default;
};

ListingValue describe_file(const FileState& file);
ListingValue decode_file(const wire::FileAttributes& file);
void encode_file(const ListingValue& file, wire::FileAttributes* output);

// All files and chunks of a group in [begin, end), except deleted files.
struct ListingPage {
  ListingKey begin;
  ListingKey end;
  std::map<ListingKey, ListingValue> items;
  uint64_t last_file_digest = 0;  // FileState::chunk_digest of the file in which the page ends.
};

// Returns a page of limited size that begins at `begin`.
ListingPage read_listing_page(Store& store, const ClusterMap& map, GroupId group, ListingKey begin);

// Returns the key up to which two pages with one `begin` show all differences. If both end in one
// file and its digests are equal, that is the end of the file.
ListingKey find_compared_end(const ListingPage& left, const ListingPage& right);

inline ListingKey decode_key(const wire::ListingKey& key) { return {key.inode(), key.position()}; }
void encode_key(ListingKey key, wire::ListingKey* output);
Result<ListingPage> decode_page(const wire::ListingPage& page);
void encode_page(const ListingPage& page, wire::ListingPage* output);

}  // namespace seamfs::replication
