#include "client/fuse/block_mount.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstring>
#include <future>
#include <map>

#include "shared/common/escape.h"

namespace seamfs {
namespace {

constexpr off_t kLoopDeviceBytes = 4096;
constexpr int kMaxLoopAttemptCount = 100;

Status check_call(int result, std::string_view name) {
  if (result >= 0) return {};
  return make_error(errno, "{} failed: {}", name, std::strerror(errno));
}

Result<FileDescriptor> take_descriptor(int result, std::string_view name) {
  SEAMFS_RETURN_IF_ERROR(check_call(result, name));
  return FileDescriptor(result);
}

// The kernel detaches the device when its descriptor and its mount have ended.
Result<FileDescriptor> create_loop_device() {
  const auto control = take_descriptor(open("/dev/loop-control", O_RDWR | O_CLOEXEC), "open");
  SEAMFS_RETURN_IF_ERROR(control);
  const auto backing_file = take_descriptor(memfd_create("seamfs", MFD_CLOEXEC), "memfd_create");
  SEAMFS_RETURN_IF_ERROR(backing_file);
  SEAMFS_RETURN_IF_ERROR(check_call(ftruncate(backing_file->get(), kLoopDeviceBytes), "ftruncate"));
  const loop_config config{.fd = static_cast<uint32_t>(backing_file->get()),
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (int count = 0; count < kMaxLoopAttemptCount; ++count) {
    const int index = ioctl(control->get(), LOOP_CTL_GET_FREE);
    SEAMFS_RETURN_IF_ERROR(check_call(index, "LOOP_CTL_GET_FREE"));
    const std::string path = fmt::format("/dev/loop{}", index);
    auto device = take_descriptor(open(path.c_str(), O_RDWR | O_CLOEXEC), "open of " + path);
    if (device && ioctl(device->get(), LOOP_CONFIGURE, &config) == 0) return device;
    // These two mean that another process has taken the device.
    if (errno != EBUSY && errno != ENXIO) return make_error(errno, "{}: {}", path, strerror(errno));
  }
  return make_error(EBUSY, "no loop device was free in {} attempts", kMaxLoopAttemptCount);
}

Result<FileDescriptor> create_detached_mount(const FileDescriptor& context, unsigned attributes) {
  SEAMFS_RETURN_IF_ERROR(check_call(
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), "FSCONFIG_CMD_CREATE"));
  return take_descriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, attributes), "fsmount");
}

// The kernel resolves the source of a mount to find its device, and `mount -a` recognizes a mounted
// line of fstab by its source. So this thread gets a root in which `source` names the `device`.
Status enter_source_root(const std::filesystem::path& source, const FileDescriptor& device) {
  struct stat attributes{};
  SEAMFS_RETURN_IF_ERROR(check_call(fstat(device.get(), &attributes), "fstat"));
  const auto context = take_descriptor(fsopen("tmpfs", FSOPEN_CLOEXEC), "fsopen");
  SEAMFS_RETURN_IF_ERROR(context);
  const auto root = create_detached_mount(*context, 0);
  SEAMFS_RETURN_IF_ERROR(root);
  SEAMFS_RETURN_IF_ERROR(check_call(unshare(CLONE_FS), "unshare"));
  SEAMFS_RETURN_IF_ERROR(check_call(fchdir(root->get()), "fchdir"));
  SEAMFS_RETURN_IF_ERROR(check_call(chroot("."), "chroot"));
  std::error_code error;  // mknod() reports it.
  std::filesystem::create_directories(source.parent_path(), error);
  return check_call(mknod(source.c_str(), S_IFBLK | S_IRUSR | S_IWUSR, attributes.st_rdev),
                    "mknod");
}

struct KernelOptions {
  std::string source;
  unsigned attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV;
  std::map<std::string, std::string> parameters;  // A flag has an empty value.
};

KernelOptions parse_options(const std::vector<std::string>& options) {
  KernelOptions result;
  for (const std::string& option : options) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(option, absl::MaxSplits('=', 1));
    const auto& [name, value] = parts;
    if (name == "fsname") {
      result.source = value;
    } else if (name == "exec" || name == "noexec") {
      result.attributes &= ~MOUNT_ATTR_NOEXEC;
      if (name == "noexec") result.attributes |= MOUNT_ATTR_NOEXEC;
    } else if (name == "atime" || name == "noatime") {
      result.attributes &= ~MOUNT_ATTR_NOATIME;
      if (name == "noatime") result.attributes |= MOUNT_ATTR_NOATIME;
    } else if (name == "sync" || name == "async") {
      result.parameters.erase("sync");
      if (name == "sync") result.parameters[name] = value;
    } else if (name != "nosuid" && name != "nodev" && name != "rw" && name != "debug") {
      result.parameters[name] = value;
    }
  }
  return result;
}

Result<FileDescriptor> create_superblock(const KernelOptions& options,
                                         const FileDescriptor& loop_device) {
  const auto context = take_descriptor(fsopen("fuseblk", FSOPEN_CLOEXEC), "fsopen");
  SEAMFS_RETURN_IF_ERROR(context);
  for (const auto& [name, value] : options.parameters) {
    const int result =
        value.empty()
            ? fsconfig(context->get(), FSCONFIG_SET_FLAG, name.c_str(), nullptr, 0)
            : fsconfig(context->get(), FSCONFIG_SET_STRING, name.c_str(), value.c_str(), 0);
    SEAMFS_RETURN_IF_ERROR(check_call(result, "option " + quote_bytes(name)));
  }
  const auto create_in_source_root = [&]() -> Result<FileDescriptor> {
    SEAMFS_RETURN_IF_ERROR(enter_source_root(options.source, loop_device));
    return create_detached_mount(*context, options.attributes);
  };
  return std::async(std::launch::async, create_in_source_root).get();
}

}  // namespace

bool can_block_mount_receive_syncfs() {
  utsname system{};
  return geteuid() == 0 && uname(&system) == 0 && strverscmp(system.release, "6.18") >= 0;
}

Result<FileDescriptor> create_block_mount(const std::filesystem::path& mount_point,
                                          const std::vector<std::string>& options) {
  const auto loop_device = create_loop_device();
  SEAMFS_RETURN_IF_ERROR(loop_device);
  // Outlives `device`, because the end of a connected fuseblk mount waits for a reply to DESTROY.
  Result<FileDescriptor> detached_mount;
  auto device = take_descriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC), "open of /dev/fuse");
  SEAMFS_RETURN_IF_ERROR(device);
  KernelOptions kernel_options = parse_options(options);
  kernel_options.parameters.insert({{"source", kernel_options.source},
                                    {"fd", std::to_string(device->get())},
                                    {"rootmode", fmt::format("{:o}", S_IFDIR)},
                                    {"user_id", std::to_string(getuid())},
                                    {"group_id", std::to_string(getgid())}});
  detached_mount = create_superblock(kernel_options, *loop_device);
  SEAMFS_RETURN_IF_ERROR(detached_mount);
  SEAMFS_RETURN_IF_ERROR(check_call(
      move_mount(detached_mount->get(), "", AT_FDCWD, mount_point.c_str(), MOVE_MOUNT_F_EMPTY_PATH),
      "move_mount"));
  return device;
}

}  // namespace seamfs
