#pragma once

#include <functional>
#include <map>
#include <optional>

#include "shared/common/types.h"

namespace seamfs {

inline constexpr Duration kFailureReportLifetime = std::chrono::milliseconds(1200);

// Decides from the servers' reports about each other which one has failed (R2).
class FailureDetector {
 public:
  void add_report(ServerId reporter, ServerId suspect, TimePoint now);
  // Drops the reports by and about `server`.
  void remove_reports(ServerId server);

  // Returns a server to mark down, if there is one. `is_unresponsive` tells whether the manager
  // has lost contact with a server itself.
  std::optional<ServerId> find_failed_server(TimePoint now,
                                             const std::function<bool(ServerId)>& is_unresponsive);

 private:
  struct Link {
    ServerId suspect = 0;
    ServerId reporter = 0;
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

  [[nodiscard]] std::optional<ServerId> find_confirmed_suspect(TimePoint now,
                                                               const DegreeMap& degrees) const;
  [[nodiscard]] std::optional<ServerId> find_broken_link_endpoint(const DegreeMap& degrees) const;

  std::map<Link, Report> reports_;
};

}  // namespace seamfs
