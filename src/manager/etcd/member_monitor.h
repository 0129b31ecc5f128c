#pragma once

#include <mutex>
#include <thread>

#include "manager/etcd/cluster_client.h"

namespace seamfs {

// Probes every etcd member once a second, on a thread of its own. It compares the used pages with
// the quota, which etcd itself does not enforce. Thread-safe.
class MemberMonitor {
 public:
  struct Report {
    std::vector<std::string> warnings;
    // The maximum over the members that answered.
    uint64_t database_bytes = 0;
    uint64_t used_bytes = 0;
    uint64_t quota_bytes = 0;  // 0 until the first probes have ended.
    // The remaining space is reserved for sessions, the cluster map and deletions.
    bool is_full = false;
    int64_t certificate_expiry_time = 0;  // Of the local member. 0 if its file is unreadable.
  };

  explicit MemberMonitor(EtcdOptions options);

  // Returns the result of the last probes.
  [[nodiscard]] Report get_report() const;

 private:
  void probe_members();

  const EtcdOptions options_;
  EtcdClusterClient client_{options_};
  uint64_t revision_key_ = 0;  // Of the last member that served.
  mutable std::mutex mutex_;
  Report report_;
  std::jthread thread_;
};

}  // namespace seamfs
