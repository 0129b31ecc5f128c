#include "client/data/flush/space_waiter.h"

#include <algorithm>
#include <ranges>

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

// For each file and group, once a flush has been accepted again.
constexpr uint64_t kMaxInFlightBytes = 2 * kMiB;

}  // namespace

void SpaceWaiter::add_flush(const FileLayout& layout, ChunkFlush flush) {
  SEAMFS_COVER("client.flush_awaits_space");
  ++files_.try_emplace(layout.inode, runtime_.get_time()).first->second.flush_count;
  GroupQueue& queue = queues_[{layout.inode, layout.get_group(flush.extents.front().offset)}];
  queue.flushes.push_back(
      {layout, std::move(flush.extents), std::move(flush.callback), flush.write_time_ns});
  if (!timer_.is_pending()) timer_.start(kSpaceRetryInterval, [this] { handle_timer(); });
}

Status SpaceWaiter::check_space(InodeId inode) const {
  const auto file = files_.find(inode);
  if (file == files_.end() || !file->second.is_out_of_space) return {};
  return make_error(
      ENOSPC, "the disks are full or reserved: inode={} has unsaved bytes that wait for space",
      inode);
}

Status SpaceWaiter::check_all_files() const {
  for (const InodeId inode : std::views::keys(files_)) SEAMFS_RETURN_IF_ERROR(check_space(inode));
  return {};
}

void SpaceWaiter::wait_while_space_remains(InodeId inode, absl::FunctionRef<void(Task)> start,
                                           Callback<void> callback) {
  add_waiter({inode, std::move(callback)}, start);
}

void SpaceWaiter::wait_for_memory(InodeId inode, MemoryBudget& budget, uint64_t byte_count,
                                  Callback<void> callback) {
  add_waiter({inode, std::move(callback), &budget},
             [&](Task task) { budget.wait_for_space(byte_count, std::move(task)); });
}

void SpaceWaiter::add_waiter(Waiter waiter, absl::FunctionRef<void(Task)> start) {
  if (const auto result = find_early_result(waiter)) return waiter.callback(*result);
  const uint64_t id = ++last_waiter_id_;
  waiters_.emplace_hint(waiters_.end(), id, std::move(waiter));
  start([this, id] {
    if (const auto entry = waiters_.extract(id)) entry.mapped().callback({});
  });
}

std::optional<Status> SpaceWaiter::find_early_result(const Waiter& waiter) const {
  if (files_.empty()) return std::nullopt;
  if (Status status = check_space(waiter.inode); !status) return status;
  if (waiter.budget == nullptr) return std::nullopt;
  const bool is_reserved = map_.reserved_inodes.contains(waiter.inode) && SEAMFS_RULE("M10.cache");
  const uint64_t limit_bytes = 2 * waiter.budget->get_limit_bytes();
  for (const InodeId inode : std::views::keys(files_)) {
    if (is_reserved && !map_.reserved_inodes.contains(inode)) continue;
    if (Status status = check_space(inode); !status) return status;
  }
  if (is_reserved && waiter.budget->get_used_bytes() < limit_bytes) return Status();
  return std::nullopt;
}

void SpaceWaiter::drop_flushes(InodeId inode, uint64_t offset, GroupId group) {
  for (auto& [key, queue] : queues_) {
    if (key.first != inode || (key.second != group && SEAMFS_RULE("C7.group"))) continue;
    for (Flush& flush : std::exchange(queue.flushes, {})) {
      if (flush.extents.front().offset < offset && SEAMFS_RULE("C7.truncate")) {
        queue.flushes.push_back(std::move(flush));
      } else {
        finish_flush(std::move(flush),
                     make_error(ENOSPC, "the disks were full until the file was truncated"));
      }
    }
  }
}

