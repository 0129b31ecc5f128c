#include "client/fuse/request.h"

#include <ranges>
#include <vector>

#include "client/fuse/caller.h"
#include "client/fuse/device_filter.h"

namespace seamfs {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(500);

}  // namespace

Request::Request(fuse_req_t request)
    : mount(*static_cast<MountState*>(fuse_req_userdata(request))),
      caller(*fuse_req_ctx(request)),
      origin{caller.pid, DeviceFilter::get_request_id(), DeviceFilter::has_inode_lock()},
      request_(request) {}

CallingProcess Request::get_process() const {
  const uint32_t process_id = read_process_id(caller.pid);
  return {process_id != 0 ? process_id : static_cast<uint32_t>(caller.pid),
          caller.uid,
          {},
          has_flushed_files};
}

Status Request::check_unanswered() {
  const std::lock_guard lock(mutex_);
  if (request_ != nullptr) return {};
  return make_error(EINTR, "the request of thread_id={} was abandoned", caller.pid);
}

std::stop_token Request::watch_interrupts() {
  const auto interrupt = [](fuse_req_t /*request*/, void* source) {
    static_cast<std::stop_source*>(source)->request_stop();
  };
  const std::lock_guard lock(mutex_);
  std::stop_source& source = interruption_.emplace();
  if (request_ != nullptr) {
    fuse_req_interrupt_func(request_, interrupt, &source);
  } else {
    source.request_stop();
  }
  return source.get_token();
}

std::stop_token Request::watch_reply() {
  const std::lock_guard lock(mutex_);
  std::stop_source& source = reply_source_.emplace();
  if (request_ == nullptr) source.request_stop();
  return source.get_token();
}

fuse_req_t Request::take_request() {
  const std::lock_guard lock(mutex_);
  if (reply_source_) reply_source_->request_stop();
  if (request_ != nullptr && interruption_) {
    fuse_req_interrupt_func(request_, nullptr, nullptr);  // Waits for a running callback.
    interruption_->request_stop();  // An abandoned request may not have had its INTERRUPT yet.
  }
  return std::exchange(request_, nullptr);
}

RequestTable::RequestTable()
    : thread_([this](const std::stop_token& stop_token) { poll_callers(stop_token); }) {}

uint64_t RequestTable::insert(Request& request, InodeId inode, HandlerKind kind) {
  std::unique_lock lock(mutex_);
  const uint64_t id = next_id_++;
  entries_.try_emplace(entries_.end(), id, &request, inode, kind);
  if (kind != HandlerKind::kQuery) {
    wait_for_changes(lock, request, [&](const Entry& entry) { return entry.inode == inode; });
  }
  return id;
}

void RequestTable::wait_for_name_changes(const Request& request, InodeId directory) {
  std::unique_lock lock(mutex_);
  wait_for_changes(lock, request, [&](const Entry& entry) {
    return entry.kind == HandlerKind::kRename ||
           (entry.kind == HandlerKind::kChange && entry.inode == directory);
  });
}

bool RequestTable::has_running_change(InodeId directory) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [directory](const auto& item) {
    const Entry& entry = item.second;
    return !entry.is_abandoned &&
           (entry.kind == HandlerKind::kRename ||
            (entry.kind == HandlerKind::kChange && entry.inode == directory));
  });
}

void RequestTable::wait_for_guarded_changes(const Request& request,
                                            std::optional<uint64_t> lock_request_id) {
  if (!lock_request_id) return;
  std::unique_lock lock(mutex_);
  wait_for_changes(lock, request, [&](const Entry& entry) {
    return entry.kind != HandlerKind::kControl &&
           entry.request->origin.request_id > *lock_request_id;
  });
}

// Follows the kernel's order of requests, which may differ from that of insert().
void RequestTable::wait_for_changes(std::unique_lock<std::mutex>& lock, const Request& request,
                                    absl::FunctionRef<bool(const Entry&)> matches) {
  const auto is_awaited = [&](const Entry& entry) {
    return entry.is_abandoned && entry.kind != HandlerKind::kQuery &&
           entry.request->origin.request_id < request.origin.request_id && matches(entry);
  };
  abandoned_request_ended_.wait(lock, [&] {
    return abandoned_count_ == 0 || std::ranges::none_of(std::views::values(entries_), is_awaited);
  });
}

void RequestTable::erase(uint64_t id) {
  const std::lock_guard lock(mutex_);
  if (!entries_.extract(id).mapped().is_abandoned) return;
  --abandoned_count_;
  abandoned_request_ended_.notify_all();
}

void RequestTable::poll_callers(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const uint64_t first_recent_id = next_id_;
    abandoned_request_ended_.wait_for(lock, stop_token, kPollInterval, [] { return false; });
    std::vector<std::pair<uint64_t, pid_t>> slow_requests;
    for (const auto& [id, entry] : entries_) {
      if (id >= first_recent_id) break;
      if (!entry.is_abandoned) slow_requests.emplace_back(id, entry.request->caller.pid);
    }
    lock.unlock();
    std::erase_if(slow_requests, [](const auto& slow) { return !is_thread_killed(slow.second); });
    lock.lock();
    for (const auto& [id, thread_id] : slow_requests) abandon_request(id);
  }
}

void RequestTable::abandon_request(uint64_t id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !entry->second.request->reply(fuse_reply_err, EINTR)) return;
  entry->second.is_abandoned = true;
  ++abandoned_count_;
}

}  // namespace seamfs
