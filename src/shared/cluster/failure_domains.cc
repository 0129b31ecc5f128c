#include "shared/cluster/failure_domains.h"

#include <set>
#include <string>

namespace seamfs {

bool has_separate_domains(const ClusterMap& map, const wire::Group& group) {
  std::set<std::string> domains;
  for (const wire::Member& member : group.in_sync()) {
    if (map.is_running(member)) domains.insert(map.targets.at(member.target()).host());
  }
  return std::ssize(domains) >= kReplicaCount;
}

}  // namespace seamfs
