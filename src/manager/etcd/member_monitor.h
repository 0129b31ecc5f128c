#pragma once

#include <mutex>
#include <thread>

#include "manager/etcd/options.h"

namespace seamfs {

// Probes every etcd member once a second, on a thread of its own. Thread-safe.
class MemberMonitor {
 public:
  explicit MemberMonitor(EtcdOptions options);

  // Returns a warning for each member that did not vote at its last probe.
  [[nodiscard]] std::vector<std::string> list_warnings() const;

 private:
  void probe_members(const std::stop_token& stop);

  const EtcdOptions options_;
  mutable std::mutex mutex_;
  std::vector<std::string> warnings_;
  std::jthread thread_;
};

}  // namespace seamfs
