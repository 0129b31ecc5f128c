#include "server/store/log_replay.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void LogReplay::replay_log(const std::vector<SegmentDevice::SegmentInfo>& segments,
                           LogPosition start, uint64_t nonce, Callback<Outcome> callback) {
  // Segments are allocated in order, and none is removed before a checkpoint has passed it.
  SegmentId expected_id = get_segment(start.address);
  for (const SegmentDevice::SegmentInfo& segment : segments) {
    if (segment.id >= get_segment(start.address)) unread_segments_.push_back(segment);
    if (segment.id == expected_id) ++expected_id;
  }
  if (unread_segments_.empty() ? get_segment_offset(start.address) > 0
                               : unread_segments_.back().id > expected_id) {
    outcome_.loss_cause = fmt::format("segment {} is missing", expected_id);
  }
  start_address_ = start.address;
  nonce_ = nonce;
  outcome_.next_sequence = start.sequence;
  callback_ = std::move(callback);
  read_next_segment();
}

void LogReplay::read_next_segment() {
  const uint64_t block_bytes = context_.options.block_bytes;
  while (!unread_segments_.empty()) {
    const SegmentDevice::SegmentInfo segment = unread_segments_.front();
    unread_segments_.pop_front();
    const LogAddress address = std::max(start_address_, make_address(segment.id, 0));
    const uint64_t offset = get_segment_offset(address);
    const uint64_t end = std::min(segment.size, kMaxSegmentBytes) / block_bytes * block_bytes;
    if (offset >= end) {
      accept_segment(segment, address, {});
      continue;
    }
    auto parse_segment = [this, segment, address](const Result<Buffer>& bytes) {
      if (!bytes) return callback_(std::unexpected(bytes.error()));
      accept_segment(segment, address, bytes->get_bytes());
      read_next_segment();
    };
    context_.device.read(segment.id, offset, end - offset, {},
                         context_.guard_callback(parse_segment));
    return;
  }
  finish_replay();
}

void LogReplay::accept_segment(SegmentDevice::SegmentInfo segment, LogAddress address,
                               std::span<const std::byte> bytes) {
  const uint64_t block_bytes = context_.options.block_bytes;
  LogAddress end = address;
  for (ParsedFrame& frame : parse_frames(bytes, address, nonce_, block_bytes)) {
    end = frame.header.address + round_up(frame.header.get_unpadded_size(), block_bytes);
    accept_frame(std::move(frame));
  }
  // Only a block without a frame shows that the missing part of a short segment was unused.
  if (segment.size <
      std::min(context_.options.segment_bytes, get_segment_offset(end) + block_bytes)) {
    outcome_.loss_cause = fmt::format("segment {} has only {} bytes", segment.id, segment.size);
  }
}

void LogReplay::accept_frame(ParsedFrame frame) {
  durable_sequence_ = std::max(durable_sequence_, frame.header.durable_sequence);
  outcome_.seen_revision = std::max(outcome_.seen_revision, frame.header.seen_revision);
  if (frame.records && frame.header.sequence == outcome_.next_sequence + undecided_frames_.size()) {
    undecided_frames_.push_back(std::move(frame));
  } else {
    SEAMFS_COVER("store.torn_tail");
  }
  for (; !undecided_frames_.empty(); undecided_frames_.pop_front()) {
    if (!undecided_frames_.front().is_payload_intact) {
      if (outcome_.next_sequence > durable_sequence_) return;
      SEAMFS_COVER("store.replay_corrupt_payload");
    }
    apply_frame(undecided_frames_.front());
  }
}

void LogReplay::apply_frame(const ParsedFrame& frame) {
  LogAddress payload_address = frame.header.address + sizeof(FrameHeader);
  for (const LogRecord& record : *frame.records) {
    catalog_.apply_record(record, payload_address, frame.header.sequence);
    payload_address += record.get_payload_bytes();
  }
  ++outcome_.next_sequence;
}

void LogReplay::finish_replay() {
  if (outcome_.next_sequence <= durable_sequence_) {
    outcome_.loss_cause =
        fmt::format("frame {} is missing or damaged, but frames up to {} were durable",
                    outcome_.next_sequence, durable_sequence_);
  }
  if (!undecided_frames_.empty()) SEAMFS_COVER("store.torn_payload");
  undecided_frames_.clear();
  callback_(outcome_);
}

}  // namespace seamfs::store
