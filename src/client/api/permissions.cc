#include "client/api/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <mutex>

namespace seamfs {

CallingProcess get_own_process() { return {static_cast<uint32_t>(getpid()), geteuid()}; }

bool is_root_user() { return geteuid() == 0; }

bool is_group_member(gid_t gid) { return gid == getegid() || group_member(gid) != 0; }

mode_t get_umask() {
  // umask() can read the mask only by changing it, which would affect other threads.
  constexpr std::string_view kLabel = "Umask:";
  std::ifstream status("/proc/thread-self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kLabel)) return std::strtoul(line.c_str() + kLabel.size(), nullptr, 8);
  }
  // Without /proc, a file that another thread creates meanwhile is private to its owner.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const mode_t mask = umask(S_IRWXG | S_IRWXO);
  umask(mask);
  return mask;
}

Status check_access(const wire::Inode& inode, int access) {
  if (is_root_user()) return {};
  int granted = static_cast<int>(inode.mode());
  if (inode.uid() == geteuid()) {
    granted >>= 6;
  } else if (is_group_member(inode.gid())) {
    granted >>= 3;
  }
  if ((granted & access) == access) return {};
  return make_error(EACCES, "permission denied: mode={:o} uid={} gid={}", inode.mode() & ALLPERMS,
                    inode.uid(), inode.gid());
}

Status check_ownership(const wire::Inode& inode) {
  if (is_root_user() || inode.uid() == geteuid()) return {};
  return make_error(EPERM, "the file belongs to uid {}", inode.uid());
}

Status check_removal(const wire::Inode& directory, const wire::Inode& entry) {
  SEAMFS_RETURN_IF_ERROR(check_access(directory, W_OK | X_OK));
  if ((directory.mode() & S_ISVTX) == 0 || directory.uid() == geteuid()) return {};
  return check_ownership(entry);
}

}  // namespace seamfs
