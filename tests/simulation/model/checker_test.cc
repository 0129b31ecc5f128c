#include "simulation/model/checker.h"

#include <gmock/gmock.h>

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;
using enum Operation::Kind;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr SessionId kWriter = 1;
constexpr SessionId kOtherWriter = 2;
constexpr SessionId kReader = 3;
constexpr ByteRange kRecord{0, 100};

class CheckerTest : public testing::Test {
 protected:
  void SetUp() override {
    for (SessionId session : {kWriter, kOtherWriter, kReader}) {
      opens[session] = &run_operation(session, {.kind = kOpen, .file_name = "file"});
    }
  }
  Operation& start_operation(SessionId session, Operation operation) {
    operation.session = session;
    operation.inode = 2;
    operation.open = opens[session];
    return history.start_operation(std::move(operation), time);
  }
  Operation& run_operation(SessionId session, Operation operation, Status status = {}) {
    Operation& started = start_operation(session, std::move(operation));
    history.finish_operation(started, std::move(status), time);
    return started;
  }
  void write_range(SessionId session, Tag tag, ByteRange range = kRecord) {
    run_operation(session, {.kind = kWrite, .range = range, .tag = tag});
  }
  void save_range(SessionId session, Tag tag, ByteRange range = kRecord) {
    write_range(session, tag, range);
    run_operation(session, {.kind = kSync});
  }
  void read_record(Tag tag, Operation::Kind kind = kRead, SessionId session = kReader) {
    run_operation(session, {.kind = kind,
                            .range = kRecord,
                            .size = kRecord.size(),
                            .returned_runs = {{kRecord, tag}}});
  }
  std::string get_violation() {
    const Status status = check_history(history);
    return status ? "" : status.error().message;
  }

  History history;
  Duration time{};
  std::map<SessionId, const Operation*> opens;
};

TEST(ContentCodecTest, DecodesEachByteToItsTag) {
  const auto codec = ContentCodec::create_positional(5);
  auto bytes = codec.encode_bytes({1000, 6000}, 255);
  bytes[10] = codec.encode_bytes({1010, 1011}, 1)[0];
  bytes.back() = std::byte{0};
  EXPECT_THAT(codec.decode_bytes(1000, bytes),
              ElementsAre(TaggedRange{{1000, 1010}, 255}, TaggedRange{{1010, 1011}, 1},
                          TaggedRange{{1011, 5999}, 255}, TaggedRange{{5999, 6000}, kHoleTag}));
  EXPECT_GT(codec.decode_bytes(1000 + 4096, bytes).size(), 1000);
}

TEST_F(CheckerTest, RejectsBytesThatNobodyWrote) {
  save_range(kWriter, 1);
  read_record(2);
  EXPECT_THAT(get_violation(), HasSubstr("no client wrote"));
}

TEST_F(CheckerTest, OnlyReadWhenSavedMayMissAnUnsavedWrite) {
  save_range(kWriter, 1);
  write_range(kOtherWriter, 2);
  read_record(1, kReadWhenSaved);
  EXPECT_EQ(get_violation(), "");
  read_record(1);
  EXPECT_THAT(get_violation(), HasSubstr("stale"));
}

TEST_F(CheckerTest, ConcurrentWritesTakeEitherOrderButOnlyOne) {
  Operation& first = start_operation(kWriter, {.kind = kWrite, .range = kRecord, .tag = 1});
  write_range(kOtherWriter, 2);
  history.finish_operation(first, {}, {});
  read_record(2);
  EXPECT_EQ(get_violation(), "");
  read_record(1);
  EXPECT_THAT(get_violation(), HasSubstr("stale"));
}

TEST_F(CheckerTest, WriteOfALostSessionMayVanishButNotAppearLate) {
  save_range(kOtherWriter, 1);
  write_range(kWriter, 2);
  read_record(2, kRead, kWriter);
  history.record_session_loss(kWriter);
  read_record(1);
  EXPECT_EQ(get_violation(), "");
  read_record(2);
  EXPECT_THAT(get_violation(), HasSubstr("late"));
}

