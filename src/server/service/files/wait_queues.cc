#include "server/service/files/wait_queues.h"

namespace seamfs::server {

void WaitQueues::push(Request request) {
  request.release_byte_charges();
  const InodeId inode = request.get_inode();
  queues_[inode].push_back(std::move(request));
}

const WaitQueues::Queue& WaitQueues::get_queue(InodeId inode) const {
  static const Queue empty_queue;
  const auto entry = queues_.find(inode);
  return entry == queues_.end() ? empty_queue : entry->second;
}

std::vector<Request> WaitQueues::take_requests(InodeId inode,
                                               absl::FunctionRef<bool(const Request&)> matches) {
  std::vector<Request> taken;
  const auto entry = queues_.find(inode);
  if (entry == queues_.end()) return taken;
  Queue& queue = entry->second;
  for (auto request = queue.begin(); request != queue.end();) {
    if (matches(*request)) {
      taken.push_back(std::move(*request));
      request = queue.erase(request);
    } else {
      ++request;
    }
  }
  if (!taken.empty()) wake_file(inode);
  return taken;
}

void WaitQueues::wake_file(InodeId inode) {
  if (!queues_.contains(inode)) return;
  woken_inodes_.insert(inode);
  group_.schedule_advance();
}

void WaitQueues::wake_all() {
  for (const auto& [inode, queue] : queues_) wake_file(inode);
}

void WaitQueues::process_woken(absl::FunctionRef<void(InodeId, Queue&)> process) {
  for (const InodeId inode : std::exchange(woken_inodes_, {})) {
    const auto entry = queues_.find(inode);
    if (entry == queues_.end()) continue;
    entry->second.remove_if([](const Request& request) { return request.is_abandoned(); });
    process(inode, entry->second);
    if (entry->second.empty()) queues_.erase(entry);
  }
}

void WaitQueues::cancel(const Request& cancel_request) {
  const auto entry = queues_.find(cancel_request.get_inode());
  if (entry == queues_.end()) return;
  const uint64_t request_id = cancel_request.message.cancel().request_id();
  const auto request = std::ranges::find_if(entry->second, [&](const Request& waiting) {
    return waiting.connection == cancel_request.connection &&
           waiting.message.request_id() == request_id;
  });
  if (request == entry->second.end()) return;
  request->fail({ECANCELED, "request was cancelled"});
  entry->second.erase(request);
  wake_file(entry->first);
}

void WaitQueues::drop_abandoned() {
  for (auto& [inode, queue] : queues_) {
    if (queue.remove_if([](const Request& request) { return request.is_abandoned(); }) > 0) {
      wake_file(inode);
    }
  }
}

void WaitQueues::fail_deleted_files(const RangeSet& inodes) {
  std::erase_if(queues_, [&](const auto& entry) {
    const auto& [inode, queue] = entry;
    if (!inodes.contains_value(inode)) return false;
    for (const Request& request : queue) request.fail(make_deleted_file_error(inode));
    return true;
  });
}

}  // namespace seamfs::server
