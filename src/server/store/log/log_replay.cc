#include "server/store/log/log_replay.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

// With more, the whole disk has failed, perhaps temporarily, and nothing may be given up.
constexpr size_t kMaxUnreadableBlockCount = 32;

}  // namespace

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
  start_address_ = applied_end_ = start.address;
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
    return read_blocks({address, address + (end - offset)}, parse_segment);
  }
  confirm_unreadable_blocks(0);
}

void LogReplay::read_blocks(ByteRange addresses, Callback<Buffer> callback) {
  auto handle_bytes = [this, addresses,
                       callback = std::move(callback)](Result<Buffer> bytes) mutable {
    if (bytes) return callback(std::move(bytes));
    const uint64_t block_bytes = context_.options.block_bytes;
    if (addresses.size() > block_bytes) return read_halves(addresses, std::move(callback));
    if (++unreadable_block_count_ > kMaxUnreadableBlockCount) return callback(std::move(bytes));
    spdlog::warn("replay skips the block at offset {} of segment {}: {}",
                 get_segment_offset(addresses.begin), get_segment(addresses.begin),
                 bytes.error().message);
    unreadable_addresses_.insert(addresses);
    callback(Buffer::copy_from(std::vector<std::byte>(block_bytes)));
  };
  context_.device.read(get_segment(addresses.begin), get_segment_offset(addresses.begin),
                       addresses.size(), {}, context_.guard_callback(std::move(handle_bytes)));
}

void LogReplay::read_halves(ByteRange addresses, Callback<Buffer> callback) {
  const uint64_t middle =
      addresses.begin + round_up(addresses.size() / 2, context_.options.block_bytes);
  auto read_second = [=, this, callback = std::move(callback)](Result<Buffer> first) mutable {
    if (!first) return callback(std::move(first));
    auto join_halves = [first, callback = std::move(callback)](Result<Buffer> second) mutable {
      if (!second) return callback(std::move(second));
      callback(concatenate_extents(ExtentList{{.data = *first}, {.data = *second}}));
    };
    read_blocks({middle, addresses.end}, std::move(join_halves));
  };
  read_blocks({addresses.begin, middle}, std::move(read_second));
}

void LogReplay::accept_segment(SegmentDevice::SegmentInfo segment, LogAddress address,
                               std::span<const std::byte> bytes) {
  const uint64_t block_bytes = context_.options.block_bytes;
  LogAddress end = address;
  for (ParsedFrame& frame : parse_frames(bytes, address, nonce_, block_bytes)) {
    end = frame.header.address + round_up(frame.header.get_unpadded_size(), block_bytes);
    if (unreadable_addresses_.overlaps({frame.header.address, end})) {
      unreadable_sequences_.insert(frame.header.sequence);
    }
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
  applied_end_ = frame.header.address +
                 round_up(frame.header.get_unpadded_size(), context_.options.block_bytes);
}

// A frame follows its predecessor, or begins the next segment.
bool LogReplay::may_next_frame_be_unreadable() const {
  return unreadable_sequences_.contains(outcome_.next_sequence) ||
         unreadable_addresses_.contains_value(applied_end_) ||
         unreadable_addresses_.contains_value(make_address(get_segment(applied_end_) + 1, 0));
}

// A failure of the whole disk that ends during the replay must not pass for bad sectors.
void LogReplay::confirm_unreadable_blocks(LogAddress first_address) {
  const auto addresses = unreadable_addresses_.find_first({first_address, UINT64_MAX});
  if (!addresses) return finish_replay();
  const LogAddress address = addresses->begin;
  const uint64_t block_bytes = context_.options.block_bytes;
  auto handle_bytes = [this, address, block_bytes](const Result<Buffer>& bytes) {
    if (!bytes) return confirm_unreadable_blocks(address + block_bytes);
    callback_(make_error(EIO, "the block at offset {} of segment {} was unreadable only at first",
                         get_segment_offset(address), get_segment(address)));
  };
  context_.device.read(get_segment(address), get_segment_offset(address), block_bytes, {},
                       context_.guard_callback(std::move(handle_bytes)));
}

void LogReplay::finish_replay() {
  // Unlike a torn frame, it may have been durable although no later one says so.
  if (may_next_frame_be_unreadable()) {
    outcome_.loss_cause =
        fmt::format("frame {} may be in an unreadable block", outcome_.next_sequence);
  }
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
