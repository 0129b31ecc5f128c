#pragma once

#include <algorithm>
#include <set>

#include "shared/common/types.h"
#include "shared/protocol/map.pb.h"

namespace seamfs {

inline constexpr size_t kMinInSyncCount = 2;

// One process of a storage server.
struct MemberId {
  ServerId server = 0;
  uint64_t incarnation = 0;
  auto operator<=>(const MemberId&) const = default;
};

using MemberSet = std::set<MemberId>;

inline MemberId decode_member(const wire::Member& member) {
  return {member.server(), member.incarnation()};
}

inline void encode_member(MemberId member, wire::Member* output) {
  output->set_server(member.server);
  output->set_incarnation(member.incarnation);
}

inline MemberId get_primary(const wire::Group& group) {
  return {group.primary(), group.primary_incarnation()};
}

inline bool is_target(const wire::Group& group, ServerId server) {
  return std::ranges::find(group.targets(), server) != group.targets().end();
}

// True if any process of `server` is in the in-sync set.
inline bool is_in_sync(const wire::Group& group, ServerId server) {
  return std::ranges::find(group.in_sync(), server, &wire::Member::server) != group.in_sync().end();
}

// True if `server` holds the group or should.
inline bool is_holder(const wire::Group& group, ServerId server) {
  return is_target(group, server) || is_in_sync(group, server);
}

inline std::set<ServerId> list_holders(const wire::Group& group) {
  std::set<ServerId> servers(group.targets().begin(), group.targets().end());
  for (const wire::Member& member : group.in_sync()) servers.insert(member.server());
  return servers;
}

}  // namespace seamfs
