#include "tools/survey/slot_states.h"

#include <gmock/gmock.h>

#include "shared/protocol/writer_state.h"
#include "tools/survey/watch_report.h"

namespace seamfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::WriterStatus;

class SlotStatesTest : public testing::Test {
 protected:
  WriterStatus& add_writer(SessionId session, uint64_t record, WriterStatus::State state) {
    WriterStatus& writer = *list.add_writers();
    writer.set_session(session);
    writer.set_node_name(fmt::format("node-{}", session));
    writer.set_state(state);
    writer.mutable_progress()->mutable_last_run()->set_end(layout.get_record_offset(record + 1));
    writer.mutable_progress()->set_is_closed(state == WriterStatus::CLOSED ||
                                             state == WriterStatus::STOPPED);
    return writer;
  }

  wire::SessionList::Entry& add_tail(SessionId session, uint64_t record) {
    sample.tails[record % layout.writer_count] = {record, session};
    wire::SessionList::Entry& entry = *list.add_entries();
    entry.mutable_session()->set_id(session);
    entry.set_node_name(fmt::format("node-{}", session));
    return entry;
  }

  std::vector<std::string> list_stalled(bool is_growing = true) {
    std::vector<std::string> lines;
    for (const StalledSlot& slot :
         assess_slots(layout, FileWriters(layout, list), sample, is_growing).stalled_slots) {
      lines.push_back(fmt::format("{} {} {}", slot.slot, slot.writer.node_name(),
                                  get_state_name(slot.writer.state())));
    }
    return lines;
  }

  SurveyLayout layout{
      .header_bytes = 7, .record_bytes = 10, .writer_count = 2, .record_count = 100};
  wire::SessionList list;
  IndexSample sample{.size = layout.get_record_offset(52)};
};

TEST_F(SlotStatesTest, RunningAndFinishedWritersNeedNoSearch) {
  add_writer(1, 50, WriterStatus::WRITING);
  add_writer(2, 99, WriterStatus::CLOSED);
  EXPECT_THAT(list_tail_slots(layout, FileWriters(layout, list)), IsEmpty());
  EXPECT_THAT(list_stalled(), IsEmpty());
}

TEST_F(SlotStatesTest, DeadWriterHasFinishedOnlyIfItsLastRecordIsSaved) {
  add_writer(2, 99, WriterStatus::DEAD);
  add_tail(2, 97);
  EXPECT_THAT(list_stalled(), ElementsAre("1 node-2 dead"));
  add_tail(2, 99);
  EXPECT_THAT(list_stalled(), IsEmpty());
}

TEST_F(SlotStatesTest, IndexNamesADeadWriterThatTheManagerLacks) {
  add_writer(1, 50, WriterStatus::WRITING);
  add_tail(2, 11).set_is_dead(true);
  EXPECT_THAT(list_stalled(), ElementsAre("1 node-2 dead"));
}

TEST_F(SlotStatesTest, SuccessorReplacesADeadWriterBeforeItsFirstReport) {
  add_writer(2, 11, WriterStatus::DEAD);
  add_tail(3, 13).set_may_have_file_open(true);
  EXPECT_THAT(list_stalled(), IsEmpty());
}

TEST_F(SlotStatesTest, OneHandleWritesSeveralSlots) {
  add_tail(1, 1);
  WriterStatus& writer = add_writer(1, 98, WriterStatus::WRITING);
  EXPECT_THAT(list_stalled(), IsEmpty());
  writer.set_state(WriterStatus::DEAD);
  EXPECT_THAT(list_stalled(), ElementsAre("0 node-1 dead", "1 node-1 dead"));
}

TEST_F(SlotStatesTest, UnstartedSlotIsBehindAfterAMinute) {
  WriterStatus& writer = add_writer(1, 50, WriterStatus::WRITING);
  writer.set_active_seconds(59);
  EXPECT_THAT(list_stalled(), IsEmpty());
  writer.set_active_seconds(60);
  EXPECT_THAT(list_stalled(), ElementsAre("1  behind"));
}

TEST_F(SlotStatesTest, ClosedWriterHasStoppedIfTheOthersHaveFinished) {
  add_tail(1, 50);
  add_tail(2, 41);
  EXPECT_THAT(list_stalled(/*is_growing=*/false), IsEmpty());
  add_tail(1, 98);
  EXPECT_THAT(list_stalled(/*is_growing=*/true), IsEmpty());
  EXPECT_THAT(list_stalled(/*is_growing=*/false), ElementsAre("1 node-2 stopped"));
}

TEST_F(SlotStatesTest, LaterDeathOfANodeDoesNotAffectACompleteFile) {
  layout.record_count = 0;
  add_tail(1, 50).set_is_dead(true);
  add_tail(2, 51);
  EXPECT_THAT(list_stalled(/*is_growing=*/false), IsEmpty());
}

TEST_F(SlotStatesTest, ScreenHoldsAThousandDeadWritersWithArbitraryNames) {
  layout.writer_count = 1000;
  layout.record_count = 1'000'000;
  for (uint64_t slot = 0; slot < 1000; ++slot) {
    add_writer(slot + 1, slot, WriterStatus::DEAD).set_node_name("a\n\x1b[2J");
  }
  sample.map.assign(128, '+');
  const WatchReport report{.layout = layout,
                           .sample = sample,
                           .slots = assess_slots(layout, FileWriters(layout, list), sample, true)};
  const std::string text = format_watch_text(report, 23, /*has_colors=*/false);
  EXPECT_EQ(std::ranges::count(text, '\n'), 23) << text;
  EXPECT_FALSE(text.contains('\x1b'));
  EXPECT_THAT(text, testing::HasSubstr("1000 dead"));
}

}  // namespace
}  // namespace seamfs
