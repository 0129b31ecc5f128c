#include "server/store/packing/block_codec.h"

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "server/store/packing/range_coder.h"

namespace seamfs::store {
namespace {

constexpr char kBlockFormat = 1;
// Bounds the memory that malformed input can claim.
constexpr uint64_t kMaxDecodedExtentCount = uint64_t{1} << 20;
constexpr uint64_t kFrameAlignment = 4 * kKiB;

// Returns the most frequent extent length.
uint64_t find_record_bytes(std::span<const BlockChunk> chunks) {
  absl::flat_hash_map<uint64_t, size_t> counts;
  std::pair<size_t, uint64_t> mode{0, 1};
  for (const BlockChunk& chunk : chunks) {
    for (const ExtentLocation& extent : chunk.row.extents.get_extents()) {
      const uint64_t length = extent.length;
      mode = std::max(mode, {++counts[length], length});
    }
  }
  return mode.second;
}

// Codes each field by a prediction from the extents before it. In the decoder, the arguments named
// `input` have default values. A field that is 0 in one kind of extent is not coded for it.
template <bool IsEncoder>
class BlockCoder {
 public:
  BlockCoder(RangeCoder<IsEncoder>& coder, uint64_t record_bytes)
      : coder_(coder), record_bytes_(record_bytes) {}

  // Codes all but the extents. A fragment's version is its shape, whose low byte is random.
  void code_summary(const BlockChunk& input, BlockChunk& output) {
    const ChunkRow& row = input.row;
    output.index = last_index_ += coder_.code_number(models_.index_step, input.index - last_index_);
    output.row.group = last_group_ = coder_.code_difference(models_.owner, row.group, last_group_);
    output.row.inode = last_inode_ = coder_.code_difference(models_.owner, row.inode, last_inode_);
    Version& last = last_chunk_version_;
    const uint64_t sequence = row.version.sequence;
    last.epoch = coder_.code_difference(models_.chunk_epoch, row.version.epoch, last.epoch);
    if (is_fragment_group(last_group_)) {
      const uint64_t high =
          coder_.code_difference(models_.chunk_sequence, sequence >> 8, last.sequence >> 8);
      last.sequence = high << 8 | coder_.code_number(models_.fragment_index, sequence & 0xff);
    } else {
      last.sequence = coder_.code_difference(models_.chunk_sequence, sequence, last.sequence);
    }
    output.row.version = last;
  }

  // Returns nothing if the input is malformed. The encoder returns an empty map.
  std::optional<ExtentMap> code_extents(const BlockChunk& chunk) {
    is_adjacent_ = chunk.index == std::exchange(previous_index_, chunk.index) + 1;
    const std::vector<ExtentLocation>& inputs = chunk.row.extents.get_extents();
    const uint64_t count = coder_.code_number(models_.extent_count, inputs.size());
    extent_count_ += std::min(count, kChunkBytes);
    if (!IsEncoder && extent_count_ >= kMaxDecodedExtentCount) return std::nullopt;

    std::vector<ExtentLocation> extents;
    if (!IsEncoder) extents.reserve(count);
    uint64_t end = 0;
    for (size_t index = 0; index < count; ++index) {
      const Rank rank = index == 0 ? kFirst : index + 1 == count ? kLast : kInner;
      previous_ = code_extent(IsEncoder ? inputs[index] : ExtentLocation{}, rank, end);
      if (previous_.offset < end || previous_.length == 0) return std::nullopt;
      end = previous_.get_range().end;
      if (!IsEncoder) extents.push_back(previous_);
    }
    if (count == 0 || end > kChunkBytes || !coder_.is_valid()) return std::nullopt;
    return ExtentMap(std::move(extents));
  }

 private:
  enum Rank : uint8_t { kFirst, kInner, kLast, kRankCount };  // Of an extent in its chunk.
  // Predictions that depend on the records in a fragment so far distinguish this many counts.
  static constexpr uint64_t kFillCount = 16;

  // One writer's references.
  struct Stream {
    ExtentLocation last;
    size_t successor = 0;  // The stream whose reference followed `last`'s predecessor.
  };

