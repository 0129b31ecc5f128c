// The manager's view of a survey's writers.
#include <gmock/gmock.h>

#include "scenarios/scenario.h"
#include "shared/protocol/writer_state.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using wire::WriterStatus;

constexpr uint64_t kPitchBytes = 64;
constexpr uint64_t kWrittenBytes = 16;
constexpr Duration kStep = 100ms;

class StalledWriterTest : public testing::Test {
 protected:
  struct Writer {
    std::optional<ScriptedFile> file;
    uint64_t next_record = 0;
    uint64_t steps_per_record = 2;  // 0: it does not write.
    uint64_t end_record = UINT64_MAX;
    bool closes_at_end = false;
  };

  explicit StalledWriterTest(size_t slot_count = 8)
      : slot_count_(slot_count), cluster({.client_count = slot_count + 1}) {
    cluster.add_message_observer([this](const MessageView& message) {
      const wire::ManagerResponse& response = message.header.manager_response();
      if (response.has_session_list()) list_ = response.session_list();
      if (response.has_status()) status_ = response.status();
    });
    SEAMFS_CHECK(cluster.connect_clients().has_value());
    for (size_t node = 0; node <= slot_count; ++node) {
      writers.push_back({.file = ScriptedFile(cluster, node, "survey"), .next_record = node});
    }
    writers.back().steps_per_record = 0;  // A spare node.
    inode_ = writers.front().file->get_inode().id();
  }

  void run_survey(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep, ++step_) {
      for (size_t node = 0; node < writers.size(); ++node) {
        Writer& writer = writers[node];
        if (writer.steps_per_record == 0 || (step_ + node) % writer.steps_per_record != 0) continue;
        if (writer.next_record < writer.end_record) {
          writer.file->start_write(writer.next_record * kPitchBytes,
                                   std::string(kWrittenBytes, 'x'));
          writer.next_record += slot_count_;
        } else if (std::exchange(writer.closes_at_end, false)) {
          writer.file->start_close();
        }
      }
      cluster.run_for(kStep);
    }
  }

  // Fails if a writer is stalled at any time.
  void run_healthy_survey(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 500ms) {
      run_survey(500ms);
      ASSERT_THAT(list_stalled_writers(), IsEmpty()) << format_time(cluster.get_time());
    }
  }

  void set_pace(uint64_t steps_per_record) {
    for (size_t node = 0; node < slot_count_; ++node)
      writers[node].steps_per_record = steps_per_record;
  }

  void kill_writer(size_t node) {
    writers[node].steps_per_record = 0;
    cluster.stop_client(node, StopMode::kPowerLoss);
  }

  template <typename Reply>
  Reply call_manager(const wire::ManagerRequest& request, std::optional<Reply>& reply) {
    reply.reset();
    do {
      cluster.send_admin_request(request);
    } while (!cluster.run_until([&] { return reply.has_value(); }, 1s));
    return *reply;
  }

  wire::SessionList list_writers() {
    wire::ManagerRequest request;
    request.mutable_list_sessions()->set_inode(inode_);
    return call_manager(request, list_);
  }

  WriterStatus find_writer(const std::string& node_name) {
    const wire::SessionList list = list_writers();
    const auto writer = std::ranges::find(list.writers(), node_name, &WriterStatus::node_name);
    return writer != list.writers().end() ? *writer : WriterStatus();
  }

  // Reopens the file on every node.
  void store_layout(uint64_t record_count) {
    wire::NamespaceRequest::SetExtendedAttribute change;
    change.set_name(std::string(kSurveyAttributeName));
    change.set_value(format_survey_layout(
        {.record_bytes = kPitchBytes, .writer_count = slot_count_, .record_count = record_count}));
    ASSERT_OK(start_client_call<void>(cluster, 0, [&](Client& client, auto callback) {
                client.set_extended_attribute(inode_, change, std::move(callback));
              }).wait_for_result());
    for (size_t node = 0; node < writers.size(); ++node) {
      writers[node].file = ScriptedFile(cluster, node, "survey");
    }
  }

  std::map<std::string, WriterStatus::State> list_stalled_writers() {
    std::map<std::string, WriterStatus::State> states;
    const wire::SessionList list = list_writers();
    for (const WriterStatus& writer : list.writers()) {
      if (is_stalled(writer.state())) states[writer.node_name()] = writer.state();
    }
    return states;
  }

  std::vector<std::string> list_warnings() {
    wire::ManagerRequest request;
    request.mutable_get_status();
    const wire::ClusterStatus status = call_manager(request, status_);
    return {status.warnings().begin(), status.warnings().end()};
  }

 private:
  size_t slot_count_;
  InodeId inode_ = 0;
  uint64_t step_ = 0;
  std::optional<wire::SessionList> list_;
  std::optional<wire::ClusterStatus> status_;

 protected:
  SimulatedCluster cluster;
  std::vector<Writer> writers;
};

