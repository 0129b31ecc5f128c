#pragma once

#include <map>
#include <thread>

#include "client/api/blocking_client.h"

namespace seamfs {

// Looks up names. A call by path gets ESTALE if another node deletes the file after the lookup, and
// the kernel then repeats it only once. So for some time after each ESTALE, lookups keep their
// files open, which prevents the deletion. Thread-safe.
class NameResolver {
 public:
  explicit NameResolver(BlockingClient& client);

  Result<wire::Inode> look_up(InodeId parent, const char* name);
  // Call before a reply with ESTALE.
  void expect_retry();

 private:
  struct PinnedFile {
    HandleId handle = 0;
    TimePoint expiry_time;
  };

  Status pin_file(InodeId inode);
  void close_handle(HandleId handle);
  void close_expired_files(const std::stop_token& stop_token);

  BlockingClient& client_;
  std::atomic<TimePoint> retry_deadline_{};
  std::mutex mutex_;
  std::map<InodeId, PinnedFile> pinned_files_;
  std::jthread thread_;
};

}  // namespace seamfs
