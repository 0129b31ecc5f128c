#pragma once

#include <optional>

#include "manager/etcd/json_client.h"
#include "manager/etcd/options.h"
#include "manager/etcd/start_decision.h"

namespace seamfs {

// Blocking queries and changes of the etcd cluster's membership. Not thread-safe.
class Membership {
 public:
  struct Entry {
    uint64_t id = 0;
    std::string peer_url;
    bool is_learner = false;
    bool has_joined = false;  // It has been part of a quorum.
  };

  explicit Membership(const EtcdOptions& options) : options_(options), client_(options.tls) {}

  // Returns the members as `source` knows them. Needs no quorum.
  Result<std::vector<Entry>> list_members(const EtcdMember& source);
  MemberState probe_member(const EtcdMember& member);
  bool has_quorum(const EtcdMember& member);

  // Replaces the local member by a new learner, and returns the resulting members. Requires that
  // it is stopped and that `voter` has a quorum.
  Result<std::vector<EtcdMember>> replace_with_learner(const EtcdMember& voter);
  // Gives the local member a vote if it is a learner that has caught up. Returns false if it is
  // not known to have one.
  bool promote_local_member();

 private:
  const EtcdOptions& options_;
  JsonClient client_;
};

}  // namespace seamfs
