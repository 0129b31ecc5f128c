#pragma once

#include <map>
#include <set>
#include <thread>

#include "client/fuse/kernel/size_publisher.h"

namespace seamfs {

// Refreshes the sizes of the files that are open for reading, in turn and at a limited rate. The
// kernel ends a splice or an asynchronous read at its cached size without a request. Thread-safe.
class SizeRefresher {
 public:
  SizeRefresher(KernelInodes& inodes, SizePublisher& sizes);

  void add_handle(InodeId inode, HandleId handle);
  void remove_handle(InodeId inode, HandleId handle);

 private:
  struct File {
    std::set<HandleId> handles;
    TimePoint refresh_time;
  };

  std::optional<InodeId> take_due_file();
  void refresh_files(const std::stop_token& stop_token);

  KernelInodes& inodes_;
  SizePublisher& sizes_;
  std::mutex mutex_;
  std::map<InodeId, File> files_;
  std::jthread thread_;
};

}  // namespace seamfs
