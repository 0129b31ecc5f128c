#include "manager/service/certificate_report.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace seamfs {

std::optional<std::string> describe_expiring_certificates(
    const std::vector<CertificateInfo>& certificates, int64_t now) {
  constexpr int64_t kWarningSeconds = std::chrono::seconds(std::chrono::days(30)).count();
  constexpr size_t kMaxNameCount = 10;
  std::set<std::string> names;
  int64_t first_expiry_time = INT64_MAX;
  for (const CertificateInfo& certificate : certificates) {
    if (certificate.expiry_time <= 0 || certificate.expiry_time > now + kWarningSeconds) continue;
    names.insert(certificate.name);
    first_expiry_time = std::min(first_expiry_time, certificate.expiry_time);
  }
  if (names.empty()) return std::nullopt;
  const size_t name_count = names.size();
  while (names.size() > kMaxNameCount) names.erase(std::prev(names.end()));
  return fmt::format(
      "certificates expire from {:%Y-%m-%d %H:%M} UTC on: {}{}. Run `seamfs init --renew`, and "
      "copy "
      "the files to their machines",
      fmt::gmtime(static_cast<std::time_t>(first_expiry_time)), fmt::join(names, ", "),
      name_count > names.size() ? fmt::format(" and {} more", name_count - names.size()) : "");
}

}  // namespace seamfs
