#include "client/fuse/inode_probe.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <charconv>
#include <future>
#include <random>
#include <thread>

namespace seamfs {

InodeProbe::InodeProbe(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {
  std::random_device random;
  name_prefix_ =
      fmt::format(".seamfs-{:08x}{:08x}{:08x}{:08x}-", random(), random(), random(), random());
}

std::optional<InodeId> InodeProbe::parse_name(std::string_view name) const {
  if (!name.starts_with(name_prefix_)) return std::nullopt;
  InodeId inode = 0;
  std::from_chars(name.data() + name_prefix_.size(), name.data() + name.size(), inode);
  return inode;
}

Result<struct statx> InodeProbe::look_up_inode(InodeId inode, Duration timeout) {
  {
    const std::lock_guard lock(lookups_->mutex);
    lookups_->inodes.insert(inode);
  }
  // Ends with the last copy of `call`.
  const std::shared_ptr<void> registration(nullptr, [lookups = lookups_, inode](void* /*null*/) {
    const std::lock_guard lock(lookups->mutex);
    lookups->inodes.erase(lookups->inodes.find(inode));
    lookups->lookup_finished.notify_all();
  });
  const auto call = [registration](const char* path, struct statx* attributes) {
    return statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_BASIC_STATS, attributes);
  };
  return run_call(call, inode, timeout);
}

void InodeProbe::wait_for_lookups(InodeId inode, Duration timeout) {
  std::unique_lock lock(lookups_->mutex);
  lookups_->lookup_finished.wait_for(lock, timeout,
                                     [&] { return !lookups_->inodes.contains(inode); });
}

// The kernel checks no permission for a name that begins with "system.".
void InodeProbe::lock_inode(InodeId inode, Duration timeout) {
  const auto call = [](const char* path, struct statx* /*attributes*/) {
    return removexattr(path, "system.seamfs");
  };
  std::ignore = run_call(call, inode, timeout);
}

Result<struct statx> InodeProbe::run_call(Call call, InodeId inode, Duration timeout) {
  const auto path =
      mount_point_ / fmt::format("{}{}-{}", name_prefix_, inode, timeout_count_.load());
  std::packaged_task task([call = std::move(call), path]() -> Result<struct statx> {
    struct statx attributes{};
    // If this thread shared the FUSE device, it would wait for its reply forever after a crash.
    if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0 || call(path.c_str(), &attributes) != 0) {
      return make_error(errno, "a call on the mount point has failed");
    }
    return attributes;
  });
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  ++timeout_count_;
  return make_error(ETIMEDOUT, "a call on inode={} is blocked", inode);
}

}  // namespace seamfs
