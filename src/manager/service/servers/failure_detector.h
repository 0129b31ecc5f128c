#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "shared/common/types.h"

namespace seamfs {

inline constexpr Duration kFailureReportLifetime = std::chrono::milliseconds(1200);

// Decides from the targets' reports about each other which have failed (R2). The targets of a
// server share its process and network, so reports are weighed between servers.
class FailureDetector {
 public:
  void add_report(TargetId reporter, TargetId suspect, TimePoint now);
  // Drops the reports by and about `target`.
  void remove_reports(TargetId target);
  [[nodiscard]] bool has_reports() const { return !reports_.empty(); }
  [[nodiscard]] bool is_suspected(TargetId target) const;

  // Returns targets of one server to mark down, or none. `is_unresponsive` tells whether the
  // manager has lost contact with a server itself. Without `can_judge_peers`, only a server's
  // reports about its own targets count.
  std::set<TargetId> find_failed_targets(TimePoint now,
                                         const std::function<bool(ServerId)>& is_unresponsive,
                                         bool can_judge_peers);

 private:
  // Between two targets, or two servers.
  struct Link {
    uint32_t suspect = 0;
    uint32_t reporter = 0;
    auto operator<=>(const Link&) const = default;
  };
  struct Report {
    TimePoint first_time;
    TimePoint last_time;
  };
  struct Degree {
    int reporter_count = 0;  // Servers that report this one.
    int suspect_count = 0;   // Servers that this one reports.
  };
  using DegreeMap = std::map<ServerId, Degree>;
  using ReportMap = std::map<Link, Report>;

  static std::optional<ServerId> find_confirmed_suspect(const ReportMap& reports, TimePoint now,
                                                        const DegreeMap& degrees);
  static std::optional<ServerId> find_broken_link_endpoint(const ReportMap& reports,
                                                           const DegreeMap& degrees);
  [[nodiscard]] std::set<TargetId> list_targets(ServerId server, bool includes_reporters) const;

  ReportMap reports_;  // Between targets.
};

}  // namespace seamfs
