#include "client/fuse/device_filter.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/epoll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

#include "client/fuse/kernel/attribute_reply.h"
#include "client/fuse/operations/operations.h"

namespace seamfs {
namespace {

constexpr uint64_t kAllowMmapFlag = 1ULL << 36;  // FUSE_DIRECT_IO_ALLOW_MMAP, of protocol 7.39.
constexpr uint64_t kSyncfsFlag = 1ULL << 44;     // FUSE_HAS_SYNCFS, of protocol 7.47.

struct CurrentRequest {
  uint64_t id = 0;
  std::optional<uint64_t> offered_flags;  // Of INIT.
  InodeId locked_inode = 0;
  std::future<void> previous_finished;
  std::optional<std::promise<void>> finished;
};

thread_local CurrentRequest current_request;

template <typename Body>
const Body& get_body(const fuse_in_header& header) {
  return *reinterpret_cast<const Body*>(&header + 1);
}

// Returns the inode whose lock the kernel held when it sent the request, or 0.
InodeId get_locked_inode(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_WRITE:
    case FUSE_SETATTR:
    case FUSE_FSYNC:
    case FUSE_FALLOCATE:
    case FUSE_LSEEK:
    case FUSE_REMOVEXATTR:
      return header.nodeid;
    case FUSE_GETATTR:  // That of SEEK_END has a handle, and that of a cached read().
      return (get_body<fuse_getattr_in>(header).getattr_flags & FUSE_GETATTR_FH) != 0
                 ? header.nodeid
                 : 0;
    case FUSE_LINK:
      return get_body<fuse_link_in>(header).oldnodeid;
    case FUSE_COPY_FILE_RANGE:
      return get_body<fuse_copy_file_range_in>(header).nodeid_out;
    default:
      return 0;
  }
}

// Without EPOLLONESHOT, each request would wake two workers.
int arm_epoll(int epoll, int operation, int device) {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT};
  return epoll_ctl(epoll, operation, device, &event);
}

}  // namespace

Status DeviceFilter::install(fuse_session* session, bool is_read_only,
                             std::function<void()> on_connection_end) {
  on_connection_end_ = std::move(on_connection_end);
  // Without the first flag, a blocked lookup of the InodeProbe would block all others in the root.
  requested_flags_ = FUSE_PARALLEL_DIROPS | FUSE_INIT_EXT | kSyncfsFlag;
  // Otherwise the kernel removes set-ID bits by writing back a mode, and so undoes a remote chmod.
  // libfuse 3.14 does not pass on FUSE_CAP_HANDLE_KILLPRIV.
  requested_flags_ |= FUSE_HANDLE_KILLPRIV;
  // A writable shared mapping would succeed, and fail only at write-back.
  if (is_read_only) requested_flags_ |= kAllowMmapFlag;
  const fuse_custom_io functions{
      .writev =
          [](int device, iovec* parts, int part_count, void* state) {
            return static_cast<MountState*>(state)->device.write_reply(device, parts, part_count);
          },
      .read =
          [](int device, void* buffer, size_t size, void* state) {
            return static_cast<MountState*>(state)->device.read_request(device, buffer, size);
          }};
  const int device = fuse_session_fd(session);
  epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  if (arm_epoll(epoll_.get(), EPOLL_CTL_ADD, device) != 0 ||
      fcntl(device, F_SETFL, O_NONBLOCK) != 0 ||
      fuse_session_custom_io(session, &functions, device) != 0) {
    return make_error(errno, "cannot poll /dev/fuse: {}", std::strerror(errno));
  }
  return {};
}

uint64_t DeviceFilter::get_request_id() { return current_request.id; }

bool DeviceFilter::has_inode_lock() { return current_request.locked_inode != 0; }

void DeviceFilter::wait_for_earlier_requests() {
  if (current_request.previous_finished.valid()) current_request.previous_finished.wait();
}

void DeviceFilter::finish_request() {
  auto finished = std::exchange(current_request.finished, std::nullopt);
  if (!finished) return;
  finished->set_value();
  const std::lock_guard lock(order_mutex_);
  const auto last = last_requests_.find(current_request.locked_inode);
  if (last != last_requests_.end() && last->second.request_id == current_request.id) {
    last_requests_.erase(last);
  }
}

// Sleeping under `read_mutex_` would keep the polling worker from taking the next request.
ssize_t DeviceFilter::read_request(int device, void* buffer, size_t size) {
  finish_request();  // libfuse may have answered the last one itself.
  // libfuse cancels a worker in epoll_wait(), so its thread-local state must share nothing by then.
  current_request = {};
  ssize_t result = try_read_request(device, buffer, size);
  while (result == -EAGAIN) {
    epoll_event event{};
    epoll_wait(epoll_.get(), &event, 1, -1);
    result = try_read_request(device, buffer, size);
    arm_epoll(epoll_.get(), EPOLL_CTL_MOD, device);
  }
  if (result >= 0) return result;
  if (result == -ENODEV && !has_connection_ended_.exchange(true)) on_connection_end_();
  errno = static_cast<int>(-result);
  return -1;
}

// Returns the length of the request or a negative errno.
ssize_t DeviceFilter::try_read_request(int device, void* buffer, size_t size) {
  const std::lock_guard read_lock(read_mutex_);
  if (read(device, buffer, size) < 0) return -errno;
  auto& header = *static_cast<fuse_in_header*>(buffer);
  current_request = {.id = header.unique, .locked_inode = get_locked_inode(header)};
  if (current_request.locked_inode != 0) {
    const std::lock_guard lock(order_mutex_);
    LastRequest& last = last_requests_[current_request.locked_inode];
    current_request.previous_finished = std::move(last.finished);
    last = {header.unique, current_request.finished.emplace().get_future()};
  } else if (header.opcode == FUSE_INIT) {
    const auto& init = get_body<fuse_init_in>(header);
    const uint64_t high_flags = (init.flags & FUSE_INIT_EXT) != 0 ? init.flags2 : 0;
    current_request.offered_flags = high_flags << 32 | init.flags;
  } else if (header.opcode == FUSE_SYNCFS) {
    header.opcode = FUSE_FSYNCDIR;
    header.len = sizeof(header) + sizeof(fuse_fsync_in);
    std::memset(&header + 1, 0, sizeof(fuse_fsync_in));
  }
  return header.len;
}

ssize_t DeviceFilter::write_reply(int device, iovec* parts, int part_count) {
  const auto offered_flags = std::exchange(current_request.offered_flags, std::nullopt);
  if (!offered_flags || part_count == 1) return write_device_message(device, parts, part_count);
  const uint64_t flags = *offered_flags & requested_flags_;
  auto& init = *static_cast<fuse_init_out*>(parts[1].iov_base);
  init.flags |= static_cast<uint32_t>(flags);
  init.flags2 |= static_cast<uint32_t>(flags >> 32);
  const ssize_t result = writev(device, parts, part_count);
  is_initialized_ = result >= 0;
  return result;
}

}  // namespace seamfs
