// Each byte names its write, so linearizability reduces to a test of pairs (Gibbons and Korach):
// it holds unless two writes, each taken with the reads that returned it, must precede each other.
#include <optional>
#include <ranges>

#include "shared/common/range_set.h"
#include "simulation/model/checker.h"

namespace seamfs::simulation {
namespace {

using enum Operation::Kind;

struct Observation {
  const Operation* read = nullptr;
  ByteRange range;
  Tag tag = kHoleTag;
  bool is_beyond_end = false;  // No zeros were returned, so nothing is implied of the size.
};

// A range in which no update or observation begins or ends.
struct Segment {
  ByteRange range;
  std::vector<const Update*> updates;
  std::vector<const Observation*> observations;
};

// An update, with what the reads of one segment add to the knowledge of it.
struct Value {
  const Update* update = nullptr;
  std::vector<const Operation*> reads;
  Tick applied = 0;    // If it ever takes effect, it has by then.
  Tick committed = 0;  // The servers have it by then.
  Tick loss = 0;

  void add_read(const Operation& read) {
    reads.push_back(&read);
    applied = std::min(applied, read.finish);
    loss = std::max(loss, read.start);
    // Bytes reach another session only through the servers, which never lose them.
    if (read.session != update->operation->session) {
      committed = std::min(committed, read.finish);
      loss = kNever;
    }
  }
  [[nodiscard]] bool may_be_hidden_from(const Operation& read) const {
    return read.start < committed && update->may_be_hidden_from(read);
  }
  [[nodiscard]] bool is_visible_to(const Operation& read) const {
    if (read.kind == kReadWhenSaved) return committed < read.start;
    return applied < read.start && read.finish < loss && !may_be_hidden_from(read);
  }
  [[nodiscard]] bool must_precede(const Value& other) const {
    return applied < other.update->start ||
           std::ranges::any_of(
               other.reads, [this](const Operation* read) { return is_visible_to(*read); });
  }
  [[nodiscard]] std::string describe() const {
    std::string text = "\n  " + update->describe();
    for (const Operation* read : reads) text += "\n    returned by " + read->describe();
    return text;
  }
};

class SegmentChecker {
 public:
  SegmentChecker(const FileHistory& file, const Segment& segment) : file_(file), segment_(segment) {
    values_.reserve(segment.updates.size());
    for (const Update* update : segment.updates) {
      values_.push_back(
          {update, {}, update->finish, update->saved, update->get_loss(segment.range)});
    }
  }

  Status check_segment() {
    for (const Observation* observation : segment_.observations) {
      if (observation->tag != kHoleTag) SEAMFS_RETURN_IF_ERROR(attribute_read(*observation));
    }
    SEAMFS_RETURN_IF_ERROR(check_order());
    for (const Observation* observation : segment_.observations) {
      if (observation->tag == kHoleTag) SEAMFS_RETURN_IF_ERROR(check_hole(*observation));
    }
    return {};
  }

 private:
  [[nodiscard]] std::unexpected<Error> report(std::string_view problem,
                                              const std::string& details) const {
    return make_violation("{}: bytes [{}, {}){}", problem, segment_.range.begin, segment_.range.end,
                          details);
  }

  Status attribute_read(const Observation& observation) {
    for (Value& value : values_) {
      if (value.update->tag == observation.tag && value.update->start < observation.read->finish) {
        value.add_read(*observation.read);
        return {};
      }
    }
    return report("bytes that no client wrote", "\n  returned by " + observation.read->describe());
  }

  [[nodiscard]] Status check_order() const {
    for (const Value& value : values_) {
      if (value.reads.empty()) continue;
      for (const Value& other : values_) {
        if (&other != &value && value.must_precede(other) && other.must_precede(value)) {
          return report("stale, late or resurrected bytes", value.describe() + other.describe());
        }
      }
    }
    return {};
  }

  // Returns the earliest start of an update that can have put the end of the file beyond this
  // segment without filling it.
  [[nodiscard]] Tick find_extension_start(const Operation& read) const {
    for (const Update& update : file_.updates) {
      if (update.start > read.finish) break;
      const bool can_leave_hole = update.is_hole() || update.range.begin >= segment_.range.end ||
                                  update.loss < read.finish || update.may_be_hidden_from(read);
      if (can_leave_hole && update.get_size() > segment_.range.begin &&
          get_truncation_tick(update) >= read.start) {
        return update.start;
      }
    }
    return kNever;
  }

  // Returns the tick by which a truncate that followed `update` has certainly cut this segment off.
  [[nodiscard]] Tick get_truncation_tick(const Update& update) const {
    const size_t index = &update - file_.updates.data();
    if (index >= truncation_ticks_.size()) truncation_ticks_.resize(index + 1);
    std::optional<Tick>& tick = truncation_ticks_[index];
    if (tick) return *tick;
    tick = kNever;
    for (const Update& truncate : file_.truncates) {
      if (update.finish < truncate.start && truncate.get_size() <= segment_.range.begin) {
        tick = std::min(*tick, truncate.saved);
      }
    }
    return *tick;
  }

