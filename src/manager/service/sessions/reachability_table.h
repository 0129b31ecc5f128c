#pragma once

#include <functional>
#include <map>
#include <set>

#include "shared/common/types.h"

namespace seamfs {

// Weighs the reports of broken links between clients and servers that both reach the manager (L14).
// The server gives up its groups first. The client loses its leases only if it misses most servers.
class ReachabilityTable {
 public:
  using SessionsByServer = std::map<ServerId, std::set<SessionId>>;

  void add_client_report(SessionId session, bool is_isolated,
                         const std::set<ServerId>& unreachable_servers, TimePoint now);
  // The session has owed `server` a reply for its timeout, and another client waits for that.
  // The fault is attributed to the client once over `max_overdue_count` servers report that.
  void add_overdue_report(SessionId session, ServerId server, size_t max_overdue_count,
                          TimePoint now);
  void erase_session(SessionId session) { clients_.erase(session); }
  // Also erases the reports on servers that are down.
  void erase_old_reports(TimePoint now, const std::function<bool(ServerId)>& is_down);

  // True if other clients keep waiting for the session, and the fault is attributed to its client.
  [[nodiscard]] bool is_unresponsive(SessionId session, TimePoint now) const;
  // Returns for how long the client has been reporting that most of its servers do not answer.
  [[nodiscard]] Duration get_isolation_duration(SessionId session, TimePoint now) const;
  // Returns the `max_count` servers that most sessions cannot reach, or recently could not.
  [[nodiscard]] SessionsByServer list_unreachable_servers(size_t max_count, TimePoint now) const;

 private:
  struct Link {
    TimePoint report_time;  // Of the last report from either end.
    bool is_reported_by_client = false;
    TimePoint overdue_time;  // Of the server's last report.
    Duration overdue_duration{};

    [[nodiscard]] bool is_overdue() const;
  };
  struct Client {
    std::map<ServerId, Link> links;
    bool is_isolated = false;
    TimePoint report_time;
    Duration isolation_duration{};  // Covered by consecutive reports with is_isolated.
    size_t max_overdue_count = 0;

    [[nodiscard]] bool exceeds_overdue_limit() const;
  };

  std::map<SessionId, Client> clients_;
};

}  // namespace seamfs
