#pragma once

#include <vector>

#include "client/data/cache/memory_budget.h"
#include "client/data/data_client.h"
#include "client/data/flush/flusher.h"
#include "client/data/leases/session_gate.h"
#include "client/data/prefetch/pattern_detector.h"
#include "client/data/prefetch/read_stream_counter.h"
#include "client/data/routing/request_router.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {

// The parts of the data path that all files of a session share.
struct Context {
  Runtime& runtime;
  SessionView& session;
  RequestRouter& router;
  Flusher& flusher;
  MemoryBudget& budget;
  SessionGate& gate;
  ClientStatistics& statistics;
  ReadStreamCounter& read_streams;
  // The slots that the node last wrote periodically. Its next file starts with them.
  std::vector<SlotPattern>& learned_patterns;
  bool proposes_random_strides = false;  // See ClientOptions.
};

}  // namespace seamfs::client
