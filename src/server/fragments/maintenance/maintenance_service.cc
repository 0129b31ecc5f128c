#include "server/fragments/maintenance/maintenance_service.h"

#include <spdlog/spdlog.h>

#include "server/fragments/maintenance/stripe_task.h"
#include "server/fragments/service/fragment_listing.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

// A drained disk keeps its fragments of lost stripes. If it asked to join at each epoch, two such
// disks would cause new epochs for each other without end.
constexpr int kMaxRemovalCount = 3;
constexpr uint64_t kMaxPutMicroseconds = 1'000'000;  // A longer time means a paused client.

}  // namespace

Status MaintenanceService::start_request(const wire::FragmentRequest& request,
                                         Callback<wire::FragmentResponse> callback) {
  if (request.has_report_crop() || request.has_report_recent()) {
    callback(handle_report(request));
    return {};
  }
  SEAMFS_RETURN_IF_ERROR(context_.check_membership(request.set(), request.epoch()));
  if (request.has_maintain()) return run_task(request, std::move(callback));
  if (request.has_list()) {
    listed_epochs_[request.set()] = request.epoch();
    corruption_.synchronize_with_store();
    list_fragments(context_, fragments_, corruption_, request, std::move(callback));
    return {};
  }
  if (!request.has_report_corruption()) return editor_.start_request(request, std::move(callback));
  if (const auto maintainer = maintainers_.find(request.set()); maintainer != maintainers_.end()) {
    maintainer->second.handle_corruption_report();
  }
  callback(wire::FragmentResponse());
  return {};
}

Status MaintenanceService::start_sum(const wire::FragmentRequest& request,
                                     Callback<PartialSum> callback) {
  record_maintenance();
  return fragments::start_sum(
      context_, client_, request, [this](ChunkId chunk) { handle_corruption(chunk); },
      std::move(callback));
}

void MaintenanceService::record_maintenance() {
  flush_latency_.record_maintenance(context_.runtime.get_time());
  put_latency_.record_maintenance(context_.runtime.get_time());
}

// These reports are valid at any epoch.
Result<wire::FragmentResponse> MaintenanceService::handle_report(
    const wire::FragmentRequest& request) {
  const auto maintainer = maintainers_.find(request.set());
  if (maintainer == maintainers_.end()) {
    return make_error(EAGAIN, "target {} does not coordinate set {}", context_.target,
                      request.set());
  }
  wire::FragmentResponse response;
  if (request.has_report_crop()) {
    maintainer->second.handle_crop_report(request);
    return response;
  }
  auto receipt = maintainer->second.handle_recent_report(request);
  SEAMFS_RETURN_IF_ERROR(receipt);
  *response.mutable_receipt() = *std::move(receipt);
  return response;
}

Status MaintenanceService::run_task(const wire::FragmentRequest& request,
                                    Callback<wire::FragmentResponse> callback) {
  auto respond = [this,
                  callback = std::move(callback)](Result<wire::MaintenanceResult> result) mutable {
    if (!result) return callback(std::unexpected(result.error()));
    const TimePoint now = context_.runtime.get_time();
    if (result->written_bytes() > 0) record_maintenance();
    result->set_put_bytes_per_second(put_rate_.get_bytes_per_second());
    result->set_writer_slowdown(
        std::max(flush_latency_.get_slowdown(now), put_latency_.get_slowdown(now)));
    if (const auto mean = writer_utilization_.get_mean()) result->set_writer_utilization(*mean);
    wire::FragmentResponse response;
    *response.mutable_maintenance() = *std::move(result);
    callback(std::move(response));
  };
  return start_task(context_, client_, references_, holder_delays_, request, std::move(respond));
}

void MaintenanceService::handle_corruption(ChunkId chunk) {
  if (context_.map.is_deleted(chunk.inode) || !corruption_.insert(chunk)) return;
  SEAMFS_COVER("repair.corrupt_fragment");
  ++corruption_count_;
  const StripeSetId set = chunk.group - kFirstFragmentGroup;
  if (unreported_sets_.insert(set).second) {
    spdlog::warn("corrupt fragment: target={} set={} inode={} stripe={}", context_.target, set,
                 chunk.inode, chunk.index);
  }
}