TEST_F(CheckerTest, SavedWriteSurvivesItsSession) {
  save_range(kWriter, 1);
  save_range(kWriter, 2, {200, 300});
  history.record_session_loss(kWriter);
  read_record(kHoleTag);
  EXPECT_THAT(get_violation(), HasSubstr("zeroed bytes"));
}

TEST_F(CheckerTest, RejectsZerosBehindASequentialWriter) {
  Operation& read = start_operation(
      kReader, {.kind = kRead, .range = kRecord, .size = 100, .returned_runs = {{kRecord}}});
  write_range(kWriter, 1);
  write_range(kWriter, 2, {100, 200});
  history.finish_operation(read, {}, {});
  EXPECT_THAT(get_violation(), HasSubstr("zeroed bytes"));
}

TEST_F(CheckerTest, RejectsARecordWithAZeroedTail) {
  save_range(kOtherWriter, 2, {200, 300});
  start_operation(kWriter, {.kind = kWrite, .range = kRecord, .tag = 1});
  run_operation(kReader, {.kind = kRead,
                          .range = kRecord,
                          .size = 100,
                          .returned_runs = {{{0, 50}, 1}, {{50, 100}, kHoleTag}}});
  EXPECT_EQ(get_violation(), "") << "a write without a result may be partly lost";
  history.finish_operation(history.operations[5], {}, {});
  EXPECT_THAT(get_violation(), HasSubstr("zeroed bytes"));
}

TEST_F(CheckerTest, RejectsBytesThatATruncateRemoved) {
  save_range(kWriter, 1);
  run_operation(kOtherWriter, {.kind = kTruncate, .size = 0});
  run_operation(kOtherWriter, {.kind = kTruncate, .size = 100});
  read_record(kHoleTag);
  EXPECT_EQ(get_violation(), "");
  read_record(1);
  EXPECT_THAT(get_violation(), HasSubstr("resurrected"));
}

TEST_F(CheckerTest, SuspensionExcusesOnlyContestedBytes) {
  write_range(kWriter, 1);
  history.suspensions[kWriter][1] = {++history.last_tick, {1s, 2s}};
  write_range(kOtherWriter, 2, {0, 10});
  time = 3s;
  run_operation(kWriter, {.kind = kSync}, make_error(EIO, "lost"));
  EXPECT_EQ(get_violation(), "");
  run_operation(kReader,
                {.kind = kRead, .range = kRecord, .size = 10, .returned_runs = {{{0, 10}, 2}}});
  EXPECT_THAT(get_violation(), HasSubstr("missing bytes: bytes [10, 100)"));
}

TEST_F(CheckerTest, SyncMustFailAfterASupersededWrite) {
  write_range(kWriter, 1);
  history.record_superseded_write(kWriter, 2);
  run_operation(kOtherWriter, {.kind = kSync});
  EXPECT_EQ(get_violation(), "");
  run_operation(kWriter, {.kind = kSync});
  EXPECT_THAT(get_violation(), HasSubstr("success after a superseded write"));
}

TEST_F(CheckerTest, DisconnectExcusesEstaleOnlyForCallsInProgress) {
  run_operation(kReader, {.kind = kUnlink, .file_name = "file"});
  Operation& sync = start_operation(kWriter, {.kind = kSync});
  history.record_disconnect(kWriter);
  history.finish_operation(sync, make_error(ESTALE, "deleted"), time);
  EXPECT_EQ(get_violation(), "");
  run_operation(kWriter, {.kind = kSync}, make_error(ESTALE, "deleted"));
  EXPECT_THAT(get_violation(), HasSubstr("error without a cause"));
}

