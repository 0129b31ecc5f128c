#pragma once

#include "server/fragments/maintenance/crop_reporter.h"
#include "server/fragments/maintenance/inline_converter.h"
#include "server/fragments/maintenance/partial_sum.h"
#include "server/fragments/maintenance/recent_fragment_reporter.h"
#include "server/fragments/maintenance/reference_client.h"
#include "server/fragments/maintenance/stripe_maintainer.h"
#include "server/fragments/service/fragment_editor.h"

namespace seamfs::fragments {

// A target's part in the maintenance of stripes: as a member it answers listings, runs tasks and
// reports corrupt fragments, and for some sets it is the coordinator.
class MaintenanceService {
 public:
  MaintenanceService(const FragmentContext& context, FragmentStore& fragments)
      : context_(context), fragments_(fragments) {}

  // Executes a request of another target. `callback` runs unless the result is an error, possibly
  // within this call.
  Status start_request(const wire::FragmentRequest& request,
                       Callback<wire::FragmentResponse> callback);
  // As start_request(), for a Sum.
  Status start_sum(const wire::FragmentRequest& request, Callback<PartialSum> callback);
  void handle_corruption(ChunkId chunk);
  void handle_map_change();
  // `batch` is a client's, and has `last_put_latency_us`.
  void record_put_feedback(const wire::FragmentRequestBatch& batch);
  InlineConverter& get_converter() { return converter_; }
  [[nodiscard]] const stripe::StripeWriter& get_cleaner_writer() const {
    return references_.get_writer();
  }
  CropReporter& get_crop_reporter() { return crop_reporter_; }
  RecentFragmentReporter& get_recent_reporter() { return recent_reporter_; }
  // To be called once per heartbeat interval.
  void run_periodic_work();
  void collect_statistics(wire::TargetStatistics& statistics) const;

 private:
  Status run_task(const wire::FragmentRequest& request, Callback<wire::FragmentResponse> callback);
  Result<wire::FragmentResponse> handle_report(const wire::FragmentRequest& request);
  void record_maintenance();
  void report_corruption();
  void report_foreign_sets();

  const FragmentContext& context_;
  FragmentStore& fragments_;
  stripe::FragmentClient client_{context_.runtime, context_.network, context_.map};
  ReferenceClient references_{context_.runtime, client_, context_.map};
  CorruptionTable corruption_{context_, fragments_};
  HolderDelayTable holder_delays_;
  FragmentEditor editor_{context_,       fragments_,
                         corruption_,    client_,
                         holder_delays_, [this](ChunkId chunk) { handle_corruption(chunk); }};
  CropReporter crop_reporter_{context_, client_};
  RecentFragmentReporter recent_reporter_{context_, client_};
  InlineConverter converter_{context_, references_};
  WriterLatencyMonitor flush_latency_;
  WriterLatencyMonitor put_latency_;
  WriterUtilizationMonitor writer_utilization_;
  ByteRateMonitor put_rate_;
  uint64_t put_count_ = 0;
  uint64_t put_microseconds_ = 0;
  std::map<StripeSetId, StripeMaintainer> maintainers_;
  std::set<StripeSetId> unreported_sets_;  // With corruption that their coordinator may not know.
  std::map<StripeSetId, uint64_t> listed_epochs_;
  std::map<StripeSetId, int> removal_counts_;  // By repairs that have listed this target.
  uint64_t corruption_count_ = 0;
};

}  // namespace seamfs::fragments