class ThousandWritersTest : public StalledWriterTest {
 protected:
  ThousandWritersTest() : StalledWriterTest(1000) {}
};

// `survey watch` adds at most 1.3 s.
TEST_F(ThousandWritersTest, KilledWriterIsNamedWithinThreeAndAHalfSeconds) {
  set_pace(10);
  run_healthy_survey(3s);
  kill_writer(617);
  run_survey(3400ms);
  EXPECT_THAT(list_stalled_writers(), ElementsAre(Pair("client-617", WriterStatus::DEAD)));
  EXPECT_EQ(list_writers().writers_size(), 1000);
}

TEST_F(StalledWriterTest, DeadWriterIsAWarningUntilAnotherNodeWritesItsRecords) {
  run_healthy_survey(3s);
  kill_writer(3);
  run_survey(4s);
  EXPECT_THAT(list_warnings(), ElementsAre(testing::ContainsRegex("\"client-3\" .* is dead")));
  run_survey(140s);  // Its session has ended.
  EXPECT_EQ(list_warnings().size(), 1);
  writers.back().next_record = writers[3].next_record;
  writers.back().steps_per_record = 2;
  run_survey(3s);
  EXPECT_THAT(list_warnings(), IsEmpty());
  run_healthy_survey(20s);
}

TEST_F(StalledWriterTest, EvictionEndsTheWarning) {
  run_healthy_survey(3s);
  wire::ManagerRequest request;
  request.mutable_evict_session()->set_session(find_writer("client-3").session());
  kill_writer(3);
  run_survey(4s);
  ASSERT_EQ(list_warnings().size(), 1);
  cluster.send_admin_request(request);
  run_survey(1s);
  EXPECT_THAT(list_warnings(), IsEmpty());
}

TEST_F(StalledWriterTest, DeadWriterSurvivesAFailoverAndARestartOfAllManagers) {
  run_healthy_survey(3s);
  kill_writer(3);
  run_survey(4s);
  cluster.stop_manager(cluster.find_leader().value());
  run_survey(8s);
  EXPECT_THAT(list_stalled_writers(), ElementsAre(Pair("client-3", WriterStatus::DEAD)));
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  run_survey(20s);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  run_survey(15s);
  EXPECT_THAT(list_stalled_writers(), ElementsAre(Pair("client-3", WriterStatus::DEAD)));
}

TEST_F(StalledWriterTest, WriterThatClosesEarlyHasStopped) {
  run_healthy_survey(3s);
  writers[5].steps_per_record = 0;
  ASSERT_OK(writers[5].file->close());
  run_survey(3500ms);
  EXPECT_THAT(list_stalled_writers(), ElementsAre(Pair("client-5", WriterStatus::STOPPED)));
}

TEST_F(StalledWriterTest, LeadingWriterHasStoppedOnlyBeforeItsLastPlannedRecord) {
  store_layout(8000);
  writers[4].next_record += 7000;
  writers[5].next_record += 7920;
  writers[5].end_record = 8000;
  writers[5].closes_at_end = true;
  run_healthy_survey(10s);
  writers[4].steps_per_record = 0;
  ASSERT_OK(writers[4].file->close());
  run_survey(3700ms);
  EXPECT_THAT(list_stalled_writers(), ElementsAre(Pair("client-4", WriterStatus::STOPPED)));
}

