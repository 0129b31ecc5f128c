#pragma once

#include <vector>

#include "client/data_client.h"
#include "client/flush/flusher.h"
#include "client/memory_budget.h"
#include "client/read_stream_counter.h"
#include "client/routing/router.h"
#include "client/session_gate.h"
#include "common/test_hooks.h"

namespace seamfs::client {

// The parts of the data path that all files of a session share.
struct Context {
  Runtime& runtime;
  Router& router;
  Flusher& flusher;
  MemoryBudget& budget;
  SessionGate& gate;
  ClientStatistics& statistics;
  ReadStreamCounter& read_streams;
};

}  // namespace seamfs::client
