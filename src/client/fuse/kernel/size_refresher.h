#pragma once

#include <map>
#include <set>
#include <thread>

#include "client/fuse/kernel/size_publisher.h"

namespace seamfs {

// Refreshes the sizes of the files that are open for reading, in turn and at a limited rate. The
// kernel ends a splice or an asynchronous read at its cached size without a request. For write-only
// handles it refreshes only the mode, whose set-ID bits a write must clear. Thread-safe.
class SizeRefresher {
 public:
  SizeRefresher(BlockingClient& client, KernelInodes& inodes, SizePublisher& sizes);

  void add_handle(InodeId inode, HandleId handle, bool is_readable);
  void remove_handle(InodeId inode, HandleId handle);

 private:
  struct File {
    std::set<HandleId> handles;
    TimePoint refresh_time;
  };

  using Files = std::map<InodeId, File>;

  std::optional<InodeId> take_due_file(Files& files);
  void refresh_files(const std::stop_token& stop_token);

  BlockingClient& client_;
  KernelInodes& inodes_;
  SizePublisher& sizes_;
  std::mutex mutex_;
  Files readable_files_;
  Files write_only_files_;
  std::jthread thread_;
};

}  // namespace seamfs
