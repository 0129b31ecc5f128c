#include "client/fuse/kernel/size_refresher.h"

#include <algorithm>
#include <ranges>

#include "client/fuse/hold_point.h"
#include "shared/common/interruptible_sleep.h"

namespace seamfs {
namespace {

constexpr Duration kIntervalPerFile = std::chrono::seconds(1);
// A query is one request to each server, so this bounds the load however many files are open.
constexpr Duration kIntervalPerMount = std::chrono::milliseconds(100);
// While so many threads wait, a file gets one only after the servers have answered a query for it.
constexpr size_t kMaxWaitingThreadCount = 8;

bool is_ready(const std::future<void>& step) {
  return step.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace

SizeRefresher::SizeRefresher(BlockingClient& client, KernelInodes& inodes, SizePublisher& sizes)
    : client_(client),
      inodes_(inodes),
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
  auto idle_files =
      files_ | std::views::filter([this](const auto& file) {
        return !refreshes_.contains(file.first) && !trial_queries_.contains(file.first);
      });
  const auto oldest = std::ranges::min_element(
      idle_files, {}, [](const auto& file) { return file.second.refresh_time; });
  if (oldest == idle_files.end() || now < oldest->second.refresh_time + kIntervalPerFile) {
    return std::nullopt;
  }
  oldest->second.refresh_time = now;
  return oldest->first;
}

void SizeRefresher::start_refresh(InodeId inode) {
  refreshes_[inode] = std::async(std::launch::async, [this, inode] {
    wait_at_hold_point("size_refresh");
    std::ignore = sizes_.refresh_size(*inodes_.get_inode(inode));
  });
}

void SizeRefresher::start_trial_query(InodeId inode) {
  std::promise<void> answer;
  trial_queries_[inode] = answer.get_future();
  client_.run_exclusive([&](Client& client) {
    client.get_attributes(inode, [answer = std::move(answer)](const auto& /*attributes*/) mutable {
      answer.set_value();
    });
  });
}

void SizeRefresher::refresh_files(const std::stop_token& stop_token) {
  while (sleep_unless_stopped(stop_token, kIntervalPerMount)) {
    std::erase_if(refreshes_, [](const auto& entry) { return is_ready(entry.second); });
    const auto answered = std::ranges::find_if(
        trial_queries_, [](const auto& entry) { return is_ready(entry.second); });
    if (answered != trial_queries_.end()) start_refresh(trial_queries_.extract(answered).key());
    const auto inode = take_due_file();
    if (!inode) continue;
    if (refreshes_.size() < kMaxWaitingThreadCount) {
      start_refresh(*inode);
    } else {
      start_trial_query(*inode);
    }
  }
}

}  // namespace seamfs
