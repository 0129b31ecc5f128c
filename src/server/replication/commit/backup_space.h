#pragma once

#include <map>

#include "server/replication/context.h"

namespace seamfs::replication {

// The space that a backup holds in its ledger for one stream from a primary. See SpaceCredits.
class BackupSpace {
 public:
  BackupSpace(ReplicationContext& context, const Route& route) : context_(context), route_(route) {}
  BackupSpace(const BackupSpace&) = delete;
  BackupSpace& operator=(const BackupSpace&) = delete;
  ~BackupSpace();

  Status handle_request(const wire::SpaceRequest& request);
  // Call in the event that appends the mutation to the store.
  void debit_write(const Mutation& mutation);

 private:
  void add_credit(const wire::SpaceRequest& request, wire::SpaceReply& reply);
  void release_credit(SpaceAccount account, uint64_t byte_count);

  ReplicationContext& context_;
  const Route route_;
  std::map<SpaceAccount, uint64_t> held_bytes_;
};

}  // namespace seamfs::replication