void MaintenanceService::handle_map_change() {
  client_.handle_map_change();
  crop_reporter_.handle_map_change();
  converter_.handle_map_change();
  auto old_maintainers = std::exchange(maintainers_, {});
  for (const auto& [id, set] : context_.map.stripe_sets) {
    const auto listed_epoch = listed_epochs_.find(id);
    if (const auto* member = context_.find_membership(id, set.epoch())) {
      if (!member->is_leaving()) removal_counts_.erase(id);
    } else if (listed_epoch != listed_epochs_.end() &&
               listed_epoch->second == set.repaired_epoch()) {
      listed_epochs_.erase(listed_epoch);
      ++removal_counts_[id];
    }
    if (!context_.is_coordinator(set)) continue;
    if (auto old = old_maintainers.extract(id)) maintainers_.insert(std::move(old));
    maintainers_.try_emplace(id, context_, client_, id).first->second.handle_map_change();
  }
}

void MaintenanceService::record_put_feedback(const wire::FragmentRequestBatch& batch) {
  ++put_count_;
  put_microseconds_ += std::min(batch.last_put_latency_us(), kMaxPutMicroseconds);
  if (batch.has_flush_utilization()) writer_utilization_.record_report(batch.flush_utilization());
}

void MaintenanceService::run_periodic_work() {
  corruption_.erase_deleted_fragments();
  corruption_.synchronize_with_store();
  report_corruption();
  report_foreign_sets();
  crop_reporter_.send_reports();
  recent_reporter_.send_reports();
  converter_.run_periodic_work();
  writer_utilization_.finish_interval();
  put_rate_.record_counter(context_.counters.fragment_written_bytes_total(),
                           context_.runtime.get_time());
  put_latency_.record_counters(put_count_, put_microseconds_, context_.runtime.get_time());
  flush_latency_.record_counters(context_.counters.flushes_total(),
                                 context_.counters.flush_microseconds_total(),
                                 context_.runtime.get_time());
}

void MaintenanceService::report_corruption() {
  for (const StripeSetId id : std::exchange(unreported_sets_, {})) {
    const auto set = context_.map.stripe_sets.find(id);
    // A target is listed whenever it joins a set.
    if (set == context_.map.stripe_sets.end() ||
        !context_.check_membership(id, set->second.epoch())) {
      continue;
    }
    wire::FragmentRequest request = stripe::make_fragment_request({id}, set->second.epoch());
    request.mutable_report_corruption();
    client_.submit(set->second.coordinator(), std::move(request),
                   [this, id](const Result<stripe::FragmentReply>& reply) {
                     if (!reply) unreported_sets_.insert(id);
                   });
  }
}

void MaintenanceService::report_foreign_sets() {
  wire::ManagerRequest request;
  for (const StripeSetId id : context_.store.list_stripe_sets()) {
    const auto set = context_.map.stripe_sets.find(id);
    if (set == context_.map.stripe_sets.end() || removal_counts_[id] >= kMaxRemovalCount ||
        context_.find_membership(id, set->second.epoch()) != nullptr) {
      continue;
    }
    const auto has_fragments = [&store = context_.store, id] {
      return !store.list_files(kFirstFragmentGroup + id, 0, 1).empty();
    };
    if (context_.store.query_or_load(has_fragments, [] {}).value_or(false)) {
      request.mutable_stripe_report()->add_foreign_sets(id);
    }
  }
  if (request.has_stripe_report()) context_.send_to_manager(std::move(request));
}

void MaintenanceService::collect_statistics(wire::TargetStatistics& statistics) const {
  statistics.set_corrupt_fragments(corruption_.size());
  statistics.set_ready_for_maintenance(recent_reporter_.is_ready_for_maintenance() ? 1 : 0);
  statistics.set_corrupt_chunks_total(statistics.corrupt_chunks_total() + corruption_count_);
  statistics.set_repaired_chunks_total(statistics.repaired_chunks_total() +
                                       editor_.get_repaired_count());
  for (const auto& [id, maintainer] : maintainers_) maintainer.collect_statistics(statistics);
}

}  // namespace seamfs::fragments
