#include "client/fuse/size_publisher.h"

#include <sys/stat.h>

namespace seamfs {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(2);
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(5);

}  // namespace

Result<FileAttributes> SizePublisher::query_attributes(KernelInode& inode) {
  auto attributes = inode.attribute_query.run_query([&] {
    inode.size.start_query();
    auto result = client_.call(&Client::get_attributes, inode.id);
    if (!result) return result;
    if (result->size < std::min(inode.size.get_known_size(), inode.lowered_size.load())) {
      inode.lowered_size = result->size;
    }
    prepare_growth(inode, result->size);
    inode.size.finish_query(result->size);
    return result;
  });
  if (attributes) attributes->size = inode.size.get_known_size();
  return attributes;
}

void SizePublisher::record_growth(KernelInode& inode, uint64_t end) {
  prepare_growth(inode, end);
  inode.size.record_growth(end);
}

// A lookup that has lowered the size zeroes the rest of the last page, and then drops the page.
// Until then a larger size would expose those zeros.
void SizePublisher::prepare_growth(KernelInode& inode, uint64_t size) {
  if (inode.has_pages && size > inode.size.get_known_size()) {
    probe_.wait_for_lookups(inode.id, kProbeTimeout);
  }
}

Status SizePublisher::publish_size(KernelInode& inode, bool waits_for_root) {
  raise_size(inode);
  return lower_size(inode, waits_for_root);
}

void SizePublisher::raise_size(KernelInode& inode) {
  const std::lock_guard lock(inode.raise_mutex);
  const KernelSize::Snapshot snapshot = inode.size.take_snapshot();
  if (!snapshot.may_be_smaller || snapshot.known_size == 0) return;
  // Read-ahead that raced with a lowering has filled pages with zeros, without a READ or a lease.
  notifier_.invalidate_pages(inode.id, {inode.lowered_size.exchange(kMaxFileBytes), kMaxFileBytes});
  notifier_.raise_size(inode.id, snapshot.known_size);
  inode.size.record_raise(snapshot);
}

Status SizePublisher::lower_size(KernelInode& inode, bool waits_for_root) {
  KernelSize::Snapshot snapshot = inode.size.take_snapshot();
  if (!snapshot.may_be_larger) return {};
  return repeat_lookup(inode.id, waits_for_root, [&](const struct statx& cached) {
    const KernelSize::Snapshot previous = std::exchange(snapshot, inode.size.take_snapshot());
    if (cached.stx_size <= previous.known_size) inode.size.record_lowering(previous);
    return cached.stx_size <= std::max(previous.known_size, snapshot.known_size);
  });
}

// The kernel checks permissions against its cache, and ignores a reply after a notification.
Status SizePublisher::publish_permissions(KernelInode& inode, bool waits_for_root) {
  return repeat_lookup(inode.id, waits_for_root, [&](const struct statx& cached) {
    const auto current = client_.call(&Client::get_inode, inode.id);
    if (!current) return true;
    const Permissions permissions{cached.stx_mode, cached.stx_uid, cached.stx_gid};
    inode.set_permissions(permissions);
    return permissions == get_permissions(*current);
  });
}

// A lookup that changes the size then waits for locked pages. The next one does not. Without its
// mount point, after a lazy unmount, the mount has only its replies.
Status SizePublisher::repeat_lookup(InodeId inode, bool waits_for_root,
                                    absl::FunctionRef<bool(const struct statx&)> is_applied) {
  for (Duration timeout = kMinProbeTimeout, elapsed{}; elapsed < kProbeTimeout;) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const auto cached = probe_.look_up_inode(inode, timeout);
    if (cached ? is_applied(*cached) : cached.error().code != ETIMEDOUT) return {};
    if (cached || !waits_for_root || root_request_count == 0) {
      // One delay, such as a pause of this process, must not end the attempts.
      elapsed +=
          std::min<Duration>(std::chrono::steady_clock::now() - start_time, kProbeTimeout / 2);
    }
    if (!cached) timeout *= 2;
  }
  return make_error(ESTALE, "the kernel keeps outdated attributes of inode={}", inode);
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
    probe_.lock_inode(inode.id, kProbeTimeout);
    SEAMFS_RETURN_IF_ERROR(publish_size(inode, waits_for_root));
  }
  if (!inode.has_permissions(get_permissions(attributes->inode))) {
    SEAMFS_RETURN_IF_ERROR(publish_permissions(inode, waits_for_root));
  }
  inode.size.record_barrier(origin);
  attributes->size = inode.size.get_known_size();
  return attributes;
}

}  // namespace seamfs
