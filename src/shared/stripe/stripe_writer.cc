#include "shared/stripe/stripe_writer.h"

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "shared/protocol/error_codes.h"
#include "shared/stripe/index_domains.h"

namespace seamfs::stripe {
namespace {

// A write fails after this many attempts, once no stripe has succeeded for kOutageTimeout.
constexpr int kMaxAttemptCount = 5;
constexpr Duration kOutageTimeout = std::chrono::seconds(1);
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kUnavailableTime = std::chrono::seconds(1);
// An attempt that fails after this long, with no stripe completed meanwhile, needs a member that is
// silent although the map shows it as up. Further attempts would wait as long, so they are
// suspended.
constexpr Duration kSilentAttemptTime = std::chrono::seconds(4);
constexpr Duration kSuspensionTime = std::chrono::seconds(10);
// A fragment is late after this many times its stripe's median latency, and as many times the mean
// latency of whole stripes, which reflects how much the members' queues usually differ.
constexpr int kLateFactor = 4;
constexpr Duration kMinLateTime = std::chrono::milliseconds(15);
constexpr Duration kMaxQueueAllowance = std::chrono::milliseconds(500);
// Queues do not explain a fragment that is this late, so it is resent regardless of the budget.
constexpr int kStalledFactor = 16;
constexpr Duration kMinStalledTime = std::chrono::milliseconds(750);
constexpr int kMeanSampleCount = 4;
// Every retry is paid from one budget, which grows by this share of the written bytes. Hedging
// needs a positive budget, late fragments may overdraw it, and failed or stalled ones ignore it.
constexpr int64_t kRetryShareDivisor = 32;
constexpr int64_t kMaxRetryBudgetBytes = kMiB;
constexpr int64_t kMinRetryBudgetBytes = -kMaxRetryBudgetBytes;
// The last fragments of a stripe are hedged: sent to a spare too, before they are late.
constexpr size_t kMaxHedgedFragmentCount = 2;
// The window grows while stripes take less than this, and shrinks otherwise.
constexpr Duration kTargetLatency = std::chrono::milliseconds(250);
constexpr double kMaxWindow = 32;
// With slower stripes, fragments are the bottleneck: they need the index members too, and hedging
// would only add load.
constexpr Duration kSaturationLatency = std::chrono::milliseconds(150);
// With StripeGoal::kSpace. A shorter fragment saves less than its manifest takes.
constexpr uint64_t kMinCompactFragmentBytes = 512;

// True if the members may still accept the stripes of other files.
bool concerns_only_file(const Error& error) {
  return error.code == ESTALE || error.code == kSpaceReserved;
}

}  // namespace

bool StripeWriter::is_available() const {
  return !map_.stripe_sets.empty() &&
         runtime_.get_time() >= std::max(unavailable_until_, suspended_until_);
}

void StripeWriter::write_stripe(SessionId session, const FileLayout& layout, ExtentList extents,
                                Callback<WrittenStripe> callback, StripeGoal goal) {
  const auto byte_count = static_cast<int64_t>(count_bytes(extents));
  retry_budget_bytes_ = std::min(
      std::max(retry_budget_bytes_, kMinRetryBudgetBytes) + byte_count / kRetryShareDivisor,
      kMaxRetryBudgetBytes);
  Write& write = writes_.try_emplace(writes_.end(), ++last_write_id_, runtime_)->second;
  write.id = last_write_id_;
  write.session = session;
  write.layout = layout;
  write.extents = std::move(extents);
  write.callback = std::move(callback);
  write.goal = goal;
  waiting_writes_.push_back(write.id);
  start_waiting_writes();
}

void StripeWriter::start_waiting_writes() {
  const auto limit = static_cast<size_t>(window_);
  while (!waiting_writes_.empty() && writes_.size() - waiting_writes_.size() < limit) {
    Write& write = writes_.at(waiting_writes_.front());
    waiting_writes_.pop_front();
    start_attempt(write, select_placement(write));
  }
}

std::optional<Placement> StripeWriter::select_placement(const Write& write) {
  if (runtime_.get_time() < suspended_until_) return std::nullopt;
  if (write.goal == StripeGoal::kSpace) {
    return selector_.select_last_resort(map_.reserved_inodes.contains(write.layout.inode),
                                        /*uses_late_members=*/write.attempt_count == 0);
  }
  if (mean_latency_ > kSaturationLatency) {
    return selector_.select_placement();
  }
  const ByteRange bounds{write.extents.front().offset, write.extents.back().get_range().end};
  return selector_.select_placement(weigh_index_domains(map_, write.layout, bounds));
}

void StripeWriter::start_attempt(Write& write, std::optional<Placement> placement) {
  end_attempt(write);
  write.timer.cancel();
  if (!placement || write.session > UINT32_MAX || last_sequence_ + 1 >= UINT32_MAX) {
    write.timer.start({}, [this, &write] {
      finish_write(write, make_error(ENODEV, "no stripe set has enough usable failure domains"));
    });
    return;
  }
  ++write.attempt_count;
  wire::StripeManifest manifest;
  encode_layout(write.layout, manifest.mutable_layout());
  for (const Extent& extent : write.extents) {
    encode_band(write.layout, extent.offset, manifest.mutable_layout());
  }
  manifest.set_revision(map_.revision);
  const uint64_t min_fragment_bytes =
      write.goal == StripeGoal::kSpace && SEAMFS_RULE("M10.width")
          ? kMinCompactFragmentBytes
          : map_.stripe_sets.at(placement->set).min_fragment_bytes();
  const uint32_t data_count = std::clamp<uint64_t>(count_bytes(write.extents) / min_fragment_bytes,
                                                   1, placement->max_data_count);
  Attempt& attempt = write.attempt;
  attempt.stripe = write.session << 32 | ++last_sequence_;
  attempt.encoded =
      encode_stripe(write.extents, data_count, placement->parity_count, std::move(manifest));
  attempt.placement = *std::move(placement);
  attempt.fragments.resize(attempt.encoded.fragments.size());
  attempt.start_time = runtime_.get_time();
  for (uint32_t index = 0; index < attempt.fragments.size(); ++index) send_fragment(write, index);
}

void StripeWriter::end_attempt(Write& write) {
  for (const Fragment& fragment : write.attempt.fragments) {
    for (const PendingPut& put : fragment.pending_puts) {
      if (SEAMFS_RULE("S9.cancel")) client_.cancel_put(put.target, put.request_id);
    }
  }
  write.attempt = {};
}

// The fragments of an abandoned attempt are never referenced, so the collector deletes them.
void StripeWriter::restart_write(Write& write, const Error& cause) {
  SEAMFS_COVER("stripe.write_restarted");
  ++statistics_.abandoned_stripe_count;
  retry_budget_bytes_ -= static_cast<int64_t>(count_bytes(write.extents));
  window_ = std::max(window_ / 2, 1.0);
  if (!first_failure_time_) first_failure_time_ = runtime_.get_time();
  const Duration outage_time = runtime_.get_time() - *first_failure_time_;
  Duration delay = kRetryDelay * (write.attempt_count - 1);
  if (outage_time < kOutageTimeout) {
    delay = std::max(delay, std::min(outage_time, kOutageTimeout / 4));
  } else if (write.attempt_count >= kMaxAttemptCount) {
    return finish_write(write, std::unexpected(cause));
  }
  end_attempt(write);
  write.timer.start(delay, [this, &write] { start_attempt(write, select_placement(write)); });
}

// Each target gets at most one fragment of an attempt (S2).
void StripeWriter::send_fragment(Write& write, uint32_t index) {
  Attempt& attempt = write.attempt;
  const TargetId target = attempt.placement.targets.at(attempt.used_target_count++);
  wire::FragmentRequest request = make_fragment_request(
      {attempt.placement.set, write.layout.inode, attempt.stripe}, attempt.placement.epoch);
  auto& put = *request.mutable_put();
  encode_shape(attempt.encoded.get_shape(index), put.mutable_shape());
  encode_layout(write.layout, put.mutable_layout());
  BufferList payload;
  encode_extents(attempt.encoded.fragments[index], put.mutable_extents(), payload);
  auto handle_reply = [this, id = write.id, stripe = attempt.stripe, index, target,
                       send_time = runtime_.get_time()](const Result<FragmentReply>& reply) {
    const auto entry = writes_.find(id);
    if (entry == writes_.end() || entry->second.attempt.stripe != stripe) return;
    Fragment& fragment = entry->second.attempt.fragments[index];
    std::erase_if(fragment.pending_puts,
                  [target](const PendingPut& put) { return put.target == target; });
    if (fragment.holder) return;
    if (!reply) return handle_failure(entry->second, index, target, reply.error());
    handle_durable_fragment(entry->second, index, target, runtime_.get_time() - send_time);
  };
  client_.submit(target, std::move(request), std::move(handle_reply), std::move(payload));
  attempt.fragments[index].pending_puts.push_back(
      {target, client_.get_last_request_id(), runtime_.get_time(),
       attempt.used_target_count > attempt.fragments.size()});
}

void StripeWriter::handle_failure(Write& write, uint32_t index, TargetId target,
                                  const Error& error) {
  Attempt& attempt = write.attempt;
  if (error.code == kSpaceReserved) {  // The balances of the members differ.
    if (!attempt.fragments[index].pending_puts.empty()) return;
    if (attempt.used_target_count < attempt.placement.targets.size()) {
      return resend_fragment(write, index);
    }
  }
  // Further attempts would fill the other members with abandoned fragments.
  const bool is_last_attempt = error.code == ENOSPC && attempt.placement.has_full_members &&
                               attempt.used_target_count == attempt.placement.targets.size();
  if (concerns_only_file(error) || is_last_attempt) {
    return finish_write(write, std::unexpected(error));
  }
  const auto set = map_.stripe_sets.find(attempt.placement.set);
  if (set == map_.stripe_sets.end() || set->second.epoch() != attempt.placement.epoch) {
    return restart_write(write, error);
  }
  // The first EAGAIN usually means that a new map is on its way to one of the two nodes.
  if ((error.code != EAGAIN || write.attempt_count > 1) &&
      !(error.code == ENOSPC && attempt.placement.has_full_members)) {
    selector_.record_failure(target, attempt.median_latency);
  }
  if (!attempt.fragments[index].pending_puts.empty()) return;
  if (attempt.used_target_count == attempt.placement.targets.size()) {
    const TimePoint now = runtime_.get_time();
    if (error.code == EHOSTUNREACH && map_.targets.at(target).is_up() &&
        now - std::max(attempt.start_time, last_completion_time_) >= kSilentAttemptTime) {
      SEAMFS_COVER("stripe.writes_suspended");
      suspended_until_ = now + kSuspensionTime;
    }
    return restart_write(write, error);
  }
  SEAMFS_COVER("stripe.failed_fragment_resent");
  resend_fragment(write, index);
}

void StripeWriter::resend_fragment(Write& write, uint32_t index) {
  ++statistics_.resent_fragment_count;
  retry_budget_bytes_ -= static_cast<int64_t>(count_bytes(write.attempt.encoded.fragments[index]));
  send_fragment(write, index);
}

void StripeWriter::handle_durable_fragment(Write& write, uint32_t index, TargetId target,
                                           Duration latency) {
  Attempt& attempt = write.attempt;
  attempt.fragments[index].holder = target;
  attempt.latencies.emplace_back(target, latency);
  const size_t width = attempt.fragments.size();
  if (attempt.latencies.size() == (width + 1) / 2) {
    attempt.median_latency = runtime_.get_time() - attempt.start_time;
    write.timer.start(get_hedge_time(attempt) - attempt.median_latency,
                      [this, &write] { resend_late_fragments(write); });
  }
  if (attempt.latencies.size() < (SEAMFS_RULE("S2") ? width : width - 1)) return;

  for (const auto& [holder, holder_latency] : attempt.latencies) {
    selector_.record_latency(holder, holder_latency, attempt.median_latency);
  }
  for (const Fragment& fragment : attempt.fragments) {
    if (fragment.pending_puts.empty() || fragment.pending_puts.front().is_resent) continue;
    selector_.record_latency(fragment.pending_puts.front().target,
                             runtime_.get_time() - attempt.start_time, attempt.median_latency);
  }
  const wire::StripeManifest& manifest = attempt.encoded.manifest;
  ExtentList references = list_references(manifest, attempt.placement.set, attempt.stripe);
  for (Extent& extent : references) {
    extent.reference.holder = attempt.fragments[extent.reference.fragment_index].holder.value_or(0);
  }
  record_stripe_latency(runtime_.get_time() - attempt.start_time);
  ++statistics_.stripe_count;
  finish_write(write, WrittenStripe{manifest.revision(), std::move(references)});
}

Duration StripeWriter::get_late_time(const Attempt& attempt) const {
  return std::max({kLateFactor * attempt.median_latency, kMinLateTime,
                   std::min(kLateFactor * mean_latency_, kMaxQueueAllowance)});
}

Duration StripeWriter::get_hedge_time(const Attempt& attempt) const {
  return std::min(std::max({2 * attempt.median_latency, mean_latency_, kMinLateTime}),
                  get_late_time(attempt));
}

void StripeWriter::record_stripe_latency(Duration latency) {
  first_failure_time_.reset();
  last_completion_time_ = runtime_.get_time();
  mean_latency_ += (latency - mean_latency_) / kMeanSampleCount;
  if (latency > kTargetLatency) {
    window_ = std::max(window_ - 0.5, 1.0);
  } else if (!waiting_writes_.empty()) {
    window_ = std::min(window_ + 1, kMaxWindow);
  }
}

void StripeWriter::resend_late_fragments(Write& write) {
  Attempt& attempt = write.attempt;
  const Duration late_time = get_late_time(attempt);
  const Duration stalled_time = std::max(kStalledFactor * attempt.median_latency, kMinStalledTime);
  const Duration elapsed_time = runtime_.get_time() - attempt.start_time;
  write.timer.start(std::min(elapsed_time, late_time) / 2,
                    [this, &write] { resend_late_fragments(write); });
  const bool may_hedge =
      attempt.fragments.size() - attempt.latencies.size() <= kMaxHedgedFragmentCount &&
      mean_latency_ <= kSaturationLatency && SEAMFS_RULE("S7.hedge");
  std::vector<TargetId> blocking_targets;
  for (uint32_t index = 0; index < attempt.fragments.size(); ++index) {
    const Fragment& fragment = attempt.fragments[index];
    if (fragment.holder) continue;
    const PendingPut put = fragment.pending_puts.back();
    const Duration age = runtime_.get_time() - put.send_time;
    const bool has_spare = attempt.used_target_count < attempt.placement.targets.size();
    const int64_t remaining_budget =
        retry_budget_bytes_ - static_cast<int64_t>(count_bytes(
                                  has_spare ? attempt.encoded.fragments[index] : write.extents));
    if (age < late_time) {
      if (may_hedge && has_spare && !put.is_resent && remaining_budget >= 0)
        resend_fragment(write, index);
      continue;
    }
    selector_.record_failure(put.target, attempt.median_latency);
    if (remaining_budget < kMinRetryBudgetBytes && age < stalled_time) continue;
    if (has_spare) {
      SEAMFS_COVER("stripe.late_fragment_resent");
      resend_fragment(write, index);
    } else if (fragment.pending_puts.size() == 1) {
      // If a spare were late too, the set would have long queues, which a new stripe would only
      // join.
      blocking_targets.push_back(put.target);
    }
  }
  if (blocking_targets.empty() || write.attempt_count >= kMaxAttemptCount) return;

  // Without a spare, only a narrower stripe avoids the late members.
  auto placement = select_placement(write);
  if (!placement || std::ranges::find_first_of(placement->targets, blocking_targets) !=
                        placement->targets.end()) {
    return;
  }
  SEAMFS_COVER("stripe.narrowed");
  ++statistics_.abandoned_stripe_count;
  retry_budget_bytes_ -= static_cast<int64_t>(count_bytes(write.extents));
  start_attempt(write, std::move(placement));
}

void StripeWriter::finish_write(Write& write, Result<WrittenStripe> result) {
  // Inline batches would fill the space that collection is about to return.
  const auto is_reclaiming = [](const auto& entry) { return entry.second.is_reclaiming(); };
  if (!result && !concerns_only_file(result.error()) &&
      std::ranges::none_of(map_.stripe_sets, is_reclaiming)) {
    unavailable_until_ = runtime_.get_time() + kUnavailableTime;
  }
  Callback<WrittenStripe> callback = std::move(write.callback);
  end_attempt(write);
  writes_.erase(uint64_t{write.id});
  start_waiting_writes();
  callback(std::move(result));
}

}  // namespace seamfs::stripe
