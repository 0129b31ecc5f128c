#include "server/service/flush_rounds.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// A poll that was queued for longer may have waited for one batch, and must not wait for the next.
constexpr Duration kMaxPollQueueTime = std::chrono::milliseconds(100);

}  // namespace

void FlushRounds::request_flush(SessionId holder, InodeId inode, ByteRange range, Task on_flushed) {
  const Key key{holder, inode};
  const auto [entry, is_idle] = next_rounds_.try_emplace(key);
  Round& next = entry->second;
  next.range = next.waiters.empty() ? range
                                    : ByteRange{std::min(next.range.begin, range.begin),
                                                std::max(next.range.end, range.end)};
  if (next.waiters.empty()) next.request_time = group_.server.runtime.get_time();
  next.waiters.push_back(std::move(on_flushed));
  if (is_idle) {
    start_round(key, std::exchange(next, {}));
  } else {
    SEAMFS_COVER("server.callback_coalesced");
  }
}

void FlushRounds::start_round(Key key, Round round) {
  wire::TargetStatistics& counters = group_.server.counters;
  counters.set_callbacks_total(counters.callbacks_total() + 1);
  wire::Callback callback;
  callback.set_kind(wire::Callback::FLUSH);
  callback.set_skips_refused_bytes(purpose_ == Purpose::kSize && SEAMFS_RULE("L16.refused"));
  const Duration queue_time = group_.server.runtime.get_time() - round.request_time;
  callback.set_is_for_poll(purpose_ == Purpose::kPoll &&
                           (queue_time <= kMaxPollQueueTime || !SEAMFS_RULE("C5.queue")));
  encode_range(round.range, callback.mutable_range());
  callbacks_.send(key.first, key.second, std::move(callback),
                  [this, key, waiters = std::move(round.waiters)]() mutable {
                    finish_round(key, std::move(waiters));
                  });
}

void FlushRounds::finish_round(Key key, std::vector<Task> waiters) {
  const ClusterMap& map = group_.server.map;
  Round next = std::exchange(next_rounds_.at(key), {});
  const bool can_flush = map.sessions.contains(key.first) && !map.is_deleted(key.second) &&
                         !group_.is_out_of_contact(key.first);
  if (!next.waiters.empty() && can_flush && SEAMFS_RULE("L3.order")) {
    start_round(key, std::move(next));
  } else {
    next_rounds_.erase(key);
    std::ranges::move(next.waiters, std::back_inserter(waiters));
  }
  for (Task& waiter : waiters) waiter();
}

}  // namespace seamfs::server
