#pragma once

#include "server/fragments/maintenance/collection_options.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs::fragments {

// The parts of a target that its fragment components share.
struct FragmentContext {
  TargetId target = 0;
  Runtime& runtime;
  Network& network;
  Store& store;
  const ClusterMap& map;
  wire::TargetStatistics& counters;
  // Fails unless the sender of a get or put has access to the file. A put also needs a layout that
  // the manager has issued, and a stripe that its sender may write.
  std::function<Status(ConnectionId, const wire::FragmentRequest&)> verify_client_request;
  std::function<void(wire::ManagerRequest)> send_to_manager;  // May lose the request.
  // Executes a Close or a Replace. The callback runs later, unless the result is an error.
  std::function<Status(const wire::FragmentRequest&, ExtentList, Callback<wire::FragmentResponse>)>
      start_reference_request;
  // See ReferenceService::submit_conversion().
  std::function<Status(Mutation, Revision, Callback<void>)> submit_conversion;
  CollectionOptions collection;
  // Until then, stripes in progress may be older than the collector's grace time.
  TimePoint overload_end_time = TimePoint::min();

  // Returns this process's entry in the set, or null unless the set is at `epoch`.
  [[nodiscard]] const wire::StripeSet::Member* find_membership(StripeSetId set,
                                                               uint64_t epoch) const;
  // Fails with EAGAIN if find_membership() returns null.
  [[nodiscard]] Status check_membership(StripeSetId set, uint64_t epoch) const;
  // Returns the session that only this process uses for its stripes at `epoch`, or 0 (S1).
  [[nodiscard]] SessionId get_cleaner_session(StripeSetId set, uint64_t epoch) const;
  [[nodiscard]] bool is_coordinator(const wire::StripeSet& set) const;
};

}  // namespace seamfs::fragments
