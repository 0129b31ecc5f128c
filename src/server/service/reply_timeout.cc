#include "server/service/reply_timeout.h"

namespace seamfs::server {

void ReplyTimeout::count_interval(const GroupContext& group, SessionId session) {
  const ServerContext& server = group.server;
  if (group.can_serve() && !server.clients.was_congested(session)) {
    waited_time_ += server.options.heartbeat_interval;
    waited_time_with_manager_ += server.options.heartbeat_interval;
  }
  // This server may be the one that is cut off, and the client may lack the map.
  if (!server.manager.is_manager_responsive()) waited_time_with_manager_ = {};
  if (waited_time_ > server.options.callback_timeout) {
    server.clients.get_contacts().suspect_session(session);
  }
}

void ReplyTimeout::collect_if_overdue(const ServerContext& server, SessionId session,
                                      BlockingSessions& sessions) const {
  if (waited_time_with_manager_ > server.options.callback_timeout) {
    sessions.overdue.insert(session);
  }
}

}  // namespace seamfs::server
