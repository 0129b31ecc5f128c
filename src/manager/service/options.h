#pragma once

#include <functional>
#include <string>
#include <vector>

#include "shared/common/failure_timeouts.h"
#include "shared/common/result.h"
#include "shared/common/types.h"
#include "shared/placement/stripe_set_planner.h"

namespace seamfs {

struct ManagerOptions {
  uint32_t index = 0;
  std::string listen_address;
  std::vector<std::string> manager_addresses;  // To which clients' connections are forwarded.
  std::string cluster_id;
  // Groups are first created when this many servers have registered.
  uint32_t initial_server_count = 3;
  uint32_t group_count = 48;
  StripeOptions stripes;
  // A session that has been silent for the first ends when another client needs its bytes. After
  // the second it ends in any case (L10).
  Duration session_timeout = std::chrono::seconds(10);
  Duration session_hard_timeout = std::chrono::seconds(120);
  // A server that has been down for this long is replaced from the remaining ones.
  Duration replacement_timeout = std::chrono::seconds(60);
  FailureTimeouts failure_timeouts;
  uint64_t cache_bytes = 64 * kMiB;          // For inodes and directory entries.
  size_t max_inode_lease_count = 1'000'000;  // Beyond those on open files, and 128 per session.
  Duration trash_retention{};                // For which a deleted file can be restored.
  uint32_t root_reserve_percent = 10;  // Of the capacity. Other users' reservations leave it free.
  // A server that lacks more of the FileStateTable gets it before it is registered.
  size_t max_snapshot_file_bytes = 2 * kMiB;
  // A plan for at most this many groups takes about a millisecond. It is made under the lock, and
  // shares the map update of its cause.
  uint32_t max_inline_plan_group_count = 256;
  // Runs a task that does not use the runtime lock on another thread. Does not block. The default
  // suits a runtime without threads.
  std::function<void(Task)> run_in_background = [](Task task) { task(); };
  // Optional. Returns the conditions of the metadata store for a status report, without blocking.
  std::function<std::vector<std::string>()> list_store_warnings;
  // Optional. True if the metadata store has no space for further files. Does not block.
  std::function<bool()> is_store_full;
  // Optional. An operator states that the store's blank members stay blank, so the store should
  // form a quorum from what is left. Does not block.
  std::function<void()> force_store_quorum;
};

}  // namespace seamfs
