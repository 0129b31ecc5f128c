#pragma once

#include <deque>

#include "simulation/cluster/scripted_file.h"
#include "simulation/model/content.h"

namespace seamfs::simulation {

struct SurveyOptions {
  size_t writer_count = 1000;
  size_t reader_count = 40;
  uint64_t records_per_second = 128'000;
  // Records lie 47,008 bytes apart. Shorter ones save the simulation's memory.
  uint64_t record_bytes = 64;
};

// The main job: paced writers of interleaved records, and readers that verify every record two
// seconds later. Aborts on an error or a wrong byte.
class Survey {
 public:
  struct Statistics {
    uint64_t written_records = 0;
    uint64_t saved_records = 0;
    uint64_t verified_records = 0;
    Duration longest_write{};
    Duration longest_sync{};
  };

  // Opens the file on all clients, of which the writers come first.
  Survey(SimulatedCluster& cluster, SurveyOptions options);

  void start();
  // Calls in progress continue.
  void stop() { is_stopped_ = true; }
  // Returns the statistics since the last call.
  Statistics take_statistics() { return std::exchange(statistics_, {}); }

 private:
  [[nodiscard]] ByteRange get_record_range(uint64_t record) const;
  [[nodiscard]] Duration get_delay_until_record(uint64_t record) const;
  void schedule_write(uint64_t record);
  void finish_write(uint64_t record);
  void schedule_read(uint64_t record);

  SimulatedCluster& cluster_;
  SurveyOptions options_;
  ContentCodec codec_ = ContentCodec::create_positional(0);
  std::vector<HandleId> handles_;  // By client index.
  Duration start_time_{};
  bool is_stopped_ = false;
  Statistics statistics_;
};

}  // namespace seamfs::simulation
