// The batches of a writer with a few records a second, and who waits for them (C5).

#include <gtest/gtest-spi.h>

#include "client/data/flush/batch_extender.h"
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

using client::kMaxBatchDelay;

constexpr Duration kRecordInterval = 62500us;
constexpr Duration kPollInterval = 5ms;
// For a flush and the reads of a batch.
constexpr Duration kTransferTime = 100ms;
constexpr uint64_t kSlotCount = 4;
// A writer has its leases and is steady after these.
constexpr uint64_t kLearningRecordCount = 32;

ByteRange get_slot_range(uint64_t index, uint64_t slot = 0) {
  return get_record_range(index * kSlotCount + slot);
}

enum class ReadMode { kWait, kPoll };

// Returns true if the read has returned the record. Anything but that or a hole fails the test.
bool check_record(const PendingCall<std::string>& read, ByteRange range) {
  const auto bytes = read.wait_for_result();
  EXPECT_TRUE(bytes);
  if (bytes == make_bytes(range)) return true;
  // A record that crosses chunks may arrive in parts.
  EXPECT_TRUE(get_first_piece(range) != range || *bytes == std::string(bytes->size(), '\0'))
      << "offset=" << range.begin;
  return false;
}

// One thread that reads the records of a slot in order, one call at a time.
struct Follower {
  // Continues without running the simulation.
  void advance_read(Duration now) {
    if (read && read->is_finished()) {
      if (check_record(*read, get_slot_range(read_times.size(), slot))) {
        read_times.push_back(now);
      } else {
        next_read_time = now + kPollInterval;
      }
      read.reset();
    }
    if (read || now < next_read_time) return;
    const ByteRange range = get_slot_range(read_times.size(), slot);
    read = mode == ReadMode::kPoll ? file.start_read(range) : file.start_read_when_saved(range, 1h);
  }

  ScriptedFile file;
  ReadMode mode = ReadMode::kWait;
  uint64_t slot = 0;
  std::optional<PendingCall<std::string>> read;
  Duration next_read_time{};
  std::vector<Duration> read_times;
};

struct SlowSurvey {
  static constexpr size_t kWriter = 0;
  static constexpr size_t kFollower = 1;
  static constexpr size_t kPeer = 2;

  explicit SlowSurvey(uint64_t cache_bytes = ClientOptions().cache_bytes)
      : cluster(make_options(cache_bytes)) {
    cluster.add_message_observer([this](const MessageView& message) {
      if (message.source == get_client_name(kFollower)) {
        follower_message_count += message.header.has_manager_request() ? 0 : 1;
      }
      if (message.source != get_client_name(kWriter)) return;
      for (const auto& request : message.header.fragment_requests().requests()) {
        if (request.has_put()) stripes.insert(request.stripe());
      }
      if (message.header.has_client_batch() && message.payload_bytes > 0) ++inline_flush_count;
    });
  }

  static ClusterOptions make_options(uint64_t cache_bytes) {
    ClusterOptions options{.server_count = 6, .client_count = 4};
    options.client.cache_bytes = cache_bytes;
    options.manager.group_count = 1;
    options.manager.stripes.is_enabled = true;
    options.disk.max_latency = 500us;
    options.disk.store.segment_bytes = 2 * kMiB;
    options.disk.store.checkpoint_bytes = 64 * kMiB;
    options.disk.store.checkpoint_change_count = 10'000;
    options.disk.store.scrub_interval = 1h;
    return options;
  }

  void add_follower(ReadMode mode, size_t node = kFollower) {
    followers.push_back({{cluster, node, "survey"}, mode});
  }

  void run_for(Duration duration) {
    for (const Duration end = cluster.get_time() + duration; cluster.get_time() < end;) {
      for (Follower& follower : followers) follower.advance_read(cluster.get_time());
      cluster.run_for(500us);
    }
  }

  // Each record is followed by `interval`, and with `sync_interval` by an fsync after so many.
  void write_records(uint64_t count, Duration interval = kRecordInterval,
                     uint64_t sync_interval = 0) {
    for (; count > 0; --count) {
      const Duration start_time = write_times.emplace_back(cluster.get_time());
      EXPECT_TRUE(write_range(writer, get_last_range()));
      if (sync_interval != 0 && write_times.size() % sync_interval == 0) EXPECT_TRUE(writer.sync());
      run_for(start_time + interval - cluster.get_time());
    }
  }

