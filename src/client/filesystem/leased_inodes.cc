#include "client/filesystem/leased_inodes.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/lookup.h"

namespace seamfs {
namespace {

using Reply = wire::NamespaceReply;

constexpr uint64_t kMaxContentBytesPerFile = kMiB;
constexpr uint64_t kMaxContentBytes = 16 * kMiB;

wire::NamespaceRequest make_lookup(InodeId parent, const std::string& name) {
  wire::NamespaceRequest request;
  request.set_inode(parent);
  request.set_name(name);
  request.mutable_lookup();
  return request;
}

ReadResult slice_contents(const ReadResult& contents, ByteRange range) {
  range = range.intersect({0, contents.length});
  ReadResult result{range.size()};
  for (const Extent& extent : contents.extents) {
    const ByteRange part = extent.get_range().intersect(range);
    if (part.empty()) continue;
    result.extents.push_back(
        {part.begin, extent.data.slice(part.begin - extent.offset, part.size())});
  }
  return result;
}

}  // namespace

template <typename T>
void LeasedInodes::Value<T>::complete(std::optional<T> value) {
  result = std::move(value);
  is_pending = false;
  for (Task& waiter : std::exchange(waiters, {})) waiter();
}

template <typename T>
void LeasedInodes::find_value(const EntryPointer& entry, Value<T> Entry::* member,
                              Handler<T> handler) {
  if (!is_valid(entry)) return handler(nullptr);
  Value<T>& value = (*entry).*member;
  if (!value.is_pending) return handler(value.result ? &*value.result : nullptr);
  value.waiters.emplace_back(
      [this, weak_entry = std::weak_ptr(entry), member, handler = std::move(handler)]() mutable {
        find_value(weak_entry.lock(), member, std::move(handler));
      });
}

void LeasedInodes::look_up(InodeId parent, std::string name, bool declares_file,
                           Callback<wire::Inode> callback) {
  const Key key{parent, std::move(name)};
  const EntryPointer entry = find_entry(key);
  if (is_valid(entry) && !entry->is_requested) {
    return request_lease(key, Scope::kInode, std::move(callback));
  }
  find_value<wire::Inode>(
      entry, &Entry::inode,
      [this, key, declares_file, callback = std::move(callback)](const wire::Inode* inode) mutable {
        if (inode == nullptr) return send_lookup(key, declares_file, std::move(callback));
        SEAMFS_COVER("filesystem.leased_inode_used");
        make_deferred(runtime_, std::move(callback))(*inode);
      });
}

void LeasedInodes::prefetch_entry(InodeId parent, const std::string& name, Scope scope) {
  const Key key{parent, name};
  if (!is_valid(find_entry(key))) request_lease(key, scope, [](const Result<wire::Inode>&) {});
}

void LeasedInodes::find_attributes(InodeId inode, Handler<FileAttributes> handler) {
  find_value(find_entry(inode), &Entry::attributes, std::move(handler));
}

void LeasedInodes::find_bytes(InodeId inode, ByteRange range, Handler<ReadResult> handler) {
  find_value<ReadResult>(find_entry(inode), &Entry::contents,
                         [range, handler = std::move(handler)](const ReadResult* contents) mutable {
                           if (contents == nullptr) return handler(nullptr);
                           const ReadResult result = slice_contents(*contents, range);
                           handler(&result);
                         });
}

void LeasedInodes::start_change(const wire::NamespaceRequest& request) {
  ++started_change_count_;
  if (!SEAMFS_RULE("M11.own_change")) return;
  for (const Key& key : {Key{request.inode(), request.name()},
                         Key{request.rename().new_parent(), request.rename().new_name()}}) {
    drop_inode(key.first);
    erase_entry(find_entry(key));
  }
}

void LeasedInodes::finish_change() { ++finished_change_count_; }

void LeasedInodes::drop_inode(InodeId inode) { erase_entry(find_entry(inode)); }

bool LeasedInodes::is_valid(const EntryPointer& entry) const {
  return entry && runtime_.get_time() < entry->end_time;
}

LeasedInodes::EntryPointer LeasedInodes::find_entry(const Key& key) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() ? entry->second : nullptr;
}

LeasedInodes::EntryPointer LeasedInodes::find_entry(InodeId inode) const {
  const auto entry = entries_by_inode_.find(inode);
  return entry != entries_by_inode_.end() ? entry->second : nullptr;
}

LeasedInodes::EntryPointer LeasedInodes::add_entry(const Key& key) {
  erase_entry(find_entry(key));
  if (!expiry_timer_.is_pending()) schedule_expiry();
  const Duration duration = kInodeLeaseDuration * (SEAMFS_RULE("M11.expiry") ? 1 : 2);
  return entries_[key] = std::make_shared<Entry>(Entry{key, runtime_.get_time() + duration});
}

