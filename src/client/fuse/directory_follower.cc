#include "client/fuse/directory_follower.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace seamfs {
namespace {

using Clock = std::chrono::steady_clock;

// The change follows the revoke, and may wait for the leases of other nodes.
constexpr Duration kMinDelay = std::chrono::milliseconds(2);
constexpr Duration kMaxDelay = std::chrono::seconds(8);
constexpr uint64_t kRecentUpdateCount = 8;

}  // namespace

DirectoryFollower::DirectoryFollower(BlockingClient& client, Updater update_dentry)
    : client_(client),
      update_dentry_(std::move(update_dentry)),
      thread_([this](const std::stop_token& stop_token) { run_updates(stop_token); }) {
  client_.run_exclusive([this](Client& locked_client) {
    locked_client.set_directory_handler([this](InodeId directory) { add_directory(directory); });
  });
}

DirectoryFollower::~DirectoryFollower() {
  client_.run_exclusive([](Client& client) { client.set_directory_handler(nullptr); });
}

void DirectoryFollower::update_recent_dentries() {
  std::vector<InodeId> directories;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [directory, update] : updates_) {
      if (update.sequence + kRecentUpdateCount > last_sequence_) directories.push_back(directory);
    }
  }
  for (const InodeId directory : directories) update_dentry_(directory);
}

void DirectoryFollower::add_directory(InodeId directory) {
  const std::lock_guard lock(mutex_);
  updates_[directory] = {++last_sequence_, kMinDelay};
  schedule_.emplace(Clock::now() + kMinDelay, directory);
  update_added_.notify_one();
}

void DirectoryFollower::run_updates(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (update_added_.wait(lock, stop_token, [this] { return !schedule_.empty(); }) &&
         !stop_token.stop_requested()) {
    const auto [due_time, directory] = *schedule_.begin();
    if (Clock::now() < due_time) {
      update_added_.wait_until(lock, stop_token, due_time,
                               [this, due_time] { return schedule_.begin()->first < due_time; });
      continue;
    }
    schedule_.erase(schedule_.begin());
    if (!updates_.contains(directory)) continue;
    const uint64_t sequence = updates_.at(directory).sequence;
    lock.unlock();
    const bool is_complete = update_dentry_(directory);
    lock.lock();
    Update& update = updates_.at(directory);
    if (update.sequence != sequence) continue;
    update.delay *= 2;
    if (is_complete || update.delay > kMaxDelay) {
      updates_.erase(directory);
    } else {
      schedule_.emplace(Clock::now() + update.delay, directory);
    }
  }
}

}  // namespace seamfs
