#include "client/fuse/size_probe.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>
#include <random>
#include <thread>

namespace seamfs {
namespace {

Result<uint64_t> read_cached_size(const std::filesystem::path& path) {
  // If this thread shared the FUSE device, it would wait for its reply forever after a crash.
  struct statx attributes{};
  if (close_range(0, ~0U, CLOSE_RANGE_UNSHARE) != 0 ||
      statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &attributes) != 0) {
    return make_error(errno, "the mount is not reachable at {}", path.parent_path().string());
  }
  return attributes.stx_size;
}

}  // namespace

SizeProbe::SizeProbe(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {
  std::random_device random;
  name_prefix_ =
      fmt::format(".seamfs-{:08x}{:08x}{:08x}{:08x}-", random(), random(), random(), random());
}

std::optional<InodeId> SizeProbe::parse_name(std::string_view name) const {
  InodeId inode = 0;
  if (!name.starts_with(name_prefix_) ||
      !absl::SimpleAtoi(std::string(name.substr(name_prefix_.size())), &inode)) {
    return std::nullopt;
  }
  return inode;
}

Result<uint64_t> SizeProbe::probe_size(InodeId inode, Duration timeout) const {
  std::packaged_task task(read_cached_size);
  auto size = task.get_future();
  std::thread(std::move(task), mount_point_ / fmt::format("{}{}", name_prefix_, inode)).detach();
  if (size.wait_for(timeout) == std::future_status::ready) return size.get();
  return make_error(ETIMEDOUT, "the lookup of inode={} is blocked", inode);
}

}  // namespace seamfs
