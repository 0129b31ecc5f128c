#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "simulation/scale/fault_run.h"
#include "simulation/scale/message_counter.h"
#include "simulation/scale/survey.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

void run_phases(ClusterOptions cluster_options, const SurveyOptions& survey_options) {
  MessageCounter counter;
  SimulatedCluster cluster(std::move(cluster_options));
  cluster.add_message_observer([&](const MessageView& message) { counter.count_message(message); });
  const Status status = cluster.connect_clients();
  SEAMFS_CHECK(status.has_value(), "{}", status.error().message);
  Survey survey(cluster, survey_options);

  Duration phase_start{};
  const auto run_phase = [&](std::string_view name, Duration duration) {
    cluster.run_for(duration);
    const Duration elapsed = cluster.get_time() - std::exchange(phase_start, cluster.get_time());
    const Survey::Statistics statistics = survey.take_statistics();
    fmt::print("{}: seconds={} written={} verified={} longest_write={} longest_fsync={}\n", name,
               format_time(elapsed), statistics.written_records, statistics.verified_records,
               format_time(statistics.longest_write), format_time(statistics.longest_sync));
    counter.print_counts(elapsed, statistics.written_records);
    fflush(stdout);
  };
  run_phase("start", 1s);
  run_phase("idle", 3s);
  survey.start();
  run_phase("warm-up", 2s);
  run_phase("load", 2s);
  cluster.stop_server(0, StopMode::kPowerLoss);
  run_phase("power loss of one server", 2s);
  cluster.stop_manager(cluster.find_leader().value());
  run_phase("crash of the leading manager", 4s);
}

}  // namespace
}  // namespace seamfs::simulation

int main(int argc, char** argv) {
  seamfs::simulation::ClusterOptions cluster{.server_count = 300, .manager{.group_count = 2400}};
  seamfs::simulation::SurveyOptions survey;
  CLI::App app("Counts the messages of a simulated survey, or measures the effect of a fault");
  app.option_defaults()->always_capture_default();
  app.add_option("--servers", cluster.server_count)->check(CLI::PositiveNumber);
  app.add_option("--groups", cluster.manager.group_count)->check(CLI::PositiveNumber);
  app.add_option("--writers", survey.writer_count)->check(CLI::PositiveNumber);
  app.add_option("--readers", survey.reader_count)->check(CLI::PositiveNumber);
  app.add_option("--records-per-second", survey.records_per_second)->check(CLI::PositiveNumber);
  app.add_option("--record-bytes", survey.record_bytes, "Bytes written of each 47,008-byte slot")
      ->check(CLI::Range(1, 47'008));
  size_t rack_count = 0;
  app.add_option("--racks", rack_count, "0: each server is a failure domain");
  app.add_option("--max-overlap", cluster.manager.stripes.max_overlap_count)
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", cluster.seed);
  seamfs::simulation::FaultOptions fault;
  app.add_option("--fault", fault.kind, "Loses these servers and a manager")
      ->check(CLI::IsMember({"none", "host", "two_hosts", "rack"}));
  app.add_flag("--silent", fault.is_silent, "The fault sends no resets");
  app.add_flag("--leader", fault.loses_leader, "The lost manager is the leading one");
  app.add_flag("--idle", fault.is_idle, "The survey ends before the fault");
  app.add_option("--link-rate", fault.link_bytes_per_second, "With --fault, in bytes per second");
  app.add_option("--lead-seconds", fault.lead_seconds, "From the survey's start to the fault")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  cluster.client_count = survey.writer_count + survey.reader_count;
  cluster.disk.store = {};
  for (size_t index = 0; index < rack_count; ++index) {
    cluster.failure_domains.push_back(fmt::format("rack-{}", index));
  }
  spdlog::set_level(spdlog::level::err);
  if (fault.kind.empty()) {
    seamfs::simulation::run_phases(cluster, survey);
  } else {
    seamfs::simulation::run_fault(cluster, survey, fault);
  }
}
