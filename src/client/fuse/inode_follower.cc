#include "client/fuse/inode_follower.h"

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

InodeFollower::InodeFollower(BlockingClient& client, HandlerSetter set_handler,
                             Updater update_inode)
    : client_(client),
      set_handler_(set_handler),
      update_inode_(std::move(update_inode)),
      thread_([this](const std::stop_token& stop_token) { run_updates(stop_token); }) {
  client_.run_exclusive([this](Client& locked_client) {
    (locked_client.*set_handler_)([this](InodeId inode) { add_inode(inode); });
  });
}

InodeFollower::~InodeFollower() {
  client_.run_exclusive([this](Client& client) { (client.*set_handler_)(nullptr); });
}

void InodeFollower::update_recent_inodes() {
  std::vector<InodeId> inodes;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [inode, update] : updates_) {
      if (update.sequence + kRecentUpdateCount > last_sequence_) inodes.push_back(inode);
    }
  }
  for (const InodeId inode : inodes) update_inode_(inode);
}

void InodeFollower::add_inode(InodeId inode) {
  const std::lock_guard lock(mutex_);
  updates_[inode] = {++last_sequence_, kMinDelay};
  schedule_.emplace(Clock::now() + kMinDelay, inode);
  update_added_.notify_one();
}

void InodeFollower::run_updates(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (update_added_.wait(lock, stop_token, [this] { return !schedule_.empty(); }) &&
         !stop_token.stop_requested()) {
    const auto [due_time, inode] = *schedule_.begin();
    if (Clock::now() < due_time) {
      update_added_.wait_until(lock, stop_token, due_time,
                               [this, due_time] { return schedule_.begin()->first < due_time; });
      continue;
    }
    schedule_.erase(schedule_.begin());
    if (!updates_.contains(inode)) continue;
    const uint64_t sequence = updates_.at(inode).sequence;
    lock.unlock();
    const bool is_complete = update_inode_(inode);
    lock.lock();
    Update& update = updates_.at(inode);
    if (update.sequence != sequence) continue;
    update.delay *= 2;
    if (is_complete || update.delay > kMaxDelay) {
      updates_.erase(inode);
    } else {
      schedule_.emplace(Clock::now() + update.delay, inode);
    }
  }
}

}  // namespace seamfs