SpaceWaiter::Flush* SpaceWaiter::find_flush(InodeId inode, GroupId group, uint64_t begin) {
  const auto queue = queues_.find({inode, group});
  if (queue == queues_.end()) return nullptr;
  for (Flush& flush : queue->second.flushes) {
    if (!flush.extents.empty() && flush.extents.front().offset == begin) return &flush;
  }
  return nullptr;
}

bool SpaceWaiter::erase_from_flush(InodeId inode, GroupId group, uint64_t begin, ByteRange range) {
  Flush* flush = find_flush(inode, group, begin);
  if (flush == nullptr) return false;
  const RangeSet erased(range);
  for (const Extent& extent : std::exchange(flush->extents, {})) {
    for (const ByteRange kept : erased.list_gaps(extent.get_range())) {
      flush->extents.push_back(extent.crop(kept));
    }
  }
  return true;
}

void SpaceWaiter::finish_empty_flushes(InodeId inode) {
  std::deque<Flush> empty_flushes;
  for (auto& [key, queue] : queues_) {
    if (key.first != inode) continue;
    for (Flush& flush : std::exchange(queue.flushes, {})) {
      auto& destination = flush.extents.empty() ? empty_flushes : queue.flushes;
      destination.push_back(std::move(flush));
    }
  }
  for (Flush& flush : empty_flushes) finish_flush(std::move(flush), {});
}

void SpaceWaiter::pause_retries(InodeId inode, Duration duration) {
  if (has_flushes(inode)) files_.at(inode).pause_end_time = runtime_.get_time() + duration;
}

bool SpaceWaiter::is_paused(InodeId inode) const {
  return has_flushes(inode) && runtime_.get_time() < files_.at(inode).pause_end_time;
}

void SpaceWaiter::handle_timer() {
  std::erase_if(queues_, [](const auto& entry) {
    return entry.second.flushes.empty() && entry.second.in_flight_bytes == 0;
  });
  if (files_.empty()) return;
  timer_.start(kSpaceRetryInterval, [this] { handle_timer(); });
  for (auto& [key, queue] : queues_) {
    if (queue.in_flight_bytes == 0 && !is_paused(key.first)) {
      resend_first_flush(queue);
    }
  }
  for (File& file : std::views::values(files_)) {
    file.is_out_of_space = file.timeout.check_expiry(map_, runtime_.get_time());
  }
  complete_waiters();
}

void SpaceWaiter::resend_first_flush(GroupQueue& queue) {
  Flush flush = std::move(queue.flushes.front());
  queue.flushes.pop_front();
  const FileLayout layout = flush.layout;
  ExtentList extents = flush.extents;
  const int64_t write_time_ns = flush.write_time_ns;
  const uint64_t byte_count = kKiB + count_bytes(extents);
  queue.in_flight_bytes += byte_count;
  auto handle_reply = [this, &queue, byte_count,
                       flush = std::move(flush)](const Status& status) mutable {
    queue.in_flight_bytes -= byte_count;
    if (!status && status.error().code == ENOSPC) return queue.flushes.push_back(std::move(flush));
    files_.at(flush.layout.inode).timeout.record_progress(runtime_.get_time());
    while (!queue.flushes.empty() && queue.in_flight_bytes < kMaxInFlightBytes &&
           !is_paused(flush.layout.inode)) {
      resend_first_flush(queue);
    }
    finish_flush(std::move(flush), status);
  };
  sender_.send_flush(layout, {std::move(extents), std::move(handle_reply), write_time_ns});
}

void SpaceWaiter::finish_flush(Flush flush, const Status& status) {
  if (--files_.at(flush.layout.inode).flush_count == 0) files_.erase(flush.layout.inode);
  flush.callback(status);
}

void SpaceWaiter::complete_waiters() {
  // A callback may add and complete other waiters.
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    const uint64_t id = entry->first;
    if (const auto result = find_early_result(entry->second)) {
      waiters_.extract(entry).mapped().callback(*result);
    }
    entry = waiters_.upper_bound(id);
  }
}

}  // namespace seamfs::client
