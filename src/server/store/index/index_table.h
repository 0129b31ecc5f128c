#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "server/store/encoding.h"
#include "server/store/index/key_bounds.h"
#include "server/store/store_context.h"

namespace seamfs::store {

// The first byte of an index key.
enum class TableTag : char {
  kBlockHeaders = 'B',
  kChunks = 'C',
  kDroppedChunks = 'D',
  kDroppedFileSets = 'E',
  kFiles = 'F',
  kGroups = 'G',
  kBlockBodies = 'K',
  kLooseRegions = 'L',
  kPages = 'P',
  kSegmentChunks = 'R',
  kCheckpoint = 'S',
  kSegmentUsage = 'U',
  kScrub = 'V',
};

struct RowKey {
  uint64_t primary = 0;
  uint64_t secondary = 0;

  static auto tie_fields(auto& self) { return std::tie(self.primary, self.secondary); }
  [[nodiscard]] RowKey get_successor() const { return {primary, secondary + 1}; }
  auto operator<=>(const RowKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, RowKey key) {
    return Hash::combine(std::move(hash), key.primary, key.secondary);
  }
};

inline constexpr RowKey kMaxRowKey{UINT64_MAX, UINT64_MAX};

// Returns the tag followed by both numbers in big-endian order, which preserves the key order.
std::string encode_row_key(TableTag tag, RowKey key);
RowKey decode_row_key(std::string_view encoded);

// The part of IndexTable that a checkpoint uses.
class CheckpointedTable {
 public:
  virtual ~CheckpointedTable() = default;
  // Appends the rows that changed since the last call.
  virtual void collect_changes(IndexBatch& batch) = 0;
  // The collected changes are now in the index.
  virtual void finish_checkpoint() = 0;
};

// A write-back cache of the index rows with one tag. Changed rows stay in memory until a
// checkpoint has committed them; the others are evicted in LRU order beyond `cache_bytes`.
// A row that a probe misses appears absent. So does an unreadable one, which fails the store.
template <typename Row>
class IndexTable final : public CheckpointedTable {
 public:
  using KeyedRow = std::pair<RowKey, Row>;

  IndexTable(StoreContext& context, TableTag tag, uint64_t cache_bytes)
      : context_(context), tag_(tag), cache_bytes_(cache_bytes) {}

  // Declares that the index has no row whose primary key is `first_primary` or above, which spares
  // most new rows their lookup.
  void track_new_keys(uint64_t first_primary) { key_bounds_.start_tracking(first_primary); }

  // The result is valid until the current task ends.
  const Row* find(RowKey key) {
    const auto position = load_entry(key);
    if (position == entries_.end()) return nullptr;
    const std::optional<Row>& row = position->second.row;
    return row ? &*row : nullptr;
  }

  // Starts loading the cached rows of `keys` into the processor's cache, so that the misses
  // overlap.
  void prefetch_memory(std::span<const RowKey> keys) const {
    constexpr size_t kCacheLineBytes = 64;
    if (keys.size() < 2) return;
    for (const RowKey key : keys) positions_.prefetch(key);
    for (const RowKey key : keys) {
      const auto slot = positions_.find(key);
      if (slot == positions_.end()) continue;
      const auto* bytes = reinterpret_cast<const char*>(&slot->second->second);
      for (size_t offset = 0; offset < sizeof(Entry); offset += kCacheLineBytes)
        __builtin_prefetch(bytes + offset);
      __builtin_prefetch(bytes + sizeof(Entry) - 1);
    }
  }

  // Creates the row if it is absent. The result is valid until the next checkpoint.
  Row& modify(RowKey key) {
    const auto position = load_entry(key);
    if (position == entries_.end()) return replace(key);
    std::optional<Row>& row = mark_changed(position);
    return row ? *row : row.emplace();
  }

  // As modify(), but returns a default row without looking up the old one.
  Row& replace(RowKey key) { return mark_changed(insert_entry(key)).emplace(); }

  void erase(RowKey key) { mark_changed(insert_entry(key)).reset(); }

