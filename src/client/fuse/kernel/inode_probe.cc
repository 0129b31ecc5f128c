#include "client/fuse/kernel/inode_probe.h"

#include <fcntl.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <future>
#include <random>
#include <thread>

namespace seamfs {
namespace {

constexpr Duration kLockPollInterval = std::chrono::milliseconds(5);

}  // namespace

InodeProbe::InodeProbe(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {
  std::random_device random;
  name_prefix_ =
      fmt::format(".seamfs-{:08x}{:08x}{:08x}{:08x}-", random(), random(), random(), random());
}

std::optional<InodeProbe::Name> InodeProbe::parse_name(std::string_view text) const {
  if (!text.starts_with(name_prefix_)) return std::nullopt;
  const char* const end = text.data() + text.size();
  Name name;
  const char* const separator =
      std::from_chars(text.data() + name_prefix_.size(), end, name.inode).ptr;
  if (separator != end && *separator == '-') {
    std::from_chars(separator + 1, end, name.lookup_index.emplace());
  }
  return name;
}

void InodeProbe::cache_directory(Duration timeout) {
  const auto call = [](const char* path, struct statx* attributes) {
    const auto directory = std::filesystem::path(path).parent_path();
    return statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, attributes);
  };
  std::ignore = run_call(call, "", timeout);
}

Result<struct statx> InodeProbe::look_up_inode(InodeId inode, Duration timeout) {
  uint64_t index = 0;
  {
    const std::lock_guard lock(lookups_->mutex);
    while (!lookups_->sizes.try_emplace(Name{inode, index}, UINT64_MAX).second) ++index;
  }
  // Ends with the last copy of `call`.
  const std::shared_ptr<void> registration(
      nullptr, [lookups = lookups_, name = Name{inode, index}](void* /*null*/) {
        const std::lock_guard lock(lookups->mutex);
        lookups->sizes.erase(name);
        lookups->lookup_finished.notify_all();
      });
  const auto call = [registration](const char* path, struct statx* attributes) {
    return statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_BASIC_STATS, attributes);
  };
  auto attributes = run_call(call, fmt::format("{}-{}", inode, index), timeout);
  has_mount_point_ = attributes || attributes.error().code == ETIMEDOUT;
  return attributes;
}

Result<struct statx> InodeProbe::look_up_path(const std::filesystem::path& path, Duration timeout) {
  const auto call = [full_path = mount_point_ / path](const char* /*secret_path*/,
                                                      struct statx* attributes) {
    return statx(AT_FDCWD, full_path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW,
                 STATX_BASIC_STATS, attributes);
  };
  return run_call(call, "", timeout);
}

uint64_t InodeProbe::RunningLookups::get_min_size(InodeId inode) const {
  uint64_t min_size = UINT64_MAX;
  for (const auto& [name, size] : sizes) {
    if (name.inode == inode) min_size = std::min(min_size, size);
  }
  return min_size;
}

uint64_t InodeProbe::record_reply(const Name& name, absl::FunctionRef<uint64_t()> get_size) {
  const std::lock_guard lock(lookups_->mutex);
  const uint64_t size = std::min(get_size(), lookups_->get_min_size(name.inode));
  if (const auto entry = lookups_->sizes.find(name); entry != lookups_->sizes.end()) {
    entry->second = size;
  }
  return size;
}

void InodeProbe::wait_for_lookups(InodeId inode, uint64_t size) {
  std::unique_lock lock(lookups_->mutex);
  lookups_->lookup_finished.wait(lock, [&] { return lookups_->get_min_size(inode) >= size; });
}

bool InodeProbe::lock_inode(InodeId inode, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  return lock_inode(inode, [deadline] { return std::chrono::steady_clock::now() >= deadline; });
}

// The kernel checks no permission for a name that begins with "system.".
bool InodeProbe::lock_inode(InodeId inode, absl::FunctionRef<bool()> has_timed_out) {
  const auto call = [](const char* path, struct statx* /*attributes*/) {
    return removexattr(path, "system.seamfs");
  };
  const auto result = run_call(call, fmt::format("{}.{}", inode, timeout_count_.load()),
                               kLockPollInterval, has_timed_out);
  return !result && result.error().code == EOPNOTSUPP;
}

void InodeProbe::queue_lock(InodeId inode) {
  {
    const std::lock_guard lock(lookups_->mutex);
    if (!lookups_->queued_locks.insert(inode).second) return;
  }
  // Ends with the last copy of `call`.
  const std::shared_ptr<void> registration(nullptr, [lookups = lookups_, inode](void* /*null*/) {
    const std::lock_guard lock(lookups->mutex);
    lookups->queued_locks.erase(inode);
  });
  const auto call = [registration](const char* path, struct statx* /*attributes*/) {
    return removexattr(path, kQueuedLockAttribute);
  };
  std::ignore = run_call(call, fmt::format("{}.queued", inode), Duration::zero());
}

Result<struct statx> InodeProbe::run_call(Call call, const std::string& name_suffix,
                                          Duration timeout,
                                          absl::FunctionRef<bool()> has_timed_out) {
  const auto path = mount_point_ / name_prefix_ / (name_prefix_ + name_suffix);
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
  do {
    if (result.wait_for(timeout) == std::future_status::ready) return result.get();
  } while (!has_timed_out());
  ++timeout_count_;
  return make_error(ETIMEDOUT, "the call with name_suffix={} is blocked", name_suffix);
}

}  // namespace seamfs