  // Returns with the last records in a batch that has been extended, and is not due soon.
  void write_until_extended() {
    write_records(kLearningRecordCount, kRecordInterval, kLearningRecordCount);
    write_records(3);
    EXPECT_EQ(get_dirty_bytes(), 3 * kRecordBytes);
  }

  // Counts the stripes and inline flushes of 128 records.
  size_t count_flushes(Duration interval, uint64_t sync_interval) {
    write_records(kLearningRecordCount, interval, kLearningRecordCount);
    const size_t old_count = stripes.size() + inline_flush_count;
    follower_message_count = 0;
    write_records(128, interval, sync_interval);
    return stripes.size() + inline_flush_count - old_count;
  }

  // Returns the longest time from a write to its read by any follower.
  Duration measure_max_latency() {
    run_for(3s);
    Duration latency{};
    for (const Follower& follower : followers) {
      EXPECT_EQ(follower.read_times.size(), write_times.size());
      for (size_t index = 0; index < follower.read_times.size(); ++index) {
        latency = std::max(latency, follower.read_times[index] - write_times.at(index));
      }
    }
    return latency;
  }

  Duration measure_call(const std::function<void()>& call) {
    const Duration start_time = cluster.get_time();
    call();
    return cluster.get_time() - start_time;
  }

  [[nodiscard]] ByteRange get_last_range() const { return get_slot_range(write_times.size() - 1); }

  uint64_t get_dirty_bytes() {
    uint64_t byte_count = 0;
    cluster.get_client_node(kWriter).get_runtime().run_exclusive(
        [&] { byte_count = cluster.get_client(kWriter).get_statistics().dirty_bytes; });
    return byte_count;
  }

  SimulatedCluster cluster;
  const Status connection_status = cluster.connect_clients();
  ScriptedFile writer{cluster, kWriter, "survey"};
  ScriptedFile peer{cluster, kPeer, "survey"};
  std::vector<Follower> followers;
  std::vector<Duration> write_times;
  // Of the writer.
  std::set<StripeId> stripes;
  size_t inline_flush_count = 0;
  size_t follower_message_count = 0;
};

// Three other nodes write the file too, so a size query causes no flush (L16).
struct SharedSlowSurvey : SlowSurvey {
  SharedSlowSurvey() {
    for (size_t slot = 1; slot < kSlotCount; ++slot) {
      const size_t node = cluster.get_options().client_count + slot - 1;
      EXPECT_TRUE(cluster.connect_client(node));
      ScriptedFile& file = neighbors.emplace_back(cluster, node, "survey");
      cluster.get_client_node(node).get_runtime().run_exclusive([&] {
        cluster.get_client(node).hint_writes(file.get_handle(), {slot * kRecordBytes, kRecordBytes,
                                                                 kSlotCount * kRecordBytes, 4096});
      });
    }
    cluster.run_for(100ms);
  }

  std::vector<ScriptedFile> neighbors;
};

TEST(SlowWriterTest, FlushesTwicePerFsyncBesideAWaitingReader) {
  SharedSlowSurvey survey;
  survey.add_follower(ReadMode::kWait);
  EXPECT_EQ(survey.count_flushes(kRecordInterval, 32), 8);
}

TEST(SlowWriterTest, SerialReaderPrefetchesEachBatch) {
  SharedSlowSurvey survey;
  survey.add_follower(ReadMode::kWait);
  survey.count_flushes(kRecordInterval, 32);
  EXPECT_LT(survey.follower_message_count, 128);
}

TEST(SlowWriterTest, PollsWaitForTheBatch) {
  SharedSlowSurvey survey;
  survey.add_follower(ReadMode::kPoll);
  EXPECT_LE(survey.count_flushes(kRecordInterval, 32), 12);
}

TEST(SlowWriterTest, OtherRatesFlushOnceASecondOrWithAFullBatch) {
  for (const auto& [interval, max_count] :
       {std::pair(10ms, 4U), std::pair(30ms, 4U), std::pair(250ms, 27U)}) {
    EXPECT_LE(SlowSurvey().count_flushes(interval, 0), max_count) << interval / 1ms;
  }
}

TEST(SlowWriterTest, EveryRecordIsReadWithinTheBatchDelay) {
  for (const Duration interval : {20ms, 62ms, 300ms, 600ms}) {
    SharedSlowSurvey survey;
    survey.add_follower(ReadMode::kWait);
    survey.add_follower(ReadMode::kPoll, SlowSurvey::kPeer);
    survey.write_records(4s / interval, interval);
    EXPECT_LT(survey.measure_max_latency() / 1ms, (kMaxBatchDelay + kTransferTime) / 1ms)
        << interval / 1ms;
  }
}

