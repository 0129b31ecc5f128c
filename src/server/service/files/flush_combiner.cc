#include "server/service/files/flush_combiner.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

constexpr int kMeanSampleCount = 8;
// A smaller batch would be a narrow stripe, which costs more messages than replicas do.
constexpr uint64_t kMinStripesPerBatch = 3;
// Writers that save in step leave pauses between their bursts. So a file stays busy for this long,
// or until this many batches in a row were too small.
constexpr Duration kBusyTime = 2s;
constexpr int kMaxSmallBatchCount = 3;
constexpr Duration kMinBatchDelay = 500us;
constexpr Duration kMaxBatchDelay = 50ms;
constexpr Duration kWriteTimeout = 500ms;
constexpr Duration kSuspensionTime = 2s;

}  // namespace

uint64_t FlushCombiner::get_min_stripe_bytes() const {
  const auto& sets = group_.server.map.stripe_sets;
  return sets.empty() ? 0 : sets.rbegin()->second.min_stripe_bytes();
}

uint64_t FlushCombiner::get_min_batch_bytes() const {
  if (const uint64_t byte_count = group_.server.options.min_combined_bytes) return byte_count;
  return std::min(kMinStripesPerBatch * get_min_stripe_bytes(), stripe::kMaxStripeBytes / 2);
}

bool FlushCombiner::try_combine(Request& request) {
  const uint64_t byte_count = count_inline_bytes(request.extents);
  const uint64_t min_stripe_bytes = get_min_stripe_bytes();
  // A client sends more bytes inline only if it could not write a stripe.
  if (std::exchange(request.has_passed_combiner, true) || byte_count >= min_stripe_bytes ||
      byte_count * stripe::kMaxExtentsPerMinStripe < min_stripe_bytes * request.extents.size() ||
      byte_count != count_bytes(request.extents) || !request.repeated_extents.empty() ||
      !SEAMFS_RULE("S12")) {
    return false;
  }
  Runtime& runtime = group_.server.runtime;
  const TimePoint now = runtime.get_time();
  File& file = files_.try_emplace(request.get_inode(), runtime).first->second;
  record_arrival(file, {request.get_session(), now, byte_count});
  // A flush overlaps another one if it has been resent on a new connection.
  const auto overlaps_batch = [&file](const Extent& extent) {
    return file.batch.ranges.overlaps(extent.get_range());
  };
  if (now >= file.busy_end_time || now < suspension_end_time_ ||
      !group_.server.stripe_writer.is_available() ||
      std::ranges::any_of(request.extents, overlaps_batch)) {
    return false;
  }
  add_to_batch(file, std::move(request), byte_count);
  return true;
}

// A batch waits for as long as the sessions have lately taken to send one and a half.
void FlushCombiner::record_arrival(File& file, Arrival arrival) const {
  std::deque<Arrival>& arrivals = file.arrivals;
  const auto previous = std::ranges::find(arrivals, arrival.session, &Arrival::session);
  if (previous != arrivals.end()) {
    // A record that crosses the end of a chunk is two flushes.
    arrival.byte_count = std::max(arrival.byte_count, previous->byte_count);
    file.arrival_bytes -= previous->byte_count;
    arrivals.erase(previous);
  }
  arrivals.push_back(arrival);
  file.arrival_bytes += arrival.byte_count;
  const uint64_t busy_bytes = get_min_batch_bytes() * 3 / 2;
  while (arrivals.front().time + kMaxBatchDelay < arrival.time ||
         file.arrival_bytes - arrivals.front().byte_count >= busy_bytes) {
    file.arrival_bytes -= arrivals.front().byte_count;
    arrivals.pop_front();
  }
  if (file.arrival_bytes < busy_bytes) return;
  const Duration delay = std::max(arrival.time - arrivals.front().time, kMinBatchDelay);
  file.batch_delay +=
      (delay - file.batch_delay) / (arrival.time < file.busy_end_time ? kMeanSampleCount : 1);
  file.busy_end_time = arrival.time + kBusyTime;
}

