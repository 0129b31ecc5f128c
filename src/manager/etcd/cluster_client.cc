#include "manager/etcd/cluster_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "manager/etcd/summary_server.h"
#include "manager/service/storage/keys.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQueryTimeout = 700ms;
constexpr Duration kChangeTimeout = 3s;

constexpr std::string_view kUrlScheme = "https://";

std::string get_peer_url(const EtcdMember& member) {
  return fmt::format("{}{}", kUrlScheme, member.peer_address);
}

// The gateway omits fields that have their default value.
std::string get_string(const Json& document, const char* pointer) {
  const Json::json_pointer path(pointer);
  return document.contains(path) && document[path].is_string() ? document[path] : "";
}

// The gateway encodes 64-bit integers as strings.
uint64_t get_integer(const Json& document, const char* pointer) {
  uint64_t value = 0;
  return absl::SimpleAtoi(get_string(document, pointer), &value) ? value : 0;
}

}  // namespace

bool EtcdClusterClient::Entry::is_of(const EtcdMember& member) const {
  return name.empty() ? peer_url == get_peer_url(member) : name == member.name;
}

MemberProbe EtcdClusterClient::probe_member(const EtcdMember& member) {
  return send_probe(member, kSummaryPath, false, 1);
}

MemberProbe EtcdClusterClient::probe_peer(const EtcdMember& member, bool was_stopped,
                                          int timeout_factor) {
  return send_probe(member, make_summary_path(options_.member_index), was_stopped, timeout_factor);
}

MemberProbe EtcdClusterClient::send_probe(const EtcdMember& member, std::string_view summary_path,
                                          bool was_stopped, int timeout_factor) {
  using Kind = MemberProbe::Kind;
  const auto entries = list_entries(member);
  if (entries) {
    if (was_stopped) return {.kind = Kind::kRunning};
    auto head = read_head(member);
    if (!head) return {.kind = Kind::kRunning};
    return {.kind = Kind::kServing, .head = std::move(*head), .member_count = entries->size()};
  }
  if (entries.error().code != ECONNREFUSED) return {};
  const auto summary =
      client_.send_request(member.client_address, summary_path, {}, timeout_factor * kQueryTimeout);
  const auto data = summary ? decode_summary(*summary) : std::nullopt;
  return {.kind = data ? Kind::kStopped : Kind::kUnreachable, .data = data};
}

Result<metadata::Head> EtcdClusterClient::read_head(const EtcdMember& member,
                                                    bool is_serializable) {
  const auto response = client_.send_request(
      member.client_address, "/v3/kv/range",
      Json::object({{"key", absl::Base64Escape(keys::kHead)}, {"serializable", is_serializable}}),
      kQueryTimeout);
  SEAMFS_RETURN_IF_ERROR(response);
  std::string value;
  if (!absl::Base64Unescape(get_string(*response, "/kvs/0/value"), &value)) {
    return make_error(EIO, "{} returned a value that is not Base64", member.name);
  }
  return decode_head(std::move(value));
}

Result<EtcdClusterClient::MemberStatus> EtcdClusterClient::read_status(const EtcdMember& member) {
  const auto response = client_.send_request(member.client_address, "/v3/maintenance/status",
                                             Json::object(), kQueryTimeout);
  SEAMFS_RETURN_IF_ERROR(response);
  const uint64_t id = get_integer(*response, "/header/member_id");
  return MemberStatus{.id = id,
                      .term = get_integer(*response, "/raftTerm"),
                      .database_bytes = get_integer(*response, "/dbSize"),
                      .used_bytes = get_integer(*response, "/dbSizeInUse"),
                      .is_leader = id == get_integer(*response, "/leader"),
                      .has_space_alarm = response->contains("errors") &&
                                         response->at("errors").dump().contains("NOSPACE")};
}

// The client address is not served before the first quorum, but the peer address is.
Result<std::vector<EtcdClusterClient::Entry>> EtcdClusterClient::list_entries(
    const EtcdMember& source) try {
  const auto response = client_.send_request(source.peer_address, "/members", {}, kQueryTimeout);
  SEAMFS_RETURN_IF_ERROR(response);
  std::vector<Entry> entries;
  for (const Json& member : *response) {
    entries.push_back({.id = member.at("id"),
                       .name = member.value("name", ""),
                       .peer_url = member.at("peerURLs").at(0),
                       .is_learner = member.value("isLearner", false)});
  }
  return entries;
} catch (const Json::exception& error) {
  return make_error(EIO, "{} returned a malformed member list: {}", source.name, error.what());
}

Result<std::vector<EtcdMember>> EtcdClusterClient::list_current_members() {
  for (const EtcdMember& source : options_.members) {
    const auto entries = list_entries(source);
    if (!entries || entries->empty()) continue;
    // etcd requires the whole list, also with members that this manager's file does not have yet.
    std::vector<EtcdMember> members;
    for (const Entry& entry : *entries) {
      const auto known = std::ranges::find_if(
          options_.members, [&entry](const EtcdMember& member) { return entry.is_of(member); });
      members.push_back(
          {.name = known != options_.members.end() ? known->name : fmt::format("{:x}", entry.id),
           .peer_address = entry.peer_url.substr(kUrlScheme.size())});
    }
    return members;
  }
  return make_error(EAGAIN, "no other member runs");
}

