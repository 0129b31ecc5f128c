#include "server/service/client_connection.h"

#include "shared/common/test_hooks.h"
#include "shared/protocol/packed_references.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

// A batch is sent early at this size, which keeps it far below the frame limits.
constexpr uint64_t kMaxBatchBytes = 2 * kMiB;
constexpr uint64_t kEstimatedEntryBytes = 64;

// A connection's reads may cause one callback per interval, after a burst.
constexpr Duration kCallbackInterval = 4ms;
constexpr Duration kCallbackBurst = 64 * kCallbackInterval;
constexpr Duration kMaxCallbackDelay = 100ms;

}  // namespace

ClientConnection::ClientConnection(Runtime& runtime, Network& network, ConnectionId id)
    : runtime_(runtime), network_(network), id_(id) {}

void ClientConnection::set_hello(const wire::ClientHello& hello) {
  hello_ = hello;
  state_ = State::kAwaitingMap;
}

void ClientConnection::suspend() {
  state_ = State::kSuspended;
  discard_output();
}

void ClientConnection::refuse() {
  state_ = State::kRefused;
  discard_output();
  batch_.mutable_server_batch()->set_is_session_refused(true);
  send_batch();
}

void ClientConnection::close() {
  state_ = State::kClosed;
  discard_output();
  network_.close(id_);
}

void ClientConnection::send(wire::DataResponse response, BufferList payload) {
  if (!is_active()) return;
  add_response(std::move(response), std::move(payload));
  defer_send();
}

void ClientConnection::send_lazily(wire::DataResponse response) {
  if (!is_active()) return;
  delay_send();
  add_response(std::move(response), {});
}

void ClientConnection::send_reference(const wire::DataRequest& request, uint64_t request_id,
                                      const Extent& reference, uint32_t lookup_lease_ms,
                                      bool is_lazy) {
  if (!is_active()) return;
  auto& responses = *batch_.mutable_server_batch()->mutable_responses();
  wire::DataResponse* last = responses.empty() ? nullptr : &*responses.rbegin();
  if (last == nullptr || last->read().packed_replies().empty() ||
      last->inode() != request.inode() || last->group() != request.group() ||
      last->lease_epoch() != request.lease_epoch()) {
    last = responses.Add();
    last->set_group(request.group());
    last->set_lease_epoch(request.lease_epoch());
    last->set_inode(request.inode());
  }
  append_packed_reply(request_id, reference, lookup_lease_ms, *last->mutable_read());
  is_lazy ? delay_send() : defer_send();
  batch_bytes_ += kEstimatedEntryBytes;
  if (batch_bytes_ >= kMaxBatchBytes) send_batch();
}

void ClientConnection::delay_send() {
  if (delayed_send_ != 0) return;
  delayed_send_ =
      runtime_.schedule(kMaxResponseDelay, [self = shared_from_this()] { self->send_batch(); });
}

void ClientConnection::add_response(wire::DataResponse response, BufferList payload) {
  batch_bytes_ += kEstimatedEntryBytes * (1 + response.extent_list().entries_size());
  for (Buffer& buffer : payload) {
    batch_bytes_ += kEstimatedEntryBytes + buffer.size();
    batch_payload_.push_back(std::move(buffer));
  }
  *batch_.mutable_server_batch()->add_responses() = std::move(response);
  if (batch_bytes_ >= kMaxBatchBytes) send_batch();
}

void ClientConnection::answer_probe() {
  batch_.mutable_server_batch();
  defer_send();
}

void ClientConnection::defer_send() {
  if (std::exchange(is_send_deferred_, true)) return;
  runtime_.defer_output([self = shared_from_this()] {
    self->is_send_deferred_ = false;
    self->send_batch();
    self->resume_reads();
  });
}

bool ClientConnection::has_reported(GroupId group, uint64_t lease_epoch) const {
  const auto entry = reported_epochs_.find(group);
  return entry != reported_epochs_.end() && entry->second == lease_epoch;
}

Duration ClientConnection::reserve_callbacks(size_t callback_count) {
  const TimePoint now = runtime_.get_time();
  const TimePoint start = std::max(next_callback_time_, now - kCallbackBurst);
  const Duration cost = kCallbackInterval * static_cast<int64_t>(callback_count);
  next_callback_time_ = std::min(start + cost, now + kMaxCallbackDelay);
  return std::max(start - now, Duration::zero());
}

bool ClientConnection::has_read_budget() const {
  return *read_bytes_ + batch_bytes_ + get_unsent_bytes() < read_budget_;
}

void ClientConnection::wait_for_read_budget(Task task) {
  SEAMFS_COVER("server.read_throttled");
  throttled_reads_.push_back(std::move(task));
  schedule_budget_poll();
}

void ClientConnection::schedule_budget_poll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  runtime_.schedule(kBackpressurePollInterval, [self = shared_from_this()] {
    self->is_poll_scheduled_ = false;
    self->resume_reads();
    if (!self->throttled_reads_.empty()) self->schedule_budget_poll();
  });
}

void ClientConnection::discard_output() {
  batch_.Clear();
  batch_payload_.clear();
  batch_bytes_ = 0;
  throttled_reads_.clear();
}

void ClientConnection::send_batch() {
  runtime_.cancel(std::exchange(delayed_send_, 0));
  if (!batch_.has_server_batch()) return;
  batch_bytes_ = 0;
  network_.send(id_, std::exchange(batch_, {}), std::exchange(batch_payload_, {}));
}

void ClientConnection::resume_reads() {
  while (!throttled_reads_.empty() && has_read_budget()) {
    Task task = std::move(throttled_reads_.front());
    throttled_reads_.pop_front();
    task();
  }
}

}  // namespace seamfs::server
