#include "server/store/log_replay.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {

void LogReplay::replay_log(const std::vector<SegmentDevice::SegmentInfo>& segments,
                           LogPosition start, uint64_t nonce, Callback<Outcome> callback) {
  for (const SegmentDevice::SegmentInfo& segment : segments) {
    if (segment.id >= get_segment(start.address)) unread_segments_.push_back(segment);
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
    if (offset >= end) continue;
    auto parse_segment = [this, address, block_bytes](const Result<Buffer>& bytes) {
      if (!bytes) return callback_(std::unexpected(bytes.error()));
      for (ParsedFrame& frame : parse_frames(bytes->get_bytes(), address, nonce_, block_bytes)) {
        accept_frame(std::move(frame));
      }
      read_next_segment();
    };
    context_.device.read(segment.id, offset, end - offset, {},
                         context_.guard_callback(parse_segment));
    return;
  }
  finish_replay();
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
    callback_(make_error(EBADMSG,
                         "the segment log is corrupt: frame {} is missing or damaged, but frames "
                         "up to {} were durable; empty the data directory to rebuild this server",
                         outcome_.next_sequence, durable_sequence_));
    return;
  }
  if (!undecided_frames_.empty()) SEAMFS_COVER("store.torn_payload");
  undecided_frames_.clear();
  callback_(outcome_);
}

}  // namespace seamfs::store
