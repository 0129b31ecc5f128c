#include "server/store/index/key_directory.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "server/store/encoding.h"

namespace seamfs::store {
namespace {

std::string_view get_stem(std::string_view key) { return key.substr(0, key.size() - 1); }

std::string make_bucket_key(std::string_view stem) {
  return std::string(KeyDirectory::kPrefix).append(stem);
}

void apply_change(const IndexChange& change, std::string& last_bytes) {
  const char byte = change.key.back();
  const auto position = std::ranges::lower_bound(last_bytes, byte, std::char_traits<char>::lt);
  const bool is_listed = position != last_bytes.end() && *position == byte;
  if (is_listed && change.value.empty()) last_bytes.erase(position);
  if (!is_listed && !change.value.empty()) last_bytes.insert(position, byte);
}

}  // namespace

rocksdb::Status KeyDirectory::add_first_bucket(rocksdb::WriteBatch& output) {
  return output.Put(kPrefix, encode_to_string(Bucket{}));
}

rocksdb::Status KeyDirectory::add_changes(const IndexBatch& batch, rocksdb::WriteBatch& output) {
  absl::btree_map<std::string_view, std::vector<const IndexChange*>> changes_by_stem;
  for (const IndexChange& change : batch) changes_by_stem[get_stem(change.key)].push_back(&change);

  std::vector<Bucket> changed_buckets;  // Ascending.
  for (const auto& [stem, changes] : changes_by_stem) {
    Bucket bucket;
    rocksdb::Status status = read_bucket(make_bucket_key(stem), bucket);
    if (!status.ok() && !status.IsNotFound()) return status;
    const std::string old_bytes = bucket.last_bytes;
    for (const IndexChange* change : changes) apply_change(*change, bucket.last_bytes);
    if (bucket.last_bytes == old_bytes) continue;
    if ((old_bytes.empty() || bucket.last_bytes.empty()) &&
        (changed_buckets.empty() || changed_buckets.back().has_successor_below(bucket.key))) {
      status = read_predecessor(bucket.key, changed_buckets.emplace_back());
      if (!status.ok()) return status;
    }
    if (bucket.last_bytes.empty()) {
      changed_buckets.back().next_key = bucket.next_key;
      if (status = output.Delete(bucket.key); !status.ok()) return status;
      continue;
    }
    if (old_bytes.empty()) {
      bucket.next_key = std::exchange(changed_buckets.back().next_key, bucket.key);
    }
    changed_buckets.push_back(std::move(bucket));
  }
  rocksdb::Status status;
  for (const Bucket& bucket : changed_buckets) {
    if (status.ok()) status = output.Put(bucket.key, encode_to_string(bucket));
  }
  return status;
}

rocksdb::Status KeyDirectory::verify_keys(std::string_view begin, std::string_view end,
                                          const std::vector<std::string_view>& keys) {
  auto actual = keys.begin();
  Bucket bucket;
  rocksdb::Status status = read_predecessor(make_bucket_key(get_stem(begin)), bucket);
  for (const std::string limit = make_bucket_key(end);
       status.ok() && bucket.has_successor_below(limit);) {
    status = read_bucket(bucket.next_key, bucket);
    if (status.IsNotFound()) return rocksdb::Status::Corruption("the key directory lacks a row");
    std::string expected = bucket.key.substr(kPrefix.size()) + '\0';
    for (const char byte : bucket.last_bytes) {
      expected.back() = byte;
      if (expected < begin || expected >= end) continue;
      if (actual == keys.end() || *actual != expected) {
        return rocksdb::Status::Corruption("a scan differs from the key directory");
      }
      ++actual;
    }
  }
  if (!status.ok() || actual == keys.end()) return status;
  return rocksdb::Status::Corruption("a scan has a key that the key directory lacks");
}

rocksdb::Status KeyDirectory::read_bucket(std::string key, Bucket& output) {
  output = {.key = std::move(key)};
  std::string value;
  rocksdb::Status status = database_.Get(options_, output.key, &value);
  if (!status.ok()) return status;
  // With kBlockCacheTier, Get() may succeed without a value if the key merely may exist.
  if (value.empty()) return rocksdb::Status::Incomplete("the key directory is not cached");
  if (std::string_view input = value; decode_value(input, output)) return status;
  return rocksdb::Status::Corruption("the key directory has a malformed row");
}

// The iterator only proposes a key. The point lookup and the link confirm it.
rocksdb::Status KeyDirectory::read_predecessor(std::string_view key, Bucket& output) {
  if (!iterator_) iterator_.reset(database_.NewIterator(options_));
  iterator_->SeekForPrev(key);
  if (iterator_->Valid() && iterator_->key() == key && key != kPrefix) iterator_->Prev();
  if (!iterator_->status().ok()) return iterator_->status();
  if (iterator_->Valid() && iterator_->key().starts_with(kPrefix)) {
    rocksdb::Status status = read_bucket(iterator_->key().ToString(), output);
    if (!status.IsNotFound() && !output.has_successor_below(key)) return status;
  }
  return rocksdb::Status::Corruption("a seek differs from the key directory");
}

}  // namespace seamfs::store
