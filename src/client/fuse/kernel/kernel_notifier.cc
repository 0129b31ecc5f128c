#include "client/fuse/kernel/kernel_notifier.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <mutex>
#include <tuple>

#include "client/fuse/hold_point.h"

namespace seamfs {

void KernelNotifier::set_session(fuse_session* session) {
  const std::lock_guard lock(mutex_);
  session_ = session;
}

void KernelNotifier::invalidate_attributes(InodeId inode) {
  wait_at_hold_point("attribute_notification");
  const std::shared_lock lock(mutex_);
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, inode, -1, 0);
}

void KernelNotifier::invalidate_pages(InodeId inode, ByteRange range) {
  const std::shared_lock lock(mutex_);
  if (session_ == nullptr || range.empty()) return;
  // This fails only if the kernel has forgotten the inode, and with it the pages.
  fuse_lowlevel_notify_inval_inode(session_, inode, static_cast<off_t>(range.begin),
                                   static_cast<off_t>(range.size()));
}

// NOTIFY_STORE raises the size and then copies its bytes into the page cache. The last byte is not
// known, so its address is null: the copy fails with EFAULT and changes no page.
void KernelNotifier::raise_size(InodeId inode, uint64_t size) {
  const std::shared_lock lock(mutex_);
  if (session_ == nullptr) return;
  fuse_notify_store_out store{.nodeid = inode, .offset = size - 1, .size = 1};
  fuse_out_header header{.len = sizeof(header) + sizeof(store) + 1, .error = FUSE_NOTIFY_STORE};
  const std::array<iovec, 3> parts{
      {{&header, sizeof(header)}, {&store, sizeof(store)}, {nullptr, store.size}}};
  std::ignore = writev(fuse_session_fd(session_), parts.data(), parts.size());
  // Frees the empty page that the store has allocated.
  fuse_lowlevel_notify_inval_inode(session_, inode, static_cast<off_t>(store.offset), 1);
}

}  // namespace seamfs
