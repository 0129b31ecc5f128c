#pragma once

#include <deque>

#include "client/data/data_client.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// Derives the rates and mean latencies of the last seconds from a client's counters.
class ActivityMeter {
 public:
  wire::ClientActivity measure_activity(TimePoint now, const ClientStatistics& statistics,
                                        const PhaseLatencies& latencies);

 private:
  struct PhaseTotal {
    uint64_t count = 0;
    Duration sum{};
  };
  struct Sample {
    TimePoint time;
    ClientStatistics statistics;
    PhaseTotal fsync;
    PhaseTotal stripe_write;
    PhaseTotal commit;
  };

  std::deque<Sample> samples_;
};

}  // namespace seamfs
