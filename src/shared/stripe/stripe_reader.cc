#include "shared/stripe/stripe_reader.h"

#include <ranges>

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "shared/stripe/degraded_read.h"

namespace seamfs::stripe {
namespace {

// A holder is late after this many times the mean latency.
constexpr int kLateLatencyCount = 4;
constexpr Duration kMinLateTime = std::chrono::milliseconds(50);
constexpr int kMeanSampleCount = 64;
// Decoding reads data_count times the bytes, so after a burst only one read in kBypassCost may
// bypass a holder that is merely late.
constexpr uint64_t kBypassCost = 16;
constexpr uint64_t kMaxBypassCount = 64 * kBypassCost;
// The get cache prevents merging, which costs more than it saves unless one read in
// kDegradedReadScore is degraded. Under load a few always are, because their holder lacks the
// fragment (S7, S11).
constexpr uint64_t kDegradedReadScore = 32;
constexpr uint64_t kMinCachingScore = 64 * kDegradedReadScore;
// Smaller parts of the fetched bytes are copied, so that they do not keep the rest allocated.
constexpr uint64_t kMaxRetainedByteRatio = 4;

// Returns the visible part of `reference` with its bytes, given the holder's reply.
std::optional<Extent> extract_bytes(const Extent& reference, const ExtentList& reply) {
  const StripeReference& location = reference.reference;
  const ByteRange range = location.get_visible_range();
  ExtentList parts;
  for (auto part = std::ranges::partition_point(
           reply, [range](const Extent& extent) { return extent.get_range().end <= range.begin; });
       part != reply.end() && part->offset < range.end; ++part) {
    parts.push_back(part->crop(range));
  }
  if (!is_range_covered(range, parts)) return std::nullopt;
  Buffer bytes = concatenate_extents(parts);
  const uint32_t checksum =
      parts.size() == 1 ? parts.front().checksum : compute_crc32c(bytes.get_bytes());
  // The holder has verified the whole of an extent that it cropped.
  if (location.length == location.stored_bytes && checksum != reference.checksum &&
      SEAMFS_RULE("P8")) {
    return std::nullopt;
  }
  return Extent{reference.offset, std::move(bytes), checksum};
}

auto get_fragment_key(const StripeReference& reference) {
  return std::tuple(reference.stripe, reference.fragment_index, reference.holder);
}

}  // namespace

void StripeReader::resolve_references(InodeId inode, ExtentList extents,
                                      Callback<ExtentList> callback) {
  const auto resolution =
      std::make_shared<Resolution>(Resolution{inode, std::move(extents), std::move(callback)});
  // Before the first get, so that a decode can share all of them.
  if (std::ranges::any_of(resolution->extents, [this](const Extent& extent) {
        const auto holder = map_.targets.find(extent.reference.holder);
        return extent.is_reference() && (holder == map_.targets.end() || !holder->second.is_up());
      })) {
    cache_.enable_caching();
  }
  add_reads(resolution);
  get_task_.request();
  SEAMFS_CHECK(resolution->unfinished_count > 0, "inode={}", inode);
  if (!late_timer_.is_pending())
    late_timer_.start(get_late_time(), [this] { bypass_late_holders(); });
}

void StripeReader::add_reads(const std::shared_ptr<Resolution>& resolution) {
  // By stripe and by the file offset of the stored extent.
  std::map<std::pair<StripeId, uint64_t>, Read*> cropped_reads;
  for (Extent& extent : resolution->extents) {
    if (!extent.is_reference()) continue;
    const StripeReference& reference = extent.reference;
    const std::pair key(reference.stripe, extent.offset - reference.skipped_bytes);
    if (const auto earlier = cropped_reads.find(key); earlier != cropped_reads.end()) {
      extend_reference(earlier->second->extent, extent);
      earlier->second->parts.push_back(&extent);
      continue;
    }
    ++resolution->unfinished_count;
    const auto entry = reads_.emplace_hint(
        reads_.end(), ++last_read_id_, Read{resolution, extent, {&extent}, runtime_.get_time()});
    unsent_ids_.push_back(last_read_id_);
    if (reference.length < reference.stored_bytes) cropped_reads.emplace(key, &entry->second);
  }
}

void StripeReader::send_gets() {
  std::vector<std::pair<StripeReference, uint64_t>> unsent;
  for (const uint64_t id : std::exchange(unsent_ids_, {})) {
    const auto entry = reads_.find(id);
    if (entry != reads_.end()) unsent.emplace_back(entry->second.extent.reference, id);
  }
  std::ranges::stable_sort(unsent, {}, [](const auto& entry) {
    return std::pair(get_fragment_key(entry.first), entry.first.get_visible_range());
  });
  // The cache shares only identical gets, so they are not merged while it is in use.
  const auto can_merge = [this](const StripeReference& left, const StripeReference& right) {
    return get_fragment_key(left) == get_fragment_key(right) &&
           left.get_visible_range().end == right.get_visible_range().begin && !cache_.is_caching();
  };
  std::vector<std::vector<uint64_t>> gets;
  for (size_t index = 0; index < unsent.size(); ++index) {
    if (index == 0 || !can_merge(unsent[index - 1].first, unsent[index].first)) gets.emplace_back();
    gets.back().push_back(unsent[index].second);
  }
  std::ranges::sort(gets);  // In the order of the reads.
  for (std::vector<uint64_t>& ids : gets) read_from_holder(std::move(ids));
  for (const auto& [reference, id] : unsent) {
    if (!is_silent(reference.holder)) continue;
    if (const auto entry = reads_.find(id); entry != reads_.end()) read_from_set(entry);
  }
}

void StripeReader::read_from_holder(std::vector<uint64_t> ids) {
  const Read& first = reads_.at(ids.front());
  const StripeReference& reference = first.extent.reference;
  wire::FragmentRequest request =
      make_fragment_request({reference.set, first.resolution->inode, reference.stripe}, 0);
  encode_range({reference.get_visible_range().begin,
                reads_.at(ids.back()).extent.reference.get_visible_range().end},
               request.mutable_get()->mutable_range());
  const auto holder = holders_.try_emplace(reference.holder, Holder{0, runtime_.get_time()}).first;
  ++holder->second.get_count;
  cache_.submit_get(reference.holder, std::move(request),
                    [this, holder, ids = std::move(ids)](const Result<FragmentReply>& reply) {
                      holder->second.last_progress_time = runtime_.get_time();
                      if (--holder->second.get_count == 0) holders_.erase(holder);
                      // One corrupt extent fails a merged get.
                      const bool is_split =
                          ids.size() > 1 && !reply && reply.error().code == EBADMSG;
                      for (const uint64_t id : ids) {
                        if (client_.is_stopped() || !reads_.contains(id)) continue;
                        if (is_split) {
                          read_from_holder({id});
                        } else {
                          handle_holder_reply(id, reply);
                        }
                      }
                    });
}

void StripeReader::handle_holder_reply(uint64_t id, const Result<FragmentReply>& reply) {
  const auto entry = reads_.find(id);
  const Read& read = entry->second;
  // Repair may have given the holder another fragment of the stripe.
  const bool has_fragment =
      reply && reply->response->shape().index() == read.extent.reference.fragment_index;
  auto bytes = has_fragment ? extract_bytes(read.extent, reply->extents) : std::nullopt;
  if (!bytes) return read_from_set(entry);
  mean_latency_ += (runtime_.get_time() - read.start_time - mean_latency_) / kMeanSampleCount;
  if (bypass_count_ > 0) --bypass_count_;
  if (degraded_score_ > 0) --degraded_score_;
  finish_read(id, *std::move(bytes));
}

void StripeReader::read_from_set(ReadMap::iterator entry) {
  auto& [id, read] = *entry;
  if (std::exchange(read.is_degraded, true)) return;
  const Extent extent = read.extent;
  const StripeReference& reference = extent.reference;
  const auto set = map_.stripe_sets.find(reference.set);
  if (set == map_.stripe_sets.end()) {
    return finish_read(id,
                       make_error(EHOSTUNREACH, "stripe set {} is not in the map", reference.set));
  }
  ++degraded_read_count_;
  degraded_score_ = std::min(degraded_score_ + kDegradedReadScore, 2 * kMinCachingScore);
  if (degraded_score_ >= kMinCachingScore) cache_.enable_caching();
  DegradedRead request{.address = {reference.set, read.resolution->inode, reference.stripe},
                       .fragment_index = reference.fragment_index,
                       .range = reference.get_stored_range(),
                       .checksums = {{reference.get_stored_range(), extent.checksum}},
                       .avoided_target = reference.holder,
                       .late_time = get_late_time(),
                       .cache = read.uses_cache ? &cache_ : nullptr};
  for (const auto& member : set->second.members()) {
    if (is_silent(member.target())) request.silent_targets.push_back(member.target());
    const auto target = map_.targets.find(member.target());
    if (skips_out_members_ && target != map_.targets.end() && target->second.is_out() &&
        !target->second.is_up()) {
      request.out_targets.push_back(member.target());
    }
  }
  start_degraded_read(runtime_, client_, set->second, request,
                      [this, id, extent](Result<Buffer> bytes) {
                        if (!bytes) return handle_degraded_failure(id, bytes.error());
                        const Extent stored{extent.offset - extent.reference.skipped_bytes,
                                            *std::move(bytes), extent.checksum};
                        finish_read(id, stored.crop(extent.get_range()));
                      });
}

// Only current answers can prove that too few fragments exist (S3).
void StripeReader::handle_degraded_failure(uint64_t id, const Error& error) {
  const auto entry = reads_.find(id);
  if (entry == reads_.end()) return;
  cache_.clear_replies();
  if (error.code != ENOENT || !std::exchange(entry->second.uses_cache, false)) {
    return finish_read(id, std::unexpected(error));
  }
  entry->second.is_degraded = false;
  read_from_set(entry);
}

void StripeReader::finish_read(uint64_t id, Result<Extent> bytes) {
  const auto node = reads_.extract(id);
  if (node.empty()) return;
  Resolution& resolution = *node.mapped().resolution;
  if (bytes) {
    const Read& read = node.mapped();
    uint64_t visible_bytes = 0;
    for (const Extent* part : read.parts) visible_bytes += part->get_length();
    const uint64_t fetched_bytes =
        read.is_degraded ? read.extent.reference.stored_bytes : read.extent.get_length();
    for (Extent* part : read.parts) {
      *part = bytes->crop(part->get_range());
      if (fetched_bytes > kMaxRetainedByteRatio * visible_bytes) {
        part->data = Buffer::copy_from(part->data.get_bytes());
      }
    }
  } else {
    resolution.status = std::unexpected(bytes.error());
  }
  if (--resolution.unfinished_count > 0) return;
  if (!resolution.status) return resolution.callback(std::unexpected(resolution.status.error()));
  resolution.callback(std::move(resolution.extents));
}

Duration StripeReader::get_late_time() const {
  return std::max(kLateLatencyCount * mean_latency_, kMinLateTime);
}

bool StripeReader::is_silent(TargetId target) const {
  const auto holder = holders_.find(target);
  return holder != holders_.end() &&
         runtime_.get_time() >= holder->second.last_progress_time + 2 * get_late_time();
}

Duration StripeReader::get_common_silence() const {
  std::map<ServerId, Duration> silence_by_server;
  for (const auto& [target, holder] : holders_) {
    Duration& silence = silence_by_server[get_server_id(target)];
    silence = std::max(silence, runtime_.get_time() - holder.last_progress_time);
  }
  const auto set = map_.stripe_sets.find(reads_.begin()->second.extent.reference.set);
  if (set == map_.stripe_sets.end() || silence_by_server.size() <= set->second.parity_count()) {
    return {};
  }
  std::vector<Duration> silences;
  std::ranges::copy(std::views::values(silence_by_server), std::back_inserter(silences));
  std::ranges::sort(silences, std::greater());
  return silences[set->second.parity_count()];
}

void StripeReader::bypass_late_holders() {
  if (reads_.empty()) return;
  // Its cause is probably this node's link, which decoding would load further.
  if (const Duration silence = get_common_silence(); silence >= kMinLateTime / 2) {
    mean_latency_ = std::max(mean_latency_, silence);
  }
  late_timer_.start(get_late_time() / 2, [this] { bypass_late_holders(); });
  const TimePoint latest_start = runtime_.get_time() - get_late_time();
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto entry = next++;
    if (entry->second.start_time > latest_start) return;
    if (entry->second.is_degraded) continue;
    if (!is_silent(entry->second.extent.reference.holder)) {
      if (bypass_count_ >= kMaxBypassCount) continue;
      bypass_count_ += kBypassCost;
    }
    SEAMFS_COVER("stripe.late_holder_bypassed");
    read_from_set(entry);
  }
}

}  // namespace seamfs::stripe
