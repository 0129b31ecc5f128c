#include "server/store/log/log_writer.h"

#include <algorithm>

#include "server/store/encoding.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

constexpr Duration kAllocationRetryDelay = std::chrono::milliseconds(100);
// An open frame with this fraction of `frame_bytes` is written like a full one.
constexpr uint64_t kLargeFrameDivisor = 4;

}  // namespace

LogWriter::LogWriter(StoreContext& context, SegmentTable& segments, Task handle_disk_full)
    : context_(context),
      segments_(segments),
      handle_disk_full_(std::move(handle_disk_full)),
      marker_timer_(context.runtime),
      allocation_timer_(context.runtime) {}

void LogWriter::start(LogPosition position, uint64_t nonce, Revision seen_revision) {
  nonce_ = nonce;
  seen_revision_ = seen_revision;
  durable_seen_revision_ = seen_revision;
  tail_address_ = position.address;
  durable_sequence_ = position.sequence - 1;
  allocated_end_ = get_tail_segment();
  segments_.add_segment(get_tail_segment());
  allocate_next_segment();
}

LogAddress LogWriter::append_records(std::span<const LogRecord> records,
                                     const ExtentList& extents) {
  Encoder encoder;
  for (const LogRecord& record : records) encode_value(record, encoder);
  const std::string encoded = encoder.take_output();
  Frame& frame = extend_frame(encoded.size() + records.front().get_payload_bytes());
  frame.records += encoded;
  const LogAddress payload_address = frame.payload_end;
  const auto append_payload = [&frame](Buffer payload) {
    frame.payload_addresses.push_back(frame.payload_end);
    frame.payload_end += payload.size();
    frame.payloads.push_back(std::move(payload));
  };
  for (const Extent& extent : extents) {
    if (extent.is_reference()) continue;
    append_payload(extent.data);
    if (!records.front().has_trailers()) continue;
    const uint32_t trailer = compute_trailer(extent.checksum, frame.payload_addresses.back());
    append_payload(Buffer::copy_from(std::as_bytes(std::span(&trailer, 1))));
  }
  return payload_address;
}

LogWriter::Frame& LogWriter::extend_frame(uint64_t byte_count) {
  const LogStoreOptions& options = context_.options;
  const auto fits_in_segment = [&](LogAddress address, uint64_t size) {
    return get_segment_offset(address) + size <= options.segment_bytes;
  };
  if (is_frame_open_) {
    const uint64_t size = frames_.back().unpadded_size + byte_count;
    is_frame_open_ = size <= options.frame_bytes && fits_in_segment(frames_.back().address, size);
  }
  if (!is_frame_open_) {
    if (get_segment_offset(tail_address_) > 0 &&
        !fits_in_segment(tail_address_, sizeof(FrameHeader) + byte_count)) {
      tail_address_ = make_address(get_tail_segment() + 1, 0);
      segments_.add_segment(get_tail_segment());
      allocate_next_segment();
    }
    frames_.push_back({.address = tail_address_,
                       .payload_end = tail_address_ + sizeof(FrameHeader),
                       .start_time = context_.runtime.get_time()});
    is_frame_open_ = true;
  }
  Frame& frame = frames_.back();
  frame.unpadded_size += byte_count;
  const LogAddress end = frame.address + get_padded_size(frame.unpadded_size);
  SEAMFS_CHECK(get_segment(end) == get_tail_segment(), "record_bytes={}", byte_count);
  appended_bytes_ += end - std::exchange(tail_address_, end);
  schedule_writes();
  return frame;
}

void LogWriter::wait_for_durability(Task task) {
  if (frames_.empty()) {
    context_.runtime.defer(context_.guard_callback(std::move(task)));
  } else {
    frames_.back().waiters.push_back(std::move(task));
  }
}

LogPosition LogWriter::close_frame() {
  if (std::exchange(is_frame_open_, false)) schedule_writes();
  return {tail_address_, get_last_sequence() + 1};
}

void LogWriter::set_paused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused) && !is_paused) schedule_writes();
}

void LogWriter::schedule_writes() {
  if (std::exchange(is_write_scheduled_, true)) return;
  context_.runtime.defer_output(context_.guard_callback([this] {
    is_write_scheduled_ = false;
    start_writes();
  }));
}

void LogWriter::start_writes() {
  while (!is_paused_ && submitted_count_ < frames_.size()) {
    const bool is_open = is_frame_open_ && submitted_count_ + 1 == frames_.size();
    const LogStoreOptions& options = context_.options;
    const bool is_small =
        is_open && frames_.back().unpadded_size < options.frame_bytes / kLargeFrameDivisor;
    const size_t limit = is_small ? options.eager_write_count : options.max_write_count;
    if (write_count_ >= limit) return;
    if (get_segment(frames_[submitted_count_].address) >= allocated_end_) return;
    if (is_open) is_frame_open_ = false;
    write_next_frame();
  }
}