TEST(SlowWriterTest, PollBehindAnotherWaitsForOnlyOneBatch) {
  SharedSlowSurvey survey;
  survey.write_until_extended();
  // The last two polls share a callback, which covers all records between them.
  const ByteRange range = get_slot_range(survey.write_times.size());
  std::vector<std::pair<ScriptedFile, ByteRange>> readers{
      {{survey.cluster, SlowSurvey::kFollower, "survey"}, range},
      {{survey.cluster, 3, "survey"}, range},
      {survey.peer, get_slot_range(1000)}};
  for (auto& [file, polled_range] : readers) ASSERT_EQ(file.read(polled_range), "");
  survey.write_records(1, 10ms);
  std::vector<PendingCall<std::string>> polls;
  for (auto& [file, polled_range] : readers) {
    polls.push_back(file.start_read(polled_range));
    survey.write_records(1);
  }
  ASSERT_FALSE(polls[1].is_finished());
  // The fsync ends the batch, and the next one begins before the first callback is complete.
  std::ignore = survey.writer.start_sync();
  survey.cluster.run_for(100us);
  survey.write_records(1);
  for (const auto& poll : polls) ASSERT_TRUE(poll.is_finished());
  EXPECT_TRUE(check_record(polls[1], range));
}

TEST(SlowWriterTest, ThreadThatPollsWritersInTurnWaitsForOnlyOneBatch) {
  SharedSlowSurvey survey;
  std::vector<ScriptedFile> writers = survey.neighbors;
  writers.insert(writers.begin(), survey.writer);
  std::vector<std::vector<Duration>> write_times(kSlotCount);
  Follower follower{survey.peer, ReadMode::kPoll};
  std::vector<std::vector<Duration>> read_times(kSlotCount);
  for (uint64_t step = 0; step < 6000; ++step) {
    const Duration now = survey.cluster.get_time();
    // The writers start at different times, so that their batches end at different times.
    if (const uint64_t slot = step % 60 / 15; step % 15 == 0 && step >= 300 * slot) {
      ASSERT_OK(write_range(writers[slot], get_slot_range(write_times[slot].size(), slot)));
      write_times[slot].push_back(now);
    }
    follower.advance_read(now);
    if (!follower.read) {  // It has read all that this writer has.
      std::swap(follower.read_times, read_times[follower.slot]);
      follower.slot = (follower.slot + 1) % kSlotCount;
      std::swap(follower.read_times, read_times[follower.slot]);
      follower.next_read_time = now;
    }
    survey.cluster.run_for(1ms);
  }
  std::swap(follower.read_times, read_times[follower.slot]);
  for (uint64_t slot = 0; slot < kSlotCount; ++slot) {
    ASSERT_GT(read_times[slot].size(), 50);
    for (size_t index = 0; index < read_times[slot].size(); ++index) {
      ASSERT_LT((read_times[slot][index] - write_times[slot].at(index)) / 1ms, 2000) << slot;
    }
  }
}

TEST(SlowWriterTest, RecordsAreReadWithinThreeSecondsOfAFailover) {
  for (const ReadMode mode : {ReadMode::kWait, ReadMode::kPoll}) {
    SharedSlowSurvey survey;
    survey.add_follower(mode);
    survey.write_until_extended();
    survey.write_records(16);
    survey.write_records(1, 1ms);
    // The batch is as old as it gets.
    ASSERT_EQ(survey.get_dirty_bytes(), 20 * kRecordBytes);
    survey.cluster.stop_server(get_server_id(survey.writer.get_group(0).primary()),
                               StopMode::kPowerLoss);
    survey.write_records(48);
    const Duration latency = survey.measure_max_latency();
    fmt::print("max_latency_ms={}\n", latency / 1ms);
    EXPECT_LT(latency / 1ms, 3000);
  }
}

TEST(SlowWriterTest, FirstReadOfAFreshRecordPassesAWaitingPoll) {
  SharedSlowSurvey survey;
  survey.add_follower(ReadMode::kPoll);
  survey.write_until_extended();
  const Duration duration =
      survey.measure_call([&] { EXPECT_TRUE(verify_range(survey.peer, survey.get_last_range())); });
  EXPECT_LT(duration / 1ms, 20);
}

