#include "server/replication/resync/resync_scheduler.h"

#include "server/replication/resync/resync.h"

namespace seamfs::replication {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxWindow = 8;
constexpr uint64_t kUncommittedBytesPerStep = 8 * kMiB;
constexpr uint64_t kMaxWriteBytesPerStep = 8 * kChunkBytes;
constexpr size_t kMaxRunningCount = 32;
constexpr uint64_t kAverageWeight = 64;
constexpr Duration kClientLoadTimeout = 500ms;
constexpr Duration kMaxPause = 1s;

}  // namespace

void ResyncScheduler::add_resync(const std::shared_ptr<Resync>& resync) {
  resyncs_.push_back(resync);
  schedule_steps();
}

void ResyncScheduler::schedule_steps() {
  if (!std::exchange(is_scheduled_, true)) runtime_.defer([this] { start_steps(); });
}

void ResyncScheduler::pause_after_copy(Duration copy_duration) {
  if (!has_client_load()) return;
  ++paused_count_;
  runtime_.schedule(std::min(copy_duration, kMaxPause), [this] {
    --paused_count_;
    schedule_steps();
  });
}

void ResyncScheduler::record_client_load() {
  client_load_end_ = runtime_.get_time() + kClientLoadTimeout;
}

void ResyncScheduler::record_client_write(uint64_t byte_count, uint64_t uncommitted_bytes) {
  if (resyncs_.empty()) return;
  average_uncommitted_bytes_ =
      ((kAverageWeight - 1) * average_uncommitted_bytes_ + uncommitted_bytes) / kAverageWeight;
  record_client_load();
  unmatched_write_bytes_ =
      std::min(unmatched_write_bytes_ + byte_count, kMaxWindow * kMaxWriteBytesPerStep);
  if (unmatched_write_bytes_ >= kMaxWriteBytesPerStep) schedule_steps();
}

uint64_t ResyncScheduler::get_pending_chunk_count() const {
  uint64_t chunk_count = 0;
  for (const auto& weak : resyncs_) {
    if (const auto resync = weak.lock()) chunk_count += resync->get_pending_chunk_count();
  }
  return chunk_count;
}

void ResyncScheduler::start_steps() {
  is_scheduled_ = false;
  std::erase_if(resyncs_, [](const auto& weak) { return weak.expired(); });
  size_t running_count = 0;
  for (const auto& weak : resyncs_) running_count += weak.lock()->get_running_step_count();

  for (const bool is_urgent : {true, false}) {
    size_t window = kMaxWindow;
    if (!is_urgent && has_client_load()) {
      window = std::clamp<size_t>(average_uncommitted_bytes_ / kUncommittedBytesPerStep, 1, window);
      window -= std::min(window, paused_count_);
    }
    const auto can_start_step = [&] {
      return running_count <
             (unmatched_write_bytes_ >= kMaxWriteBytesPerStep ? kMaxRunningCount : window);
    };
    for (const auto& weak : resyncs_) {
      const auto resync = weak.lock();
      if (resync->is_urgent() != is_urgent) continue;
      while (can_start_step() && resync->start_step()) {
        ++running_count;
        unmatched_write_bytes_ -= std::min(unmatched_write_bytes_, kMaxWriteBytesPerStep);
      }
    }
  }
}

bool ResyncScheduler::has_client_load() const { return runtime_.get_time() < client_load_end_; }

}  // namespace seamfs::replication
