#include "client/filesystem/prefetched_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

constexpr uint64_t kMaxContentBytesPerFile = kMiB;
constexpr uint64_t kMaxContentBytes = 16 * kMiB;
constexpr size_t kMaxEntryCount = 4096;
// A scan does not return to a file, and each remaining lease would cost a writer a round trip.
constexpr Duration kEvictionDelay = std::chrono::seconds(1);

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
void PrefetchedFiles::Value<T>::complete(std::optional<T> value) {
  result = std::move(value);
  is_pending = false;
  for (Task& waiter : std::exchange(waiters, {})) waiter();
}

template <typename T>
void PrefetchedFiles::find_value(const EntryPointer& entry, Value<T> Entry::* member,
                                 Handler<T> handler) {
  if (!is_valid(entry)) return handler(nullptr);
  Value<T>& value = (*entry).*member;
  if (!value.is_pending) return handler(value.result ? &*value.result : nullptr);
  // A waiter never moves to a later entry of the inode, whose own fetch may be this waiter.
  value.waiters.emplace_back(
      [this, awaited = std::weak_ptr(entry), member, handler = std::move(handler)]() mutable {
        find_value(awaited.lock(), member, std::move(handler));
      });
}

void PrefetchedFiles::prefetch_entry(const InodeCache::Name& name, Scope scope) {
  if (lookup_waiters_.contains(name)) return;
  if (const wire::Inode* inode = inodes_.find_leased(name)) {
    const InodeId id = inode->id();
    const bool is_regular = S_ISREG(inode->mode());
    if (inodes_.find_leased(
            id, is_regular ? wire::InodeLease::DATA : wire::InodeLease::ATTRIBUTES) != nullptr) {
      return add_entry(id, scope);
    }
  }
  lookup_waiters_[name];
  wire::NamespaceRequest request;
  request.set_inode(name.first);
  request.set_name(name.second);
  request.mutable_lookup();
  request.set_lease_level(wire::InodeLease::DATA);
  request.set_directory_lease_level(wire::InodeLease::ATTRIBUTES);
  client_.execute_call(std::move(request), [=, this](const Result<wire::NamespaceReply>& reply) {
    if (reply) add_entry(reply->inode().id(), scope);
    const auto waiters = lookup_waiters_.extract(name);
    for (Task& waiter : waiters.mapped()) waiter();
  });
}

void PrefetchedFiles::wait_for_lookup(const InodeCache::Name& name, Task task) {
  const auto waiters = lookup_waiters_.find(name);
  if (waiters == lookup_waiters_.end()) return task();
  waiters->second.push_back(std::move(task));
}

void PrefetchedFiles::find_attributes(InodeId inode, Handler<FileAttributes> handler) {
  find_value(find_entry(inode), &Entry::attributes, std::move(handler));
}

void PrefetchedFiles::find_bytes(InodeId inode, ByteRange range, Handler<ReadResult> handler) {
  auto return_slice = [this, inode, range,
                       handler = std::move(handler)](const ReadResult* contents) mutable {
    if (contents == nullptr) return handler(nullptr);
    const ReadResult result = slice_contents(*contents, range);
    // The memory of a file that was read to its end is needed for the next ones.
    if (range.end >= contents->length && content_bytes_ > kMaxContentBytes / 2) {
      drop_contents(*entries_.at(inode));
    }
    handler(&result);
  };
  find_value<ReadResult>(find_entry(inode), &Entry::contents, std::move(return_slice));
}

PrefetchedFiles::EntryPointer PrefetchedFiles::find_entry(InodeId inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() ? entry->second : nullptr;
}

bool PrefetchedFiles::is_valid(const EntryPointer& entry) const {
  return entry && entry == find_entry(entry->inode) &&
         entry->lease_id == inodes_.get_data_lease_id(entry->inode);
}

void PrefetchedFiles::add_entry(InodeId inode, Scope scope) {
  const uint64_t lease_id = inodes_.get_data_lease_id(inode);
  const EntryPointer previous = find_entry(inode);
  if (lease_id == 0 || (is_valid(previous) && previous->scope >= scope)) return;
  if (client_.is_file_in_use(inode) && SEAMFS_RULE("M11.own_handle")) {
    return inodes_.release_data_lease(inode);
  }
  const auto entry =
      std::make_shared<Entry>(Entry{inode, lease_id, scope, runtime_.get_time() + kEvictionDelay});
  // The call precedes the insertion, because it would wait for its own pending value.
  client_.get_attributes(inode, [this, entry](const Result<FileAttributes>& attributes) {
    // After a loss, a read beyond the size must fail (R8), and a salvage revokes no lease.
    const bool is_usable = attributes && !attributes->has_accepted_loss;
    if (is_usable && entry->scope == Scope::kContents && is_valid(entry)) {
      client_.open_for_reading(entry->inode,
                               [this, entry, size = attributes->size](Result<HandleId> handle) {
                                 if (handle) fetch_contents(entry, *handle, size);
                               });
    }
    entry->attributes.complete(is_usable ? std::optional(*attributes) : std::nullopt);
  });
  entry->attributes.is_pending = true;
  entries_[inode] = entry;
  eviction_queue_.push_back(entry);
  evict_entries();
}

void PrefetchedFiles::drop_contents(Entry& entry) {
  content_bytes_ -= std::exchange(entry.charged_bytes, 0);
  entry.contents.result.reset();
}

void PrefetchedFiles::evict_entries() {
  const TimePoint now = runtime_.get_time();
  for (; !eviction_queue_.empty(); eviction_queue_.pop_front()) {
    const EntryPointer& entry = eviction_queue_.front();
    if (now < entry->eviction_time && eviction_queue_.size() <= kMaxEntryCount) break;
    drop_contents(*entry);
    if (entry != find_entry(entry->inode)) continue;
    entries_.erase(entry->inode);
    inodes_.release_data_lease(entry->inode);
  }
  if (!eviction_queue_.empty() && !eviction_timer_.is_pending()) {
    eviction_timer_.start(kEvictionDelay / 4, [this] { evict_entries(); });
  }
}

void PrefetchedFiles::fetch_contents(const EntryPointer& entry, HandleId handle, uint64_t size) {
  const auto close_handle = [this, handle] { client_.close(handle, [](const Status&) {}); };
  if (!is_valid(entry) || size > kMaxContentBytesPerFile ||
      content_bytes_ + size > kMaxContentBytes) {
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
