// Queued writes that the primary answers as overwritten by another session's flush.
#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kHeader{0, 100};
constexpr ByteRange kRecord{kHeader.end, kHeader.end + kRecordBytes};

class OverwrittenWriteTest : public ScenarioFixture {
 protected:
  // The write either replaces the append, or precedes it and so moves it to the next record.
  bool is_write_kept_beside_an_append() {
    // C gets a lease beyond the end of the file. Both requests queue until it releases that.
    EXPECT_TRUE(save_range(file_c, kHeader));
    cluster.run_for(500ms);
    EXPECT_TRUE(file_c.read(kRecord));
    cluster.run_for(50ms);
    const HoldId hold = cluster.get_fabric().hold_messages(
        [](const MessageView& message) { return message.source == get_client_name(kNodeC); });
    const auto append = file_a.start_append(make_bytes(kRecord, 2));
    cluster.run_for(200ms);
    const auto write = file_b.start_write(kRecord.begin, make_bytes(kRecord, 3));
    cluster.run_for(200ms);
    EXPECT_FALSE(append.is_finished() || write.is_finished());
    cluster.get_fabric().release_messages(hold);
    EXPECT_TRUE(append.wait_for_result());
    EXPECT_TRUE(write.wait_for_result());
    EXPECT_TRUE(file_b.sync());
    return verify_range(file_c, kRecord, 3).has_value();
  }
};

TEST_F(OverwrittenWriteTest, AppendReplacesNoQueuedWrite) {
  EXPECT_TRUE(is_write_kept_beside_an_append());
}

TEST_F(OverwrittenWriteTest, WriteIsLostIfAnyFlushCountsAsAnOverwrite) {
  const DisabledRule rule("L1.overwritten");
  EXPECT_FALSE(is_write_kept_beside_an_append());
}

}  // namespace
}  // namespace seamfs::simulation