// `entry` may be null.
void LeasedInodes::erase_entry(const EntryPointer& entry) {
  if (!entry) return;
  entry->end_time = TimePoint::min();
  content_bytes_ -= entry->charged_bytes;
  if (const auto& inode = entry->inode.result) entries_by_inode_.erase(inode->id());
  entries_.erase(entry->key);
}

void LeasedInodes::schedule_expiry() {
  expiry_timer_.start(kInodeLeaseDuration / 4, [this] {
    for (auto next = entries_.begin(); next != entries_.end();) {
      const EntryPointer entry = (next++)->second;
      if (!is_valid(entry)) erase_entry(entry);
    }
    if (!entries_.empty()) schedule_expiry();
  });
}

void LeasedInodes::send_lookup(const Key& key, bool declares_file, Callback<wire::Inode> callback) {
  wire::NamespaceRequest request = make_lookup(key.first, key.second);
  request.set_declares_file(declares_file);
  auto record_lookup = [this, key](Reply reply, Callback<wire::Inode> done) {
    if (S_ISDIR(reply.inode().mode()) && !is_valid(find_entry(key))) {
      add_entry(key)->is_requested = false;
    }
    done(std::move(*reply.mutable_inode()));
  };
  client_.execute_call(std::move(request),
                       on_success<Reply>(std::move(callback), std::move(record_lookup)));
}

void LeasedInodes::request_lease(const Key& key, Scope scope, Callback<wire::Inode> callback) {
  const EntryPointer entry = add_entry(key);
  entry->inode.is_pending = true;
  wire::NamespaceRequest request = make_lookup(key.first, key.second);
  request.mutable_lookup()->set_lease(scope == Scope::kInode ? wire::INODE_LEASE
                                                             : wire::DATA_LEASE);
  auto handle_reply = [this, entry, scope, session = client_.get_session_id(),
                       change_count = finished_change_count_,
                       callback = std::move(callback)](const Result<Reply>& reply) mutable {
    const bool overlaps_change =
        started_change_count_ != change_count && SEAMFS_RULE("M11.overlap");
    if (!reply || reply->lease() == wire::NO_LEASE || !is_valid(entry) || overlaps_change ||
        session != client_.get_session_id()) {
      entry->inode.complete(std::nullopt);
    } else {
      const InodeId inode = reply->inode().id();
      drop_inode(inode);
      entries_by_inode_[inode] = entry;
      if (reply->lease() == wire::DATA_LEASE &&
          (!client_.is_file_in_use(inode) || !SEAMFS_RULE("M11.own_handle"))) {
        fetch_attributes(entry, inode, scope);
      }
      entry->inode.complete(reply->inode());
    }
    callback(reply ? Result<wire::Inode>(reply->inode()) : std::unexpected(reply.error()));
  };
  client_.execute_call(std::move(request), std::move(handle_reply));
}

// Both call the Client before the value is pending, because the call would wait for itself.
void LeasedInodes::fetch_attributes(const EntryPointer& entry, InodeId inode, Scope scope) {
  client_.get_attributes(inode, [=, this](const Result<FileAttributes>& attributes) {
    if (attributes && scope == Scope::kContents && is_valid(entry)) {
      client_.open_for_reading(inode, [=, this, size = attributes->size](Result<HandleId> handle) {
        if (handle) fetch_contents(entry, *handle, size);
      });
    }
    entry->attributes.complete(attributes ? std::optional(*attributes) : std::nullopt);
  });
  entry->attributes.is_pending = true;
}

void LeasedInodes::fetch_contents(const EntryPointer& entry, HandleId handle, uint64_t size) {
  const auto close_handle = [this, handle] { client_.close(handle, [](const Status&) {}); };
  const auto& attributes = entry->attributes.result;
  // After a loss, a read beyond the size must fail (R8).
  if (!is_valid(entry) || !attributes || attributes->has_accepted_loss ||
      size > kMaxContentBytesPerFile || content_bytes_ + size > kMaxContentBytes) {
    return close_handle();
  }
  entry->charged_bytes = size;
  content_bytes_ += size;
  client_.read(handle, {0, size}, [entry, size, close_handle](Result<ReadResult> contents) {
    close_handle();
    if (!contents || contents->length != size) return entry->contents.complete(std::nullopt);
    // The slices would keep their frames allocated.
    for (Extent& extent : contents->extents)
      extent.data = Buffer::copy_from(extent.data.get_bytes());
    entry->contents.complete(*std::move(contents));
  });
  entry->contents.is_pending = true;
}

}  // namespace seamfs
