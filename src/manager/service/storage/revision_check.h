#pragma once

#include <optional>
#include <set>

#include "shared/cluster/cluster_map.h"
#include "shared/common/result.h"
#include "shared/protocol/control.pb.h"
#include "shared/protocol/metadata.pb.h"

namespace seamfs {

// Compares a leader's revision with the newest ones that others have seen (M3). A state that is
// older has lost committed changes, and could reuse inode numbers and epochs.
class RevisionCheck {
 public:
  // After a warm takeover the leader waits only briefly for the servers.
  RevisionCheck(bool is_warm, size_t initial_server_count)
      : is_warm_(is_warm), initial_server_count_(initial_server_count) {}

  // True if the history of `head` has reached `revision` and has not skipped it.
  static bool has_revision(const metadata::Head& head, Revision revision);
  // Returns ENOTRECOVERABLE, with `reason` and the remedy.
  static Error make_refusal(std::string_view reason);
  // Fails with ENOTRECOVERABLE if `witness` has seen a revision that the history of `head` has
  // not reached, or has skipped.
  static Status compare_revisions(std::string_view witness, Revision seen,
                                  const metadata::Head& head);
  // Fails with ENOTRECOVERABLE if the server holds something that `head` and `map` lack.
  static Status check_heartbeat(const wire::ServerHeartbeat& heartbeat, const metadata::Head& head,
                                const ClusterMap& map);
  // Skips a random number of revisions. Revisions that etcd has lost then never
  // become valid, so a witness is recognized however late it reports.
  static void skip_revisions(metadata::Head& head, uint64_t random_bits);

  [[nodiscard]] bool is_warm() const { return is_warm_; }
  void record_server(ServerId server) { checked_servers_.insert(server); }
  // Another server cannot reach `target`, so a warm takeover does not wait for it.
  void record_suspect(TargetId target) { suspects_.insert(target); }
  // Returns why the leader must wait longer, `elapsed` after the start of its term, or nothing.
  [[nodiscard]] std::optional<std::string> find_reason_to_wait(const ClusterMap& map,
                                                               Duration elapsed) const;

 private:
  bool is_warm_;
  size_t initial_server_count_;
  std::set<ServerId> checked_servers_;
  std::set<TargetId> suspects_;
};

}  // namespace seamfs
