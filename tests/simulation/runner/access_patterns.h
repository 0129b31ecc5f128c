#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "shared/common/strided_range.h"
#include "simulation/model/history.h"
#include "simulation/runtime/random.h"

namespace seamfs::simulation {

// A call to make on the actor's handle.
struct Step {
  Operation::Kind kind = Operation::Kind::kRead;
  ByteRange range;                   // For a truncate or extend, `begin` is the size.
  std::optional<StridedRange> hint;  // Passed to hint_writes() first.
  int lock_kind = 0;
  bool is_exclusive = false;
  bool is_blocking = false;
  bool is_batched = false;  // Starts together with the next step, as in seamfs_pwrite_batch().
};

using StepList = std::deque<Step>;
// Returns an actor's next calls. An error discards the remaining ones.
using AccessPattern = std::function<StepList(Random&)>;

// One thread of an application, with a handle of its own.
struct ActorPlan {
  size_t client_index = 0;
  std::string file_name;
  bool has_appends = false;  // Some actor appends to the file.
  AccessPattern pattern;
};

// Draws the files and the actors of one run.
std::vector<ActorPlan> draw_actor_plans(Random& random, size_t client_count);

}  // namespace seamfs::simulation
