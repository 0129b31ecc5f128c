#include "simulation/model/history.h"

#include <array>

#include "simulation/runtime/event_loop.h"

namespace seamfs::simulation {
namespace {

constexpr Duration kReconnectTime = std::chrono::seconds(2);
// A client that has lost the managers sends keepalives only after one unanswered renewal.
constexpr Duration kRelayDelay = std::chrono::seconds(1);
constexpr std::array kKindNames = {
    "open",     "close",        "write",    "append", "sync",   "read", "read_when_saved",
    "get_size", "list_extents", "truncate", "extend", "unlink", "lock", "unlock"};

template <typename Key>
Tick find_tick(const std::map<Key, Tick>& ticks, const Key& key) {
  const auto found = ticks.find(key);
  return found == ticks.end() ? kNever : found->second;
}

}  // namespace

std::string Operation::describe() const {
  std::string text = fmt::format("op{} {} session={} {} inode={}", index, client, session,
                                 kKindNames.at(static_cast<size_t>(kind)), inode);
  if (!file_name.empty()) text += " name=" + file_name;
  if (open != nullptr) text += fmt::format(" handle=op{}", open->index);
  if (!range.empty()) text += fmt::format(" [{}, {})", range.begin, range.end);
  if (kind == Kind::kLock) text += fmt::format(" kind={} exclusive={}", lock_kind, is_exclusive);
  if (kind == Kind::kTruncate || kind == Kind::kExtend ||
      (has_succeeded() && (kind == Kind::kRead || kind == Kind::kGetSize))) {
    text += fmt::format(" size={}", size);
  }
  text += " from " + format_time(start_time);
  if (finish == kNever) return text + ", no result";
  text += " to " + format_time(finish_time);
  if (!status) text += fmt::format(" errno={} ({})", status.error().code, status.error().message);
  return text;
}

Operation& History::start_operation(Operation operation, Duration time) {
  operation.index = operations.size();
  operation.start = ++last_tick;
  operation.start_time = time;
  Operation& stored = operations.emplace_back(std::move(operation));
  if (stored.kind == Operation::Kind::kUnlink) unlinks.push_back(&stored);
  return stored;
}

void History::finish_operation(Operation& operation, Status status, Duration time) {
  SEAMFS_CHECK(operation.finish == kNever, "second completion of {}", operation.describe());
  operation.finish = ++last_tick;
  operation.finish_time = time;
  operation.status = std::move(status);
}

void History::record_contact_loss(const std::string& client, TimeInterval interval) {
  // The delay between connection attempts grows with the duration of the fault.
  interval.end += std::min(kReconnectTime, 2 * (interval.end - interval.begin));
  std::vector<TimeInterval>& losses = contact_losses[client];
  if (losses.empty() || losses.back().end < interval.begin) return losses.push_back(interval);
  losses.back().end = std::max(losses.back().end, interval.end);
}

void History::end_contact_losses(Duration time) {
  for (auto& [client, losses] : contact_losses) {
    losses.back().end = std::min(losses.back().end, time + kReconnectTime);
  }
}

std::vector<TimeInterval> History::list_hidden_intervals(const Operation& write) const {
  std::vector<TimeInterval> intervals;
  if (const auto session = suspensions.find(write.session); session != suspensions.end()) {
    for (const auto& [generation, suspension] : session->second) {
      if (write.start < suspension.start) intervals.push_back(suspension.interval);
    }
  }
  const auto losses = contact_losses.find(write.client);
  if (losses == contact_losses.end()) return intervals;
  std::optional<Duration> previous_end;
  for (const TimeInterval& loss : losses->second) {
    // The write is flushed after the first loss of contact, unless the faults continue.
    if (previous_end && loss.begin > get_settle_time(*previous_end)) break;
    if (write.finish_time <= loss.end && loss.begin + min_silence <= loss.end) {
      intervals.push_back({loss.begin + min_silence, loss.end});
      previous_end = loss.end;
    }
  }
  return intervals;
}

Tick History::get_next_suspension(const Operation& operation) const {
  if (const auto session = suspensions.find(operation.session); session != suspensions.end()) {
    for (const auto& [generation, suspension] : session->second) {
      if (operation.start < suspension.start) return suspension.start;
    }
  }
  return kNever;
}

bool History::may_hold_lock(SessionId session, InodeId inode) const {
  return std::ranges::any_of(operations, [&](const Operation& call) {
    if (call.session != session || (inode != 0 && call.inode != inode)) return false;
    // An append returns before its unlock is answered.
    return call.kind == Operation::Kind::kAppend ||
           (call.kind == Operation::Kind::kLock && !call.has_failed_with(EAGAIN) &&
            (call.unlock == nullptr || !call.unlock->has_succeeded()));
  });
}

Duration History::get_settle_time(Duration time) const {
  for (const TimeInterval& fault : faults) {
    if (fault.begin <= time + kSettleTime) time = std::max(time, fault.end);
  }
  return time + kSettleTime;
}

Tick History::get_effect_deadline(const Operation& operation) const {
  if (operation.has_succeeded() || operation.finish == kNever ||
      operation.status.error().code == ENOENT) {
    return operation.finish;
  }
  const auto next = std::ranges::upper_bound(operations, get_settle_time(operation.finish_time), {},
                                             &Operation::start_time);
  return next == operations.end() ? kNever : next->start - 1;
}

bool History::was_silent(const std::string& client, Duration silence, Duration time) const {
  const auto losses = contact_losses.find(client);
  return losses != contact_losses.end() &&
         std::ranges::any_of(losses->second, [&](const TimeInterval& loss) {
           const bool may_lack_manager = std::ranges::any_of(faults, [&](const auto& fault) {
             return fault.begin < loss.begin && loss.begin <= fault.end + kSettleTime;
           });
           return loss.begin + silence <= time + (may_lack_manager ? kRelayDelay : Duration()) &&
                  loss.begin + silence <= loss.end && time <= get_settle_time(loss.end);
         });
}

Tick History::get_session_loss(const Operation& operation) const {
  return find_tick(session_losses, operation.session);
}

Tick History::get_space_refusal(const Operation& operation) const {
  const auto refusals = space_refusals.find({operation.client, operation.inode});
  if (refusals == space_refusals.end()) return kNever;
  const Operation& open = operation.open != nullptr ? *operation.open : operation;
  for (const auto& [tick, time] : refusals->second) {
    if (open.start_time <= get_settle_time(time)) return tick;
  }
  return kNever;
}

Tick History::get_loss(const Operation& operation) const { return get_session_loss(operation); }

}  // namespace seamfs::simulation