  // See IndexQuery for `may_omit_extents`.
  std::vector<KeyedRow> scan(RowKey begin, RowKey end, size_t max_count,
                             bool may_omit_extents = false) {
    return scan_selected(
        begin, end, max_count, [](RowKey /*key*/) { return true; }, may_omit_extents);
  }

  // Returns the first `max_count` selected rows in [begin, end), without caching them.
  std::vector<KeyedRow> scan_selected(RowKey begin, RowKey end, size_t max_count,
                                      absl::FunctionRef<bool(RowKey)> is_selected,
                                      bool may_omit_extents = false) {
    std::vector<KeyedRow> rows;
    for (size_t page_size = max_count; begin < end && rows.size() < max_count; page_size *= 2) {
      const IndexRows* page = context_.index_reader.read_rows(
          {IndexQuery::Kind::kScan, encode(begin), encode(end), page_size, may_omit_extents});
      if (page == nullptr) break;
      const RowKey page_end =
          page->size() < page_size ? end : decode_row_key(page->back().key).get_successor();
      auto cached = entries_.lower_bound(begin);
      const auto append_cached_rows = [&](RowKey limit) {
        for (; cached != entries_.end() && cached->first < limit; ++cached) {
          if (rows.size() == max_count) return;
          const std::optional<Row>& row = cached->second.row;
          if (row && is_selected(cached->first)) rows.emplace_back(cached->first, *row);
        }
      };
      for (const IndexRow& stored : *page) {
        const RowKey key = decode_row_key(stored.key);
        append_cached_rows(key);
        if (rows.size() == max_count) break;
        if ((cached != entries_.end() && cached->first == key) || !is_selected(key)) continue;
        if (auto row = decode_row(key, stored.value)) rows.emplace_back(key, std::move(*row));
      }
      append_cached_rows(page_end);
      begin = page_end;
    }
    return rows;
  }

  std::optional<RowKey> find_last_key(RowKey begin, RowKey end) {
    std::optional<RowKey> last;
    for (auto cached = std::reverse_iterator(entries_.lower_bound(end));
         !last && cached != entries_.rend() && cached->first >= begin; ++cached) {
      if (cached->second.row) last = cached->first;
    }
    // Stored rows above `last` are either not cached or erased.
    for (size_t page_size = 1;; page_size *= 2) {
      const IndexRows* page = context_.index_reader.read_rows(
          {IndexQuery::Kind::kLast, encode(begin), encode(end), page_size});
      if (page == nullptr || page->empty()) return last;
      for (const IndexRow& stored : *page) {
        end = decode_row_key(stored.key);
        if (last && end <= *last) return last;
        if (!entries_.contains(end)) return end;
      }
    }
  }

  // A large row counts several times, because a checkpoint encodes all of it.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }

  void collect_changes(IndexBatch& batch) override {
    committing_ = std::exchange(changed_, {});
    change_count_ = 0;
    for (const Iterator& position : committing_) {
      Entry& entry = position->second;
      entry.is_changed = false;
      key_bounds_.record_write(position->first.primary, position->first.secondary);
      batch.push_back({encode(position->first)});
      if (entry.row) batch.back().value = encode_to_string(*entry.row);
    }
  }

  void finish_checkpoint() override {
    for (const Iterator& position : std::exchange(committing_, {})) {
      if (position->second.is_changed) continue;
      if (position->second.row) {
        mark_evictable(position);
      } else {
        erase_entry(position);
      }
    }
    evict_entries();
  }

 private:
  struct Entry {
    std::optional<Row> row;  // Absent: there is no such row.
    bool is_changed = false;
    uint64_t charged_bytes = 0;  // Non-zero if and only if the entry is in `lru_keys_`.
    std::list<RowKey>::iterator lru_position;
  };
  using Iterator = typename std::map<RowKey, Entry>::iterator;

  [[nodiscard]] std::string encode(RowKey key) const { return encode_row_key(tag_, key); }

