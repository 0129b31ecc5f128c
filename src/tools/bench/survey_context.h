#pragma once

#include "tools/bench/measurements.h"
#include "tools/bench/survey_layout.h"
#include "tools/bench/survey_storage.h"

namespace seamfs::bench {

struct ShotState {
  std::atomic<uint32_t> finished_count = 0;  // Of writers and their followers.
  std::atomic<bool> is_removed = false;
};

// The memory that the processes of one machine share.
struct SharedState {
  Measurements measurements;
  Counter ready_node_count;
  std::atomic<bool> is_aborted = false;
  Counter message_count;
  std::array<Counter, kMaxFileCount> file_ends;  // Of the bytes that were saved or verified.
  std::array<ShotState, kMaxFileCount> shots;
};

// What every node of a run needs.
struct SurveyContext {
  // Prints one line on stderr, up to a limit for the whole run.
  void print_problem(std::string_view message) const;
  // After wrong data the files stay, as evidence.
  [[nodiscard]] bool should_remove_files() const;
  // Each writer and each follower calls this once per shot. The last one removes the file.
  Status finish_shot(SurveyStorage& storage, uint32_t file_index) const;

  const SurveyOptions& options;
  const SurveyLayout layout;
  SharedState& shared;
  // Each writer's records in the saved log, if a run verifies only those.
  std::vector<uint64_t> saved_counts;
};

}  // namespace seamfs::bench
