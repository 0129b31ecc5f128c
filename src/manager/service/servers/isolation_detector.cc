#include "manager/service/servers/isolation_detector.h"

#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kIsolationTimeout = 3s;
// Just above the heartbeat interval. After a partition, all servers beyond it exceed this silence
// before the first of them is reported.
constexpr Duration kRecentContactTimeout = 700ms;

}  // namespace

bool IsolationDetector::is_domain_lost(const ContactTest& is_heard) const {
  std::multiset<std::string_view> heard_domains;
  std::multiset<std::string_view> silent_domains;
  for (const auto& [id, server] : registry_.get_servers()) {
    if (drained_servers_.contains(id) || server.is_out()) continue;
    (is_heard(server) ? heard_domains : silent_domains)
        .insert(server.get_process_record().target().host());
  }
  if (silent_domains.empty()) return false;
  const std::string_view lost_domain = std::ranges::max(
      silent_domains, {}, [&](std::string_view domain) { return silent_domains.count(domain); });
  // One silent server in each of several domains is no evidence of a lost rack.
  if (silent_domains.erase(lost_domain) == 1 && !silent_domains.empty()) return false;
  heard_domains.erase(lost_domain);
  return heard_domains.size() > silent_domains.size() &&
         std::set(heard_domains.begin(), heard_domains.end()).size() >= kMinInSyncCount;
}

bool IsolationDetector::has_minority_contact(const ContactTest& is_heard) const {
  size_t expected_count = 0;
  size_t heard_count = 0;
  for (const auto& [id, server] : registry_.get_servers()) {
    if (drained_servers_.contains(id)) continue;
    if (is_heard(server)) ++heard_count;
    if (is_heard(server) || !server.is_out()) ++expected_count;
  }
  return 2 * heard_count < expected_count && !is_domain_lost(is_heard) && SEAMFS_RULE("L11") &&
         SEAMFS_RULE("L11.minority");
}

bool IsolationDetector::can_judge_peers() const {
  return !has_minority_contact([this](const RegisteredServer& server) {
    return server.connection != 0 && !registry_.is_disconnected(server) &&
           registry_.get_silence(server) <= kRecentContactTimeout;
  });
}

bool IsolationDetector::is_in_contact_with_most_servers() const {
  const auto is_heard = [this](const RegisteredServer& server) {
    return !registry_.is_unresponsive(server);
  };
  if (has_minority_contact(is_heard)) return false;
  size_t up_count = 0;
  size_t responsive_count = 0;
  for (const auto& [id, server] : registry_.get_servers()) {
    if (!server.is_up() || drained_servers_.contains(id)) continue;
    ++up_count;
    if (!registry_.is_unresponsive(server)) ++responsive_count;
  }
  return 2 * responsive_count > up_count || is_domain_lost(is_heard) || !SEAMFS_RULE("L11");
}

bool IsolationDetector::is_majority_silent() const {
  size_t expected_count = 0;
  size_t silent_count = 0;
  for (const auto& [id, server] : registry_.get_servers()) {
    const Duration silence = registry_.get_silence(server);
    const bool had_recent_contact = server.connection != 0 && silence < kServerSilenceTimeout;
    if ((!server.is_up() && !had_recent_contact) || drained_servers_.contains(id)) continue;
    ++expected_count;
    if (silence > kIsolationTimeout && registry_.is_unresponsive(server)) ++silent_count;
  }
  if (expected_count == 0) {
    return !registry_.get_servers().empty() &&
           state_.get_active_time().time_since_epoch() > kIsolationTimeout;
  }
  return 2 * silent_count > expected_count &&
         !is_domain_lost(
             [this](const RegisteredServer& server) { return !registry_.is_unresponsive(server); });
}

void IsolationDetector::update_drained_servers() {
  drained_servers_.clear();
  const auto is_draining = [](const auto& entry) {
    return entry.second.record.target().is_draining();
  };
  for (const auto& [id, server] : registry_.get_servers()) {
    if (std::ranges::all_of(server.targets, is_draining)) drained_servers_.insert(id);
  }
  if (drained_servers_.empty()) return;
  const auto erase_holders = [this](const auto& members) {
    for (const auto& member : members) drained_servers_.erase(get_server_id(member.target()));
  };
  for (const auto& [id, group] : state_.map.groups) erase_holders(group.in_sync());
  for (const auto& [id, set] : state_.map.stripe_sets) erase_holders(set.members());
}

}  // namespace seamfs
