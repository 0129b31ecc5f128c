#include "manager/service/servers/failure_detector.h"

#include <tuple>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Lets the reports about one event arrive before they are weighed against each other.
constexpr Duration kCollectionDelay = 100ms;
constexpr Duration kBrokenLinkTimeout = 1500ms;

}  // namespace

void FailureDetector::add_report(TargetId reporter, TargetId suspect, TimePoint now) {
  reports_.try_emplace({suspect, reporter}, Report{now, now}).first->second.last_time = now;
}

void FailureDetector::remove_reports(TargetId target) {
  std::erase_if(reports_, [target](const auto& entry) {
    return entry.first.suspect == target || entry.first.reporter == target;
  });
}

bool FailureDetector::is_suspected(TargetId target) const {
  const auto report = reports_.lower_bound({target, 0});
  return report != reports_.end() && report->first.suspect == target;
}

std::set<TargetId> FailureDetector::find_failed_targets(
    TimePoint now, const std::function<bool(ServerId)>& is_unresponsive, bool can_judge_peers) {
  std::erase_if(reports_, [now](const auto& entry) {
    return now - entry.second.last_time > kFailureReportLifetime;
  });
  ReportMap server_reports;
  for (const auto& [link, report] : reports_) {
    const Link servers{get_server_id(link.suspect), get_server_id(link.reporter)};
    if (servers.suspect != servers.reporter && !can_judge_peers) continue;
    if (servers.suspect == servers.reporter || is_unresponsive(servers.suspect))
      return {link.suspect};
    Report& merged = server_reports.try_emplace(servers, report).first->second;
    merged = {std::min(merged.first_time, report.first_time),
              std::max(merged.last_time, report.last_time)};
  }
  DegreeMap degrees;
  for (const auto& [link, report] : server_reports) {
    ++degrees[link.suspect].reporter_count;
    ++degrees[link.reporter].suspect_count;
  }
  if (const auto server = find_confirmed_suspect(server_reports, now, degrees)) {
    return list_targets(*server, /*includes_reporters=*/false);
  }
  const auto server = find_broken_link_endpoint(server_reports, degrees);
  return server ? list_targets(*server, /*includes_reporters=*/true) : std::set<TargetId>();
}

std::set<TargetId> FailureDetector::list_targets(ServerId server, bool includes_reporters) const {
  std::set<TargetId> targets;
  for (const auto& [link, report] : reports_) {
    if (get_server_id(link.suspect) == server) targets.insert(link.suspect);
    if (get_server_id(link.reporter) == server && includes_reporters) targets.insert(link.reporter);
  }
  return targets;
}

// A server that is cut off from its peers reports more servers than report any one of those.
std::optional<ServerId> FailureDetector::find_confirmed_suspect(const ReportMap& reports,
                                                                TimePoint now,
                                                                const DegreeMap& degrees) {
  std::map<ServerId, int> credible_counts;
  for (const auto& [link, report] : reports) {
    const bool is_credible =
        now - report.first_time >= kCollectionDelay &&
        degrees.at(link.reporter).suspect_count < degrees.at(link.suspect).reporter_count;
    if (is_credible && ++credible_counts[link.suspect] == 2) return link.suspect;
  }
  return std::nullopt;
}

// The groups that span a broken link cannot commit until one of its ends is marked down.
std::optional<ServerId> FailureDetector::find_broken_link_endpoint(const ReportMap& reports,
                                                                   const DegreeMap& degrees) {
  const auto get_rank = [&degrees](ServerId server) {
    const Degree& degree = degrees.at(server);
    return std::tuple(degree.reporter_count + degree.suspect_count, degree.reporter_count, server);
  };
  std::optional<ServerId> worst;
  for (const auto& [link, report] : reports) {
    if (report.last_time - report.first_time < kBrokenLinkTimeout) continue;
    for (const ServerId server : {link.suspect, link.reporter}) {
      if (!worst || get_rank(server) > get_rank(*worst)) worst = server;
    }
  }
  if (worst) SEAMFS_COVER("manager.broken_link");
  return worst;
}

}  // namespace seamfs