  std::optional<Row> decode_row(RowKey key, const std::string& value) {
    if (auto row = decode_from_string<Row>(value)) return row;
    context_.report_failure(
        {EBADMSG, fmt::format("malformed index row: table={} key={}:{}", static_cast<char>(tag_),
                              key.primary, key.secondary)});
    return std::nullopt;
  }

  // Returns the existing entry, or a new one without a row.
  Iterator insert_entry(RowKey key) {
    const auto [slot, is_new] = positions_.try_emplace(key);
    if (is_new) slot->second = entries_.try_emplace(key).first;
    return slot->second;
  }

  void erase_entry(Iterator position) {
    positions_.erase(position->first);
    entries_.erase(position);
  }

  // Returns the end of `entries_` if the row is unavailable, or was never written.
  Iterator load_entry(RowKey key) {
    if (const auto slot = positions_.find(key); slot != positions_.end()) {
      const auto position = slot->second;
      const Entry& entry = position->second;
      if (entry.charged_bytes != 0)
        lru_keys_.splice(lru_keys_.end(), lru_keys_, entry.lru_position);
      return position;
    }
    if (!key_bounds_.may_contain(key.primary, key.secondary)) return entries_.end();
    const IndexRows* stored = context_.index_reader.read_rows({.begin = encode(key)});
    if (stored == nullptr) return entries_.end();
    const auto position = insert_entry(key);
    if (!stored->empty()) position->second.row = decode_row(key, stored->front().value);
    // Deferred, so that the rows of a probe are still there for the operation that follows it.
    if (!std::exchange(is_eviction_deferred_, true)) {
      context_.runtime.defer([this] {
        is_eviction_deferred_ = false;
        evict_entries();
      });
    }
    mark_evictable(position);
    return position;
  }

  std::optional<Row>& mark_changed(Iterator position) {
    constexpr uint64_t kBytesPerChange = 2 * kKiB;
    SEAMFS_CHECK(!context_.index_reader.is_probing());
    Entry& entry = position->second;
    if (!std::exchange(entry.is_changed, true)) {
      changed_.push_back(position);
      change_count_ += 1 + get_heap_bytes(entry) / kBytesPerChange;
    }
    if (entry.charged_bytes != 0) unlink_entry(entry);
    return entry.row;
  }

  static uint64_t get_heap_bytes(const Entry& entry) {
    if constexpr (requires { entry.row->get_heap_bytes(); }) {
      if (entry.row) return entry.row->get_heap_bytes();
    }
    return 0;
  }

  void mark_evictable(Iterator position) {
    constexpr uint64_t kNodeOverheadBytes = 160;  // Of the tree, hash table and list.
    Entry& entry = position->second;
    entry.charged_bytes = sizeof(Entry) + kNodeOverheadBytes + get_heap_bytes(entry);
    evictable_bytes_ += entry.charged_bytes;
    entry.lru_position = lru_keys_.insert(lru_keys_.end(), position->first);
  }

  void unlink_entry(Entry& entry) {
    evictable_bytes_ -= std::exchange(entry.charged_bytes, 0);
    lru_keys_.erase(entry.lru_position);
  }

  void evict_entries() {
    while (evictable_bytes_ > cache_bytes_) {
      const auto position = positions_.at(lru_keys_.front());
      unlink_entry(position->second);
      erase_entry(position);
    }
  }

  StoreContext& context_;
  TableTag tag_;
  uint64_t cache_bytes_;
  KeyBounds key_bounds_{cache_bytes_ / 256};  // Takes up to a tenth of the size of the cache.
  std::map<RowKey, Entry> entries_;
  absl::flat_hash_map<RowKey, Iterator>
      positions_;  // Spares point lookups the tree's cache misses.
  std::vector<Iterator> changed_;
  std::vector<Iterator> committing_;
  std::list<RowKey> lru_keys_;
  uint64_t evictable_bytes_ = 0;
  uint64_t change_count_ = 0;
  bool is_eviction_deferred_ = false;
};

}  // namespace seamfs::store
