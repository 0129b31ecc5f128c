#pragma once

#include <map>
#include <vector>

#include "shared/common/range_set.h"
#include "simulation/model/history.h"

namespace seamfs::simulation {

// What a write, append or truncate, or the creation of the file, did to its bytes. A truncate
// turns the range from its size on into a hole. An extend has the empty range at its size.
struct Update {
  const Operation* operation = nullptr;  // Null for the creation.
  ByteRange range;
  Tag tag = kHoleTag;
  // It takes effect in [start, finish], or never.
  Tick start = 0;
  Tick finish = 0;
  Tick saved = 0;  // From then on the application knows that it is saved.
  // Reads that finish before this tick must take it into account. 0 if it failed.
  Tick loss = kNever;
  // A suspension may cost a write only the bytes that another update may supersede (L13). For its
  // other bytes, `uncontested_loss` replaces `loss`.
  RangeSet contested_ranges{};
  Tick uncontested_loss = kNever;
  std::vector<TimeInterval> hidden_intervals{};  // See History::list_hidden_intervals().

  [[nodiscard]] bool is_hole() const { return tag == kHoleTag; }
  [[nodiscard]] bool may_be_hidden_from(const Operation& read) const {
    const auto overlaps_read = [&read](const TimeInterval& interval) {
      return interval.begin <= read.finish_time && read.start_time <= interval.end;
    };
    return std::ranges::any_of(hidden_intervals, overlaps_read) && read.start < saved &&
           read.session != operation->session;
  }
  [[nodiscard]] Tick get_loss(ByteRange part) const {
    return contested_ranges.empty() || contested_ranges.overlaps(part) ? loss : uncontested_loss;
  }
  // Returns the file size that it guarantees.
  [[nodiscard]] uint64_t get_size() const { return is_hole() ? range.begin : range.end; }
  // A write is flushed in parts, so it can give the file any size in its range.
  [[nodiscard]] bool can_give_size(uint64_t size) const {
    return is_hole() ? size == range.begin : range.begin < size && size <= range.end;
  }
  [[nodiscard]] std::string describe() const;
};

// The operations on one inode.
struct FileHistory {
  std::vector<const Operation*> operations;  // In the order of their starts.
  std::vector<Update> updates;               // Likewise. The first is the creation.
  std::vector<Update> truncates;             // The creation and the truncates.

  // Returns the least size of a truncate that certainly followed `update` and preceded `tick`, or
  // kMaxFileBytes.
  [[nodiscard]] uint64_t get_surviving_size(const Update& update, Tick tick) const;
  // Returns the least size of a truncate that may take effect in [from, to], or kMaxFileBytes.
  [[nodiscard]] uint64_t get_least_truncate_size(Tick from, Tick to) const;
};

std::map<InodeId, FileHistory> split_history(const History& history);

}  // namespace seamfs::simulation
