#include "client/fuse/kernel/page_cache.h"

#include <fcntl.h>

#include <algorithm>
#include <thread>

#include "client/fuse/hold_point.h"

namespace seamfs {
namespace {

using Clock = std::chrono::steady_clock;

// Doubles each time that a fill is outdated, so that it completes on a slow network too.
constexpr Duration kMinFillTimeout = std::chrono::milliseconds(20);
constexpr Duration kMaxFillTimeout = std::chrono::seconds(2);
// Lets the caller of a READ use its pages, which it would otherwise request again.
constexpr Duration kMinPageLifetime = std::chrono::milliseconds(1);
// A notification that takes so long waits for a page whose READ has not arrived.
constexpr Duration kBlockedDropTimeout = std::chrono::milliseconds(100);
constexpr int kMaxShortReadCount = 1000;
// A writer keeps its leases until RELEASE, which the kernel sends after close() has returned.
constexpr Duration kOpenRetryDelay = std::chrono::milliseconds(50);
// A revoked file lease is requested again once the file has not changed for so long.
constexpr Duration kFileLeaseInterval = std::chrono::milliseconds(100);

}  // namespace

PageCache::~PageCache() {
  if (uses_file_leases_) {
    client_.run_exclusive([](Client& client) { client.set_attribute_handler(nullptr); });
  }
  Lock lock(mutex_);
  state_changed_.wait(lock, [this] { return thread_count_ == 0; });
}

void PageCache::enable_file_leases() {
  uses_file_leases_ = true;
  client_.run_exclusive([this](Client& client) {
    client.set_attribute_handler([this](InodeId inode) {
      const Lock lock(mutex_);
      invalidate_attributes(inode);
    });
  });
}

Status PageCache::open_file(const KernelInode& inode, bool is_sealed, fuse_file_info& file) {
  const bool is_writable = (file.flags & O_ACCMODE) != O_RDONLY;
  // A cached read() sends the same GETATTR as SEEK_END, which fails if the end may be lost.
  const bool has_known_end = inode.size.get_known_size() < kMaxFileBytes;
  is_sealed &= has_known_end;
  Lock lock(mutex_);
  File& state = files_[inode.id];
  ++state.handle_count;
  if (is_writable) {
    ++state.writable_handle_count;
    writable_handles_.insert(file.fh);
    invalidate_attributes(inode.id);
  }
  lock.unlock();
  // The page cache writes whole pages, which would overwrite other nodes' bytes (P2).
  const bool is_cached =
      is_sealed || (uses_file_leases_ && !is_writable && has_known_end &&
                    (file.flags & O_DIRECT) == 0 && lease_file_for_open(inode.id, file.fh));
  lock.lock();
  file.direct_io = !is_cached;
  // Otherwise the kernel drops all pages.
  file.keep_cache = is_sealed || (is_cached && state.has_only_leased_pages);
  if (is_cached) cached_handles_.insert(file.fh);
  lock.unlock();
  return is_sealed ? lease_seal(inode.id, file.fh) : Status();
}

bool PageCache::lease_file_for_open(InodeId inode, HandleId handle) {
  const auto request_lease = [&] {
    if (const Lock lock(mutex_); files_.at(inode).writable_handle_count > 0) return false;
    return client_
        .call(&Client::lease_file_for_external_cache, handle, /*may_request=*/true,
              static_cast<ExternalCache*>(this))
        .has_value();
  };
  if (request_lease()) return true;
  std::this_thread::sleep_for(kOpenRetryDelay);
  return request_lease();
}

std::optional<TimePoint> PageCache::confirm_file_lease(InodeId inode, HandleId handle) {
  if (!uses_file_leases_) return std::nullopt;
  Lock lock(mutex_);
  const auto entry = files_.find(inode);
  if (entry == files_.end() || entry->second.writable_handle_count > 0) return std::nullopt;
  File& file = entry->second;
  file.may_have_cached_attributes = true;
  const bool may_request = Clock::now() >= file.next_request_time;
  if (may_request) file.next_request_time = Clock::now() + kFileLeaseInterval;
  lock.unlock();
  const auto end_time = client_.call(&Client::lease_file_for_external_cache, handle, may_request,
                                     static_cast<ExternalCache*>(this));
  return end_time ? std::optional(*end_time) : std::nullopt;
}

// The notification waits for no request, because an open file keeps its inode in the kernel.
void PageCache::invalidate_attributes(InodeId inode) {
  const auto entry = files_.find(inode);
  if (entry != files_.end() && entry->second.may_have_cached_attributes) {
    notifier_.invalidate_attributes(inode);
  }
}

// Without a seal that is confirmed under the lease, the handle's pages get leases of their own.
Status PageCache::lease_seal(InodeId inode, HandleId handle) {
  Lock lock(mutex_);
  File& file = files_.at(inode);
  if (file.has_seal_lease) return {};
  const uint64_t invalidation_count = file.invalidation_count;
  lock.unlock();
  SEAMFS_RETURN_IF_ERROR(lease_first_byte(handle));
  const auto attributes = client_.call(&Client::refresh_inode, inode);
  SEAMFS_RETURN_IF_ERROR(attributes);
  const Revision seal_revision = attributes->seal_revision();
  lock.lock();
  if (seal_revision == 0 || seal_revision != file.seal_revision) {
    lock.unlock();
    drop_pages(inode, kWholeFile);
    lock.lock();
  }
  if (file.invalidation_count != invalidation_count) return {};
  file.seal_revision = seal_revision;
  file.has_seal_lease = seal_revision != 0;
  file.sealed_attributes.reset();
  return {};
}

Status PageCache::lease_first_byte(HandleId handle) {
  return client_.call(&Client::lease_for_external_cache, handle, ByteRange{0, 1},
                      static_cast<ExternalCache*>(this));
}

bool PageCache::is_cached_handle(HandleId handle) {
  const Lock lock(mutex_);
  return cached_handles_.contains(handle);
}

Result<PageCache::LeasedAttributes> PageCache::validate_pages(
    InodeId inode, HandleId handle,
    absl::FunctionRef<Result<FileAttributes>(bool is_size_leased)> refresh_size) {
  // The handler of an interrupted request can outlast the last close.
  const auto copy_file = [&] {
    const Lock lock(mutex_);
    const auto entry = files_.find(inode);
    return entry == files_.end() ? File() : entry->second;
  };
  // Both leases must precede the query.
  const std::optional<TimePoint> file_lease_end = confirm_file_lease(inode, handle);
  TimePoint end_time = TimePoint::min();
  if (file_lease_end) {
    client_.run_exclusive([&](Client& client) {
      end_time = std::min(*file_lease_end, client.get_attribute_lease_end(inode));
    });
  }
  if (copy_file().has_seal_lease) {
    SEAMFS_RETURN_IF_ERROR(lease_first_byte(handle));  // Waits for a renewal after a pause (L6).
  }
  const File file = copy_file();
  if (file.has_seal_lease && file.sealed_attributes && end_time == TimePoint::min()) {
    return LeasedAttributes{*file.sealed_attributes};
  }
  auto attributes = refresh_size(file_lease_end || file.has_seal_lease);
  SEAMFS_RETURN_IF_ERROR(attributes);
  Lock lock(mutex_);
  if (const auto entry = files_.find(inode); entry != files_.end()) {
    File& current = entry->second;
    if (file.has_seal_lease && current.seal_revision == file.seal_revision) {
      current.sealed_attributes = *attributes;
    }
    const int64_t change_time_ns = attributes->inode.change_time_ns();
    if (std::exchange(current.change_time_ns, change_time_ns) != change_time_ns) {
      current.next_request_time = Clock::now() + kFileLeaseInterval;
    }
  }
  state_changed_.wait(lock, [&] { return !pending_invalidations_.contains(inode); });
  return LeasedAttributes{*std::move(attributes), end_time};
}

void PageCache::close_file(InodeId inode, HandleId handle) {
  const Lock lock(mutex_);
  cached_handles_.erase(handle);
  File& file = files_.at(inode);
  file.writable_handle_count -= writable_handles_.erase(handle);
  if (--file.handle_count > 0) return;
  invalidate_attributes(inode);
  file.may_have_cached_attributes = false;
  file.has_only_leased_pages = false;
  file.has_seal_lease = false;
  if (file.seal_revision == 0) files_.erase(inode);
}

Result<ReadResult> PageCache::read_pages(Request& request, KernelInode& inode, HandleId handle,
                                         ByteRange range) {
  inode.has_pages = true;
  wait_at_hold_point("page_read");
  Lock lock(mutex_);
  const auto fill = fills_.insert(fills_.end(), {&request, inode.id, range});
  state_changed_.notify_all();
  Result<ReadResult> result;
  do {
    const auto file = files_.find(inode.id);
    const uint64_t leased_end =
        file != files_.end() && file->second.has_seal_lease ? range.end : range.begin;
    if (file != files_.end() && file->second.handle_count > 0) {
      file->second.has_only_leased_pages = true;
    }
    fill->leased_end = leased_end;
    fill->timeout = std::clamp(2 * fill->timeout, kMinFillTimeout, kMaxFillTimeout);
    fill->is_outdated = false;
    lock.unlock();
    result = read_under_lease(inode, handle, range, leased_end);
    lock.lock();
  } while (result && fill->is_outdated);
  fills_.erase(fill);
  last_fill_time_ = Clock::now();
  state_changed_.notify_all();
  return result;
}

Result<ReadResult> PageCache::read_under_lease(KernelInode& inode, HandleId handle, ByteRange range,
                                               uint64_t leased_end) {
  for (ByteRange rest{leased_end, range.end}; !rest.empty();
       rest.begin = get_first_piece(rest).end) {
    SEAMFS_RETURN_IF_ERROR(client_.call(&Client::lease_for_external_cache, handle,
                                        get_first_piece(rest), static_cast<ExternalCache*>(this)));
  }
  for (int count = 0; count < kMaxShortReadCount; ++count) {
    const KernelSize::Snapshot sizes = inode.size.take_snapshot();
    auto result = client_.call(&Client::read, handle, range);
    if (result && result->length == range.size() && range.end == inode.size.get_known_size()) {
      // The kernel reads nothing past the size, so the last page must report a lost end (R8).
      SEAMFS_RETURN_IF_ERROR(
          client_.call(&Client::read, handle, ByteRange{range.end, range.end + 1}));
    }
    if (!result || result->length == range.size()) return result;
    const uint64_t end = range.begin + result->length;
    SEAMFS_RETURN_IF_ERROR(sizes_.prepare_short_read(inode, range, end));
    // A larger cached size falls only to the known one, which a write may have raised since the
    // read.
    const bool has_shrunk =
        sizes.known_size > end || sizes.may_be_larger || sizes.is_lowering_pending;
    if (!has_shrunk || inode.size.get_known_size() <= end) return result;
  }
  return make_error(ESTALE, "reads of inode={} keep ending below its size", inode.id);
}

void PageCache::drop_written_pages(const KernelInode& inode, ByteRange range) {
  if (inode.has_pages) drop_pages(inode.id, range);
}

void PageCache::handle_grant(InodeId inode, ByteRange piece) {
  const Lock lock(mutex_);
  for (Fill& fill : fills_) {
    if (fill.inode == inode && piece == get_first_piece({fill.leased_end, fill.range.end})) {
      fill.leased_end = piece.end;
    }
  }
}

void PageCache::invalidate(InodeId inode, ByteRange range, Task task) {
  const Lock lock(mutex_);
  invalidate_attributes(inode);
  if (const auto entry = files_.find(inode); entry != files_.end()) {
    File& file = entry->second;
    ++file.invalidation_count;
    if (std::exchange(file.has_seal_lease, false)) range = kWholeFile;
    if (file.handle_count == 0) {
      range = {};  // Nothing can read the pages before the next open.
    } else {
      file.seal_revision = 0;
    }
  }
  const auto pending = pending_invalidations_.insert(inode);
  start_thread([this, inode, range, pending, task = std::move(task)]() mutable {
    if (!range.empty()) drop_pages(inode, range);
    {
      const Lock thread_lock(mutex_);
      pending_invalidations_.erase(pending);
    }
    client_.run_exclusive([&](Client& /*client*/) { std::exchange(task, nullptr)(); });
  });
}

// A notification waits for each locked page, whose READ may in turn wait for this call. Such pages
// hold nothing yet, so they are left out. If their READ arrives later, another thread starts over.
void PageCache::drop_pages(InodeId inode, ByteRange range) {
  Lock lock(mutex_);
  wait_for_fills(lock, inode, range);
  const auto is_dropped = std::make_shared<bool>(false);
  while (!*is_dropped) {
    const RangeSet skipped = list_locked_ranges(inode, range);
    start_thread([this, inode, is_dropped, gaps = skipped.list_gaps(range)] {
      for (const ByteRange gap : gaps) notifier_.invalidate_pages(inode, gap);
      const Lock thread_lock(mutex_);
      *is_dropped = true;
    });
    const auto is_attempt_over = [&] {
      return *is_dropped ||
             std::ranges::any_of(list_locked_ranges(inode, range).list_ranges(),
                                 [&](ByteRange locked) { return !skipped.contains(locked); });
    };
    while (!state_changed_.wait_for(lock, kBlockedDropTimeout, is_attempt_over))
      fail_read_aheads(inode);
  }
}

// A read-ahead that exceeds one request has locked further pages, whose READ follows this one's
// reply. The kernel hides the failure, and reads each page that is needed by itself.
void PageCache::fail_read_aheads(InodeId inode) {
  for (const Fill& fill : fills_) {
    if (fill.inode == inode && is_read_ahead(fill.range))
      fill.request->reply(fuse_reply_err, ESTALE);
  }
}

void PageCache::wait_for_fills(Lock& lock, InodeId inode, ByteRange range) {
  const auto is_affected = [&](const Fill& fill) {
    return fill.inode == inode && !fill.is_outdated &&
           range.overlaps({fill.range.begin, fill.leased_end});
  };
  Duration timeout{};
  for (const Fill& fill : fills_) {
    if (is_affected(fill)) timeout = std::max(timeout, fill.timeout);
  }
  state_changed_.wait_for(lock, timeout, [&] { return std::ranges::none_of(fills_, is_affected); });
  for (Fill& fill : fills_) fill.is_outdated |= is_affected(fill);
  const TimePoint drop_time = last_fill_time_ + kMinPageLifetime;
  if (Clock::now() < drop_time) state_changed_.wait_until(lock, drop_time, [] { return false; });
}

RangeSet PageCache::list_locked_ranges(InodeId inode, ByteRange range) {
  RangeSet locked;
  for (const Fill& fill : fills_) {
    if (fill.inode == inode && fill.range.overlaps(range) && fill.request->check_unanswered()) {
      locked.insert(fill.range);
    }
  }
  return locked;
}

void PageCache::start_thread(Task task) {
  ++thread_count_;
  std::thread([this, task = std::move(task)]() mutable {
    task();
    const Lock lock(mutex_);
    --thread_count_;
    state_changed_.notify_all();
  }).detach();
}

}  // namespace seamfs
