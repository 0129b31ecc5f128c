#include "manager/service/failure_detector.h"

#include <tuple>

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Lets the reports about one event arrive before they are weighed against each other.
constexpr Duration kCollectionDelay = 100ms;
constexpr Duration kBrokenLinkTimeout = 1500ms;

}  // namespace

void FailureDetector::add_report(ServerId reporter, ServerId suspect, TimePoint now) {
  reports_.try_emplace({suspect, reporter}, Report{now, now}).first->second.last_time = now;
}

void FailureDetector::remove_reports(ServerId server) {
  std::erase_if(reports_, [server](const auto& entry) {
    return entry.first.suspect == server || entry.first.reporter == server;
  });
}

std::optional<ServerId> FailureDetector::find_failed_server(
    TimePoint now, const std::function<bool(ServerId)>& is_unresponsive) {
  std::erase_if(reports_, [now](const auto& entry) {
    return now - entry.second.last_time > kFailureReportLifetime;
  });
  DegreeMap degrees;
  for (const auto& [link, report] : reports_) {
    if (link.suspect == link.reporter || is_unresponsive(link.suspect)) return link.suspect;
    ++degrees[link.suspect].reporter_count;
    ++degrees[link.reporter].suspect_count;
  }
  if (const auto suspect = find_confirmed_suspect(now, degrees)) return suspect;
  return find_broken_link_endpoint(degrees);
}

// A server that is cut off from its peers reports more servers than report any one of those.
std::optional<ServerId> FailureDetector::find_confirmed_suspect(TimePoint now,
                                                                const DegreeMap& degrees) const {
  std::map<ServerId, int> credible_counts;
  for (const auto& [link, report] : reports_) {
    const bool is_credible =
        now - report.first_time >= kCollectionDelay &&
        degrees.at(link.reporter).suspect_count < degrees.at(link.suspect).reporter_count;
    if (is_credible && ++credible_counts[link.suspect] == 2) return link.suspect;
  }
  return std::nullopt;
}

// The groups that span a broken link cannot commit until one of its ends is marked down.
std::optional<ServerId> FailureDetector::find_broken_link_endpoint(const DegreeMap& degrees) const {
  const auto get_rank = [&degrees](ServerId server) {
    const Degree& degree = degrees.at(server);
    return std::tuple(degree.reporter_count + degree.suspect_count, degree.reporter_count, server);
  };
  std::optional<ServerId> worst;
  for (const auto& [link, report] : reports_) {
    if (report.last_time - report.first_time < kBrokenLinkTimeout) continue;
    for (const ServerId server : {link.suspect, link.reporter}) {
      if (!worst || get_rank(server) > get_rank(*worst)) worst = server;
    }
  }
  if (worst) SEAMFS_COVER("manager.broken_link");
  return worst;
}

}  // namespace seamfs