TEST(SlowWriterTest, SizeQueryRevokeFsyncAndCloseDoNotWaitForTheBatch) {
  const std::vector<std::function<void(SlowSurvey&)>> calls{
      [](SlowSurvey& survey) { EXPECT_EQ(survey.peer.get_size(), survey.get_last_range().end); },
      [](SlowSurvey& survey) { EXPECT_TRUE(write_range(survey.peer, survey.get_last_range())); },
      [](SlowSurvey& survey) { EXPECT_TRUE(survey.writer.sync()); },
      [](SlowSurvey& survey) { EXPECT_TRUE(survey.writer.close()); }};
  for (size_t index = 0; index < calls.size(); ++index) {
    SlowSurvey survey;
    survey.write_until_extended();
    EXPECT_LT(survey.measure_call([&] { calls[index](survey); }) / 1ms, 20) << index;
    survey.cluster.run_for(10ms);
    EXPECT_EQ(survey.get_dirty_bytes(), 0) << index;
  }
}

TEST(SlowWriterTest, BatchIsSavedSoonAfterTheLastWrite) {
  SlowSurvey survey;
  survey.write_until_extended();
  survey.run_for(2 * kRecordInterval);
  EXPECT_EQ(survey.get_dirty_bytes(), 0);
}

TEST(SlowWriterTest, RareWritesAndOtherFilesAreNotDelayed) {
  SlowSurvey survey;
  for (int index = 0; index < 8; ++index) {
    survey.write_records(1, 45ms);
    EXPECT_EQ(survey.get_dirty_bytes(), 0);
    survey.run_for(700ms);
  }
  survey.write_records(kLearningRecordCount - 8);
  survey.write_until_extended();
  ScriptedFile log(survey.cluster, SlowSurvey::kWriter, "log");
  for (uint64_t index = 0; index < 8; ++index) {
    const uint64_t dirty_bytes = survey.get_dirty_bytes();
    ASSERT_OK(log.write(index * 4, "line"));
    survey.write_records(1);
    EXPECT_EQ(survey.get_dirty_bytes(), dirty_bytes + kRecordBytes);
  }
}

TEST(SlowWriterTest, BatchesOfManyFilesLeaveRoomInASmallCache) {
  SlowSurvey survey(8 * kMiB);
  std::vector<ScriptedFile> files;
  files.reserve(16);
  for (int index = 0; index < 16; ++index) {
    files.emplace_back(survey.cluster, SlowSurvey::kWriter, std::to_string(index));
  }
  for (uint64_t index = 0; index < 32; ++index) {
    for (ScriptedFile& file : files) ASSERT_OK(write_range(file, get_record_range(index)));
    ASSERT_LT(survey.get_dirty_bytes(), 4 * kMiB);
    survey.run_for(kRecordInterval);
  }
}

TEST(SlowWriterTest, SuspendedWriterReclaimsItsBatchWhileAPollContinues) {
  SharedSlowSurvey survey;
  survey.add_follower(ReadMode::kPoll);
  survey.write_until_extended();
  survey.cluster.get_fabric().isolate_node(get_client_name(SlowSurvey::kWriter));
  survey.cluster.run_for(20s);
  Follower& follower = survey.followers.front();
  ASSERT_TRUE(follower.read && follower.read->is_finished());
  survey.cluster.get_fabric().heal_partitions();
  ASSERT_OK(survey.writer.sync());
  survey.run_for(kTransferTime);
  EXPECT_EQ(follower.read_times.size(), survey.write_times.size());
}

// Returns the time for which a writer needs that waits until each `window` records have been read.
Duration measure_dependent_writer(ReadMode mode, uint64_t window) {
  SharedSlowSurvey survey;
  survey.add_follower(mode);
  return survey.measure_call([&] {
    while (survey.write_times.size() < 200) {
      survey.write_records(window, 10ms);
      while (survey.followers.front().read_times.size() < survey.write_times.size()) {
        survey.run_for(500us);
      }
    }
  });
}

TEST(SlowWriterTest, WriterThatWaitsForItsReaderKeepsItsRate) {
  for (const auto& [mode, window] : {std::pair(ReadMode::kWait, 1), std::pair(ReadMode::kPoll, 1),
                                     std::pair(ReadMode::kWait, 8)}) {
    const Duration duration = measure_dependent_writer(mode, window);
    const DisabledRule rule("C5.extension");
    const Duration unextended_duration = measure_dependent_writer(mode, window);
    fmt::print("window={} duration_ms={} unextended_ms={}\n", window, duration / 1ms,
               unextended_duration / 1ms);
    EXPECT_LT(duration / 1ms, unextended_duration / 1ms * 11 / 10) << window;
  }
}