TEST_F(CheckerTest, CancelledLockConflictsOnlyWhileItsClientIsOutOfContact) {
  const Operation lock{.kind = kLock, .range = kRecord, .is_exclusive = true};
  history.record_contact_loss("", {0s, 1s});
  run_operation(kWriter, lock, make_error(EINTR, "interrupted")).is_cancelled = true;
  run_operation(kReader, lock, make_error(EAGAIN, "conflict"));
  EXPECT_EQ(get_violation(), "");
  time = 4s;
  run_operation(kReader, lock, make_error(EAGAIN, "conflict"));
  EXPECT_THAT(get_violation(), HasSubstr("lock refused without a conflict"));
}

TEST_F(CheckerTest, SuspensionWithoutContestedBytesExcusesNoError) {
  write_range(kWriter, 1);
  history.suspensions[kWriter][1] = {++history.last_tick, {1s, 2s}};
  write_range(kOtherWriter, 2, {100, 200});
  run_operation(kWriter, {.kind = kSync}, make_error(EIO, "lost"));
  EXPECT_THAT(get_violation(), HasSubstr("error without a cause"));
}

TEST_F(CheckerTest, SizeCoversAcceptedWritesOfFewWriters) {
  write_range(kWriter, 1);
  run_operation(kReader, {.kind = kGetSize, .size = 0});
  EXPECT_THAT(get_violation(), HasSubstr("too small"));
}

TEST_F(CheckerTest, SizeOmitsAcceptedWritesOnlyWhileTheyAreRefused) {
  write_range(kWriter, 1);
  history.record_space_refusal("", 2, time);
  time += std::chrono::seconds(2);
  run_operation(kReader, {.kind = kGetSize, .size = 0});
  EXPECT_EQ(get_violation(), "");
  time += kSettleTime;
  run_operation(kReader, {.kind = kGetSize, .size = 0});
  EXPECT_THAT(get_violation(), HasSubstr("too small"));
}

TEST_F(CheckerTest, SizeCoversOnlySavedWritesOfManyWriters) {
  for (const SessionId session : {4, 5, 6}) write_range(session, 2, {0, 10});
  write_range(kWriter, 1);
  run_operation(kReader, {.kind = kGetSize, .size = 0});
  run_operation(kWriter, {.kind = kSync});
  EXPECT_EQ(get_violation(), "");
  run_operation(kReader, {.kind = kGetSize, .size = 99});
  EXPECT_THAT(get_violation(), HasSubstr("too small"));
}

TEST_F(CheckerTest, RejectsASizeBeyondEveryWrite) {
  write_range(kWriter, 1);
  run_operation(kReader, {.kind = kGetSize, .size = 101});
  EXPECT_THAT(get_violation(), HasSubstr("explains size=101"));
}

TEST_F(CheckerTest, RejectsTheReportOfALossWhoseBytesWereSavedAgain) {
  write_range(kWriter, 1);
  history.record_space_refusal("", 2, time);
  run_operation(kWriter, {.kind = kClose}, make_error(ENOSPC, "the disks are full"));
  history.record_session_loss(kWriter);
  const auto reopen_file = [this] {
    opens[kOtherWriter] = &run_operation(kOtherWriter, {.kind = kOpen, .file_name = "file"});
  };
  reopen_file();
  run_operation(kOtherWriter, {.kind = kSync}, make_error(EIO, "bytes were lost"));
  reopen_file();
  save_range(kOtherWriter, 2);
  EXPECT_EQ(get_violation(), "");
  reopen_file();
  run_operation(kOtherWriter, {.kind = kSync}, make_error(EIO, "bytes were lost"));
  EXPECT_THAT(get_violation(), HasSubstr("error without a cause"));
}

TEST_F(CheckerTest, RejectsOverlappingAppends) {
  Operation& first = start_operation(kWriter, {.kind = kAppend, .range = kRecord, .tag = 1});
  run_operation(kOtherWriter, {.kind = kAppend, .range = kRecord, .tag = 2});
  history.finish_operation(first, {}, {});
  EXPECT_THAT(get_violation(), HasSubstr("appends overlap"));
}

