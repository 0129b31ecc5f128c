#include "client/fuse/kernel/size_publisher.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "client/fuse/caller.h"
#include "client/fuse/hold_point.h"

namespace seamfs {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(5);
constexpr Duration kReadAheadTimeout = std::chrono::milliseconds(100);
constexpr uint32_t kOverflowId = 65534;  // The default of kernel.overflowuid and overflowgid.
// A READ of pages cannot wait without limit, because a truncate may wait for its locked pages.
constexpr int kMaxPageAttemptCount = 5;
// After so many ignored replies the inode lock is requested.
constexpr int kMaxIgnoredCount = 3;
// The lookups pause for a part of their duration so far, because a truncate may last very long.
constexpr int kPauseDivisor = 16;

// A thread that is uninterruptible for so long after a reply waits for a locked page.
constexpr Duration kPageWaitDuration = std::chrono::milliseconds(100);

// Measures for how long a polled condition has been true.
class ConditionTimer {
 public:
  Duration update_duration(bool is_true) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (!is_true || !start_time_) start_time_ = is_true ? std::optional(now) : std::nullopt;
    return now - start_time_.value_or(now);
  }

 private:
  std::optional<TimePoint> start_time_;
};

// A notification raises the size before it waits for a page.
void wait_for_outdated_notification(const KernelInode& inode) {
  for (Duration elapsed{};
       elapsed < kProbeTimeout && inode.notified_size > inode.size.get_known_size();) {
    const ThreadState state = read_thread_state(inode.notifying_thread_id);
    if (state == ThreadState::kUninterruptible && elapsed >= kPageWaitDuration) return;
    std::this_thread::sleep_for(kMinProbeTimeout);
    if (state != ThreadState::kRunnable) elapsed += kMinProbeTimeout;
  }
}

// Returns the number of the SETATTR whose reply waits for pages, or 0.
uint64_t get_waiting_setattr(KernelInode& inode) {
  const std::lock_guard lock(inode.setattr_mutex);
  return inode.send_setattr_reply ? inode.setattr_count : 0;
}

// `cached_size` is from a lookup that began while the SETATTR `setattr_number` waited, so it has
// not fallen since. A reply below it raises nothing, and needs no notification before it.
void send_lowering_reply(KernelInode& inode, uint64_t setattr_number, uint64_t cached_size) {
  const std::lock_guard lock(inode.setattr_mutex);
  const uint64_t size = inode.size.get_known_size();
  if (inode.send_setattr_reply && inode.setattr_count == setattr_number && size < cached_size &&
      inode.notified_size <= cached_size) {
    std::exchange(inode.send_setattr_reply, nullptr)(size);
  }
}

// The kernel ends a splice or copy at its size without a request, which would hide the EIO (R8).
bool has_unknown_end(const FileAttributes& attributes) {
  return attributes.is_size_hidden || attributes.is_size_lower_bound;
}

// An unlink may hold the lock of the root directory while it waits for the inode lock.
bool can_wait_for_root(RequestOrigin origin) {
  return origin.request_id != 0 && !origin.has_inode_lock;
}

}  // namespace

bool is_read_ahead(ByteRange range) { return range.size() > static_cast<uint64_t>(getpagesize()); }

Result<FileAttributes> SizePublisher::query_attributes(KernelInode& inode) {
  auto attributes = inode.attribute_query.run_query([&] {
    inode.size.start_query();
    auto result = client_.call(&Client::get_attributes, inode.id);
    if (!result) return result;
    inode.size.finish_query(has_unknown_end(*result) ? kMaxFileBytes : result->size);
    return result;
  });
  if (attributes && !has_unknown_end(*attributes)) {
    attributes->size = inode.size.get_known_size();
  }
  return attributes;
}

void SizePublisher::record_growth(KernelInode& inode, uint64_t end) {
  inode.size.record_growth(end);
  if (!inode.has_pages) return;
  const uint64_t old_size = inode.size.take_snapshot().min_cached_size;
  if (old_size < end) prepare_growth(inode, old_size, end);
}

