#pragma once

#include <deque>
#include <set>

#include "server/store/catalog/catalog.h"
#include "server/store/log/log_format.h"
#include "server/store/store_context.h"

namespace seamfs::store {

// Applies the frames after a checkpoint to the catalog, up to the torn tail.
class LogReplay {
 public:
  struct Outcome {
    uint64_t next_sequence = 0;  // Of the first frame that was not applied.
    Revision seen_revision = 0;
    // Not empty if frames from `next_sequence` on may have been durable: why they are unusable.
    std::string loss_cause;
  };

  LogReplay(StoreContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  void replay_log(const std::vector<SegmentDevice::SegmentInfo>& segments, LogPosition start,
                  uint64_t nonce, Callback<Outcome> callback);

 private:
  void read_next_segment();
  // Returns the bytes at `addresses`, which are whole blocks of one segment, with zeros in place of
  // unreadable blocks.
  void read_blocks(ByteRange addresses, Callback<Buffer> callback);
  void read_halves(ByteRange addresses, Callback<Buffer> callback);
  void accept_segment(SegmentDevice::SegmentInfo segment, LogAddress address,
                      std::span<const std::byte> bytes);
  void accept_frame(ParsedFrame frame);
  void apply_frame(const ParsedFrame& frame);
  [[nodiscard]] bool may_next_frame_be_unreadable() const;
  // Reads the unreadable blocks from `first_address` on again, and then finishes the replay.
  void confirm_unreadable_blocks(LogAddress first_address);
  void finish_replay();

  StoreContext& context_;
  Catalog& catalog_;
  std::deque<SegmentDevice::SegmentInfo> unread_segments_;
  LogAddress start_address_ = 0;
  uint64_t nonce_ = 0;
  Callback<Outcome> callback_;
  Outcome outcome_;
  // Consecutive frames from `outcome_.next_sequence` on. The first has a bad payload, which is
  // bit rot if it turns out to have been durable, and else a torn write.
  std::deque<ParsedFrame> undecided_frames_;
  uint64_t durable_sequence_ = 0;  // The highest in any header.
  LogAddress applied_end_ = 0;     // Of the last frame that was applied.
  RangeSet unreadable_addresses_;
  size_t unreadable_block_count_ = 0;
  std::set<uint64_t> unreadable_sequences_;  // Of frames with a header and an unreadable block.
};

}  // namespace seamfs::store
