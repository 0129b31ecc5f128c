#pragma once

#include <rocksdb/db.h>

#include <memory>
#include <string_view>

#include "server/store/index/index.h"

namespace seamfs::store {

// A second record of which index keys exist, against which every scan is verified. Keys that differ
// only in their last byte form a bucket. Each bucket has one row, which lists those bytes and names
// the next bucket. The chain is followed by point lookups, so that an iterator that omits or adds
// rows cannot agree with it. A disagreement has the status Corruption. Not thread-safe.
class KeyDirectory {
 public:
  // Begins the keys of the directory's rows, which follow all others.
  static constexpr std::string_view kPrefix = "~";

  // `options` needs a snapshot if the database may change during the life of this object.
  KeyDirectory(rocksdb::DB& database, rocksdb::ReadOptions options)
      : database_(database), options_(std::move(options)) {}

  // Adds the directory of an empty index to `output`.
  static rocksdb::Status add_first_bucket(rocksdb::WriteBatch& output);
  // Adds the directory's changes for `batch` to `output`.
  rocksdb::Status add_changes(const IndexBatch& batch, rocksdb::WriteBatch& output);
  // Succeeds if the ascending `keys` are exactly the keys in [begin, end).
  rocksdb::Status verify_keys(std::string_view begin, std::string_view end,
                              const std::vector<std::string_view>& keys);

 private:
  struct Bucket {
    std::string key;         // Of its row.
    std::string last_bytes;  // Ascending. Empty only in the first bucket, whose key is kPrefix.
    std::string next_key;    // Empty in the last bucket.

    static auto tie_fields(auto& self) { return std::tie(self.last_bytes, self.next_key); }
    [[nodiscard]] bool has_successor_below(std::string_view limit) const {
      return !next_key.empty() && next_key < limit;
    }
  };

  rocksdb::Status read_bucket(std::string key, Bucket& output);
  // Reads the last bucket whose key is below `key`.
  rocksdb::Status read_predecessor(std::string_view key, Bucket& output);

  rocksdb::DB& database_;
  rocksdb::ReadOptions options_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

}  // namespace seamfs::store