TEST_F(StalledWriterTest, DeathOfAllWritersOfAFileWithALayoutIsAWarning) {
  store_layout(0);
  run_healthy_survey(3s);
  for (size_t node = 0; node < 8; ++node) kill_writer(node);
  run_survey(4s);
  EXPECT_EQ(list_warnings().size(), 8);
}

TEST_F(StalledWriterTest, IdleAndVerySlowWritersAreBehindUntilTheyResume) {
  run_healthy_survey(3s);
  writers[1].steps_per_record = 0;
  writers[2].steps_per_record = 30;
  run_survey(30s);
  EXPECT_THAT(list_stalled_writers(), ElementsAre(Pair("client-1", WriterStatus::BEHIND),
                                                  Pair("client-2", WriterStatus::BEHIND)));
  set_pace(2);
  run_survey(7s);
  run_healthy_survey(10s);
}

TEST_F(StalledWriterTest, WriterAtATenthOfTheRateIsBehindBesideDeadAndClosedWriters) {
  set_pace(1);
  run_healthy_survey(3s);
  for (size_t node = 2; node < 5; ++node) kill_writer(node);
  for (size_t node = 5; node < 8; ++node) {
    writers[node].steps_per_record = 0;
    ASSERT_OK(writers[node].file->close());
  }
  run_survey(5s);
  writers[1].steps_per_record = 10;
  run_survey(20s);
  const auto states = list_stalled_writers();
  EXPECT_THAT(states, testing::Contains(Pair("client-1", WriterStatus::BEHIND)));
  EXPECT_FALSE(states.contains("client-0"));
  writers[1].steps_per_record = 3;
  run_survey(30s);
  EXPECT_FALSE(list_stalled_writers().contains("client-1"));
}

TEST_F(StalledWriterTest, DriftPausesLateStartsAndFinishingAreHealthy) {
  for (size_t node = 0; node < 8; ++node) {
    writers[node].steps_per_record = 1 + node % 3;
    writers[node].end_record = 4000;
    writers[node].closes_at_end = node % 2 == 0;
  }
  writers[7].steps_per_record = 0;
  run_healthy_survey(20s);
  writers[7].steps_per_record = 2;
  run_healthy_survey(10s);
  for (int second = 0; second < 30; ++second) {
    cluster.run_for(1s);
    ASSERT_THAT(list_stalled_writers(), IsEmpty());
  }
  run_healthy_survey(130s);
  for (size_t node = 0; node < 8; ++node) EXPECT_GE(writers[node].next_record, 4000);
}

TEST_F(StalledWriterTest, RareRecordsAreHealthy) {
  set_pace(200);
  run_healthy_survey(150s);
}

TEST_F(StalledWriterTest, WriterThatFinishesAndDisconnectsBetweenRenewalsIsHealthy) {
  run_healthy_survey(3s);
  Writer& writer = writers[0];
  writer.steps_per_record = 0;
  for (; writer.next_record < 2000; writer.next_record += 8) {
    writer.file->start_write(writer.next_record * kPitchBytes, std::string(kWrittenBytes, 'x'));
  }
  ASSERT_OK(start_client_call<void>(cluster, 0, [](Client& client, auto callback) {
              client.disconnect(std::move(callback));
            }).wait_for_result());
  run_healthy_survey(20s);
  EXPECT_TRUE(find_writer("client-0").progress().is_closed());
}

TEST_F(StalledWriterTest, FailoversStallNoWriter) {
  run_healthy_survey(3s);
  cluster.stop_manager(cluster.find_leader().value(), StopMode::kPowerLoss);
  run_healthy_survey(15s);
  cluster.stop_server(0, StopMode::kPowerLoss);
  run_healthy_survey(15s);
  EXPECT_EQ(list_writers().writers_size(), 8);
}

}  // namespace
}  // namespace seamfs::simulation
