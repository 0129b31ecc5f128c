#include "client/fuse/page_cache.h"

#include <algorithm>
#include <thread>

namespace seamfs {
namespace {

using Clock = std::chrono::steady_clock;

// Doubles each time that a fill is outdated, so that it completes on a slow network too.
constexpr Duration kMinFillTimeout = std::chrono::milliseconds(20);
constexpr Duration kMaxFillTimeout = std::chrono::seconds(2);
// Lets the caller of a READ use its pages, which it would otherwise request again.
constexpr Duration kMinPageLifetime = std::chrono::milliseconds(1);

}  // namespace

PageCache::~PageCache() {
  Lock lock(mutex_);
  state_changed_.wait(lock, [this] { return thread_count_ == 0; });
}

// The page cache writes whole pages, which would overwrite other nodes' bytes (P2).
void PageCache::set_open_flags(fuse_file_info& file) { file.direct_io = 1; }

Result<ReadResult> PageCache::read_pages(Request& request, KernelInode& inode, HandleId handle,
                                         ByteRange range) {
  inode.has_pages = true;
  Lock lock(mutex_);
  const auto fill = fills_.insert(fills_.end(), {&request, inode.id, range});
  state_changed_.notify_all();
  Result<ReadResult> result;
  do {
    fill->leased_end = range.begin;
    fill->timeout = std::clamp(2 * fill->timeout, kMinFillTimeout, kMaxFillTimeout);
    fill->is_outdated = false;
    lock.unlock();
    result = read_under_lease(inode, handle, range);
    lock.lock();
  } while (result && fill->is_outdated);
  fills_.erase(fill);
  last_fill_time_ = Clock::now();
  state_changed_.notify_all();
  return result;
}

Result<ReadResult> PageCache::read_under_lease(KernelInode& inode, HandleId handle,
                                               ByteRange range) {
  for (ByteRange rest = range; !rest.empty(); rest.begin = get_first_piece(rest).end) {
    SEAMFS_RETURN_IF_ERROR(client_.call(&Client::lease_for_external_cache, handle,
                                        get_first_piece(rest), static_cast<ExternalCache*>(this)));
  }
  auto result = client_.call(&Client::read, handle, range);
  if (result && result->length == range.size() && range.end == inode.size.get_known_size()) {
    // The kernel reads nothing past the size, so the last page must report a lost end (R8).
    SEAMFS_RETURN_IF_ERROR(
        client_.call(&Client::read, handle, ByteRange{range.end, range.end + 1}));
  }
  if (!result || result->length == range.size()) return result;
  // The kernel fills the rest with zeros, which are file content if its cached size covers them.
  const uint64_t end = range.begin + result->length;
  if (end < inode.size.get_known_size()) SEAMFS_RETURN_IF_ERROR(sizes_.query_attributes(inode));
  SEAMFS_RETURN_IF_ERROR(sizes_.lower_size(inode));
  inode.size.record_short_read(end);
  return result;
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
  start_thread([this, inode, range, task = std::move(task)]() mutable {
    drop_pages(inode, range);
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
    state_changed_.wait(lock, [&] {
      return *is_dropped ||
             std::ranges::any_of(list_locked_ranges(inode, range).list_ranges(),
                                 [&](ByteRange locked) { return !skipped.contains(locked); });
    });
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
