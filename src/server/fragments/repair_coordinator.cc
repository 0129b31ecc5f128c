#include "server/fragments/repair_coordinator.h"

namespace seamfs::fragments {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);
constexpr Duration kClientIdleTimeout = std::chrono::seconds(1);

}  // namespace

void RepairCoordinator::handle_map_change() {
  const ClusterMap& map = context_.map;
  auto old_repairers = std::exchange(repairers_, {});
  for (const auto& [id, set] : map.stripe_sets) {
    if (!context_.is_coordinator(set)) continue;
    auto old = old_repairers.extract(id);
    if (old && old.mapped().get_progress().epoch() == set.epoch()) {
      repairers_.insert(std::move(old));
    } else {
      repairers_.try_emplace(id, repair_context_, set, [this] { send_report(); });
      if (old && old.mapped().is_scrubbing()) repairers_.at(id).request_scrub();
    }
    repairers_.at(id).handle_map_change();
  }
}

void RepairCoordinator::handle_corruption_report(StripeSetId set) {
  const auto repairer = repairers_.find(set);
  if (repairer != repairers_.end()) repairer->second.request_pass();
}

void RepairCoordinator::start_scrub() {
  for (auto& [id, repairer] : repairers_) repairer.request_scrub();
}

void RepairCoordinator::run_periodic_work() {
  const TimePoint now = context_.runtime.get_time();
  const uint64_t write_count = context_.counters.fragment_writes_total();
  if (std::exchange(client_write_count_, write_count) != write_count) last_client_write_time_ = now;
  for (auto& [id, repairer] : repairers_) {
    repairer.set_has_client_load(now < last_client_write_time_ + kClientIdleTimeout);
  }
  if (now >= next_report_time_) send_report();
}

void RepairCoordinator::collect_statistics(wire::TargetStatistics& statistics) const {
  for (const auto& [id, repairer] : repairers_) {
    const wire::RepairProgress& progress = repairer.get_progress();
    statistics.set_incomplete_stripes(statistics.incomplete_stripes() +
                                      progress.incomplete_count());
    statistics.set_lost_stripes(statistics.lost_stripes() + progress.lost().stripe_count());
    if (repairer.is_scrubbing()) statistics.set_scrubs_running(1);
  }
}

void RepairCoordinator::send_report() {
  next_report_time_ = context_.runtime.get_time() + kReportInterval;
  wire::ManagerRequest request;
  for (const auto& [id, repairer] : repairers_) {
    *request.mutable_stripe_report()->add_repairs() = repairer.get_progress();
  }
  if (request.has_stripe_report()) context_.send_to_manager(std::move(request));
}

}  // namespace seamfs::fragments
