#include "simulation/runner/access_patterns.h"

#include <algorithm>
#include <array>

#include "shared/protocol/data.pb.h"

namespace seamfs::simulation {
namespace {

using enum Operation::Kind;

constexpr uint64_t kSurveyRecordBytes = 47'008;
constexpr uint64_t kChunksIn2Terabytes = 2 * kMiB;

// The part of a file that its actors use: `record_count` records, `stride` bytes apart.
struct FileShape {
  uint64_t base = 0;
  uint64_t record_bytes = 0;
  uint64_t stride = 0;
  uint64_t record_count = 0;

  [[nodiscard]] ByteRange get_record(uint64_t index) const {
    const uint64_t offset = base + index % record_count * stride;
    return {offset, offset + record_bytes};
  }
  // Returns a record, or a range that begins inside one.
  ByteRange draw_range(Random& random) const {
    const ByteRange record = get_record(random.generate());
    if (random.draw_boolean(0.5)) return record;
    const uint64_t begin = random.draw_integer(record.begin, record.end - 1);
    return {begin, begin + random.draw_integer(1, random.choose_value({4UL, 2 * record_bytes}))};
  }
};

FileShape draw_shape(Random& random, uint64_t record_count) {
  FileShape shape{.record_count = record_count};
  shape.record_bytes = random.choose_value<uint64_t>({4, 100, 100, 777, 777, 4096, 5001});
  // Large records reach the byte thresholds of batching and backpressure, and cost the most time.
  if (random.draw_boolean(0.12)) {
    shape.record_bytes = random.choose_value(
        {kSurveyRecordBytes, kSurveyRecordBytes, kMaxExtentBytes + 4000, 200'001UL});
  }
  // With a large stride, few bytes reach many chunks and groups.
  const uint64_t sparse_stride = random.choose_value({100'003UL, kChunkBytes / 2, kChunkBytes});
  shape.stride = random.draw_boolean(0.6) ? shape.record_bytes : sparse_stride;
  if (random.draw_boolean(0.8)) {
    // One record crosses a chunk boundary.
    const uint64_t lead_bytes =
        random.draw_index(std::min(record_count, 20UL)) * shape.stride + shape.record_bytes / 2;
    const uint64_t chunk_index = random.choose_value({1UL, 1UL, kChunksIn2Terabytes + 3});
    shape.base = (chunk_index + get_chunk_index(lead_bytes)) * kChunkBytes - lead_bytes;
  }
  return shape;
}

double draw_sync_probability(Random& random) { return random.choose_value({0.0, 0.1, 0.3, 1.0}); }

AccessPattern create_strided_writer(Random& random, FileShape shape, uint64_t slot,
                                    uint64_t slot_count) {
  const uint64_t header_bytes = random.draw_boolean(0.3) ? shape.record_bytes / 4 : 0;
  const double sync_probability = draw_sync_probability(random);
  const double rewrite_probability = random.choose_value({0.0, 0.0, 0.3});
  const bool has_hint = random.draw_boolean(0.2);
  return [=, index = slot](Random& random) mutable {
    const ByteRange record = shape.get_record(index);
    StepList steps;
    if (header_bytes > 0) steps.push_back({kWrite, {record.begin, record.begin + header_bytes}});
    steps.push_back({kWrite, {record.begin + header_bytes, record.end}});
    if (has_hint && index == slot) {
      steps.front().hint = {record.begin, record.size(), shape.stride * slot_count, 50};
    }
    if (random.draw_boolean(sync_probability)) steps.push_back({kSync});
    if (!random.draw_boolean(rewrite_probability)) index += slot_count;
    return steps;
  };
}

// Skips rows and writes them later, corrects earlier records, and moves to other writers' slots.
AccessPattern create_irregular_writer(Random& random, FileShape shape, uint64_t slot,
                                      uint64_t slot_count) {
  const double sync_probability = draw_sync_probability(random);
  const double late_probability = random.choose_value({0.0, 0.3});
  return [=, row = 0UL, backlog_row = 0UL, backlog_end = 0UL](Random& random) mutable {
    uint64_t written_row = 0;
    if (row < 12 || !random.draw_boolean(late_probability)) {
      if (random.draw_boolean(0.05)) {
        backlog_row = row;
        backlog_end = row += random.choose_value({4UL, 70UL});
      }
      if (random.draw_boolean(0.03)) slot = random.draw_index(slot_count);
      written_row = row++;
    } else {
      written_row = backlog_row < backlog_end ? backlog_row++ : random.draw_index(row);
    }
    const uint64_t offset = shape.base + (written_row * slot_count + slot) * shape.stride;
    StepList steps{{kWrite, {offset, offset + shape.record_bytes}}};
    if (random.draw_boolean(sync_probability)) steps.push_back({kSync});
    return steps;
  };
}

// Writes several of each row's records, either the same ones in every row or others each time.
AccessPattern create_channel_writer(Random& random, FileShape shape, uint64_t slot,
                                    uint64_t slot_count) {
  constexpr uint64_t kRowGroupCount = 5;
  const uint64_t header_bytes = random.draw_boolean(0.5) ? shape.record_bytes / 4 : 0;
  const bool is_header_last = random.draw_boolean(0.5);
  const bool is_periodic = random.draw_boolean(0.6);
  const bool is_batched = random.draw_boolean(0.5);
  const double sync_probability = draw_sync_probability(random);
  return [=, row = 0UL, channel_mask = 0UL](Random& random) mutable {
    if (row == 0 || !is_periodic) channel_mask = random.draw_integer(1, (1 << kRowGroupCount) - 1);
    StepList steps;
    for (uint64_t channel = 0; channel < kRowGroupCount; ++channel) {
      if ((channel_mask >> channel & 1) == 0) continue;
      const ByteRange record =
          shape.get_record((row * kRowGroupCount + channel) * slot_count + slot);
      std::array parts{ByteRange{record.begin, record.begin + header_bytes},
                       ByteRange{record.begin + header_bytes, record.end}};
      if (is_header_last) std::ranges::reverse(parts);
      for (const ByteRange part : parts) {
        if (!part.empty())
          steps.push_back({.kind = kWrite, .range = part, .is_batched = is_batched});
      }
    }
    steps.back().is_batched = false;
    if (random.draw_boolean(sync_probability)) steps.push_back({kSync});
    ++row;
    return steps;
  };
}

// Writes contiguous pieces of varying size.
AccessPattern create_sequential_writer(Random& random, FileShape shape) {
  const double sync_probability = draw_sync_probability(random);
  return [=, offset = shape.base](Random& random) mutable {
    const uint64_t begin = offset;
    offset += random.draw_integer(1, 2 * shape.record_bytes);
    StepList steps{{kWrite, {begin, offset}}};
    if (random.draw_boolean(sync_probability)) steps.push_back({kSync});
    return steps;
  };
}

// As stdio, reads the block around each position before it writes there. It may leave holes.
AccessPattern create_seeking_writer(Random& random, FileShape shape) {
  const double sync_probability = draw_sync_probability(random);
  const double skip_probability = random.choose_value({0.0, 0.3});
  const bool is_presized = random.draw_boolean(0.4);
  return [=, offset = shape.base](Random& random) mutable {
    StepList steps;
    if (offset == shape.base && is_presized) {
      steps.push_back({kExtend, {shape.get_record(shape.record_count - 1).end, 0}});
    }
    if (random.draw_boolean(skip_probability)) offset += random.draw_integer(1, shape.record_bytes);
    const ByteRange range{offset, offset + random.draw_integer(1, shape.record_bytes)};
    const ByteRange block{offset - random.draw_integer(0, std::min(offset, shape.record_bytes)),
                          range.end + random.draw_integer(0, shape.record_bytes)};
    offset = range.end;
    steps.insert(steps.end(), {{kRead, block}, {kWrite, range}});
    if (random.draw_boolean(sync_probability)) steps.push_back({kSync});
    steps.push_back({kRead, block});
    return steps;
  };
}

AccessPattern create_random_accessor(Random& random, FileShape shape) {
  const double write_probability = random.choose_value({0.0, 0.2, 0.5, 1.0});
  const double sync_probability = draw_sync_probability(random);
  return [=](Random& random) -> StepList {
    const ByteRange range = shape.draw_range(random);
    if (!random.draw_boolean(write_probability)) {
      return {{random.choose_value(
                   {kRead, kRead, kRead, kRead, kReadWhenSaved, kGetSize, kListExtents}),
               range}};
    }
    if (random.draw_boolean(0.001)) return {{kWrite, {range.begin, range.end + 2 * kChunkBytes}}};
    StepList steps(random.choose_value({1, 1, 1, 2, 3}), {kWrite, range});
    if (random.draw_boolean(sync_probability)) steps.push_back({kSync});
    if (random.draw_boolean(0.2)) steps.push_back({kRead, range});
    return steps;
  };
}

// Rereads one range, so that the client caches it under a read lease.
AccessPattern create_repeating_reader(Random& random, FileShape shape) {
  const ByteRange range = shape.draw_range(random);
  return [=](Random& /*random*/) { return StepList{{kRead, range}}; };
}

AccessPattern create_record_follower(Random& random, FileShape shape) {
  const auto kind = random.choose_value({kRead, kReadWhenSaved});
  return [=, index = 0UL](Random& /*random*/) mutable {
    return StepList{{kind, shape.get_record(index++)}};
  };
}

// Reads contiguous blocks, so that the client reads ahead.
AccessPattern create_sequential_reader(Random& random, FileShape shape) {
  const uint64_t block_bytes =
      random.choose_value({shape.stride / 2, shape.stride, 3 * shape.stride});
  const uint64_t block_count = random.draw_integer(4, 30);
  return [=, index = 0UL](Random& /*random*/) mutable {
    const uint64_t offset = shape.base + index++ % block_count * block_bytes;
    return StepList{{kRead, {offset, offset + block_bytes}}};
  };
}

// Scans the same records of each row again and again, so that the client reads ahead. It may update
// the records that it reads, or those that it will read next.
AccessPattern create_periodic_reader(Random& random, FileShape shape) {
  const auto kind = random.choose_value({kRead, kRead, kReadWhenSaved});
  const uint64_t row_record_count = random.draw_integer(1, 4);
  const uint64_t column_mask = random.draw_integer(1, (1 << row_record_count) - 1);
  const double write_probability = random.choose_value({0.0, 0.0, 0.2});
  return [=, index = 0UL](Random& random) mutable {
    StepList steps;
    for (uint64_t column = 0; column < row_record_count; ++column, ++index) {
      if ((column_mask >> column & 1) != 0) steps.push_back({kind, shape.get_record(index)});
    }
    if (random.draw_boolean(write_probability)) {
      steps.push_back({kWrite, shape.get_record(index - 1 + random.draw_index(8))});
    }
    return steps;
  };
}

// Follows the growth of the file, as `stat` and `seamfs holes` do.
AccessPattern create_progress_monitor(Random& random, FileShape shape) {
  const auto kind = random.choose_value({kGetSize, kGetSize, kListExtents});
  const ByteRange range{shape.base, shape.get_record(shape.record_count - 1).end};
  return [=](Random& /*random*/) { return StepList{{kind, range}}; };
}

AccessPattern create_truncator(FileShape shape) {
  return [=](Random& random) -> StepList {
    const ByteRange range = shape.draw_range(random);
    if (random.draw_boolean(0.7)) return {{random.choose_value({kRead, kGetSize}), range}};
    if (random.draw_boolean(0.2)) return {{kExtend, {range.end, 0}}};
    return {{kTruncate, {random.choose_value({0UL, range.begin, range.begin, range.end}), 0}}};
  };
}

AccessPattern create_unlinker() {
  return [](Random& random) { return StepList{{random.draw_boolean(0.1) ? kUnlink : kGetSize}}; };
}

// The first call moves the end of the file to `base`, unless another actor writes there.
AccessPattern create_appender(FileShape shape, bool is_first) {
  return [=](Random& random) mutable -> StepList {
    if (std::exchange(is_first, false)) return {{kWrite, shape.get_record(0)}, {kSync}};
    return {{kAppend, {0, random.draw_integer(1, shape.record_bytes)}}};
  };
}

AccessPattern create_locker(FileShape shape) {
  return [=](Random& random) {
    const ByteRange range = shape.draw_range(random);
    const bool is_flock = random.draw_boolean(0.2);
    Step lock{.kind = kLock,
              .range = is_flock ? kWholeFile : range,
              .lock_kind = is_flock ? wire::FileLock::FLOCK : wire::FileLock::POSIX,
              .is_exclusive = random.draw_boolean(0.7),
              .is_blocking = random.draw_boolean(0.7)};
    Step unlock = lock;
    unlock.kind = kUnlock;
    return StepList{lock, {kRead, range}, {lock.is_exclusive ? kWrite : kGetSize, range}, unlock};
  };
}

AccessPattern create_reader(Random& random, FileShape shape) {
  const auto create = random.choose_value({create_repeating_reader, create_record_follower,
                                           create_sequential_reader, create_random_accessor,
                                           create_periodic_reader, create_progress_monitor});
  return create(random, shape);
}

void add_file_actors(Random& random, size_t client_count, const std::string& file_name,
                     std::vector<ActorPlan>& plans) {
  enum class Use { kSurvey, kSequential, kOverlapping, kAppending, kLocking };
  const Use use =
      random.choose_value({Use::kSurvey, Use::kSurvey, Use::kSequential, Use::kOverlapping,
                           Use::kOverlapping, Use::kAppending, Use::kLocking});
  const bool is_small = use == Use::kOverlapping || use == Use::kLocking;
  const uint64_t writer_count = use == Use::kSequential ? 1 : random.draw_integer(2, 4);
  const FileShape shape = draw_shape(
      random, is_small ? random.draw_integer(1, 8) : writer_count * random.draw_integer(6, 40));
  const auto add_actor = [&](size_t client_index, AccessPattern pattern) {
    plans.push_back(
        {client_index % client_count, file_name, use == Use::kAppending, std::move(pattern)});
  };

  const auto create_survey_writer =
      random.choose_value({create_strided_writer, create_channel_writer, create_irregular_writer});
  const auto create_only_writer =
      random.choose_value({create_sequential_writer, create_seeking_writer});
  const size_t first_client = random.draw_index(client_count);
  for (uint64_t slot = 0; slot < writer_count; ++slot) {
    add_actor(first_client + slot, use == Use::kSurvey
                                       ? create_survey_writer(random, shape, slot, writer_count)
                                   : use == Use::kSequential ? create_only_writer(random, shape)
                                   : use == Use::kAppending  ? create_appender(shape, slot == 0)
                                   : use == Use::kLocking    ? create_locker(shape)
                                                          : create_random_accessor(random, shape));
  }
  for (uint64_t count = random.draw_integer(1, 3); count > 0; --count) {
    AccessPattern reader = create_reader(random, shape);
    add_actor(random.generate(), std::move(reader));
  }
  if (random.draw_boolean(0.25)) add_actor(random.generate(), create_truncator(shape));
  if (random.draw_boolean(0.1)) add_actor(random.generate(), create_unlinker());
}

}  // namespace

std::vector<ActorPlan> draw_actor_plans(Random& random, size_t client_count) {
  std::vector<ActorPlan> plans;
  const int file_count = random.choose_value({1, 1, 2, 2, 3});
  for (int index = 0; index < file_count; ++index) {
    add_file_actors(random, client_count, fmt::format("file-{}", index), plans);
  }
  return plans;
}

}  // namespace seamfs::simulation
