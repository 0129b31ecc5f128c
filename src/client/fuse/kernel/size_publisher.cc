#include "client/fuse/kernel/size_publisher.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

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

// The kernel ends a splice or copy at its size without a request, which would hide the EIO (R8).
bool needs_larger_kernel_size(const FileAttributes& attributes) {
  return attributes.is_size_hidden || (attributes.has_accepted_loss && attributes.size == 0);
}

}  // namespace

Result<FileAttributes> SizePublisher::query_attributes(KernelInode& inode) {
  auto attributes = inode.attribute_query.run_query([&] {
    inode.size.start_query();
    auto result = client_.call(&Client::get_attributes, inode.id);
    if (!result) return result;
    uint64_t min_size = needs_larger_kernel_size(*result) ? 1 : 0;
    if (result->is_size_hidden) min_size = std::max(min_size, inode.size.get_known_size());
    inode.size.finish_query(std::max(result->size, min_size));
    return result;
  });
  if (attributes && !needs_larger_kernel_size(*attributes)) {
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
    inode.notified_size = snapshot.size_limit;
    const bool is_current = snapshot.size_limit <= inode.size.get_known_size();
    if (is_current) {
      notifier_.raise_size(inode.id, snapshot.size_limit);
      inode.size.record_raise(snapshot);
    }
    inode.notified_size = 0;
    if (is_current) return snapshot.size_limit;
  }
}

Status SizePublisher::lower_size(KernelInode& inode, bool waits_for_root) {
  KernelSize::Snapshot snapshot = inode.size.take_snapshot();
  if (!snapshot.may_be_larger && !(snapshot.is_lowering_pending && inode.has_pages)) return {};
  return repeat_lookup(inode.id, waits_for_root, [&](const struct statx& cached) {
    const KernelSize::Snapshot previous = std::exchange(snapshot, inode.size.take_snapshot());
    if (cached.stx_size <= previous.known_size) inode.size.record_lowering(previous);
    return cached.stx_size <= std::max(previous.known_size, snapshot.known_size);
  });
}

void SizePublisher::publish_under_lock(KernelInode& inode) {
  std::ignore = probe_.look_up_inode(inode.id, kProbeTimeout);
  std::ignore = lower_size(inode);
}

// The holder of the inode lock may wait for one of the READ's pages, and its size would then expose
// the zeros in the others. So a read-ahead fails, after which the kernel reads each page by itself.
Status SizePublisher::wait_for_excess_reply(KernelInode& inode, ByteRange range) {
  if (!inode.size.has_excess_reply()) return {};
  const bool is_read_ahead = range.size() > static_cast<uint64_t>(getpagesize());
  probe_.lock_inode(inode.id, is_read_ahead ? kReadAheadTimeout : kProbeTimeout);
  if (!is_read_ahead || !inode.size.has_excess_reply()) return {};
  return make_error(ESTALE, "the kernel may yet raise the size of inode={} beyond its end",
                    inode.id);
}

// The kernel fills the rest with zeros, which are file content if its cached size covers them.
Status SizePublisher::prepare_short_read(KernelInode& inode, ByteRange range, uint64_t end) {
  if (end < inode.size.get_known_size()) SEAMFS_RETURN_IF_ERROR(query_attributes(inode));
  // The notification may wait for this READ's page, but only after it has raised the size.
  for (Duration elapsed{};
       elapsed < kProbeTimeout && inode.notified_size > inode.size.get_known_size();
       elapsed += kMinProbeTimeout) {
    std::this_thread::sleep_for(kMinProbeTimeout);
  }
  SEAMFS_RETURN_IF_ERROR(wait_for_excess_reply(inode, range));
  Status status = lower_size(inode);
  for (int count = 1; count < kMaxPageAttemptCount && !status && status.error().code == EBUSY;
       ++count) {
    status = lower_size(inode);
  }
  if (!status) return make_error(ESTALE, "{}", status.error().message);
  inode.size.record_short_read(end);
  return {};
}

// The kernel checks permissions against its cache, and ignores a reply after a notification.
Status SizePublisher::publish_permissions(KernelInode& inode, bool waits_for_root) {
  bool is_unmapped = false;
  Status status = repeat_lookup(inode.id, waits_for_root, [&](const struct statx& cached) {
    const auto current = client_.call(&Client::get_inode, inode.id);
    if (!current) return true;
    const Permissions permissions{cached.stx_mode, cached.stx_uid, cached.stx_gid};
    inode.set_permissions(permissions);
    // An ID outside the mount's user namespace never appears in the kernel's attributes.
    is_unmapped = cached.stx_uid == kOverflowId || cached.stx_gid == kOverflowId;
    return permissions == get_permissions(*current);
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
  // An unlink may hold the lock of the root directory while it waits for the inode lock.
  const bool waits_for_root = origin.request_id != 0 && !origin.has_inode_lock;
  SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  // The first round may only turn an outdated reply into a superseded size.
  for (int round = 0;
       round < 2 && !origin.has_inode_lock && inode.size.needs_locked_request(origin); ++round) {
    if (!probe_.lock_inode(inode.id, kProbeTimeout) && round > 0) inode.size.remove_size_limit();
    SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  }
  // Another locked request may have ended a SETATTR since the last attempt.
  SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  if (!inode.has_permissions(get_permissions(attributes->inode))) {
    SEAMFS_RETURN_IF_ERROR(publish_permissions(inode, waits_for_root));
  }
  inode.size.record_barrier(origin);
  // Growth since the query may not have reached the kernel, and a mapping would get SIGBUS there.
  // The caller then gets the queried size, which the kernel must not apply.
  const uint64_t known_size = prepare_reply(inode);
  if (known_size > attributes->size) notifier_.invalidate_attributes(inode.id);
  attributes->size = std::min(attributes->size, known_size);
  return attributes;
}

}  // namespace seamfs
