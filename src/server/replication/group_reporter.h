#pragma once

#include <map>

#include "server/replication/replica.h"

namespace seamfs::replication {

// Tells the manager the commit points of the groups that this target leads (R6), and describes
// the target's copies of groups that may need the operator or are surplus (D8).
class GroupReporter {
 public:
  explicit GroupReporter(ReplicationContext& context) : context_(context) {}

  void send_report_if_due(const std::map<GroupId, Replica>& replicas);

 private:
  ReplicationContext& context_;
  TimePoint next_report_time_ = TimePoint::min();
};

}  // namespace seamfs::replication
