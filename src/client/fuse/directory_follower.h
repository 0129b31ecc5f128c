#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "client/api/blocking_client.h"

namespace seamfs {

// Updates the dentry of each directory whose name has lost its lease. The kernel answers getcwd()
// and resolves ".." from dentries, without a request. Thread-safe.
class DirectoryFollower {
 public:
  // Returns false if the update must be repeated later.
  using Updater = std::function<bool(InodeId directory)>;

  DirectoryFollower(BlockingClient& client, Updater update_dentry);
  ~DirectoryFollower();

  // Makes the newest of the pending updates on the calling thread.
  void update_recent_dentries();

 private:
  struct Update {
    uint64_t sequence = 0;
    Duration delay{};  // Before the next attempt.
  };

  void add_directory(InodeId directory);
  void run_updates(const std::stop_token& stop_token);

  BlockingClient& client_;
  const Updater update_dentry_;
  std::mutex mutex_;
  std::condition_variable_any update_added_;
  std::map<InodeId, Update> updates_;  // Includes the one in progress.
  std::multimap<TimePoint, InodeId> schedule_;
  uint64_t last_sequence_ = 0;
  std::jthread thread_;
};

}  // namespace seamfs
