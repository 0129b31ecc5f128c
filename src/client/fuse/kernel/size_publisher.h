#pragma once

#include "client/api/blocking_client.h"
#include "client/fuse/kernel/inode_probe.h"
#include "client/fuse/kernel/kernel_inodes.h"
#include "client/fuse/kernel/kernel_notifier.h"

namespace seamfs {

// `range` is that of a READ for the page cache.
bool is_read_ahead(ByteRange range);

// Brings the kernel's cached file sizes up to date. SEEK_END, splices, mappings and asynchronous
// reads use them, and the kernel ignores the size in a reply that races with another call.
//
// Some time after a reply has changed the cached size, the kernel zeroes the pages beyond the old
// and the new size in place, even in a pipe. So no reply with attributes raises a size. Only those
// to SETATTR and to the probe's LOOKUP lower it, and nothing raises it again until they have ended.
// Thread-safe.
class SizePublisher {
 public:
  SizePublisher(BlockingClient& client, KernelNotifier& notifier, InodeProbe& probe)
      : client_(client), notifier_(notifier), probe_(probe) {}

  // Asks the servers, and updates the known size. That is kMaxFileBytes while an accepted loss may
  // include the end of the file.
  Result<FileAttributes> query_attributes(KernelInode& inode);
  // This node has written up to `end`. Call before the reply. May wait for a READ request.
  void record_growth(KernelInode& inode, uint64_t end);
  // Call before a reply to WRITE whose `end` may exceed the known size. May wait for a READ
  // request.
  void prepare_write_reply(KernelInode& inode, uint64_t end);
  // Gives the kernel the known size, by the next two calls.
  Status publish_size(KernelInode& inode, bool waits_for_root = false);
  // May wait for a READ request.
  void raise_size(KernelInode& inode);
  // Calls `send_reply` with the size for the reply to a SETATTR, once the kernel has at least that
  // size. It may run on another thread, but before this call returns.
  void reply_to_setattr(KernelInode& inode, std::function<void(uint64_t size)> send_reply);
  // Fails with EBUSY if the kernel ignores the replies, as it does during a truncate or fallocate,
  // and with ESTALE if the lookups are blocked. A request on the root directory can block them for
  // as long as the cluster is unavailable. With `waits_for_root`, that is no failure.
  Status lower_size(KernelInode& inode, bool waits_for_root = false);
  // Gives the kernel the size and permissions while InodeProbe::queue_lock() holds the inode lock.
  void publish_under_lock(KernelInode& inode);
  // lower_size() for a READ of the pages in `range` that has met the end of the file at `end`.
  Status prepare_short_read(KernelInode& inode, ByteRange range, uint64_t end);
  // Gives the kernel the current mode and owner of a regular file, unless it is known to have those
  // of `current`. Fails as lower_size().
  Status publish_permissions(KernelInode& inode, const wire::Inode& current,
                             RequestOrigin origin = {});
  // query_attributes(), publish_size() and publish_permissions(). `origin` must be outside any
  // write.
  Result<FileAttributes> refresh_size(KernelInode& inode, RequestOrigin origin = {});

  // Return the size for a reply to GETATTR or LOOKUP, and to the LOOKUP of the probe's `name`.
  uint64_t prepare_reply(KernelInode& inode);
  uint64_t prepare_probe_reply(KernelInode& inode, const InodeProbe::Name& name);

  std::atomic<size_t> root_request_count = 0;  // Handlers that run for the root directory.

 private:
  // Requires `inode.raise_mutex`. Returns the size that the kernel now has at least.
  uint64_t raise_size_locked(KernelInode& inode);
  // As lower_size(). `should_stop` gets the cached size after each ignored reply.
  Status lower_size_until(KernelInode& inode, bool waits_for_root,
                          absl::FunctionRef<bool(uint64_t cached_size)> should_stop);
  Status lower_size_for_read(KernelInode& inode, ByteRange range);
  Status wait_for_excess_reply(KernelInode& inode, ByteRange range);
  void prepare_growth(KernelInode& inode, uint64_t old_size, uint64_t new_size);
  // No notification lowers a size, so this repeats a LOOKUP until the kernel has applied a reply.
  Status repeat_lookup(InodeId inode, bool waits_for_root,
                       absl::FunctionRef<bool(const struct statx&)> is_applied);

  BlockingClient& client_;
  KernelNotifier& notifier_;
  InodeProbe& probe_;
};

}  // namespace seamfs
