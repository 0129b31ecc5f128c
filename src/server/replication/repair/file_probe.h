#pragma once

#include <map>

#include "server/replication/commit/backup_table.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// Asks the streaming backups whether they store a file of which the primary has no state, which it
// may have lost (D7). It writes nothing. Destroying the probe drops its callbacks.
class FileProbe {
 public:
  FileProbe(PrimaryState& state, const BackupTable& backups) : state_(state), backups_(backups) {}

  // The result is true if the file has a size on some backup. EAGAIN: a backup was detached.
  void query_backups(InodeId inode, Callback<bool> callback);
  void handle_reply(TargetId target, const wire::ListingDifference& reply);
  // Fails the queries that wait for a detached backup.
  void update_streams();

 private:
  struct Query {
    std::map<TargetId, Route> awaited_routes;
    bool has_file = false;
    Callback<bool> callback;
  };

  [[nodiscard]] bool is_attached(TargetId target, const Route& route) const;
  void finish_query(Query query, Result<bool> result);

  PrimaryState& state_;
  const BackupTable& backups_;
  std::multimap<InodeId, Query> queries_;  // Those of one inode are in the order of their requests.
  CallbackScope scope_;
};

// Returns a backup's reply to a query. Requires the index row of the file.
wire::ListingDifference make_probe_reply(Store& store, GroupId group, InodeId inode);

}  // namespace seamfs::replication