TEST_F(CheckerTest, RejectsAnAppendAtTheSizeBeforeATruncateThatItSurvives) {
  save_range(kWriter, 1);
  constexpr ByteRange kAppended{100, 200};
  Operation& append = start_operation(kWriter, {.kind = kAppend, .range = kAppended, .tag = 2});
  run_operation(kOtherWriter, {.kind = kTruncate, .size = 0});
  history.finish_operation(append, {}, {});
  EXPECT_EQ(get_violation(), "");
  run_operation(
      kReader, {.kind = kRead, .range = kAppended, .size = 100, .returned_runs = {{kAppended, 2}}});
  EXPECT_THAT(get_violation(), HasSubstr("straddles a truncate"));
}

TEST_F(CheckerTest, RejectsAListingThatOmitsAWriteOrNamesAnotherWriter) {
  write_range(kWriter, 1);
  Operation& listing = run_operation(
      kReader, {.kind = kListExtents, .range = {0, 200}, .listed_extents = {{kRecord, kWriter}}});
  EXPECT_EQ(get_violation(), "");
  listing.listed_extents = {{kRecord, kOtherWriter}};
  EXPECT_THAT(get_violation(), HasSubstr("did not write"));
  listing.listed_extents = {};
  EXPECT_THAT(get_violation(), HasSubstr("missing bytes"));
}

TEST_F(CheckerTest, RejectsATimeoutOnSavedBytesUnlessThereWasAFault) {
  save_range(kWriter, 1);
  Operation& read = start_operation(kReader, {.kind = kReadWhenSaved, .range = kRecord});
  history.finish_operation(read, make_error(ETIMEDOUT, "timeout"), std::chrono::seconds(2));
  EXPECT_THAT(get_violation(), HasSubstr("timeout on saved bytes"));
  history.faults = {{-10s, -6s}};
  EXPECT_THAT(get_violation(), HasSubstr("timeout on saved bytes"));
  history.faults = {{-10s, -4s}};
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, LockEndsWithItsSessionOnly) {
  run_operation(kWriter, {.kind = kLock, .range = kRecord, .is_exclusive = true});
  history.record_session_loss(kWriter);
  run_operation(kOtherWriter, {.kind = kLock, .range = kRecord, .is_exclusive = true});
  EXPECT_EQ(get_violation(), "");
  run_operation(kReader, {.kind = kLock, .range = {99, 101}});
  EXPECT_THAT(get_violation(), HasSubstr("conflicting locks"));
}