// The writes that a writer continues to make to its file while it waits for its reader.
struct Heartbeat {
  uint64_t size = 0;
  Duration interval{};
  bool is_rewrite = false;
};

// Returns the number of records in 8 s, if each is written only when the one before has been read.
size_t count_records_beside_heartbeat(ReadMode mode, Heartbeat heartbeat) {
  SharedSlowSurvey survey;
  survey.add_follower(mode);
  uint64_t offset = 1024 * kMiB;
  Duration heartbeat_time = survey.cluster.get_time();
  for (const Duration end = heartbeat_time + 8s; survey.cluster.get_time() < end;) {
    if (survey.cluster.get_time() >= heartbeat_time) {
      EXPECT_TRUE(write_range(survey.writer, {offset, offset + heartbeat.size}));
      if (!heartbeat.is_rewrite) offset += heartbeat.size;
      heartbeat_time += heartbeat.interval;
    }
    if (survey.followers.front().read_times.size() == survey.write_times.size() &&
        (survey.write_times.empty() ||
         survey.cluster.get_time() >= survey.write_times.back() + 40ms)) {
      survey.write_records(1, 0ms);
    }
    survey.run_for(500us);
  }
  return survey.write_times.size();
}

void check_rate_beside_heartbeat(ReadMode mode, Heartbeat heartbeat) {
  const size_t count = count_records_beside_heartbeat(mode, heartbeat);
  const DisabledRule rule("C5.extension");
  const size_t unextended_count = count_records_beside_heartbeat(mode, heartbeat);
  fmt::print("size={} count={} unextended_count={}\n", heartbeat.size, count, unextended_count);
  EXPECT_GT(count, unextended_count * 8 / 10) << heartbeat.size;
}

TEST(SlowWriterTest, WriterThatRewritesAHeartbeatKeepsItsRate) {
  check_rate_beside_heartbeat(ReadMode::kWait, {16 * kKiB, 4ms, true});
  check_rate_beside_heartbeat(ReadMode::kPoll, {8, 50ms, true});
}

TEST(SlowWriterTest, WriterThatAppendsAHeartbeatKeepsItsRate) {
  check_rate_beside_heartbeat(ReadMode::kWait, {8, 50ms});
}

TEST(SlowWriterTest, WriterThatAppendsAHeartbeatAsLargeAsARecordKeepsItsRate) {
  check_rate_beside_heartbeat(ReadMode::kPoll, {kRecordBytes, 70ms});
}

// A known issue, which is expected to fail. See journal/bugs/stripes/heartbeat-hides-a-stall.md.
TEST(SlowWriterTest, WriterThatWaitsBesideAFasterStreamKeepsItsRate) {
  EXPECT_NONFATAL_FAILURE(check_rate_beside_heartbeat(ReadMode::kWait, {16 * kKiB, 4ms}), "count");
}

TEST(SlowWriterTest, WriterThatHasCaughtUpSoonGetsLongBatches) {
  SlowSurvey survey;
  survey.write_records(24, 1ms);
  survey.write_records(16);
  const size_t old_count = survey.stripes.size() + survey.inline_flush_count;
  survey.write_records(40);
  EXPECT_LE(survey.stripes.size() + survey.inline_flush_count - old_count, 2);
}

// Returns how long a read of a dirty record waits for a writer that reaches only the managers.
Duration measure_absent_writer_delay(bool is_poll) {
  SharedSlowSurvey survey;
  survey.write_until_extended();
  const ByteRange range = get_slot_range(survey.write_times.size());
  EXPECT_EQ(survey.peer.read(range), "");
  survey.write_records(1, 10ms);
  std::optional<PendingCall<std::string>> read;
  if (is_poll) read = survey.peer.start_read(range);
  survey.write_records(1);
  for (size_t index = 0; index < survey.cluster.get_options().server_count; ++index) {
    survey.cluster.get_fabric().partition_nodes(get_client_name(SlowSurvey::kWriter),
                                                get_server_name(index));
  }
  if (!read) read = survey.peer.start_read(survey.get_last_range());
  EXPECT_FALSE(read->is_finished());
  return survey.measure_call([&] { EXPECT_TRUE(read->wait_for_result()); });
}

