#pragma once

#include "client/api/blocking_client.h"
#include "client/fuse/kernel_inodes.h"
#include "client/fuse/kernel_notifier.h"
#include "client/fuse/size_probe.h"

namespace seamfs {

// Brings the kernel's cached file sizes up to date. SEEK_END, splices, mappings and asynchronous
// reads use them, and the kernel ignores the size in a reply that races with another call.
// Thread-safe.
class SizePublisher {
 public:
  SizePublisher(BlockingClient& client, KernelNotifier& notifier, const SizeProbe& probe)
      : client_(client), notifier_(notifier), probe_(probe) {}

  // Asks the servers, and updates the known size.
  Result<FileAttributes> query_attributes(KernelInode& inode);
  // Gives the kernel the known size.
  void publish_size(KernelInode& inode);
  // Only the part of publish_size() that does not wait for pages.
  void lower_size(KernelInode& inode);
  // query_attributes() and publish_size(). `origin` must be outside any write.
  Result<FileAttributes> refresh_size(KernelInode& inode, RequestOrigin origin = {});

 private:
  BlockingClient& client_;
  KernelNotifier& notifier_;
  const SizeProbe& probe_;
};

}  // namespace seamfs
