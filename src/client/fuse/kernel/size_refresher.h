#pragma once

#include <future>
#include <map>
#include <set>
#include <thread>

#include "client/fuse/kernel/size_publisher.h"

namespace seamfs {

// Refreshes the sizes of the files that are open for reading, in turn and at a limited rate. The
// kernel ends a splice or an asynchronous read at its cached size without a request. A refresh
// that waits for a writer or a group delays no other file. Thread-safe.
class SizeRefresher {
 public:
  SizeRefresher(BlockingClient& client, KernelInodes& inodes, SizePublisher& sizes);

  void add_handle(InodeId inode, HandleId handle);
  void remove_handle(InodeId inode, HandleId handle);

 private:
  struct File {
    std::set<HandleId> handles;
    TimePoint refresh_time;
  };

  // Each value becomes ready when its step has ended.
  using Steps = std::map<InodeId, std::future<void>>;

  std::optional<InodeId> take_due_file();
  void start_refresh(InodeId inode);
  void start_trial_query(InodeId inode);
  void refresh_files(const std::stop_token& stop_token);

  BlockingClient& client_;
  KernelInodes& inodes_;
  SizePublisher& sizes_;
  std::mutex mutex_;
  std::map<InodeId, File> files_;
  // Only `thread_` uses these two. The destructor of a refresh waits for its thread.
  Steps refreshes_;
  Steps trial_queries_;
  std::jthread thread_;
};

}  // namespace seamfs