  struct Models {
    NumberModel index_step, owner, extent_count, chunk_epoch, chunk_sequence, fragment_index;
    NumberModel crop, length, last_length, epoch, sequence, first_sequence, inline_sequence;
    NumberModel stream, writer, stripe, first_stripe, set, holder, new_holder, first_fragment;
    NumberModel record_position, position, segment;
    std::array<NumberModel, kRankCount> gap;
    std::array<NumberModel, 2 * kFillCount> fragment_step;
    BitModel repeats_offset, is_cropped, is_reference, is_unverified, has_trailer;
    BitModel keeps_version, keeps_holder, is_aligned_to_record, ends_at_record, keeps_alignment;
    std::array<BitModel, 2> has_next_position;
    std::array<BitModel, 2 * kFillCount*(kMaxDataCount + 1)> keeps_stripe;
    std::array<BitModel, kRankCount> follows_successor, keeps_stream, is_contiguous;
    std::array<BitModel, 2 * kRankCount> has_record_length, completes_record;
  };

  ExtentLocation code_extent(const ExtentLocation& input, Rank rank, uint64_t previous_end) {
    ExtentLocation extent;
    if (rank == kLast &&
        coder_.code_bit(models_.repeats_offset,
                        input.offset == last_final_.offset && input.offset != previous_end)) {
      extent.offset = last_final_.offset;
    } else {
      extent.offset =
          previous_end + coder_.code_number(models_.gap[rank], input.offset - previous_end);
    }
    extent.length = extent.stored_bytes = code_length(input.length, extent.offset, rank);
    if (coder_.code_bit(models_.is_cropped,
                        input.stored_bytes != input.length || input.skipped_bytes != 0)) {
      extent.skipped_bytes = coder_.code_number(models_.crop, input.skipped_bytes);
      extent.stored_bytes = coder_.code_number(models_.crop, input.stored_bytes);
    }
    if (coder_.code_bit(models_.is_reference, input.is_reference())) {
      code_reference(input, rank, extent);
    } else {
      code_inline_extent(input, rank, extent);
    }
    if (coder_.code_bit(models_.is_unverified, is_unverified(input.version))) {
      extent.version = mark_as_unverified(extent.version);
    }
    if (!extent.has_trailer) extent.checksum = coder_.code_bits(input.checksum, 32);
    if (rank == kLast) last_final_ = extent;
    return extent;
  }

  // A chunk boundary divides a record into two extents.
  uint64_t code_length(uint64_t input, uint64_t offset, Rank rank) {
    const bool follows_part = previous_.length < record_bytes_ && (rank != kFirst || is_adjacent_);
    const size_t context = 2 * rank + (follows_part ? 1 : 0);
    const uint64_t whole = std::min(record_bytes_, kChunkBytes - offset);
    if (coder_.code_bit(models_.has_record_length[context], input == whole)) return whole;
    const uint64_t rest = record_bytes_ - previous_.length;
    if (coder_.code_bit(models_.completes_record[context], input == rest)) return rest;
    return rank == kLast ? coder_.code_difference(models_.last_length, input, last_final_.length)
                         : coder_.code_number(models_.length, input);
  }

  Version code_version(NumberModel& model, Version input, Version base) {
    const uint64_t epoch = coder_.code_difference(models_.epoch, input.epoch, base.epoch);
    return {epoch, coder_.code_difference(model, remove_unverified_mark(input).sequence,
                                          remove_unverified_mark(base).sequence)};
  }

  void code_inline_extent(const ExtentLocation& input, Rank rank, ExtentLocation& extent) {
    const ExtentLocation& last = last_inline_;
    extent.has_trailer = coder_.code_bit(models_.has_trailer, input.has_trailer);
    extent.writer = coder_.code_difference(models_.writer, input.writer, last.writer);
    extent.version = code_version(models_.inline_sequence, input.version, last.version);
    if (coder_.code_bit(models_.is_contiguous[rank], input.address == last.get_end_address())) {
      extent.address = last.get_end_address();
    } else {
      const SegmentId segment = coder_.code_difference(models_.segment, get_segment(input.address),
                                                       get_segment(last.address));
      const uint64_t offset = get_segment_offset(input.address);
      const uint64_t block = coder_.code_bits(
          offset / kFrameAlignment, kSegmentOffsetBits - std::countr_zero(kFrameAlignment));
      const uint64_t remainder =
          coder_.code_bit(models_.keeps_alignment, offset % kFrameAlignment == sizeof(FrameHeader))
              ? sizeof(FrameHeader)
              : coder_.code_bits(offset, std::countr_zero(kFrameAlignment));
      extent.address = make_address(segment, block * kFrameAlignment + remainder);
    }
    last_inline_ = extent;
  }

