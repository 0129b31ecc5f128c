#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/filesystem/client.h"

namespace seamfs {

// The names, attributes and small files that a client has fetched under inode leases (M11).
class LeasedInodes {
 public:
  // Each includes the previous one.
  enum class Scope { kInode, kAttributes, kContents };
  // Gets null if the caller must send its own request. May run before the call returns.
  template <typename T>
  using Handler = std::move_only_function<void(const T*)>;

  LeasedInodes(Runtime& runtime, Client& client)
      : runtime_(runtime), client_(client), expiry_timer_(runtime) {}

  // As Client::lookup(). A directory that is looked up repeatedly gets a lease.
  void look_up(InodeId parent, std::string name, bool declares_file,
               Callback<wire::Inode> callback);
  void prefetch_entry(InodeId parent, const std::string& name, Scope scope);
  [[nodiscard]] bool has_entry(InodeId inode) const { return entries_by_inode_.contains(inode); }
  void find_attributes(InodeId inode, Handler<FileAttributes> handler);
  void find_bytes(InodeId inode, ByteRange range, Handler<ReadResult> handler);

  // The manager does not delay this client's own changes and writes.
  void start_change(const wire::NamespaceRequest& request);
  void finish_change();
  void drop_inode(InodeId inode);

 private:
  using Key = std::pair<InodeId, std::string>;  // The directory and the name.
  template <typename T>
  struct Value {
    std::optional<T> result;
    bool is_pending = false;
    std::vector<Task> waiters;

    void complete(std::optional<T> value);
  };
  struct Entry {
    Key key;
    TimePoint end_time;
    bool is_requested = true;  // Otherwise it only records a recent lookup.
    Value<wire::Inode> inode;
    Value<FileAttributes> attributes;
    Value<ReadResult> contents;
    uint64_t charged_bytes = 0;
  };
  using EntryPointer = std::shared_ptr<Entry>;

  [[nodiscard]] bool is_valid(const EntryPointer& entry) const;
  [[nodiscard]] EntryPointer find_entry(const Key& key) const;
  [[nodiscard]] EntryPointer find_entry(InodeId inode) const;
  template <typename T>
  void find_value(const EntryPointer& entry, Value<T> Entry::* member, Handler<T> handler);
  EntryPointer add_entry(const Key& key);
  void erase_entry(const EntryPointer& entry);
  void schedule_expiry();
  void send_lookup(const Key& key, bool declares_file, Callback<wire::Inode> callback);
  void request_lease(const Key& key, Scope scope, Callback<wire::Inode> callback);
  void fetch_attributes(const EntryPointer& entry, InodeId inode, Scope scope);
  void fetch_contents(const EntryPointer& entry, HandleId handle, uint64_t size);

  Runtime& runtime_;
  Client& client_;
  std::map<Key, EntryPointer> entries_;
  std::map<InodeId, EntryPointer> entries_by_inode_;
  uint64_t content_bytes_ = 0;
  uint64_t started_change_count_ = 0;
  uint64_t finished_change_count_ = 0;
  Timer expiry_timer_;
};

}  // namespace seamfs
