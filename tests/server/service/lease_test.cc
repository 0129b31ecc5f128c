#include "server/service/server_fixture.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"
#include "simulation/runtime/random.h"

namespace seamfs::server {
namespace {

using LeaseTest = ThreeSessionFixture;

TEST_F(LeaseTest, InterleavedPatternsDoNotConflict) {
  const StridedRange even{0, 100, 200, 1'000'000};
  const StridedRange odd{100, 100, 200, 1'000'000};
  const uint64_t even_lease = first.send(make_lease_request(even, even.get_slot(0)));
  const uint64_t odd_lease = second.send(make_lease_request(odd, odd.get_slot(0)));
  EXPECT_EQ(first.get_windows(even_lease), Windows{even.get_bounds()});
  EXPECT_EQ(second.get_windows(odd_lease), Windows{odd.get_bounds()});
  EXPECT_TRUE(first.callbacks.empty());
}

TEST_F(LeaseTest, HoldsAFlushAcknowledgementForItsSiblingForALimitedTime) {
  constexpr uint64_t kCommittedId = 1000;
  constexpr uint64_t kWaitingId = 1001;
  first.acquire({0, 100});
  wire::Envelope envelope;
  BufferList payload;
  const auto add_flush = [&](uint64_t request_id, uint64_t lease_epoch) {
    wire::DataRequest& request = *envelope.mutable_client_batch()->add_requests();
    request.set_request_id(request_id);
    request.set_lease_epoch(lease_epoch);
    request.set_inode(kInode);
    encode_layout(first.get_layout(), request.mutable_layout());
    encode_extents(copy_to_extents(0, std::as_bytes(std::span("data"))),
                   request.mutable_flush()->mutable_extents(), payload);
  };
  add_flush(kCommittedId, manager.get_map().groups.at(0).lease_epoch());
  add_flush(kWaitingId, manager.get_map().revision + 1000);
  first.send_envelope(std::move(envelope), std::move(payload));
  EXPECT_EQ(first.get_error(kCommittedId), kPending);
  EXPECT_EQ(second.get_bytes(second.send(make_read_request({0, 4}, wire::ReadRequest::WAIT))),
            "data");
  EXPECT_EQ(first.get_error(kCommittedId), 0);
  EXPECT_EQ(first.get_error(kWaitingId), kPending);
}

TEST_F(LeaseTest, CropsSpeculationWithoutRevoking) {
  first.acquire({10, 20});
  first.acquire({450, 460});
  const StridedRange pattern{0, 100, 200, 10};
  EXPECT_EQ(second.get_windows(second.send(make_lease_request(pattern, {200, 300}))),
            (Windows{{200, 450}}));
  EXPECT_EQ(third.get_windows(third.send(make_lease_request(pattern, {}))), (Windows{{0, 10}}));
  EXPECT_FALSE(third.get_response(third.send(make_lease_request({10, 5, 5, 1}, {}))).has_lease());
  EXPECT_TRUE(first.callbacks.empty());
}

TEST_F(LeaseTest, SpeculationAmongManyLeasesGetsItsFirstSlots) {
  constexpr uint64_t kLeaseCount = 3000;
  for (uint64_t index = 0; index < kLeaseCount; ++index) {
    first.acquire({100 * index + 50, 100 * index + 60});
  }
  const auto request_slots = [&](uint64_t offset) {
    return second.get_windows(second.send(make_lease_request({offset, 10, 100, kLeaseCount}, {})));
  };
  EXPECT_EQ(request_slots(0), (Windows{{0, 63 * 100 + 10}}));
  first.acquire({525, 526});
  EXPECT_EQ(request_slots(20), (Windows{{20, 525}}));
  EXPECT_TRUE(first.callbacks.empty());
}

TEST_F(LeaseTest, LimitedSearchesGrantNoByteOfAnotherSession) {
  simulation::Random random(1);
  std::map<SessionId, RangeSet> leased_ranges;
  for (uint64_t index = 0; index < 2500; ++index) {
    const ByteRange range{100 * index, 100 * index + random.draw_integer(1, 3)};
    first.acquire(range);
    leased_ranges[first.session].insert(range);
  }
  for (int round = 0; round < 400; ++round) {
    ProtocolClient& client = random.draw_boolean(0.5) ? second : third;
    const StridedRange pattern{
        random.draw_integer(0, 40'000), random.draw_integer(1, 2),
        random.draw_boolean(0.5) ? 100 * random.draw_integer(1, 3) : random.draw_integer(90, 400),
        2500};
    const auto& response = client.get_response(client.send(make_lease_request(pattern, {})));
    if (!response.has_lease()) continue;
    const LeaseRegion region = decode_region(response.lease()).value();
    for (auto run = region.find_first(kWholeFile); run;
         run = region.find_first({run->end, kMaxFileBytes})) {
      for (const auto& [session, ranges] : leased_ranges) {
        ASSERT_TRUE(session == client.session || !ranges.overlaps(*run)) << round;
      }
      leased_ranges[client.session].insert(*run);
    }
  }
  EXPECT_GT(test_hooks::path_counts["server.speculation_probed"], 0);
  EXPECT_GT(test_hooks::path_counts["server.stride_refused"], 0);
}

TEST_F(LeaseTest, StrideBeyondTheLimitGetsOneSlot) {
  constexpr uint64_t kStrideLimit = 64;
  const auto request_slots = [&](uint64_t index, uint64_t stride) {
    return first.send(make_lease_request({1000 * index, 10, stride, 2}, {}));
  };
  const uint64_t oldest = request_slots(0, 100);
  for (uint64_t index = 1; index < kStrideLimit; ++index) request_slots(index, 100 + index);
  EXPECT_EQ(first.get_windows(request_slots(100, 500)), (Windows{{100'000, 100'010}}));
  EXPECT_EQ(first.get_windows(request_slots(101, 101)), (Windows{{101'000, 101'111}}));
  first.release(oldest);
  EXPECT_EQ(first.get_windows(request_slots(102, 500)), (Windows{{102'000, 102'510}}));
}

TEST_F(LeaseTest, RevokesOnlyNeededBytesAndGrantsAfterCompletion) {
  const uint64_t held = first.acquire({0, 1000});
  const uint64_t waiting = second.acquire({100, 200});
  ASSERT_EQ(first.callbacks.size(), 1);
  EXPECT_EQ(first.callbacks[0].kind(), wire::Callback::REVOKE);
  EXPECT_EQ(first.callbacks[0].lease_id(), held);
  EXPECT_EQ(decode_range(first.callbacks[0].range()), (ByteRange{100, 200}));

  first.reply_to_callback(0, false);
  EXPECT_EQ(second.get_error(waiting), kPending);
  EXPECT_EQ(first.get_error(first.flush(100, "old")), 0);
  first.reply_to_callback(0);
  EXPECT_EQ(second.get_error(waiting), 0);
  EXPECT_EQ(first.get_error(first.flush(100, "old")), ENOLCK);
  EXPECT_EQ(first.get_error(first.flush(200, "old")), 0);
}

TEST_F(LeaseTest, GrantsOverlappingRequestsInOrderOfArrival) {
  first.acquire({0, 10});
  const uint64_t earlier = second.acquire({0, 20});
  const uint64_t later = third.acquire({15, 30});
  const uint64_t speculative = first.send(make_lease_request({12, 100, 100, 1}, {}));
  EXPECT_EQ(third.get_error(later), kPending);
  EXPECT_FALSE(first.get_response(speculative).has_lease());

  first.reply_to_callback(0);
  EXPECT_EQ(second.get_error(earlier), 0);
  EXPECT_EQ(third.get_error(later), kPending);
  second.reply_to_callback(0);
  EXPECT_EQ(third.get_error(later), 0);
}

TEST_F(LeaseTest, FlushMustLieInOwnWriteLeases) {
  const uint64_t lower = first.acquire({0, 2});
  first.acquire({2, 4});
  second.acquire({4, 6});
  EXPECT_EQ(first.get_error(first.flush(0, "abcd")), 0);
  EXPECT_EQ(first.get_error(first.flush(1, "wxyz")), ENOLCK);
  first.release(lower);
  EXPECT_EQ(first.get_error(first.flush(0, "wxyz")), ENOLCK);
  EXPECT_EQ(first.get_bytes(first.read({0, 4})), "abcd");
}

TEST_F(LeaseTest, AcknowledgesFlushOnlyAfterCommit) {
  first.acquire({0, 4});
  set_backup_disk_hung(true);
  const uint64_t flush = first.flush(0, "abcd");
  const uint64_t size = second.query_size();
  first.reply_to_callback(0);
  EXPECT_EQ(first.get_error(flush), kPending);
  EXPECT_EQ(second.get_error(size), kPending);
  set_backup_disk_hung(false);
  EXPECT_EQ(first.get_error(flush), 0);
  EXPECT_EQ(second.get_response(size).size().size(), 4);
}

TEST_F(LeaseTest, ReportReplacesLeasesAndRepeatsRevokes) {
  const uint64_t kept = first.acquire({0, 10});
  first.acquire({10, 20});
  const uint64_t needs_kept = second.acquire({0, 10});
  const uint64_t needs_omitted = third.acquire({10, 20});
  first.callbacks.clear();

  wire::LeaseReport report;
  *report.add_leases() = first.get_response(kept).lease();
  first.connect();
  first.send_report(report);
  EXPECT_EQ(third.get_error(needs_omitted), 0);
  EXPECT_EQ(second.get_error(needs_kept), kPending);
  ASSERT_EQ(first.callbacks.size(), 1);
  first.reply_to_callback(0);
  EXPECT_EQ(second.get_error(needs_kept), 0);
}

TEST_F(LeaseTest, ReadLeasesLeaveWindowsForWriteLeases) {
  constexpr uint64_t kWindowLimit = 131'072;
  constexpr uint64_t kExtentCount = 1024;
  constexpr ByteRange kSparseRange{0, 2 * kExtentCount};
  const uint64_t write_lease = second.acquire(kSparseRange);
  for (uint64_t index = 0; index < kExtentCount; ++index) second.flush(2 * index, "x");
  second.release(write_lease);
  first.response_delay = std::chrono::seconds(1);
  wire::DataRequest read = make_read_request(kSparseRange);
  read.mutable_read()->set_is_lease_requested(true);
  EXPECT_TRUE(first.get_response(first.send(read)).read().has_lease());
  for (uint64_t index = 1; index < kWindowLimit / kExtentCount; ++index) {
    ASSERT_EQ(first.get_error(first.send(read)), 0);
  }
  EXPECT_EQ(first.get_error(first.acquire({1, 2})), 0);
}

TEST_F(LeaseTest, RevokeOfLostGrantDoesNotAffectResentRequest) {
  const uint64_t lease = first.acquire({0, 10});
  const uint64_t competing = second.acquire({0, 10});
  first.connect();
  first.send_report();
  second.release(competing);
  first.next_request_id = lease;
  first.acquire({0, 10});
  first.reply_to_callback(0);
  EXPECT_EQ(first.get_error(first.flush(0, "abc")), 0);
}

TEST_F(LeaseTest, LocksBlockTestAndCancel) {
  const auto lock = [](ProtocolClient& client, wire::FileLock::Mode mode, bool is_blocking) {
    return client.send(make_lock_request(mode, {0, 10}, is_blocking));
  };
  EXPECT_EQ(first.get_error(lock(first, wire::FileLock::EXCLUSIVE, false)), 0);
  EXPECT_EQ(second.get_error(lock(second, wire::FileLock::SHARED, false)), EAGAIN);
  wire::DataRequest test = make_lock_request(wire::FileLock::SHARED, {5, 50}, false);
  test.mutable_lock()->set_is_test(true);
  EXPECT_EQ(second.get_response(second.send(test)).conflicting_lock().range().end(), 10);

  const uint64_t cancelled = lock(second, wire::FileLock::EXCLUSIVE, true);
  const uint64_t blocked = lock(third, wire::FileLock::SHARED, true);
  second.cancel(cancelled);
  EXPECT_EQ(second.get_error(cancelled), ECANCELED);
  EXPECT_EQ(third.get_error(blocked), kPending);
  lock(first, wire::FileLock::SHARED, false);
  EXPECT_EQ(third.get_error(blocked), 0);
}

TEST_F(LeaseTest, UnlockOfAWholeFileSucceedsAtTheLimitOfLocks) {
  constexpr uint64_t kLockCount = 16'384;
  wire::LeaseReport report;
  for (uint64_t index = 0; index < kLockCount; ++index) {
    wire::FileLock& lock = *report.add_locks();
    lock = make_lock_request(wire::FileLock::EXCLUSIVE, {4 * index, 4 * index + 3}, false)
               .lock()
               .lock();
    lock.set_inode(kInode);
  }
  first.connect();
  first.send_report(report);
  const auto set_lock = [](ProtocolClient& client, wire::FileLock::Mode mode, ByteRange range) {
    return client.get_error(client.send(make_lock_request(mode, range, false)));
  };
  EXPECT_EQ(set_lock(first, wire::FileLock::UNLOCKED, {1, 2}), ENOBUFS);
  EXPECT_EQ(set_lock(first, wire::FileLock::UNLOCKED, kWholeFile), 0);
  EXPECT_EQ(set_lock(second, wire::FileLock::EXCLUSIVE, kWholeFile), 0);
}

}  // namespace
}  // namespace seamfs::server