// The kernel drops the pages of a write before it applies `end`. A READ that held one of them would
// time out in prepare_short_read(), and its earlier pages would keep their zeros. So no READ may
// extend beyond the file's last page.
void SizePublisher::prepare_write_reply(KernelInode& inode, uint64_t end) {
  const uint64_t known_size = inode.size.get_known_size();
  if (end <= known_size) return;
  std::ignore = lower_size(inode);
  notifier_.invalidate_pages(inode.id, {known_size + getpagesize() - 1, kMaxFileBytes + 1});
}

// The pages from `old_size` on may hold zeros that are no file content: from a short READ, or from
// read-ahead that raced with a lowering, which needs neither a READ nor a lease.
void SizePublisher::prepare_growth(KernelInode& inode, uint64_t old_size, uint64_t new_size) {
  probe_.wait_for_lookups(inode.id, new_size);
  notifier_.invalidate_pages(inode.id, {old_size, kMaxFileBytes + 1});
}

uint64_t SizePublisher::prepare_reply(KernelInode& inode) {
  const KernelSize::Snapshot snapshot = inode.size.take_snapshot();
  if (snapshot.may_be_smaller ||
      (snapshot.may_be_larger && inode.has_pages && probe_.has_mount_point())) {
    notifier_.invalidate_attributes(inode.id);
  }
  return snapshot.known_size;
}

uint64_t SizePublisher::prepare_probe_reply(KernelInode& inode, const InodeProbe::Name& name) {
  // A reply that can only raise the size would skip prepare_growth().
  if (const KernelSize::Snapshot snapshot = inode.size.take_snapshot();
      inode.has_pages && snapshot.may_be_smaller && !snapshot.may_be_larger &&
      !snapshot.is_lowering_pending) {
    notifier_.invalidate_attributes(inode.id);
  }
  return probe_.record_reply(name, [&] { return inode.size.take_snapshot().size_limit; });
}

Status SizePublisher::publish_size(KernelInode& inode, bool waits_for_root) {
  raise_size(inode);
  return lower_size(inode, waits_for_root);
}

void SizePublisher::raise_size(KernelInode& inode) {
  const std::lock_guard lock(inode.raise_mutex);
  raise_size_locked(inode);
}

uint64_t SizePublisher::raise_size_locked(KernelInode& inode) {
  while (true) {
    const KernelSize::Snapshot snapshot = inode.size.take_snapshot();
    if (!snapshot.may_be_smaller || snapshot.size_limit == 0) return snapshot.size_limit;
    prepare_growth(inode, snapshot.min_cached_size, snapshot.size_limit);
    // A short READ that finds a smaller size after this check waits for the notification.
    std::unique_lock lock(inode.setattr_mutex);
    inode.notifying_thread_id = gettid();
    inode.notified_size = snapshot.size_limit;
    const bool is_current = snapshot.size_limit <= inode.size.take_snapshot().size_limit;
    lock.unlock();
    if (is_current) {
      notifier_.raise_size(inode.id, snapshot.size_limit);
      inode.size.record_raise(snapshot);
    }
    inode.notified_size = 0;
    if (is_current) return snapshot.size_limit;
  }
}

// The notification may wait for the page of a READ, and that READ for this reply to lower the size.
// Its handler then sends the reply.
void SizePublisher::reply_to_setattr(KernelInode& inode,
                                     std::function<void(uint64_t size)> send_reply) {
  std::unique_lock lock(inode.setattr_mutex);
  inode.send_setattr_reply = std::move(send_reply);
  const uint64_t setattr_number = ++inode.setattr_count;
  lock.unlock();
  // No notification of an older size may follow the reply.
  const std::lock_guard raise_lock(inode.raise_mutex);
  const uint64_t size = raise_size_locked(inode);
  lock.lock();
  if (inode.send_setattr_reply && inode.setattr_count == setattr_number) {
    std::exchange(inode.send_setattr_reply, nullptr)(size);
  }
  lock.unlock();
}

Status SizePublisher::lower_size(KernelInode& inode, bool waits_for_root) {
  return lower_size_until(inode, waits_for_root, [](uint64_t /*cached_size*/) { return false; });
}

