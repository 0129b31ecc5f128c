#pragma once

#include <algorithm>

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// Returns the consecutive sessions with which the members of `set` write stripes at its epoch.
inline ByteRange get_cleaner_sessions(const wire::StripeSet& set) {
  ByteRange sessions{set.cleaner_session(), set.cleaner_session() + 1};
  if (!set.members().empty()) {  // Their sessions ascend.
    sessions.end = std::max(sessions.end, set.members().rbegin()->cleaner_session() + 1);
  }
  return sessions;
}

inline bool is_cleaner_session(const ClusterMap& map, SessionId session) {
  if (map.sessions.contains(session)) return false;
  return std::ranges::any_of(map.stripe_sets, [session](const auto& entry) {
    return get_cleaner_sessions(entry.second).contains({session, session + 1});
  });
}

}  // namespace seamfs