  // True if the read returned another part of the value's write.
  static bool is_partly_returned(const Value& value, const Operation& read) {
    return std::ranges::any_of(read.returned_runs, [&](const TaggedRange& run) {
      return run.tag == value.update->tag && run.range.overlaps(value.update->range);
    });
  }

  // Returns a write that lies between `hole` and the moment at which `read` saw a hole.
  [[nodiscard]] const Value* find_later_write(const Value& hole, const Operation& read,
                                              Tick earliest_observation) const {
    for (const Value& value : values_) {
      if (value.update->is_hole() || value.loss < read.finish || value.may_be_hidden_from(read)) {
        continue;
      }
      if (hole.must_precede(value) &&
          (value.applied < earliest_observation ||
           (hole.applied < value.update->start && is_partly_returned(value, read)))) {
        return &value;
      }
    }
    return nullptr;
  }

  [[nodiscard]] Status check_hole(const Observation& observation) const {
    const Operation& read = *observation.read;
    const auto describe_read = [&] { return "\n  hole returned by " + read.describe(); };
    if (read.kind == kReadWhenSaved) return report("read_when_saved saw a hole", describe_read());

    Tick earliest_observation = read.start;
    if (!observation.is_beyond_end) {
      earliest_observation = std::max(read.start, find_extension_start(read));
      if (earliest_observation == kNever) {
        return report("zeros where the file never had a hole", describe_read());
      }
    }
    for (const Value& value : values_) {
      const auto is_later = [&](const Operation* other) { return read.finish < other->start; };
      if (value.is_visible_to(read) && std::ranges::any_of(value.reads, is_later)) {
        return report("a hole between two states with the same bytes",
                      describe_read() + value.describe());
      }
    }
    const Value* missed_write = nullptr;
    for (const Value& hole : std::views::reverse(values_)) {
      if (!hole.update->is_hole() || hole.update->start > read.finish) continue;
      const Value* later_write = find_later_write(hole, read, earliest_observation);
      if (later_write == nullptr) return {};
      if (missed_write == nullptr) missed_write = later_write;
    }
    return report(observation.is_beyond_end ? "missing bytes" : "zeroed bytes",
                  describe_read() + missed_write->describe());
  }

  const FileHistory& file_;
  const Segment& segment_;
  std::vector<Value> values_;
  mutable std::vector<std::optional<Tick>> truncation_ticks_;  // A cache, by update index.
};

std::vector<Observation> list_observations(const FileHistory& file) {
  std::vector<Observation> observations;
  for (const Operation* read : file.operations) {
    if (read->kind == kListExtents && read->has_succeeded()) {
      RangeSet gaps(read->range);
      for (const auto& [range, writer] : read->listed_extents) gaps.erase(range);
      for (ByteRange gap : gaps.list_ranges()) observations.push_back({read, gap, kHoleTag, true});
    }
    if ((read->kind != kRead && read->kind != kReadWhenSaved) || !read->has_succeeded()) continue;
    for (const TaggedRange& run : read->returned_runs) {
      observations.push_back({read, run.range, run.tag});
    }
    const ByteRange remainder{read->range.begin + read->size, read->range.end};
    if (!remainder.empty()) observations.push_back({read, remainder, kHoleTag, true});
  }
  return observations;
}

std::vector<Segment> split_into_segments(const FileHistory& file,
                                         const std::vector<Observation>& observations) {
  std::vector<uint64_t> bounds;
  const auto add_bounds = [&](ByteRange range) {
    bounds.insert(bounds.end(), {range.begin, range.end});
  };
  for (const Update& update : file.updates) add_bounds(update.range);
  for (const Observation& observation : observations) add_bounds(observation.range);
  std::ranges::sort(bounds);
  bounds.erase(std::ranges::unique(bounds).begin(), bounds.end());

  std::vector<Segment> segments;
  for (size_t index = 1; index < bounds.size(); ++index) {
    segments.push_back({{bounds[index - 1], bounds[index]}});
  }
  const auto find_segments = [&](ByteRange range) {
    const auto first = std::ranges::lower_bound(bounds, range.begin);
    const auto last = std::ranges::lower_bound(bounds, range.end);
    return std::span(segments).subspan(first - bounds.begin(), last - first);
  };
  for (const Update& update : file.updates) {
    for (Segment& segment : find_segments(update.range)) segment.updates.push_back(&update);
  }
  for (const Observation& observation : observations) {
    for (Segment& segment : find_segments(observation.range)) {
      segment.observations.push_back(&observation);
    }
  }
  return segments;
}

}  // namespace

Status check_bytes(const FileHistory& file) {
  const std::vector<Observation> observations = list_observations(file);
  for (const Segment& segment : split_into_segments(file, observations)) {
    if (segment.observations.empty()) continue;
    SEAMFS_RETURN_IF_ERROR(SegmentChecker(file, segment).check_segment());
  }
  return {};
}

}  // namespace seamfs::simulation
