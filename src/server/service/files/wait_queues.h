#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <ranges>
#include <set>

#include "server/service/context.h"

namespace seamfs::server {

// Requests that wait in one FIFO queue per file, and the files whose queues must be processed
// again.
class WaitQueues {
 public:
  using Queue = std::list<Request>;

  explicit WaitQueues(GroupContext& group) : group_(group) {}

  void push(Request request);
  // Returns an empty queue if no request waits for the file.
  [[nodiscard]] const Queue& get_queue(InodeId inode) const;
  [[nodiscard]] auto list_inodes() const { return std::views::keys(queues_); }
  std::vector<Request> take_requests(InodeId inode,
                                     absl::FunctionRef<bool(const Request&)> matches);

  void wake_file(InodeId inode);
  void wake_all();
  // Passes the queue of each file that was woken to `process`, which removes what it answers.
  void process_woken(absl::FunctionRef<void(InodeId, Queue&)> process);

  // Fails the request with ECANCELED if it waits here.
  void cancel(const Request& cancel_request);
  void drop_abandoned();
  void fail_deleted_files(const RangeSet& inodes);

 private:
  GroupContext& group_;
  std::map<InodeId, Queue> queues_;
  std::set<InodeId> woken_inodes_;
};

}  // namespace seamfs::server
