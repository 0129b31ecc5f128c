#pragma once

#include "client/data/routing/phase_latencies.h"
#include "shared/cluster/cluster_map.h"
#include "shared/common/result.h"

namespace seamfs {

// What the data path knows of one session. A client that loses its session gets a new one, with
// a new SessionView and a new DataClient.
class SessionView {
 public:
  virtual ~SessionView() = default;

  [[nodiscard]] virtual SessionId get_id() const = 0;
  [[nodiscard]] virtual Revision get_creation_revision() const = 0;
  [[nodiscard]] virtual uint64_t get_signature() const = 0;  // See sign_session().
  [[nodiscard]] virtual const ClusterMap& get_map() const = 0;
  // A server has sent its map. May lead to a deferred DataClient::handle_map_change().
  virtual void handle_forwarded_map(const wire::MapUpdate& snapshot) = 0;
  // A server has refused the session. Leads to DataClient::handle_session_end().
  virtual void handle_refusal() = 0;
  // Bytes were lost that a sync had reported as waiting for space. Their handle may be closed (P7).
  virtual void record_loss(InodeId inode, ByteRange range, const Error& error) = 0;
  // Asks the manager whether a directory above the file has a quota. `callback` is deferred.
  virtual void query_quota(InodeId inode, Callback<bool> callback) = 0;
  // Records a phase that began at `start_time` and ends now.
  virtual void record_latency(Phase phase, TimePoint start_time) = 0;
};

}  // namespace seamfs