void FlushCombiner::add_to_batch(File& file, Request request, uint64_t byte_count) {
  Batch& batch = file.batch;
  if (batch.byte_count + byte_count > stripe::kMaxStripeBytes ||
      batch.extent_count + request.extents.size() > stripe::kMaxStripeExtentCount) {
    send_batch(file);
  }
  if (batch.requests.empty()) {
    file.batch_timer.start(file.batch_delay, [this, &file] { send_batch(file); });
  }
  for (const Extent& extent : request.extents) batch.ranges.insert(extent.get_range());
  batch.byte_count += byte_count;
  batch.extent_count += request.extents.size();
  batch.arrival_times.push_back(group_.server.runtime.get_time());
  batch.requests.push_back(std::move(request));
  if (file.write_count == 0 && batch.byte_count >= get_min_batch_bytes()) send_batch(file);
}

void FlushCombiner::send_batch(File& file) {
  file.batch_timer.cancel();
  Batch batch = std::exchange(file.batch, {});
  const TimePoint now = group_.server.runtime.get_time();
  for (size_t index = 0; index < batch.requests.size(); ++index) {
    batch.requests[index].batch_delay_us = (now - batch.arrival_times[index]) / 1us + 1;
  }
  if (batch.byte_count < get_min_batch_bytes()) {
    if (++file.small_batch_count >= kMaxSmallBatchCount) file.busy_end_time = TimePoint::min();
    for (Request& request : batch.requests) resume_request_(std::move(request));
    return;
  }
  ExtentList extents;
  extents.reserve(batch.extent_count);
  for (const Request& request : batch.requests) {
    extents.insert(extents.end(), request.extents.begin(), request.extents.end());
  }
  std::ranges::sort(extents, {}, &Extent::offset);
  const InodeId inode = batch.requests.front().get_inode();
  const uint64_t id = ++last_write_id_;
  StripeWrite& write = writes_.try_emplace(id, group_.server.runtime).first->second;
  write.requests = std::move(batch.requests);
  write.timeout_timer.start(kWriteTimeout, [this, id] {
    if (SEAMFS_RULE("S12.timeout")) finish_write(id, nullptr);
  });
  ++file.write_count;
  file.small_batch_count = 0;
  group_.server.stripe_writer.write_stripe(
      group_.id, inode, std::move(extents),
      group_.scope.bind([this, id](const Result<stripe::WrittenStripe>& written) {
        finish_write(id, written ? &*written : nullptr);
      }));
}

void FlushCombiner::finish_write(uint64_t id, const stripe::WrittenStripe* written) {
  const auto write = writes_.find(id);
  if (write == writes_.end()) return;
  std::vector<Request> requests = std::move(write->second.requests);
  writes_.erase(write);
  File& file = files_.at(requests.front().get_inode());
  --file.write_count;
  if (written != nullptr) {
    SEAMFS_COVER("server.flushes_combined");
  } else {
    SEAMFS_COVER("server.combined_stripe_failed");
    suspension_end_time_ = group_.server.runtime.get_time() + kSuspensionTime;
  }
  for (Request& request : requests) {
    if (written != nullptr) {
      request.combined_extents = std::exchange(request.extents, {});
      stripe::append_references(written->references, request.combined_extents, request.extents);
      request.message.mutable_flush()->set_stripe_revision(written->revision);
    }
    resume_request_(std::move(request));
  }
  if (file.write_count == 0 && file.batch.byte_count >= get_min_batch_bytes()) send_batch(file);
}

bool FlushCombiner::try_revert_closed_stripe(Request& request) {
  if (request.combined_extents.empty()) return false;
  ExtentList bytes = std::exchange(request.combined_extents, {});
  if (group_.server.stripe_writer.has_current_session(request.extents.front().reference.stripe) &&
      references_.check_references(request.extents, request.message.flush().stripe_revision())) {
    return false;
  }
  SEAMFS_COVER("server.combined_stripe_closed");
  request.extents = std::move(bytes);
  resume_request_(std::move(request));
  return true;
}

void FlushCombiner::erase_idle_files() {
  std::erase_if(files_, [now = group_.server.runtime.get_time()](const auto& entry) {
    const File& file = entry.second;
    return file.batch.requests.empty() && file.write_count == 0 &&
           now >= file.arrivals.back().time + kBusyTime;
  });
}

}  // namespace seamfs::server
