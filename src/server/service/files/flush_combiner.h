#pragma once

#include <deque>
#include <map>

#include "server/fragments/group_stripe_writer.h"
#include "server/service/context.h"
#include "server/service/files/reference_service.h"

namespace seamfs::server {

// While many sessions send small inline flushes of one file, stores their bytes as one stripe
// instead of replicating them (S12). Such a flush has had no effect yet. It returns to its group
// with references in place of its bytes, and is checked there like one that has just arrived. After
// any failure it returns with its bytes.
class FlushCombiner {
 public:
  // `resume_request` must queue the request, not process it.
  FlushCombiner(GroupContext& group, const ReferenceService& references,
                std::function<void(Request)> resume_request)
      : group_(group), references_(references), resume_request_(std::move(resume_request)) {}

  // Both return true if they have moved from `request`, a flush. The first requires that the flush
  // could be submitted now.
  [[nodiscard]] bool try_combine(Request& request);
  // Resumes a combined flush with its bytes if its stripe can no longer be referenced.
  [[nodiscard]] bool try_revert_closed_stripe(Request& request);
  // To be called once per heartbeat interval.
  void erase_idle_files();

 private:
  struct Batch {
    std::vector<Request> requests;
    std::vector<TimePoint> arrival_times;  // One for each request.
    RangeSet ranges;
    uint64_t byte_count = 0;
    size_t extent_count = 0;
  };
  struct Arrival {
    SessionId session = 0;
    TimePoint time;
    uint64_t byte_count = 0;
  };
  struct File {
    explicit File(Runtime& runtime) : batch_timer(runtime) {}

    // The last flush of each recent session, oldest first. An application that waits for its fsync
    // adds no second one to a batch.
    std::deque<Arrival> arrivals;
    uint64_t arrival_bytes = 0;
    TimePoint busy_end_time = TimePoint::min();  // Until then, flushes wait for each other.
    Duration batch_delay{};
    int small_batch_count = 0;  // Since the last stripe.
    Batch batch;
    Timer batch_timer;
    size_t write_count = 0;
  };
  struct StripeWrite {
    explicit StripeWrite(Runtime& runtime) : timeout_timer(runtime) {}

    std::vector<Request> requests;
    Timer timeout_timer;
  };

  [[nodiscard]] uint64_t get_min_stripe_bytes() const;
  [[nodiscard]] uint64_t get_min_batch_bytes() const;
  void record_arrival(File& file, Arrival arrival) const;
  void add_to_batch(File& file, Request request, uint64_t byte_count);
  void send_batch(File& file);
  // `written` is null after a failure.
  void finish_write(uint64_t id, const stripe::WrittenStripe* written);

  GroupContext& group_;
  const ReferenceService& references_;
  const std::function<void(Request)> resume_request_;
  std::map<InodeId, File> files_;
  std::map<uint64_t, StripeWrite> writes_;
  uint64_t last_write_id_ = 0;
  TimePoint suspension_end_time_ = TimePoint::min();
};

}  // namespace seamfs::server
