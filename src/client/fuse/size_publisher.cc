#include "client/fuse/size_publisher.h"

#include <sys/stat.h>

namespace seamfs {
namespace {

constexpr Duration kLoweringTimeout = std::chrono::seconds(2);
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(5);

}  // namespace

Result<FileAttributes> SizePublisher::query_attributes(KernelInode& inode) {
  auto attributes = inode.attribute_query.run_query([&] {
    inode.size.start_query();
    auto result = client_.call(&Client::get_attributes, inode.id);
    if (result) inode.size.finish_query(result->size);
    return result;
  });
  if (attributes) attributes->size = inode.size.get_known_size();
  return attributes;
}

void SizePublisher::publish_size(KernelInode& inode) {
  {
    const std::lock_guard lock(inode.raise_mutex);
    const KernelSize::Snapshot snapshot = inode.size.take_snapshot();
    if (snapshot.may_be_smaller && snapshot.known_size > 0) {
      notifier_.raise_size(inode.id, snapshot.known_size);
      inode.size.record_raise(snapshot);
    }
  }
  lower_size(inode);
}

// The lookup that lowers the size then waits for locked pages. The next one does not.
void SizePublisher::lower_size(KernelInode& inode) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kLoweringTimeout;
  for (Duration timeout = kMinProbeTimeout; std::chrono::steady_clock::now() < deadline;) {
    const KernelSize::Snapshot snapshot = inode.size.take_snapshot();
    if (!snapshot.may_be_larger) return;
    const Result<uint64_t> cached_size = probe_.probe_size(inode.id, timeout);
    if (!cached_size && cached_size.error().code != ETIMEDOUT) return;
    if (!cached_size) {
      timeout *= 2;
    } else if (*cached_size <= inode.size.get_known_size()) {
      if (*cached_size <= snapshot.known_size) inode.size.record_lowering(snapshot);
      return;
    }
  }
}

Result<FileAttributes> SizePublisher::refresh_size(KernelInode& inode, RequestOrigin origin) {
  auto attributes = query_attributes(inode);
  if (!attributes || !S_ISREG(attributes->inode.mode())) return attributes;
  inode.size.wait_for_forced_size(origin);
  publish_size(inode);
  inode.size.record_barrier(origin);
  attributes->size = inode.size.get_known_size();
  return attributes;
}

}  // namespace seamfs
