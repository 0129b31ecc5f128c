#pragma once

#include "manager/etcd/json_client.h"
#include "manager/etcd/options.h"
#include "manager/etcd/start_decision.h"

namespace seamfs {

// Blocking administrative requests to etcd's members. Not thread-safe.
class EtcdClusterClient {
 public:
  struct MemberStatus {
    uint64_t id = 0;
    uint64_t term = 0;
    uint64_t database_bytes = 0;
    uint64_t used_bytes = 0;  // Without the free pages of the database.
    bool is_leader = false;
    bool has_space_alarm = false;  // Of any member. etcd then refuses all writes.
  };

  explicit EtcdClusterClient(const EtcdOptions& options)
      : options_(options), client_(options.tls) {}

  MemberProbe probe_member(const EtcdMember& member);
  // Also tells the supervisor of a stopped `member` that the local supervisor has its summary.
  // A member that `was_stopped` at the previous probe is not asked for its head, because that
  // request would time out before its first quorum. `timeout_factor` extends the summary request.
  MemberProbe probe_peer(const EtcdMember& member, bool was_stopped, int timeout_factor = 1);
  // Fails unless `member` has a quorum and has caught up. With `is_serializable` it answers from
  // its own database instead, if it has had a quorum since it started.
  Result<metadata::Head> read_head(const EtcdMember& member, bool is_serializable = false);
  // True if `member` answers on its peer address, which it does once it has loaded its database.
  bool is_loaded(const EtcdMember& member) { return list_entries(member).has_value(); }
  Result<MemberStatus> read_status(const EtcdMember& member);

  // Returns the members as a running peer knows them, without client addresses. Needs no quorum.
  Result<std::vector<EtcdMember>> list_current_members();
  // Returns the local member's IDs as a running peer knows them. Needs no quorum.
  Result<RaftIdentity> read_local_identity();
  // Makes the other members elect a new leader while the local one is stopped. A quorum of them
  // then has every committed entry, and none of it relies on an earlier vote or acknowledgement of
  // it.
  Status prepare_rejoin();
  // Removes `member` from etcd's membership, until it rejoins. Requires that the local one serves.
  Status remove_member(const EtcdMember& member);
  // Gives the local member its configured peer address in the membership, through `recipient`.
  Status update_local_address(const EtcdMember& recipient);
  // Describes each member that the local one, which must run, dials at another address than the
  // configured one.
  std::vector<std::string> list_outdated_addresses();

  Status clear_space_alarms(const EtcdMember& member);

 private:
  struct Entry {
    uint64_t id = 0;
    std::string name;  // Empty until the member has started.
    std::string peer_url;
    bool is_learner = false;

    [[nodiscard]] bool is_of(const EtcdMember& member) const;
  };

  MemberProbe send_probe(const EtcdMember& member, std::string_view summary_path, bool was_stopped,
                         int timeout_factor);
  Result<std::vector<Entry>> list_entries(const EtcdMember& source);
  Status remove_entry(const EtcdMember& recipient, const Entry& entry);
  Status restore_local_vote(const EtcdMember& leader);
  Status send_change(const EtcdMember& member, std::string_view path, const Json& body);

  const EtcdOptions& options_;
  JsonClient client_;
};

}  // namespace seamfs
