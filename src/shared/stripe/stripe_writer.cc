#include "shared/stripe/stripe_writer.h"

#include "shared/cluster/stripe_set_loss.h"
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
// Every retry is paid from one budget, which grows by this share of the written bytes. Late
// fragments and some hedges may overdraw it, and failed or stalled fragments ignore it.
constexpr int64_t kRetryShareDivisor = 32;
constexpr int64_t kMaxRetryBudgetBytes = kMiB;
constexpr int64_t kMinRetryBudgetBytes = -kMaxRetryBudgetBytes;
// The last fragments of a stripe are hedged: sent to a spare too, before they are late.
constexpr size_t kMaxHedgedFragmentCount = 2;
// While acknowledged stripes hold this much, the next ones wait for all their fragments.
constexpr uint64_t kMaxRetainedBytes = 16 * kMiB;
constexpr size_t kMaxCompletingCount = 128;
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

bool has_current_epoch(const ClusterMap& map, const Placement& placement) {
  const auto set = map.stripe_sets.find(placement.set);
  return set != map.stripe_sets.end() && set->second.epoch() == placement.epoch;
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
  while (!waiting_writes_.empty() &&
         writes_.size() - waiting_writes_.size() - completing_count_ < limit) {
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
  if (!placement || write.session > UINT32_MAX || *last_sequence_ + 1 >= UINT32_MAX) {
    write.timer.start({}, [this, &write] {
      fail_write(write, {ENODEV, "no stripe set has enough usable failure domains"});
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
  attempt.stripe = write.session << 32 | ++*last_sequence_;
  attempt.encoded =
      encode_stripe(write.extents, data_count, placement->parity_count, std::move(manifest));
  attempt.placement = *std::move(placement);
  attempt.fragments.resize(attempt.encoded.fragments.size());
  attempt.start_time = runtime_.get_time();
  // The late members get the parity, which readers do not wait for, and are the last spares.
  const std::span targets(attempt.placement.targets);
  selector_.order_by_lateness(targets.first(attempt.fragments.size()));
  selector_.order_by_lateness(targets.subspan(attempt.fragments.size()));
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
  retry_budget_bytes_ -= static_cast<int64_t>(count_bytes(write.extents));
  window_ = std::max(window_ / 2, 1.0);
  if (!first_failure_time_) first_failure_time_ = runtime_.get_time();
  const Duration outage_time = runtime_.get_time() - *first_failure_time_;
  Duration delay = kRetryDelay * (write.attempt_count - 1);
  if (outage_time < kOutageTimeout) {
    delay = std::max(delay, std::min(outage_time, kOutageTimeout / 4));
  } else if (write.attempt_count >= kMaxAttemptCount) {
    return fail_write(write, cause);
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
  put.set_session_revision(session_revision_);
  put.set_session_signature(session_signature_);
  put.set_has_new_bytes(has_new_bytes_);
  BufferList payload;
  encode_extents(attempt.encoded.fragments[index], put.mutable_extents(), payload);
  auto handle_reply = [this, id = write.id, stripe = attempt.stripe, index, target,
                       send_time = runtime_.get_time()](const Result<FragmentReply>& reply) {
    const auto entry = writes_.find(id);
    if (entry == writes_.end() || entry->second.attempt.stripe != stripe) return;
    Write& current = entry->second;
    Fragment& fragment = current.attempt.fragments[index];
    std::erase_if(fragment.pending_puts,
                  [target](const PendingPut& put) { return put.target == target; });
    if (fragment.holder) return;
    if (!reply) return handle_failure(current, index, target, reply.error());
    fragment.allows_early_acknowledgement = reply->response->allows_early_acknowledgement();
    handle_durable_fragment(current, index, target, runtime_.get_time() - send_time);
  };
  client_.submit(target, std::move(request), std::move(handle_reply), std::move(payload));
  attempt.fragments[index].pending_puts.push_back(
      {target, client_.get_last_request_id(), runtime_.get_time(),
       attempt.used_target_count > attempt.fragments.size()});
}

void StripeWriter::handle_failure(Write& write, uint32_t index, TargetId target,
                                  const Error& error) {
  if (!write.callback) return handle_completion_failure(write, index, target, error);
  Attempt& attempt = write.attempt;
  if (error.code == kSpaceReserved) {  // The balances of the members differ.
    if (!attempt.fragments[index].pending_puts.empty()) return;
    if (attempt.has_spare()) return resend_fragment(write, index);
  }
  // Further attempts would fill the other members with abandoned fragments.
  const bool is_last_attempt =
      error.code == ENOSPC && attempt.placement.has_full_members && !attempt.has_spare();
  if (concerns_only_file(error) || is_last_attempt) return fail_write(write, error);
  if (!has_current_epoch(map_, attempt.placement)) return restart_write(write, error);
  // The first EAGAIN usually means that a new map is on its way to one of the two nodes.
  if ((error.code != EAGAIN || write.attempt_count > 1) &&
      !(error.code == ENOSPC && attempt.placement.has_full_members)) {
    selector_.record_failure(target, attempt.median_latency);
  }
  if (!attempt.fragments[index].pending_puts.empty()) return;
  if (!attempt.has_spare()) {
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
  retry_budget_bytes_ -= static_cast<int64_t>(count_bytes(write.attempt.encoded.fragments[index]));
  send_fragment(write, index);
}

void StripeWriter::handle_durable_fragment(Write& write, uint32_t index, TargetId target,
                                           Duration latency) {
  Attempt& attempt = write.attempt;
  attempt.fragments[index].holder = target;
  attempt.latencies.emplace_back(target, latency);
  const size_t width = attempt.fragments.size();
  if (!write.callback) return finish_completion_if_idle(write);
  if (attempt.latencies.size() == (width + 1) / 2) {
    attempt.median_latency = runtime_.get_time() - attempt.start_time;
    write.timer.start(get_hedge_time(attempt) - attempt.median_latency,
                      [this, &write] { resend_late_fragments(write); });
  }
  if (attempt.latencies.size() + kMaxParityCount < width) return;
  if (count_needed_fragments(write) <= (SEAMFS_RULE("S2") ? 0 : 1)) acknowledge_stripe(write);
}

// Returns how many further fragments must become durable, at least, before the acknowledgement.
size_t StripeWriter::count_needed_fragments(const Write& write) const {
  const Attempt& attempt = write.attempt;
  const size_t outstanding_count = attempt.fragments.size() - attempt.latencies.size();
  // Where space is short, a refusal must reach the caller.
  if (write.goal == StripeGoal::kSpace || attempt.placement.has_full_members ||
      completing_count_ >= kMaxCompletingCount || retained_bytes_ >= kMaxRetainedBytes ||
      !SEAMFS_RULE("S2.early")) {
    return outstanding_count;
  }
  const FragmentShape shape = attempt.encoded.get_shape(0);
  const size_t required_count = count_required_fragments(shape.data_count, shape.parity_count);
  const size_t counted_count =
      std::ranges::count_if(attempt.fragments, [this](const Fragment& fragment) {
        // The holder's maintenance may have begun since its response.
        return fragment.holder && fragment.allows_early_acknowledgement &&
               (map_.targets.at(*fragment.holder).maintenance_end_s() == 0 ||
                !SEAMFS_RULE("S11.maintenance"));
      });
  return std::min(outstanding_count, required_count - std::min(counted_count, required_count));
}

void StripeWriter::acknowledge_stripe(Write& write) {
  Attempt& attempt = write.attempt;
  const wire::StripeManifest& manifest = attempt.encoded.manifest;
  WrittenStripe written{manifest.revision(),
                        list_references(manifest, attempt.placement.set, attempt.stripe)};
  for (Extent& extent : written.references) {
    const Fragment& fragment = attempt.fragments[extent.reference.fragment_index];
    SEAMFS_CHECK(fragment.holder || !fragment.pending_puts.empty(), "stripe={}", attempt.stripe);
    extent.reference.holder =
        fragment.holder ? *fragment.holder : fragment.pending_puts.back().target;
  }
  record_stripe_latency(runtime_.get_time() - attempt.start_time);

  write.extents = {};
  for (uint32_t index = 0; index < attempt.fragments.size(); ++index) {
    ExtentList& extents = attempt.encoded.fragments[index];
    if (attempt.fragments[index].holder) extents = {};
    write.retained_bytes += count_bytes(extents);
  }
  if (write.retained_bytes > 0) {
    SEAMFS_COVER("stripe.acknowledged_early");
    write.timer.start(kMinLateTime, [this, &write] { resend_stalled_fragments(write); });
  }
  retained_bytes_ += write.retained_bytes;
  ++completing_count_;
  Callback<WrittenStripe> callback = std::exchange(write.callback, nullptr);
  finish_completion_if_idle(write);
  start_waiting_writes();
  callback(std::move(written));
}

// Repair supplies a fragment that this gives up (S11).
void StripeWriter::handle_completion_failure(Write& write, uint32_t index, TargetId target,
                                             const Error& error) {
  Attempt& attempt = write.attempt;
  // With EEXIST, repair has begun.
  if (error.code != ESTALE && error.code != EEXIST && has_current_epoch(map_, attempt.placement)) {
    if (error.code != EAGAIN && error.code != kSpaceReserved) {
      selector_.record_failure(target, attempt.median_latency);
    }
    if (attempt.fragments[index].pending_puts.empty() && attempt.has_spare()) {
      SEAMFS_COVER("stripe.acknowledged_fragment_resent");
      return resend_fragment(write, index);
    }
  }
  finish_completion_if_idle(write);
}

// Nothing waits for these fragments, and references name their first members, so those keep them
// unless they stall.
void StripeWriter::resend_stalled_fragments(Write& write) {
  Attempt& attempt = write.attempt;
  const Duration late_time = get_late_time(attempt);
  write.timer.start(late_time / 2, [this, &write] { resend_stalled_fragments(write); });
  for (uint32_t index = 0; index < attempt.fragments.size(); ++index) {
    const Fragment& fragment = attempt.fragments[index];
    if (fragment.holder || fragment.pending_puts.empty()) continue;
    const PendingPut put = fragment.pending_puts.back();
    const Duration age = runtime_.get_time() - put.send_time;
    if (age >= late_time) selector_.suspend_target(put.target, late_time);
    if (age < get_stalled_time(attempt)) continue;
    selector_.record_failure(put.target, attempt.median_latency);
    if (attempt.has_spare() && has_current_epoch(map_, attempt.placement)) {
      SEAMFS_COVER("stripe.acknowledged_fragment_resent");
      resend_fragment(write, index);
    }
  }
}

void StripeWriter::finish_completion_if_idle(Write& write) {
  if (std::ranges::any_of(write.attempt.fragments, [](const Fragment& fragment) {
        return !fragment.holder && !fragment.pending_puts.empty();
      })) {
    return;
  }
  record_member_latencies(write.attempt);
  retained_bytes_ -= write.retained_bytes;
  end_attempt(write);
  writes_.erase(uint64_t{write.id});
  if (--completing_count_ > 0) return;
  for (Task& task : std::exchange(completion_waiters_, {})) task();
}

void StripeWriter::wait_for_completions(Task task) {
  if (completing_count_ == 0) return task();
  completion_waiters_.push_back(std::move(task));
}

void StripeWriter::record_member_latencies(const Attempt& attempt) {
  for (const auto& [holder, holder_latency] : attempt.latencies) {
    selector_.record_latency(holder, holder_latency, attempt.median_latency);
  }
  for (const Fragment& fragment : attempt.fragments) {
    if (fragment.pending_puts.empty() || fragment.pending_puts.front().is_resent) continue;
    selector_.record_latency(fragment.pending_puts.front().target,
                             runtime_.get_time() - attempt.start_time, attempt.median_latency);
  }
}

Duration StripeWriter::get_stalled_time(const Attempt& attempt) {
  return std::max(kStalledFactor * attempt.median_latency, kMinStalledTime);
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
  const Duration stalled_time = get_stalled_time(attempt);
  const Duration elapsed_time = runtime_.get_time() - attempt.start_time;
  write.timer.start(std::min(elapsed_time, late_time) / 2,
                    [this, &write] { resend_late_fragments(write); });
  // Only this many fragments are resent, data before parity. It is 0 if earlier stripes have been
  // completed since the last fragment became durable.
  const size_t needed_count = count_needed_fragments(write);
  if (needed_count == 0) return acknowledge_stripe(write);
  const bool may_hedge = needed_count <= kMaxHedgedFragmentCount &&
                         mean_latency_ <= kSaturationLatency && SEAMFS_RULE("S7.hedge");
  std::vector<TargetId> blocking_targets;
  size_t outstanding_count = 0;
  // Other stripes avoid their late members, which a hedge would conceal.
  const bool uses_late_members = attempt.placement.parity_count > kAcknowledgedParityCount;
  for (uint32_t index = 0; index < attempt.fragments.size(); ++index) {
    const Fragment& fragment = attempt.fragments[index];
    if (fragment.holder) continue;
    const PendingPut put = fragment.pending_puts.back();
    const Duration age = runtime_.get_time() - put.send_time;
    if (++outstanding_count > needed_count && age < late_time) continue;
    const bool has_spare = attempt.has_spare();
    const int64_t remaining_budget =
        retry_budget_bytes_ - static_cast<int64_t>(count_bytes(
                                  has_spare ? attempt.encoded.fragments[index] : write.extents));
    if (age < late_time) {
      // The further the budget is overdrawn, the longer the stalls that it is spent on.
      const double overdraft = static_cast<double>(remaining_budget) / kMinRetryBudgetBytes;
      if (may_hedge && has_spare && !put.is_resent &&
          (overdraft <= 0 || (uses_late_members && age >= overdraft * late_time))) {
        resend_fragment(write, index);
      }
      continue;
    }
    if (age < stalled_time) {
      selector_.record_delay(put.target, attempt.median_latency);
      selector_.suspend_target(put.target, late_time);
      if (remaining_budget < kMinRetryBudgetBytes || outstanding_count > needed_count) continue;
    } else {
      selector_.record_failure(put.target, attempt.median_latency);
    }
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
  retry_budget_bytes_ -= static_cast<int64_t>(count_bytes(write.extents));
  start_attempt(write, std::move(placement));
}

void StripeWriter::fail_write(Write& write, const Error& error) {
  // Inline batches would fill the space that collection is about to return.
  const auto is_reclaiming = [](const auto& entry) { return entry.second.is_reclaiming(); };
  if (!concerns_only_file(error) && std::ranges::none_of(map_.stripe_sets, is_reclaiming)) {
    unavailable_until_ = runtime_.get_time() + kUnavailableTime;
  }
  Callback<WrittenStripe> callback = std::move(write.callback);
  end_attempt(write);
  writes_.erase(uint64_t{write.id});
  start_waiting_writes();
  callback(std::unexpected(error));
}

}  // namespace seamfs::stripe