TEST(SlowWriterTest, PollWaitsNoLongerThanOtherReadsForAnAbsentWriter) {
  const Duration delay = measure_absent_writer_delay(/*is_poll=*/true);
  const Duration plain_delay = measure_absent_writer_delay(/*is_poll=*/false);
  fmt::print("delay_ms={} plain_delay_ms={}\n", delay / 1ms, plain_delay / 1ms);
  EXPECT_LT(delay / 1ms, (plain_delay + 1s) / 1ms);
}

TEST(SlowWriterTest, PollOfAHoleBetweenDirtyBytesWaitsForOnlyOneBatch) {
  constexpr uint64_t kWriteBytes = 64;
  constexpr ByteRange kHole{640 * kKiB, 641 * kKiB};
  SlowSurvey survey;
  survey.cluster.get_client_node(SlowSurvey::kWriter).get_runtime().run_exclusive([&] {
    survey.cluster.get_client(SlowSurvey::kWriter)
        .hint_writes(survey.writer.get_handle(), {0, kMiB, kMiB, 1});
  });
  uint64_t low_offset = 0;
  uint64_t high_offset = kHole.end;
  const auto write_parts = [&](bool is_on_both_sides) {
    for (uint64_t* offset : {&low_offset, is_on_both_sides ? &high_offset : &low_offset}) {
      EXPECT_TRUE(write_range(survey.writer, {*offset, *offset + kWriteBytes}));
      *offset += kWriteBytes;
    }
    survey.run_for(500us);
  };
  while (low_offset < 256 * kKiB) write_parts(false);
  const auto first_read = survey.peer.start_read(kHole);
  while (!first_read.is_finished()) write_parts(false);
  ASSERT_EQ(first_read.wait_for_result(), "");
  for (int count = 0; count < 100; ++count) write_parts(true);
  const auto poll = survey.peer.start_read(kHole);
  const Duration duration = survey.measure_call([&] {
    while (!poll.is_finished()) write_parts(true);
  });
  EXPECT_EQ(poll.wait_for_result(), std::string(kHole.size(), '\0'));
  EXPECT_GT(duration / 1ms, 500);
  EXPECT_LT(duration / 1ms, (kMaxBatchDelay + kTransferTime) / 1ms);
}

// An exit and the SIGTERM of a mount disconnect the client, and O_SYNC follows a write with a sync.
TEST(SlowWriterTest, CloseDisconnectAndSyncedWriteSaveTheBatchAtOnce) {
  const std::vector<std::function<Status(SlowSurvey&)>> calls{
      [](SlowSurvey& survey) { return survey.writer.close(); },
      [](SlowSurvey& survey) { return survey.writer.save(kRecordBytes, "x"); },
      [](SlowSurvey& survey) {
        const auto start = [](Client& client, auto done) { client.disconnect(std::move(done)); };
        return start_client_call<void>(survey.cluster, SlowSurvey::kWriter, start)
            .wait_for_result();
      }};
  for (size_t index = 0; index < calls.size(); ++index) {
    SlowSurvey survey;
    survey.write_until_extended();
    EXPECT_LT(survey.measure_call([&] { EXPECT_TRUE(calls[index](survey)); }) / 1ms, 40) << index;
    survey.cluster.stop_client(SlowSurvey::kWriter);
    for (size_t record = 0; record < survey.write_times.size(); ++record) {
      ASSERT_OK(verify_range(survey.peer, get_slot_range(record)));
    }
  }
}

TEST(SlowWriterTest, AppendsDoNotWaitForTheBatchAndFollowIt) {
  const std::vector<std::function<void(SlowSurvey&)>> calls{
      [](SlowSurvey& survey) { EXPECT_EQ(survey.writer.append("x"), survey.get_last_range().end); },
      [](SlowSurvey& survey) { EXPECT_EQ(survey.peer.append("x"), survey.get_last_range().end); }};
  for (size_t index = 0; index < calls.size(); ++index) {
    SlowSurvey survey;
    survey.write_until_extended();
    EXPECT_LT(survey.measure_call([&] { calls[index](survey); }) / 1ms, 20) << index;
    ASSERT_OK(verify_bytes(survey.peer, survey.get_last_range().end, "x"));
    for (size_t record = 0; record < survey.write_times.size(); ++record) {
      ASSERT_OK(verify_range(survey.peer, get_slot_range(record)));
    }
  }
}

}  // namespace
}  // namespace seamfs::simulation
