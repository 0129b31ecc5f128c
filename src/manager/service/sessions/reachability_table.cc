#include "manager/service/sessions/reachability_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Longer than a new primary needs to find a session overdue.
constexpr Duration kReportLifetime = 20s;
constexpr Duration kMaxReportInterval = 1500ms;
// A client that was cut off from everything may reach the manager before it reaches the servers.
constexpr Duration kMinOverdueDuration = 3s;
constexpr Duration kHandoverTimeout = 3s;
// Shorter than a client needs to detect an isolation, so that two isolations are not added up.
constexpr Duration kIsolationReportLifetime = 4s;

}  // namespace

bool ReachabilityTable::Link::is_overdue() const { return overdue_duration >= kMinOverdueDuration; }

bool ReachabilityTable::Client::exceeds_overdue_limit() const {
  return std::cmp_greater(std::ranges::count_if(std::views::values(links), &Link::is_overdue),
                          max_overdue_count);
}

void ReachabilityTable::add_client_report(SessionId session, bool is_isolated,
                                          const std::set<ServerId>& unreachable_servers,
                                          TimePoint now) {
  if (!is_isolated && unreachable_servers.empty() && !clients_.contains(session)) return;
  Client& client = clients_[session];
  const Duration interval = now - std::exchange(client.report_time, now);
  const bool is_continued =
      is_isolated && client.is_isolated && interval <= kIsolationReportLifetime;
  client.isolation_duration =
      is_continued ? client.isolation_duration + interval : Duration::zero();
  client.is_isolated = is_isolated;
  for (const ServerId server : unreachable_servers) {
    Link& link = client.links[server];
    link.report_time = now;
    link.is_reported_by_client = true;
  }
}

void ReachabilityTable::add_overdue_report(SessionId session, ServerId server,
                                           size_t max_overdue_count, TimePoint now) {
  Client& client = clients_[session];
  client.max_overdue_count = max_overdue_count;
  Link& link = client.links[server];
  if (now - link.overdue_time <= kMaxReportInterval)
    link.overdue_duration += now - link.overdue_time;
  link.report_time = link.overdue_time = now;
}

void ReachabilityTable::erase_old_reports(TimePoint now,
                                          const std::function<bool(ServerId)>& is_down) {
  for (auto& [session, client] : clients_) {
    std::erase_if(client.links, [&](const auto& entry) {
      return now - entry.second.report_time > kReportLifetime || is_down(entry.first);
    });
  }
  std::erase_if(clients_, [](const auto& entry) {
    return entry.second.links.empty() && !entry.second.is_isolated;
  });
}

Duration ReachabilityTable::get_isolation_duration(SessionId session, TimePoint now) const {
  const auto client = clients_.find(session);
  if (client == clients_.end() || now - client->second.report_time > kIsolationReportLifetime) {
    return Duration::zero();
  }
  return client->second.isolation_duration;
}

bool ReachabilityTable::is_unresponsive(SessionId session, TimePoint now) const {
  const auto client = clients_.find(session);
  if (client == clients_.end()) return false;
  const auto links = std::views::values(client->second.links);
  TimePoint start_time = now;
  for (const Link& link : links | std::views::filter(&Link::is_overdue)) {
    start_time = std::min(start_time, link.overdue_time - link.overdue_duration);
  }
  const bool has_handover_failed = now - start_time >= kMinOverdueDuration + kHandoverTimeout;
  return std::ranges::any_of(links, [&](const Link& link) {
    if (!link.is_overdue() || now - link.overdue_time > kMaxReportInterval) return false;
    return client->second.is_isolated || !SEAMFS_RULE("L14.witness") ||
           (has_handover_failed && client->second.exceeds_overdue_limit());
  });
}

ReachabilityTable::SessionsByServer ReachabilityTable::list_unreachable_servers(
    size_t max_count, TimePoint now) const {
  SessionsByServer servers;
  std::map<ServerId, int> current_report_counts;
  for (const auto& [session, client] : clients_) {
    // Each handover would restart the fence of that client's suspension.
    if (client.is_isolated || client.exceeds_overdue_limit()) continue;
    for (const auto& [server, link] : client.links) {
      if (!link.is_reported_by_client && !link.is_overdue()) continue;
      servers[server].insert(session);
      if (now - link.report_time <= 2 * kMaxReportInterval) ++current_report_counts[server];
    }
  }
  while (servers.size() > max_count) {
    servers.erase(std::ranges::min_element(
        servers, {}, [&](const auto& entry) { return current_report_counts[entry.first]; }));
  }
  return servers;
}

}  // namespace seamfs
