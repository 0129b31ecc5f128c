#include "client/fuse/name_resolver.h"

#include <sys/stat.h>

#include "client/api/removal.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

using Clock = std::chrono::steady_clock;

// From an ESTALE to the lookup of the retry, and from that to the end of the call.
constexpr Duration kRetryTimeout = std::chrono::seconds(5);
constexpr Duration kExpiryInterval = std::chrono::seconds(1);

}  // namespace

NameResolver::NameResolver(BlockingClient& client)
    : client_(client),
      thread_([this](const std::stop_token& stop_token) { close_expired_files(stop_token); }) {}

Result<wire::Inode> NameResolver::look_up(InodeId parent, const char* name) {
  if (Clock::now() >= retry_deadline_.load()) return client_.call(&Client::lookup, parent, name);
  auto inode = client_.call(&Client::look_up_for_open, parent, name);
  while (inode && S_ISREG(inode->mode())) {
    const InodeId id = inode->id();
    if (const Status status = pin_file(id); status || status.error().code != ESTALE) break;
    inode = client_.call(&Client::look_up_for_open, parent, name);
    if (inode && inode->id() == id) break;  // The name's inode is missing for another reason.
  }
  return inode;
}

void NameResolver::expect_retry() { retry_deadline_ = Clock::now() + kRetryTimeout; }

Status NameResolver::pin_file(InodeId inode) {
  const auto handle = client_.call(&Client::open_for_reading, inode);
  SEAMFS_RETURN_IF_ERROR(handle);
  client_.run_exclusive(
      [&](Client& client) { client.set_opening_process(*handle, kPinningProcessId); });
  const std::lock_guard lock(mutex_);
  const PinnedFile old =
      std::exchange(pinned_files_[inode], {*handle, Clock::now() + kRetryTimeout});
  if (old.handle != 0) close_handle(old.handle);
  return {};
}

// Does not wait. The handle has written nothing.
void NameResolver::close_handle(HandleId handle) {
  client_.run_exclusive([handle](Client& client) { client.close(handle, [](const Status&) {}); });
}

void NameResolver::close_expired_files(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(stop_token, kExpiryInterval)) {
    const std::lock_guard lock(mutex_);
    std::erase_if(pinned_files_, [this](const auto& file) {
      if (Clock::now() < file.second.expiry_time) return false;
      close_handle(file.second.handle);
      return true;
    });
  }
}

}  // namespace seamfs
