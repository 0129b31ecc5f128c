#pragma once

#include <vector>

#include "client/data/data_client.h"
#include "client/data/flush/flusher.h"
#include "client/data/memory_budget.h"
#include "client/data/pattern_detector.h"
#include "client/data/read_stream_counter.h"
#include "client/data/routing/router.h"
#include "client/data/session_gate.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {

// The parts of the data path that all files of a session share.
struct Context {
  Runtime& runtime;
  SessionView& session;
  Router& router;
  Flusher& flusher;
  MemoryBudget& budget;
  SessionGate& gate;
  ClientStatistics& statistics;
  ReadStreamCounter& read_streams;
  // The slots that the node last wrote periodically. Its next file starts with them.
  std::vector<SlotPattern>& learned_patterns;
};

}  // namespace seamfs::client
