#include "client/fuse/kernel/size_refresher.h"

#include <algorithm>

#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

constexpr Duration kIntervalPerFile = std::chrono::seconds(1);
// A query is one request to each server, so this bounds the load however many files are open.
constexpr Duration kIntervalPerMount = std::chrono::milliseconds(100);

}  // namespace

SizeRefresher::SizeRefresher(KernelInodes& inodes, SizePublisher& sizes)
    : inodes_(inodes),
      sizes_(sizes),
      thread_([this](const std::stop_token& stop_token) { refresh_files(stop_token); }) {}

void SizeRefresher::add_handle(InodeId inode, HandleId handle) {
  const std::lock_guard lock(mutex_);
  const File new_file{.refresh_time = std::chrono::steady_clock::now()};
  files_.try_emplace(inode, new_file).first->second.handles.insert(handle);
}

void SizeRefresher::remove_handle(InodeId inode, HandleId handle) {
  const std::lock_guard lock(mutex_);
  const auto file = files_.find(inode);
  if (file == files_.end()) return;
  file->second.handles.erase(handle);
  if (file->second.handles.empty()) files_.erase(file);
}

std::optional<InodeId> SizeRefresher::take_due_file() {
  const std::lock_guard lock(mutex_);
  const TimePoint now = std::chrono::steady_clock::now();
  const auto oldest = std::ranges::min_element(
      files_, {}, [](const auto& file) { return file.second.refresh_time; });
  if (oldest == files_.end() || now < oldest->second.refresh_time + kIntervalPerFile) {
    return std::nullopt;
  }
  oldest->second.refresh_time = now;
  return oldest->first;
}

void SizeRefresher::refresh_files(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(stop_token, kIntervalPerMount)) {
    if (const auto id = take_due_file()) std::ignore = sizes_.refresh_size(*inodes_.get_inode(*id));
  }
}

}  // namespace seamfs
