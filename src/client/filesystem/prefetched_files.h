#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/filesystem/client.h"
#include "client/filesystem/inode_cache.h"

namespace seamfs {

// The sizes and small files that a client has fetched ahead under inode leases of level DATA (M11).
class PrefetchedFiles {
 public:
  enum class Scope { kAttributes, kContents };  // The second includes the first.
  // Gets null if the caller must send its own request. May run before the call returns.
  template <typename T>
  using Handler = std::move_only_function<void(const T*)>;

  PrefetchedFiles(Runtime& runtime, Client& client, InodeCache& inodes)
      : runtime_(runtime), client_(client), inodes_(inodes), eviction_timer_(runtime) {}

  void prefetch_entry(const InodeCache::Name& name, Scope scope);
  // Runs `task` once no prefetch awaits the lookup of `name`, possibly before it returns.
  void wait_for_lookup(const InodeCache::Name& name, Task task);
  [[nodiscard]] bool has_entry(InodeId inode) const { return entries_.contains(inode); }
  void find_attributes(InodeId inode, Handler<FileAttributes> handler);
  void find_bytes(InodeId inode, ByteRange range, Handler<ReadResult> handler);

 private:
  template <typename T>
  struct Value {
    std::optional<T> result;
    bool is_pending = false;
    std::vector<Task> waiters;

    void complete(std::optional<T> value);
  };
  struct Entry {
    InodeId inode = 0;
    uint64_t lease_id = 0;
    Scope scope = Scope::kAttributes;
    TimePoint eviction_time;
    Value<FileAttributes> attributes;
    Value<ReadResult> contents;
    uint64_t charged_bytes = 0;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  [[nodiscard]] EntryPointer find_entry(InodeId inode) const;
  [[nodiscard]] bool is_valid(const EntryPointer& entry) const;
  template <typename T>
  void find_value(const EntryPointer& entry, Value<T> Entry::* member, Handler<T> handler);
  void add_entry(InodeId inode, Scope scope);
  void drop_contents(Entry& entry);
  void evict_entries();
  void fetch_contents(const EntryPointer& entry, HandleId handle, uint64_t size);

  Runtime& runtime_;
  Client& client_;
  InodeCache& inodes_;
  std::map<InodeCache::Name, std::vector<Task>> lookup_waiters_;
  std::map<InodeId, EntryPointer> entries_;
  std::deque<EntryPointer> eviction_queue_;  // Includes replaced entries.
  uint64_t content_bytes_ = 0;
  Timer eviction_timer_;
};

}  // namespace seamfs
