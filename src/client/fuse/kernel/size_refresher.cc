#include "client/fuse/kernel/size_refresher.h"

#include <algorithm>

#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

constexpr Duration kIntervalPerFile = std::chrono::seconds(1);
// A query is one request to each server, so this bounds the load however many files are open.
constexpr Duration kIntervalPerMount = std::chrono::milliseconds(100);

}  // namespace

SizeRefresher::SizeRefresher(BlockingClient& client, KernelInodes& inodes, SizePublisher& sizes)
    : client_(client),
      inodes_(inodes),
      sizes_(sizes),
      thread_([this](const std::stop_token& stop_token) { refresh_files(stop_token); }) {}

void SizeRefresher::add_handle(InodeId inode, HandleId handle, bool is_readable) {
  const std::lock_guard lock(mutex_);
  const File new_file{.refresh_time = std::chrono::steady_clock::now()};
  Files& files = is_readable ? readable_files_ : write_only_files_;
  files.try_emplace(inode, new_file).first->second.handles.insert(handle);
}

void SizeRefresher::remove_handle(InodeId inode, HandleId handle) {
  const std::lock_guard lock(mutex_);
  for (Files* files : {&readable_files_, &write_only_files_}) {
    const auto file = files->find(inode);
    if (file == files->end()) continue;
    file->second.handles.erase(handle);
    if (file->second.handles.empty()) files->erase(file);
  }
}

std::optional<InodeId> SizeRefresher::take_due_file(Files& files) {
  const std::lock_guard lock(mutex_);
  const TimePoint now = std::chrono::steady_clock::now();
  const auto oldest = std::ranges::min_element(
      files, {}, [](const auto& file) { return file.second.refresh_time; });
  if (oldest == files.end() || now < oldest->second.refresh_time + kIntervalPerFile) {
    return std::nullopt;
  }
  oldest->second.refresh_time = now;
  return oldest->first;
}

void SizeRefresher::refresh_files(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(stop_token, kIntervalPerMount)) {
    if (const auto id = take_due_file(write_only_files_)) {
      const auto observe_mode = [inode = inodes_.get_inode(*id)](const Result<wire::Inode>& file) {
        if (file) inode->observe_mode(file->mode());
      };
      client_.run_exclusive([&](Client& client) { client.get_inode(*id, observe_mode); });
    }
    if (const auto id = take_due_file(readable_files_)) {
      const auto inode = inodes_.get_inode(*id);
      if (const auto file = sizes_.refresh_size(*inode)) inode->observe_mode(file->inode.mode());
    }
  }
}

}  // namespace seamfs