  // Makes the stream of `writer` the current one. Returns true if it is new.
  bool code_stream(SessionId writer, Rank rank) {
    size_t index = streams_[stream_].successor;
    const auto is_writer = [&](size_t stream) { return streams_[stream].last.writer == writer; };
    if (coder_.code_bit(models_.follows_successor[rank], is_writer(index))) {
      stream_ = index;
      return false;
    }
    if (coder_.code_bit(models_.keeps_stream[rank], is_writer(stream_))) return false;
    if constexpr (IsEncoder) {
      const auto entry = stream_indexes_.try_emplace(writer, streams_.size()).first;
      index = entry->second % streams_.size();
    }
    index = coder_.code_number(models_.stream, index) % streams_.size();
    const bool is_new = index == 0;
    if (is_new) {
      index = streams_.size();
      Stream stream = streams_[stream_];
      stream.last.writer = coder_.code_difference(models_.writer, writer, stream.last.writer);
      streams_.push_back(stream);
    }
    if (rank != kFirst) streams_[stream_].successor = index;
    stream_ = index;
    return is_new;
  }

  void code_reference(const ExtentLocation& input, Rank rank, ExtentLocation& extent) {
    const bool is_new_stream = code_stream(input.writer, rank);
    ExtentLocation& last = streams_[stream_].last;
    extent.writer = last.writer;
    const uint64_t next_position = uint64_t{last.position} + last.stored_bytes;
    const size_t fill = 2 * std::min(next_position / record_bytes_, kFillCount - 1) +
                        (next_position % record_bytes_ != 0 ? 1 : 0);
    const size_t context = std::min<size_t>(last.fragment_index, kMaxDataCount) * 2 * kFillCount;
    const bool keeps_stripe =
        !is_new_stream && coder_.code_bit(models_.keeps_stripe[context + fill],
                                          input.stripe == last.stripe && input.set == last.set &&
                                              input.fragment_index >= last.fragment_index);
    if (keeps_stripe) {
      extent.stripe = last.stripe;
      extent.set = last.set;
      extent.fragment_index =
          last.fragment_index + coder_.code_number(models_.fragment_step[fill],
                                                   input.fragment_index - last.fragment_index);
      const Version version = remove_unverified_mark(last.version);
      extent.version =
          coder_.code_bit(models_.keeps_version, remove_unverified_mark(input.version) == version)
              ? version
              : code_version(models_.sequence, input.version, version);
    } else {
      const StripeId base = extent.writer << 32 | (last.stripe & UINT32_MAX);
      extent.stripe = coder_.code_difference(is_new_stream ? models_.first_stripe : models_.stripe,
                                             input.stripe, base);
      extent.set = coder_.code_difference(models_.set, input.set, last.set);
      extent.fragment_index = coder_.code_number(models_.first_fragment, input.fragment_index);
      extent.version = last_stripe_version_ =
          code_version(models_.first_sequence, input.version, last_stripe_version_);
    }
    const bool keeps_fragment = keeps_stripe && extent.fragment_index == last.fragment_index;
    extent.holder =
        keeps_fragment && coder_.code_bit(models_.keeps_holder, input.holder == last.holder)
            ? last.holder
            : code_holder(input.holder);
    extent.position = code_position(input, extent.stored_bytes, keeps_fragment ? next_position : 0);
    last = extent;
  }

  // Holders are numbered from 1 in the order of their first occurrence.
  TargetId code_holder(TargetId holder) {
    size_t number = 0;
    if constexpr (IsEncoder) {
      const auto [entry, is_new] = holder_numbers_.try_emplace(holder, holders_.size() + 1);
      if (!is_new) number = entry->second;
    }
    number = coder_.code_number(models_.holder, number);
    if (number > 0 && number <= holders_.size()) return holders_[number - 1];
    return holders_.emplace_back(coder_.code_number(models_.new_holder, holder));
  }

