#pragma once

#include "tools/copy/transfer/destination.h"

namespace seamfs::copy {

// Brings one segment of a copy up to date, and then stores its record.
class SegmentCopier {
 public:
  // `file_size` is that of the source. `pending` includes the segment up to that size.
  SegmentCopier(SourceFile& source, Destination& destination, uint64_t offset, uint64_t file_size,
                PendingBytes& pending, Context& context);

  // Returns the segment's contents. Fails with ERESTART if the destination must rewind first.
  Result<Contents> run();
  [[nodiscard]] uint64_t get_rewind_offset() const { return rewind_offset_; }

 private:
  struct PieceTask {
    ByteRange range;
    bool may_have_unrecorded_bytes = false;
    bool is_written = false;
    bool is_damaged = false;  // The uploaded piece differs from its record.
  };

  Result<std::vector<PieceTask>> list_tasks();
  // Fails if the copy differs from its record outside `tasks`, which compare their own bytes.
  Status verify_retained_bytes(const std::vector<PieceTask>& tasks);
  Status update_copy_token();
  Status copy_piece(PieceTask& task);
  // Fails if the copy has bytes of `piece` that the original has lost.
  [[nodiscard]] Status check_lost_bytes(const Piece& piece) const;
  // Fills the holes of `piece` with the bytes that an earlier run has salvaged.
  Status add_salvaged_bytes(Piece& piece);
  // These return the ranges to write, after keeping the bytes that this will replace.
  Result<RangeSet> prepare_in_place(const PieceTask& task, const Piece& piece,
                                    const Contents& contents);
  Result<RangeSet> prepare_upload(PieceTask& task, const Piece& piece, const Contents& contents);
  // Returns the blocks in which `piece` does not have all recorded bytes.
  [[nodiscard]] RangeSet list_replaced_blocks(const Piece& piece, const Contents& contents) const;
  // Fails if the copy is write-once and would refuse `piece` in place of `old_piece`.
  [[nodiscard]] Status check_overwrite(const Piece& old_piece, const Piece& piece) const;
  Status keep_blocks(const Piece& old_piece, const RangeSet& blocks);
  // Returns where the stored bytes of `range` differ from `record_`.
  Result<RangeSet> find_stored_differences(ByteRange range);
  Status read_back(ByteRange range);
  std::unexpected<Error> request_rewind(uint64_t offset);

  SourceFile& source_;
  Destination& destination_;
  CopyData& data_;
  const CopyData::Traits traits_;
  const ByteRange segment_;
  const ByteRange range_;  // The part of `segment_` below the file's size.
  PendingBytes& pending_;
  Context& context_;
  SegmentRecord old_record_;
  bool may_be_damaged_ = false;   // The data may lack bytes that `old_record_` describes.
  bool repeats_salvage_ = false;  // `old_record_` is a part of the same damaged segment.
  std::mutex mutex_;              // Guards the next two.
  SegmentRecord record_;
  uint64_t rewind_offset_ = kMaxFileBytes;
};

}  // namespace seamfs::copy