void LogWriter::write_next_frame() {
  Frame& frame = frames_[submitted_count_++];
  const FrameHeader header{.nonce = nonce_,
                           .address = frame.address,
                           .sequence = durable_sequence_ + submitted_count_,
                           .durable_sequence = durable_sequence_,
                           .seen_revision = seen_revision_};
  needs_marker_ = false;
  frame.seen_revision = seen_revision_;
  frame.start_time = context_.runtime.get_time();
  if (write_count_++ == 0) busy_start_time_ = frame.start_time;
  context_.device.write(
      get_segment(frame.address), get_segment_offset(frame.address),
      encode_frame(header, frame.payloads, frame.records, context_.options.block_bytes),
      context_.guard_callback([this, sequence = header.sequence](const Status& status) {
        finish_write(sequence, status);
      }));
}

void LogWriter::finish_write(uint64_t sequence, const Status& status) {
  if (!status) return context_.report_failure(status.error());
  --write_count_;
  Frame& written = frames_[sequence - durable_sequence_ - 1];
  written.is_written = true;
  const TimePoint now = context_.runtime.get_time();
  ++statistics_.write_count;
  statistics_.byte_count += get_padded_size(written.unpadded_size);
  statistics_.latency_sum += now - written.start_time;
  statistics_.busy_time += now - std::exchange(busy_start_time_, now);
  while (!frames_.empty() && frames_.front().is_written) {
    Frame frame = std::move(frames_.front());
    frames_.pop_front();
    --submitted_count_;
    ++durable_sequence_;
    durable_seen_revision_ = frame.seen_revision;
    durable_bytes_ += get_padded_size(frame.unpadded_size);
    needs_marker_ |= !frame.records.empty();
    for (Task& waiter : frame.waiters) {
      waiter();
      if (context_.has_failed) return;
    }
  }
  schedule_writes();
  schedule_marker();
}

void LogWriter::raise_seen_revision(Revision revision) {
  if (revision <= seen_revision_) return;
  seen_revision_ = revision;
  needs_marker_ = true;
  schedule_marker();
}

void LogWriter::flush_seen_revision(Task on_durable) {
  const Revision submitted_revision =
      frames_.empty() ? durable_seen_revision_ : frames_.back().seen_revision;
  if (submitted_count_ == frames_.size() && submitted_revision < seen_revision_) extend_frame(0);
  wait_for_durability(std::move(on_durable));
}

// Without a marker, replay could not tell corruption of the last frames from a torn write.
void LogWriter::schedule_marker() {
  if (!needs_marker_ || !frames_.empty() || marker_timer_.is_pending()) return;
  marker_timer_.start(context_.options.marker_delay, context_.guard_callback([this] {
    if (needs_marker_ && frames_.empty()) extend_frame(0);
  }));
}

void LogWriter::allocate_next_segment() {
  if (is_allocating_ || allocation_timer_.is_pending()) return;
  if (allocated_end_ > get_tail_segment() + context_.options.spare_segment_count) return;
  is_allocating_ = true;
  auto finish_allocation = [this](const Status& status) {
    is_allocating_ = false;
    if (status) {
      ++allocated_end_;
      start_writes();
      allocate_next_segment();
    } else if (status.error().code == ENOSPC) {
      SEAMFS_COVER("store.disk_full");
      allocation_timer_.start(kAllocationRetryDelay,
                              context_.guard_callback([this] { allocate_next_segment(); }));
      handle_disk_full_();
    } else {
      context_.report_failure(status.error());
    }
  };
  context_.device.allocate(allocated_end_, context_.options.segment_bytes,
                           context_.guard_callback(finish_allocation));
}

const Buffer* LogWriter::find_pending_payload(LogAddress address) const {
  const auto next = std::ranges::upper_bound(frames_, address, {}, &Frame::address);
  if (next == frames_.begin()) return nullptr;
  const Frame& frame = *std::prev(next);
  const auto position = std::ranges::lower_bound(frame.payload_addresses, address);
  SEAMFS_CHECK(position != frame.payload_addresses.end() && *position == address, "address={}",
               address);
  return &frame.payloads[position - frame.payload_addresses.begin()];
}

int64_t LogWriter::get_spare_bytes() const {
  return static_cast<int64_t>((allocated_end_ - get_tail_segment()) *
                                  context_.options.segment_bytes -
                              get_segment_offset(tail_address_));
}

Duration LogWriter::get_oldest_pending_age() const {
  if (frames_.empty()) return {};
  // Each completed write advances `busy_start_time_`, so a long queue is no stall.
  return context_.runtime.get_time() - std::max(frames_.front().start_time, busy_start_time_);
}

}  // namespace seamfs::store