  // The extents that are in other groups leave gaps of whole records, or of a record's beginning.
  uint64_t code_position(const ExtentLocation& input, uint64_t stored_bytes, uint64_t expected) {
    const uint64_t position = input.position;
    if (coder_.code_bit(models_.has_next_position[expected == 0 ? 0 : 1], position == expected)) {
      return expected;
    }
    if (coder_.code_bit(models_.is_aligned_to_record, position % record_bytes_ == 0)) {
      return coder_.code_number(models_.record_position, position / record_bytes_) * record_bytes_;
    }
    const uint64_t end = position + stored_bytes;
    if (coder_.code_bit(models_.ends_at_record, end % record_bytes_ == 0)) {
      return coder_.code_number(models_.record_position, end / record_bytes_) * record_bytes_ -
             stored_bytes;
    }
    return coder_.code_number(models_.position, position);
  }

  RangeCoder<IsEncoder>& coder_;
  const uint64_t record_bytes_;
  Models models_;
  uint64_t extent_count_ = 0;

  uint64_t last_index_ = 0;
  GroupId last_group_ = 0;
  InodeId last_inode_ = 0;
  Version last_chunk_version_;
  uint64_t previous_index_ = 0;
  bool is_adjacent_ = false;  // The current chunk directly follows the previous one.

  ExtentLocation previous_;
  ExtentLocation last_final_;  // The last extent of rank kLast.
  ExtentLocation last_inline_;
  Version last_stripe_version_;
  std::vector<Stream> streams_{1};  // The first one precedes all references.
  size_t stream_ = 0;
  std::vector<TargetId> holders_;
  // Only in the encoder.
  absl::flat_hash_map<SessionId, size_t> stream_indexes_;
  absl::flat_hash_map<TargetId, size_t> holder_numbers_;
};

}  // namespace

std::string encode_block(std::span<const BlockChunk> chunks) {
  RangeCoder<true> output;
  const uint64_t record_bytes = output.code_bits(find_record_bytes(chunks), 24);
  output.code_bits(chunks.size(), 24);
  const auto coder = std::make_unique<BlockCoder<true>>(output, record_bytes);
  for (const BlockChunk& chunk : chunks) {
    BlockChunk ignored;
    coder->code_summary(chunk, ignored);
  }
  for (const BlockChunk& chunk : chunks) coder->code_extents(chunk);
  return kBlockFormat + output.take_output();
}

std::optional<std::vector<BlockChunk>> decode_block(std::string_view input, bool omits_extents) {
  if (!input.starts_with(kBlockFormat)) return std::nullopt;
  RangeCoder<false> reader(input.substr(1));
  const uint64_t record_bytes = reader.code_bits(0, 24);
  const uint64_t chunk_count = reader.code_bits(0, 24);
  if (record_bytes == 0 || chunk_count == 0 || chunk_count > kMaxDecodedExtentCount)
    return std::nullopt;
  const auto coder = std::make_unique<BlockCoder<false>>(reader, record_bytes);
  std::vector<BlockChunk> chunks;
  for (const BlockChunk no_input; chunks.size() < chunk_count;) {
    coder->code_summary(no_input, chunks.emplace_back());
    if (!reader.is_valid()) return std::nullopt;
  }
  if (omits_extents) return chunks;
  for (BlockChunk& chunk : chunks) {
    std::optional<ExtentMap> extents = coder->code_extents(chunk);
    if (!extents) return std::nullopt;
    chunk.row.extents = *std::move(extents);
  }
  return chunks;
}

bool is_exact_copy(std::span<const BlockChunk> decoded, std::span<const BlockChunk> chunks) {
  return std::ranges::equal(decoded, chunks, [](const BlockChunk& left, const BlockChunk& right) {
    return left.index == right.index && left.row.group == right.row.group &&
           left.row.inode == right.row.inode && left.row.version == right.row.version &&
           left.row.pages == right.row.pages &&
           std::ranges::equal(left.row.extents.get_extents(), right.row.extents.get_extents(),
                              &ExtentLocation::is_equivalent);
  });
}

}  // namespace seamfs::store