Status SizePublisher::lower_size_until(KernelInode& inode, bool waits_for_root,
                                       absl::FunctionRef<bool(uint64_t cached_size)> should_stop) {
  KernelSize::Snapshot snapshot = inode.size.take_snapshot();
  if (!snapshot.may_be_larger && !(snapshot.is_lowering_pending && inode.has_pages)) return {};
  return repeat_lookup(inode.id, waits_for_root, [&](const struct statx& cached) {
    const KernelSize::Snapshot previous = std::exchange(snapshot, inode.size.take_snapshot());
    if (cached.stx_size <= previous.known_size) inode.size.record_lowering(previous);
    return cached.stx_size <= std::max(previous.known_size, snapshot.known_size) ||
           should_stop(cached.stx_size);
  });
}

void SizePublisher::publish_under_lock(KernelInode& inode) {
  std::ignore = probe_.look_up_inode(inode.id, kProbeTimeout);
  std::ignore = lower_size(inode);
}

// The holder of the inode lock may wait for one of the READ's pages, and its size would then expose
// the zeros in the others. So a read-ahead fails, after which the kernel reads each page by itself.
// A single page may be answered once the holder waits for it, because the holder then drops it.
// The time in which the holder only lacks a CPU does not count.
Status SizePublisher::wait_for_excess_reply(KernelInode& inode, ByteRange range) {
  if (!inode.size.find_excess_reply()) return {};
  ConditionTimer wait_timer, sleep_timer, page_timer;
  probe_.lock_inode(inode.id, [&] {
    const auto reply = inode.size.find_excess_reply();
    if (!reply) return true;
    if (is_read_ahead(range)) return wait_timer.update_duration(true) >= kReadAheadTimeout;
    const ThreadState state = read_thread_state(reply->thread_id);
    const bool may_await_page = state == ThreadState::kUninterruptible &&
                                (reply->is_setattr || reply->written_range.overlaps(range));
    return page_timer.update_duration(may_await_page) >= kPageWaitDuration ||
           sleep_timer.update_duration(state != ThreadState::kRunnable) >= kProbeTimeout;
  });
  if (!is_read_ahead(range) || !inode.size.find_excess_reply()) return {};
  return make_error(ESTALE, "the kernel may yet raise the size of inode={} beyond its end",
                    inode.id);
}

// The kernel ignores lookups until a SETATTR has ended, which may wait for the pages of this READ:
// in its handler, or in the kernel after the reply. Only a failure ends the second wait.
Status SizePublisher::lower_size_for_read(KernelInode& inode, ByteRange range) {
  uint64_t setattr_number = 0;
  ConditionTimer deadlock_timer;
  bool is_deadlocked = false;
  const auto should_stop = [&](uint64_t cached_size) {
    wait_at_hold_point("ignored_lookup");
    send_lowering_reply(inode, std::exchange(setattr_number, get_waiting_setattr(inode)),
                        cached_size);
    const auto reply = inode.size.find_excess_reply();
    const bool may_await_page =
        reply && reply->is_setattr && reply->size == cached_size &&
        read_thread_state(reply->thread_id) == ThreadState::kUninterruptible;
    // A read-ahead fails first, because the kernel hides its failure.
    is_deadlocked = deadlock_timer.update_duration(may_await_page) >=
                    (is_read_ahead(range) ? 1 : 3) * kPageWaitDuration;
    return is_deadlocked;
  };
  Status status;
  int count = 0;
  do {
    status = lower_size_until(inode, /*waits_for_root=*/false, should_stop);
  } while (!status && status.error().code == EBUSY && ++count < kMaxPageAttemptCount);
  if (!status) return make_error(ESTALE, "{}", status.error().message);
  if (!is_deadlocked) return {};
  return make_error(ESTALE, "a SETATTR of inode={} with an outdated size waits for offset={}",
                    inode.id, range.begin);
}

// The kernel fills the rest with zeros, which are file content if its cached size covers them.
Status SizePublisher::prepare_short_read(KernelInode& inode, ByteRange range, uint64_t end) {
  if (end < inode.size.get_known_size()) SEAMFS_RETURN_IF_ERROR(query_attributes(inode));
  wait_for_outdated_notification(inode);
  SEAMFS_RETURN_IF_ERROR(wait_for_excess_reply(inode, range));
  SEAMFS_RETURN_IF_ERROR(lower_size_for_read(inode, range));
  inode.size.record_short_read(end);
  return {};
}