Result<RaftIdentity> EtcdClusterClient::read_local_identity() {
  for (const EtcdMember& source : options_.members) {
    for (const Entry& entry : list_entries(source).value_or(std::vector<Entry>())) {
      RaftIdentity identity{.member_id = entry.id};
      if (entry.is_of(options_.get_local_member()) &&
          absl::SimpleHexAtoi(client_.get_response_field("X-Etcd-Cluster-ID"),
                              &identity.cluster_id)) {
        return identity;
      }
    }
  }
  return make_error(EAGAIN, "no running member lists {}", options_.get_local_member().name);
}

Status EtcdClusterClient::prepare_rejoin() {
  const EtcdMember* leader = nullptr;
  const EtcdMember* follower = nullptr;
  uint64_t follower_id = 0;
  uint64_t term = 0;
  for (const EtcdMember& member : options_.members) {
    if (&member == &options_.get_local_member()) continue;
    const auto status = read_status(member);
    if (!status) continue;
    term = std::max(term, status->term);
    if (status->is_leader) {
      leader = &member;
    } else if (follower == nullptr && read_head(member)) {
      follower = &member;
      follower_id = status->id;
    }
  }
  if (leader == nullptr || follower == nullptr) {
    return make_error(EAGAIN, "the other members are electing a leader");
  }
  SEAMFS_RETURN_IF_ERROR(restore_local_vote(*leader));
  SEAMFS_RETURN_IF_ERROR(send_change(*leader, "/v3/maintenance/transfer-leadership",
                                     Json::object({{"targetID", std::to_string(follower_id)}})));
  // A leader answers a linearizable read only after it has committed an entry of its term.
  SEAMFS_RETURN_IF_ERROR(read_head(*follower));
  const auto status = read_status(*follower);
  SEAMFS_RETURN_IF_ERROR(status);
  if (status->term <= term) return make_error(EAGAIN, "etcd is still in term={}", term);
  return {};
}

Status EtcdClusterClient::remove_member(const EtcdMember& member) {
  const auto entries = list_entries(options_.get_local_member());
  SEAMFS_RETURN_IF_ERROR(entries);
  const auto entry =
      std::ranges::find_if(*entries, [&member](const Entry& other) { return other.is_of(member); });
  if (entry == entries->end()) return {};
  if (entries->size() <= compute_majority(options_.members.size())) {
    return make_error(EAGAIN, "only {} members are left", entries->size());
  }
  return remove_entry(options_.get_local_member(), *entry);
}

Status EtcdClusterClient::remove_entry(const EtcdMember& recipient, const Entry& entry) {
  return send_change(recipient, "/v3/cluster/member/remove",
                     Json::object({{"ID", std::to_string(entry.id)}}));
}

// Undoes remove_member(), or adds a new manager's member. Version 0.1.0 also replaced a restarted
// member by a learner, and may have been stopped meanwhile.
Status EtcdClusterClient::restore_local_vote(const EtcdMember& leader) {
  const auto entries = list_entries(leader);
  SEAMFS_RETURN_IF_ERROR(entries);
  const std::string url = get_peer_url(options_.get_local_member());
  for (const Entry& entry : *entries) {
    if (!entry.is_of(options_.get_local_member())) continue;
    if (!entry.is_learner) return update_local_address(leader);
    SEAMFS_RETURN_IF_ERROR(remove_entry(leader, entry));
  }
  return send_change(leader, "/v3/cluster/member/add",
                     Json::object({{"peerURLs", Json::array({url})}}));
}

Status EtcdClusterClient::update_local_address(const EtcdMember& recipient) {
  const auto entries = list_entries(recipient);
  SEAMFS_RETURN_IF_ERROR(entries);
  const EtcdMember& member = options_.get_local_member();
  const std::string url = get_peer_url(member);
  for (const Entry& entry : *entries) {
    if (!entry.is_of(member) || entry.peer_url == url) continue;
    SEAMFS_RETURN_IF_ERROR(send_change(
        recipient, "/v3/cluster/member/update",
        Json::object({{"ID", std::to_string(entry.id)}, {"peerURLs", Json::array({url})}})));
    spdlog::info("{} has moved from {} to {}", member.name, entry.peer_url, url);
  }
  return {};
}

std::vector<std::string> EtcdClusterClient::list_outdated_addresses() {
  std::vector<std::string> descriptions;
  for (const Entry& entry :
       list_entries(options_.get_local_member()).value_or(std::vector<Entry>())) {
    for (const EtcdMember& member : options_.members) {
      if (!entry.is_of(member) || entry.peer_url == get_peer_url(member)) continue;
      descriptions.push_back(
          fmt::format("{} at {} instead of {}", member.name, entry.peer_url, get_peer_url(member)));
    }
  }
  return descriptions;
}

Status EtcdClusterClient::clear_space_alarms(const EtcdMember& member) {
  constexpr std::string_view kPath = "/v3/maintenance/alarm";
  const auto response =
      client_.send_request(member.client_address, kPath, Json::object(), kChangeTimeout);
  SEAMFS_RETURN_IF_ERROR(response);
  if (!response->contains("alarms")) return {};
  for (Json alarm : response->at("alarms")) {
    if (get_string(alarm, "/alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    SEAMFS_RETURN_IF_ERROR(send_change(member, kPath, alarm));
  }
  return {};
}

Status EtcdClusterClient::send_change(const EtcdMember& member, std::string_view path,
                                      const Json& body) {
  SEAMFS_RETURN_IF_ERROR(client_.send_request(member.client_address, path, body, kChangeTimeout));
  return {};
}

}  // namespace seamfs