TEST_F(CheckerTest, ErrorNeedsACause) {
  run_operation(kWriter, {.kind = kSync}, make_error(EIO, "lost"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

TEST_F(CheckerTest, IncompleteStripeExcusesOnlyReadsOfItsBytes) {
  run_operation(kReader, {.kind = kRead, .range = kRecord},
                make_error(EIO, "too few intact fragments"));
  history.incomplete_stripes = {{3, RangeSet(kRecord), {0s, 1s}},
                                {2, RangeSet({100, 200}), {0s, 1s}},
                                {2, RangeSet(kRecord), {1s, 2s}}};
  EXPECT_THAT(get_violation(), HasSubstr("error without a cause"));
  history.incomplete_stripes.push_back({2, RangeSet({99, 200}), {0s, 1s}});
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, SyncKeepsFailingAfterALoss) {
  history.record_session_loss(kWriter);
  run_operation(kWriter, {.kind = kSync}, make_error(EIO, "lost"));
  EXPECT_EQ(get_violation(), "");
  run_operation(kWriter, {.kind = kClose});
  EXPECT_THAT(get_violation(), HasSubstr("success after"));
}

TEST_F(CheckerTest, FailedTruncateExcusesNoWriteAfterTheSettleTime) {
  history.record_session_loss(kOtherWriter);
  run_operation(kOtherWriter, {.kind = kTruncate, .size = 0}, make_error(EIO, "expired"));
  time = 20s;
  save_range(kWriter, 1);
  run_operation(kReader, {.kind = kRead, .range = kRecord, .size = 0});
  history.faults = {{6s, 19s}};
  EXPECT_THAT(get_violation(), HasSubstr("missing bytes"));
  history.faults = {{4s, 19s}};
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, FailedTruncateNeedNotTakeEffect) {
  save_range(kWriter, 1);
  history.record_session_loss(kOtherWriter);
  run_operation(kOtherWriter, {.kind = kTruncate, .size = 0}, make_error(EIO, "expired"));
  time = 20s;
  read_record(1);
  read_record(1);
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, FailedUnlinkExcusesNoNewInodeAfterTheSettleTime) {
  history.record_session_loss(kOtherWriter);
  run_operation(kOtherWriter, {.kind = kUnlink, .file_name = "other"}, make_error(EIO, "expired"));
  time = 20s;
  for (const InodeId inode : {3, 4}) {
    run_operation(kReader, {.kind = kOpen, .file_name = "other"}).inode = inode;
  }
  EXPECT_THAT(get_violation(), HasSubstr("wrong inode"));
  history.faults = {{0s, 19s}};
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, SpaceRefusalExcusesNoHandleThatIsOpenedAfterTheSettleTime) {
  history.record_space_refusal("", 2, time);
  time = 20s;
  run_operation(kWriter, {.kind = kSync}, make_error(ENOSPC, "full"));
  EXPECT_EQ(get_violation(), "");
  opens[kReader] = &run_operation(kReader, {.kind = kOpen, .file_name = "file"});
  run_operation(kReader, {.kind = kSync}, make_error(ENOSPC, "full"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

TEST_F(CheckerTest, LaterSessionMayReportALossOnlyAfterARefusedSync) {
  write_range(kWriter, 1);
  history.record_space_refusal("", 2, time);
  run_operation(kWriter, {.kind = kClose}, make_error(ENOSPC, "full"));
  run_operation(kOtherWriter, {.kind = kSync}, make_error(EIO, "lost"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
  history.operations.pop_back();
  history.record_session_loss(kWriter);
  run_operation(kOtherWriter, {.kind = kSync}, make_error(EIO, "lost"));
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, SessionLossExcusesNoOtherError) {
  history.record_session_loss(kWriter);
  run_operation(kWriter, {.kind = kSync}, make_error(EINVAL, "invalid"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

TEST_F(CheckerTest, LockOfAnEndedSessionExcusesNoRefusalAfterTheSettleTime) {
  const Operation lock{.kind = kLock, .range = kRecord, .is_exclusive = true};
  run_operation(kWriter, lock);
  history.record_session_loss(kWriter);
  history.session_end_times[kWriter] = time;
  run_operation(kOtherWriter, lock, make_error(EAGAIN, "conflict"));
  EXPECT_EQ(get_violation(), "");
  time = 6s;
  run_operation(kOtherWriter, lock, make_error(EAGAIN, "conflict"));
  EXPECT_THAT(get_violation(), HasSubstr("without a conflict"));
}

TEST_F(CheckerTest, ContactLossExcusesOnlyATimelyExpiryOfItsClient) {
  history.min_silence = 9s;
  history.record_contact_loss("client-0", {0s, 6s});
  history.record_contact_loss("client-0", {100s, 110s});
  EXPECT_TRUE(history.was_silent("client-0", history.min_silence, 110s));
  EXPECT_FALSE(history.was_silent("client-1", history.min_silence, 110s));
  for (const Duration expiry_time : {10s, 107s, 118s}) {
    EXPECT_FALSE(history.was_silent("client-0", history.min_silence, expiry_time))
        << expiry_time.count();
  }
}

TEST_F(CheckerTest, BriefContactLossExcusesNoExpiry) {
  history.min_silence = 2s;
  history.record_contact_loss("client-0", {0s, 100ms});
  EXPECT_FALSE(history.was_silent("client-0", history.min_silence, 3s));
}

TEST_F(CheckerTest, ExpiryMayBeOneRenewalEarlierOnlyAfterAnotherFault) {
  history.min_silence = 9s;
  history.record_contact_loss("client-0", {100s, 110s});
  history.faults = {{100s, 110s}};
  EXPECT_FALSE(history.was_silent("client-0", history.min_silence, 108500ms));
  history.faults = {{99s, 110s}, {100s, 110s}};
  EXPECT_TRUE(history.was_silent("client-0", history.min_silence, 108500ms));
}

TEST_F(CheckerTest, FailedAppendExcusesOnlyItsLengthAtTheEndOfTheFile) {
  save_range(kWriter, 1);
  history.record_session_loss(kOtherWriter);
  run_operation(kOtherWriter, {.kind = kAppend, .range = kRecord, .tag = 2},
                make_error(EIO, "expired"));
  Operation& query = run_operation(kReader, {.kind = kGetSize, .size = 201});
  EXPECT_THAT(get_violation(), HasSubstr("explains size=201"));
  query.size = 200;
  EXPECT_EQ(get_violation(), "");
  read_record(2);
  EXPECT_THAT(get_violation(), HasSubstr("no client wrote"));
}

TEST_F(CheckerTest, MissingNameNeedsAnotherUnlink) {
  const Operation unlink{.kind = kUnlink, .file_name = "file"};
  Operation& first = run_operation(kWriter, unlink);
  run_operation(kOtherWriter, unlink, make_error(ENOENT, "missing"));
  EXPECT_EQ(get_violation(), "");
  first.status = make_error(ENOENT, "missing");
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

TEST_F(CheckerTest, UnlinkExcusesNoErrorAfterASuccessfulOpen) {
  Operation& unlink = start_operation(kWriter, {.kind = kUnlink, .file_name = "file"});
  opens[kReader] = &run_operation(kReader, {.kind = kOpen, .file_name = "file"});
  history.finish_operation(unlink, {}, time);
  run_operation(kReader, {.kind = kGetSize}, make_error(ESTALE, "deleted"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

TEST_F(CheckerTest, RejectsAnEarlyTimeout) {
  run_operation(kReader, {.kind = kReadWhenSaved, .range = kRecord, .timeout = 50ms},
                make_error(ETIMEDOUT, "timeout"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

TEST_F(CheckerTest, BlockingLockFailsOnlyIfCancelled) {
  run_operation(kWriter, {.kind = kLock, .range = kRecord, .is_exclusive = true});
  Operation& lock = run_operation(kReader, {.kind = kLock, .range = kRecord, .is_blocking = true});
  for (const int code : {EAGAIN, EINTR}) {
    lock.status = make_error(code, "failed");
    EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
  }
  lock.is_cancelled = true;
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckerTest, CancelledLockExcusesNoLaterRefusal) {
  run_operation(kWriter,
                {.kind = kLock, .range = kRecord, .is_exclusive = true, .is_cancelled = true},
                make_error(EINTR, "cancelled"));
  run_operation(kReader, {.kind = kLock, .range = kRecord}, make_error(EAGAIN, "conflict"));
  EXPECT_THAT(get_violation(), HasSubstr("without a conflict"));
}

TEST_F(CheckerTest, SpaceRefusalExcusesNoFailedSizeQuery) {
  history.record_space_refusal("", 2, time);
  run_operation(kWriter, {.kind = kGetSize}, make_error(ENOSPC, "full"));
  EXPECT_THAT(get_violation(), HasSubstr("without a cause"));
}

}  // namespace
}  // namespace seamfs::simulation
