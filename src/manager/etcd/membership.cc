#include "manager/etcd/membership.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "manager/etcd/position_server.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kQueryTimeout = 700ms;
constexpr Duration kChangeTimeout = 3s;

std::string get_peer_url(const EtcdMember& member) { return "https://" + member.peer_address; }

const Membership::Entry* find_entry(const std::vector<Membership::Entry>& entries,
                                    const EtcdMember& member) {
  const auto entry = std::ranges::find(entries, get_peer_url(member), &Membership::Entry::peer_url);
  return entry == entries.end() ? nullptr : &*entry;
}

Json encode_member_id(uint64_t id) { return Json::object({{"ID", std::to_string(id)}}); }

}  // namespace

// The client address is not served before the first quorum, but the peer address is.
Result<std::vector<Membership::Entry>> Membership::list_members(const EtcdMember& source) try {
  const auto response = client_.send_request(source.peer_address, "/members", {}, kQueryTimeout);
  SEAMFS_RETURN_IF_ERROR(response);
  std::vector<Entry> entries;
  for (const Json& member : *response) {
    entries.push_back({.id = member.at("id"),
                       .peer_url = member.at("peerURLs").at(0),
                       .is_learner = member.value("isLearner", false),
                       .has_joined = member.contains("clientURLs")});
  }
  return entries;
} catch (const Json::exception& error) {
  return make_error(EIO, "{} returned a malformed member list: {}", source.name, error.what());
}

MemberState Membership::probe_member(const EtcdMember& member) {
  using Kind = MemberState::Kind;
  const auto entries = list_members(member);
  if (entries) {
    const Entry* entry = find_entry(*entries, member);
    if (entry == nullptr || entry->is_learner) return {Kind::kLearner};
    return {std::ranges::any_of(*entries, &Entry::has_joined) ? Kind::kVoter
                                                              : Kind::kBootstrapping};
  }
  if (entries.error().code != ECONNREFUSED) return {};
  auto position = client_.send_request(member.client_address, kPositionPath, {}, kQueryTimeout);
  if (!position || !position->is_object() || !(*position)["term"].is_number_unsigned() ||
      !(*position)["index"].is_number_unsigned()) {
    return {};
  }
  return {Kind::kStopped, {position->at("term"), position->at("index")}};
}

bool Membership::has_quorum(const EtcdMember& member) {
  const Json linearizable_read = Json::object({{"key", absl::Base64Escape("quorum")}});
  return client_
      .send_request(member.client_address, "/v3/kv/range", linearizable_read, kQueryTimeout)
      .has_value();
}

Result<std::vector<EtcdMember>> Membership::replace_with_learner(const EtcdMember& voter) {
  const auto entries = list_members(voter);
  SEAMFS_RETURN_IF_ERROR(entries);
  const EtcdMember& local = options_.get_local_member();
  if (const Entry* entry = find_entry(*entries, local)) {
    SEAMFS_RETURN_IF_ERROR(client_.send_request(voter.client_address, "/v3/cluster/member/remove",
                                                encode_member_id(entry->id), kChangeTimeout));
  }
  const Json learner =
      Json::object({{"peerURLs", Json::array({get_peer_url(local)})}, {"isLearner", true}});
  SEAMFS_RETURN_IF_ERROR(client_.send_request(voter.client_address, "/v3/cluster/member/add",
                                              learner, kChangeTimeout));
  std::vector<EtcdMember> members;
  for (const EtcdMember& member : options_.members) {
    if (&member == &local || find_entry(*entries, member) != nullptr) members.push_back(member);
  }
  return members;
}

bool Membership::promote_local_member() {
  const EtcdMember& local = options_.get_local_member();
  for (const EtcdMember& voter : options_.members) {
    // A learner's own list shows it as a voter until it has replayed the log.
    if (&voter == &local) continue;
    const auto entries = list_members(voter);
    const Entry* entry = entries ? find_entry(*entries, local) : nullptr;
    if (entry == nullptr) continue;
    if (!entry->is_learner) return true;
    if (entry->has_joined &&
        client_.send_request(voter.client_address, "/v3/cluster/member/promote",
                             encode_member_id(entry->id), kChangeTimeout)) {
      spdlog::info("{} has caught up and votes again", local.name);
      return true;
    }
  }
  return options_.members.size() == 1;
}

}  // namespace seamfs
