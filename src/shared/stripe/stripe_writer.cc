#include "shared/stripe/stripe_writer.h"

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::stripe {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kUnavailableTime = std::chrono::seconds(1);
// A fragment is late after this many times its stripe's median latency.
constexpr int kLateMedianCount = 4;
constexpr Duration kMinLateTime = std::chrono::milliseconds(15);
constexpr Duration kMaxNarrowingDelay = std::chrono::milliseconds(500);
constexpr int kMeanSampleCount = 4;
// Resends may add this share to the written bytes, after a burst.
constexpr uint64_t kResendShareDivisor = 8;
constexpr uint64_t kMaxResendDebtBytes = 4 * kMiB;

}  // namespace

bool StripeWriter::is_available() const {
  return !map_.stripe_sets.empty() && runtime_.get_time() >= unavailable_until_;
}

void StripeWriter::write_stripe(SessionId session, const FileLayout& layout, ExtentList extents,
                                Callback<WrittenStripe> callback) {
  resend_debt_bytes_ -= std::min(resend_debt_bytes_, count_bytes(extents) / kResendShareDivisor);
  Write& write = writes_.try_emplace(writes_.end(), ++last_write_id_, runtime_)->second;
  write.id = last_write_id_;
  write.session = session;
  write.layout = layout;
  write.extents = std::move(extents);
  write.callback = std::move(callback);
  start_attempt(write, selector_.select_placement());
}

void StripeWriter::start_attempt(Write& write, std::optional<Placement> placement) {
  write.attempt = {};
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
  manifest.set_revision(map_.revision);
  const uint64_t min_fragment_bytes = map_.stripe_sets.at(placement->set).min_fragment_bytes();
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

// The fragments of an abandoned attempt are never referenced, so the collector deletes them.
void StripeWriter::restart_write(Write& write, const Error& cause) {
  SEAMFS_COVER("stripe.write_restarted");
  ++statistics_.abandoned_stripe_count;
  if (write.attempt_count >= kMaxAttemptCount) return finish_write(write, std::unexpected(cause));
  write.attempt = {};
  write.timer.start(kRetryDelay * (write.attempt_count - 1),
                    [this, &write] { start_attempt(write, selector_.select_placement()); });
}

// Each target gets at most one fragment of an attempt (S2).
void StripeWriter::send_fragment(Write& write, uint32_t index) {
  Attempt& attempt = write.attempt;
  const TargetId target = attempt.placement.targets.at(attempt.used_target_count++);
  attempt.fragments[index].pending_targets.push_back(target);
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
    std::erase(fragment.pending_targets, target);
    if (fragment.holder) return;
    if (!reply) return handle_failure(entry->second, index, target, reply.error());
    handle_durable_fragment(entry->second, index, target, runtime_.get_time() - send_time);
  };
  client_.submit(target, std::move(request), std::move(handle_reply), std::move(payload));
}

void StripeWriter::handle_failure(Write& write, uint32_t index, TargetId target,
                                  const Error& error) {
  Attempt& attempt = write.attempt;
  if (error.code == ESTALE) return finish_write(write, std::unexpected(error));
  const auto set = map_.stripe_sets.find(attempt.placement.set);
  if (set == map_.stripe_sets.end() || set->second.epoch() != attempt.placement.epoch) {
    return restart_write(write, error);
  }
  // The first EAGAIN usually means that a new map is on its way to one of the two nodes.
  if (error.code != EAGAIN || write.attempt_count > 1) {
    selector_.record_failure(target, attempt.median_latency);
  }
  if (!attempt.fragments[index].pending_targets.empty()) return;
  if (attempt.used_target_count == attempt.placement.targets.size()) {
    return restart_write(write, error);
  }
  SEAMFS_COVER("stripe.failed_fragment_resent");
  ++statistics_.resent_fragment_count;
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
    Duration late_time = std::max(kLateMedianCount * attempt.median_latency, kMinLateTime);
    // Without a spare the whole stripe is written again, which must not happen merely because the
    // members of a saturated set have queues of different lengths.
    if (attempt.used_target_count == attempt.placement.targets.size()) {
      late_time =
          std::max(late_time, std::min(kLateMedianCount * mean_latency_, kMaxNarrowingDelay));
    }
    write.timer.start(late_time - attempt.median_latency,
                      [this, &write] { resend_late_fragments(write); });
  }
  if (attempt.latencies.size() < (SEAMFS_RULE("S2") ? width : width - 1)) return;

  for (const auto& [holder, holder_latency] : attempt.latencies) {
    selector_.record_latency(holder, holder_latency, attempt.median_latency);
  }
  const wire::StripeManifest& manifest = attempt.encoded.manifest;
  ExtentList references = list_references(manifest, attempt.placement.set, attempt.stripe);
  for (Extent& extent : references) {
    extent.reference.holder = attempt.fragments[extent.reference.fragment_index].holder.value_or(0);
  }
  mean_latency_ += (runtime_.get_time() - attempt.start_time - mean_latency_) / kMeanSampleCount;
  ++statistics_.stripe_count;
  finish_write(write, WrittenStripe{manifest.revision(), std::move(references)});
}

void StripeWriter::resend_late_fragments(Write& write) {
  Attempt& attempt = write.attempt;
  write.timer.start(runtime_.get_time() - attempt.start_time,
                    [this, &write] { resend_late_fragments(write); });
  std::vector<TargetId> blocking_targets;
  for (uint32_t index = 0; index < attempt.fragments.size(); ++index) {
    const Fragment& fragment = attempt.fragments[index];
    if (fragment.holder) continue;
    const TargetId target = fragment.pending_targets.back();
    selector_.record_failure(target, attempt.median_latency);
    if (resend_debt_bytes_ >= kMaxResendDebtBytes) continue;
    if (attempt.used_target_count == attempt.placement.targets.size()) {
      blocking_targets.push_back(target);
      continue;
    }
    SEAMFS_COVER("stripe.late_fragment_resent");
    ++statistics_.resent_fragment_count;
    resend_debt_bytes_ += count_bytes(attempt.encoded.fragments[index]);
    send_fragment(write, index);
  }
  if (blocking_targets.empty() || write.attempt_count >= kMaxAttemptCount) return;

  // Without a spare, only a narrower stripe avoids the late members.
  auto placement = selector_.select_placement();
  if (!placement || std::ranges::find_first_of(placement->targets, blocking_targets) !=
                        placement->targets.end()) {
    return;
  }
  SEAMFS_COVER("stripe.narrowed");
  ++statistics_.abandoned_stripe_count;
  resend_debt_bytes_ += count_bytes(write.extents);
  start_attempt(write, std::move(placement));
}

void StripeWriter::finish_write(Write& write, Result<WrittenStripe> result) {
  if (!result && result.error().code != ESTALE) {
    unavailable_until_ = runtime_.get_time() + kUnavailableTime;
  }
  Callback<WrittenStripe> callback = std::move(write.callback);
  writes_.erase(uint64_t{write.id});
  callback(std::move(result));
}

}  // namespace seamfs::stripe