// The kernel checks permissions against its cache, and ignores a reply after a notification.
Status SizePublisher::publish_permissions(KernelInode& inode, const wire::Inode& current,
                                          RequestOrigin origin) {
  Permissions expected = get_permissions(current);
  inode.permissions.record_request(origin.thread_id);
  if (inode.permissions.is_confirmed(expected)) return {};
  if (!origin.has_inode_lock && inode.permissions.needs_locked_request(expected)) {
    probe_.lock_inode(inode.id, kProbeTimeout);
  }
  auto sequence = inode.permissions.start_check(expected);
  raise_size(inode);
  bool is_unmapped = false;
  Status status =
      repeat_lookup(inode.id, can_wait_for_root(origin), [&](const struct statx& cached) {
        if (Permissions{cached.stx_mode, cached.stx_uid, cached.stx_gid} == expected) {
          inode.permissions.finish_check(sequence);
          return true;
        }
        // An ID outside the mount's user namespace never appears in the kernel's attributes.
        is_unmapped = cached.stx_uid == kOverflowId || cached.stx_gid == kOverflowId;
        const auto newest = client_.call(&Client::get_inode, inode.id);
        if (!newest) return true;
        expected = get_permissions(*newest);
        sequence = inode.permissions.start_check(expected);
        raise_size(inode);
        return Permissions{cached.stx_mode, cached.stx_uid, cached.stx_gid} == expected;
      });
  if (!status && is_unmapped) status.error().code = ESTALE;
  return status;
}

// A lookup that changes the size then waits for locked pages. The next one does not. Without its
// mount point, after a lazy unmount, the mount has only its replies. The kernel ignores a reply
// that overlaps a write or truncate, so a series of those is interrupted by taking the inode lock.
Status SizePublisher::repeat_lookup(InodeId inode, bool waits_for_root,
                                    absl::FunctionRef<bool(const struct statx&)> is_applied) {
  int ignored_count = 0;
  for (Duration timeout = kMinProbeTimeout, elapsed{}; elapsed < kProbeTimeout;) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const auto cached = probe_.look_up_inode(inode, timeout);
    if (cached ? is_applied(*cached) : cached.error().code != ETIMEDOUT) return {};
    if (cached && ++ignored_count >= kMaxIgnoredCount) {
      probe_.queue_lock(inode);
      std::this_thread::sleep_for(elapsed / kPauseDivisor);
    }
    if (cached || !waits_for_root || root_request_count == 0) {
      // One delay, such as a pause of this process, must not end the attempts.
      elapsed +=
          std::min<Duration>(std::chrono::steady_clock::now() - start_time, kProbeTimeout / 2);
    }
    if (!cached) timeout *= 2;
  }
  return make_error(ignored_count > 0 ? EBUSY : ESTALE,
                    "the kernel keeps outdated attributes of inode={}", inode);
}

Result<FileAttributes> SizePublisher::refresh_size(KernelInode& inode, RequestOrigin origin) {
  auto attributes = query_attributes(inode);
  if (!attributes || !S_ISREG(attributes->inode.mode())) return attributes;
  const bool waits_for_root = can_wait_for_root(origin);
  SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  // The first round may only turn an outdated reply into a superseded size.
  for (int round = 0;
       round < 2 && !origin.has_inode_lock && inode.size.needs_locked_request(origin); ++round) {
    if (!probe_.lock_inode(inode.id, kProbeTimeout) && round > 0) inode.size.remove_size_limit();
    SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  }
  // Another locked request may have ended a SETATTR since the last attempt.
  SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  SEAMFS_RETURN_IF_ERROR(publish_permissions(inode, attributes->inode, origin));
  inode.size.record_barrier(origin);
  // Growth since the query may not have reached the kernel, and a mapping would get SIGBUS there.
  // The caller then gets the queried size, which the kernel must not apply.
  const uint64_t known_size = prepare_reply(inode);
  if (known_size > attributes->size) notifier_.invalidate_attributes(inode.id);
  attributes->size = std::min(attributes->size, known_size);
  return attributes;
}

}  // namespace seamfs
