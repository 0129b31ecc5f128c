#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "client/api/blocking_client.h"

namespace seamfs {

// Updates what the kernel uses without a request, for each inode that has lost its lease. It
// answers getcwd() and resolves ".." from dentries, and checks fchmod() against its owner.
// Thread-safe.
class InodeFollower {
 public:
  // Returns false if the update must be repeated later.
  using Updater = std::function<bool(InodeId inode)>;
  // The method that sets the Client's handler for those inodes.
  using HandlerSetter = void (Client::*)(std::function<void(InodeId)>);

  InodeFollower(BlockingClient& client, HandlerSetter set_handler, Updater update_inode);
  ~InodeFollower();

  // Makes the newest of the pending updates on the calling thread.
  void update_recent_inodes();
  // Schedules an update, as a revoke does.
  void add_inode(InodeId inode);

 private:
  struct Update {
    uint64_t sequence = 0;
    Duration delay{};  // Before the next attempt.
  };

  void run_updates(const std::stop_token& stop_token);

  BlockingClient& client_;
  const HandlerSetter set_handler_;
  const Updater update_inode_;
  std::mutex mutex_;
  std::condition_variable_any update_added_;
  std::map<InodeId, Update> updates_;  // Includes the one in progress.
  std::multimap<TimePoint, InodeId> schedule_;
  uint64_t last_sequence_ = 0;
  std::jthread thread_;
};

}  // namespace seamfs
