#pragma once

#include <optional>

#include "server/service/link_prober.h"
#include "server/store/metadata_files.h"

namespace seamfs::server {

// A slow target has no load, and without load it looks healthy. This class periodically gives its
// disk and link a synthetic load, at the rates that the map demands for its return.
class LoadTester {
 public:
  LoadTester(Runtime& runtime, MetadataFiles& files, LinkProber& prober)
      : runtime_(runtime), files_(files), prober_(prober) {}

  // To be called many times per second with this target's entry in the map.
  void advance_test(const wire::Target& target);
  [[nodiscard]] bool is_testing() const { return test_.has_value(); }
  // Counts the tests since the last one that failed.
  [[nodiscard]] uint32_t get_passed_count() const { return passed_count_; }

 private:
  struct Test {
    TimePoint start_time;
    double disk_bytes_per_second = 0;
    double network_bytes_per_second = 0;
    uint64_t written_bytes = 0;
    uint64_t sent_bytes = 0;
  };

  void start_test(const wire::Slowness& slowness, Duration slow_duration);
  void write_due_bytes();
  void write_test_file(uint64_t byte_count);

  Runtime& runtime_;
  MetadataFiles& files_;
  LinkProber& prober_;
  std::optional<TimePoint> demotion_time_;
  TimePoint next_start_time_;
  std::optional<Test> test_;
  uint32_t passed_count_ = 0;
  bool is_writing_ = false;
  uint64_t file_bytes_ = 0;
};

}  // namespace seamfs::server
