#include "manager/etcd/start_decision.h"

#include <algorithm>
#include <utility>

#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using Kind = MemberProbe::Kind;
using Peers = std::vector<PeerState>;

constexpr Duration kMissingMemberTimeout = 3s;
// Shorter, so that a member that is cut off has stopped before the others start without it.
constexpr Duration kIsolationTimeout = 2s;
// A member that runs for this long beside stopped ones has no supervisor to stop it.
constexpr Duration kUnsupervisedTimeout = 10s;
// The chosen members form no quorum if one of them is damaged.
constexpr Duration kQuorumTimeout = 10s;
// A member without a log that has started and was then cut off has stopped again after this long.
constexpr Duration kMaxEmptyRunTime = 2 * kQuorumTimeout;
// After a start that found no quorum, the next one waits longer for peers on overloaded machines.
constexpr Duration kRepeatedStartAllowance = 4s;
constexpr Duration kMaxStartAllowance = 32s;

size_t compute_quorum(const Peers& peers) { return compute_majority(peers.size() + 1); }

bool is_quorum(const Peers& peers, const auto& predicate) {
  return std::cmp_greater_equal(std::ranges::count_if(peers, predicate), compute_quorum(peers));
}

size_t count_kind(const Peers& peers, Kind kind) {
  return std::ranges::count_if(peers, [kind](const auto& peer) { return peer.probe.kind == kind; });
}

bool has_kind(const Peers& peers, Kind kind) { return count_kind(peers, kind) > 0; }

bool has_empty_log(const PeerState& peer) {
  return peer.probe.data && peer.probe.data->log.position.empty();
}

// Such a log may also have entries that conflict with committed ones, which Raft cannot repair.
bool lacks_committed_change(const DataSummary& data, const DataSummary& other) {
  return !data.log.position.empty() && data.log.last_revision < other.log.committed_revision;
}

// Revisions of different installations are unrelated, but etcd would merge their logs. Among
// members of two installations, only a quorum that shares one may start. A blank member may join
// one that serves.
bool lacks_installation_majority(uint64_t own_key, const Peers& peers) {
  std::vector<uint64_t> keys{own_key};
  for (const PeerState& peer : peers) {
    keys.push_back(peer.probe.get_revision_key());
    if (own_key == 0 && peer.probe.kind == Kind::kServing) own_key = keys.back();
  }
  const uint64_t max_key = std::ranges::max(keys);
  const bool has_conflict = std::ranges::any_of(
      keys, [max_key](uint64_t key) { return are_keys_in_conflict(key, max_key); });
  return has_conflict &&
         (own_key == 0 || std::cmp_less(std::ranges::count(keys, own_key), compute_quorum(peers)));
}

bool is_blank(const PeerState& peer) {
  return peer.probe.kind != Kind::kUnreachable && peer.probe.data && peer.probe.data->is_blank();
}

// The members that serve are a quorum without the local one. The membership is smaller than the
// configuration after a removal, and while a cluster grows.
StartDecision decide_rejoin(const DataSummary& own, const Peers& peers) {
  const size_t serving_count = count_kind(peers, Kind::kServing);
  const bool is_safe = std::ranges::all_of(peers, [&](const PeerState& peer) {
    const MemberProbe& probe = peer.probe;
    const size_t quorum =
        probe.member_count == 0 ? compute_quorum(peers) : compute_majority(probe.member_count);
    return probe.kind != Kind::kServing ||
           (serving_count >= quorum && probe.head.revision() >= own.log.committed_revision);
  });
  return is_safe ? StartDecision::kRejoin : StartDecision::kWait;
}

// A peer that has stopped since another one started waits until it can read that one's log. If the
// rest kept starting meanwhile, three members could alternate for ever without running together.
bool is_start_abandoned(const Peers& peers, TimePoint now) {
  return count_kind(peers, Kind::kRunning) + 1 < compute_quorum(peers) &&
         std::ranges::any_of(peers, [&](const PeerState& stopped) {
           return stopped.probe.kind == Kind::kStopped &&
                  now - stopped.change_time < kUnsupervisedTimeout &&
                  std::ranges::any_of(
                      peers,
                      [&stopped](const PeerState& started) {
                        return started.probe.kind == Kind::kRunning && started.probe.data &&
                               started.change_time < stopped.change_time;
                      });
         });
}

// A member with an old disk could vote for a log that lacks a committed entry, so only a quorum of
// those with the newest logs starts. Each of its leaders then needs the vote of the newest log.
StartDecision decide_cold_start(const DataSummary& own, const Peers& peers, TimePoint now,
                                bool is_forced) {
  size_t voter_count = 0;  // These count peers.
  size_t log_count = 0;
  size_t preferred_count = 0;
  size_t restored_voter_count = 0;
  size_t restored_preferred_count = 0;
  size_t running_empty_count = 0;
  bool is_member_missing = false;
  bool is_log_running = false;
  bool is_any_restored = own.is_restored;
  Duration presence = Duration::max();
  Duration unsupervised_time = Duration::max();
  for (const PeerState& peer : peers) {
    // A member is unreachable while it loads its database. The others must load at the same time.
    const bool is_unreachable = peer.probe.kind == Kind::kUnreachable;
    if ((is_unreachable && now - peer.contact_time >= kMissingMemberTimeout) ||
        are_keys_in_conflict(own.log.revision_key, peer.probe.get_revision_key())) {
      is_member_missing = true;
      running_empty_count +=
          is_unreachable && now - peer.contact_time < kMaxEmptyRunTime && has_empty_log(peer);
      continue;
    }
    if (is_unreachable && (!peer.probe.data || own.log.position.empty()))
      return StartDecision::kWait;
    if (!peer.probe.data) {
      // Its log may be the newest one, so it counts as one of the chosen quorum.
      const Duration run_time = now - peer.arrival_time.value_or(now);
      if (run_time < kUnsupervisedTimeout) return StartDecision::kWait;
      unsupervised_time = std::min(unsupervised_time, run_time - kUnsupervisedTimeout);
      is_member_missing = true;
      ++running_empty_count;  // It may be empty.
      ++preferred_count;
      continue;
    }
    const DataSummary& data = *peer.probe.data;
    const bool is_running = peer.probe.kind != Kind::kStopped;
    if (lacks_committed_change(own, data)) return StartDecision::kMoveAside;
    if (lacks_committed_change(data, own) || (!is_running && !peer.has_read_own_data)) {
      return StartDecision::kWait;
    }
    presence = std::min(presence, now - peer.arrival_time.value_or(now));
    const bool is_preferred =
        data.log.position > own.log.position ||
        (data.log.position == own.log.position && !data.is_blank() && peer.has_lower_index);
    is_any_restored |= data.is_restored;
    log_count += !data.log.position.empty();
    (data.is_restored ? restored_voter_count : voter_count) += !data.is_blank();
    (data.is_restored ? restored_preferred_count : preferred_count) += is_preferred;
    running_empty_count += is_running && data.log.position.empty();
    is_log_running |= is_running && !data.log.position.empty();
  }
  const size_t quorum = compute_quorum(peers);
  if (own.is_blank()) {
    const bool is_needed = is_forced && !is_member_missing && log_count > 0 && log_count < quorum;
    return is_needed ? StartDecision::kMoveAside : StartDecision::kWait;
  }
  if (is_start_abandoned(peers, now)) return StartDecision::kWait;
  // The newest log may be that of a missing member, unless a quorum of original disks is present.
  if (!is_member_missing) {
    voter_count += restored_voter_count;
    preferred_count += restored_preferred_count;
  } else if (own.is_restored || presence < kMissingMemberTimeout) {
    return StartDecision::kWait;
  }
  // A member without a log gets the member list from a running one. A quorum of them could elect
  // one of its own.
  const bool has_source =
      !own.log.position.empty() || (is_log_running && running_empty_count + 1 < quorum);
  const bool is_chosen =
      preferred_count < quorum ||
      (!is_any_restored && std::min(presence, unsupervised_time) >= kQuorumTimeout);
  return voter_count + 1 >= quorum && has_source && is_chosen ? StartDecision::kStartAsVoter
                                                              : StartDecision::kWait;
}

}  // namespace

uint64_t MemberProbe::get_revision_key() const {
  if (kind == Kind::kServing) return head.revision_key();
  return data ? data->log.revision_key : 0;
}

bool are_keys_in_conflict(uint64_t left, uint64_t right) {
  return left != 0 && right != 0 && left != right;
}

void PeerState::record_probe(MemberProbe new_probe, bool was_read, TimePoint now) {
  // A supervisor forgets what it has read when its member starts or its data changes.
  const bool is_unchanged = probe.kind == Kind::kStopped && new_probe.kind == Kind::kStopped &&
                            probe.data == new_probe.data;
  has_read_own_data = is_unchanged && (has_read_own_data || was_read);
  if ((probe.kind == Kind::kStopped) != (new_probe.kind == Kind::kStopped)) change_time = now;
  if (new_probe.kind != Kind::kUnreachable) {
    contact_time = now;
    arrival_time = arrival_time.value_or(now);
  } else if (now - contact_time >= kMissingMemberTimeout) {
    arrival_time.reset();
  }
  if (new_probe.kind == Kind::kServing) arrival_time.reset();
  if (!new_probe.data && new_probe.kind != Kind::kServing) new_probe.data = probe.data;
  probe = std::move(new_probe);
}

StartDecision decide_start(const DataSummary& own, const Peers& peers, TimePoint now,
                           bool is_forced) {
  if (lacks_installation_majority(own.log.revision_key, peers)) return StartDecision::kWait;
  if (has_kind(peers, Kind::kServing)) return decide_rejoin(own, peers);
  if (own.is_blank() && std::ranges::all_of(peers, is_blank)) {
    const bool is_announced = std::ranges::all_of(peers, [](const PeerState& peer) {
      return peer.has_read_own_data || peer.probe.kind == Kind::kRunning;
    });
    return is_announced ? StartDecision::kBootstrap : StartDecision::kWait;
  }
  return decide_cold_start(own, peers, now, is_forced);
}

// Peers without a log can start only while this member runs, and have no log to compare.
Duration compute_next_allowance(Duration allowance, const Peers& peers) {
  return is_quorum(peers, has_empty_log)
             ? std::clamp(4 * allowance, kRepeatedStartAllowance, kMaxStartAllowance)
             : kRepeatedStartAllowance;
}

bool should_stop(const RunningMember& own, const Peers& peers, TimePoint now) {
  if (own.revision) {
    return std::ranges::any_of(peers, [&own](const PeerState& peer) {
      return peer.probe.kind == Kind::kStopped && peer.probe.data &&
             peer.probe.data->log.committed_revision > own.revision &&
             !are_keys_in_conflict(own.revision_key, peer.probe.get_revision_key());
    });
  }
  if (has_kind(peers, Kind::kServing) && (own.is_catching_up || own.has_served)) return false;
  // A peer that has exited during a cold start waits until it can read this member's log again. An
  // unreachable peer may still be starting.
  const size_t voter_count = 1 + count_kind(peers, Kind::kRunning) +
                             (own.has_served ? 0 : count_kind(peers, Kind::kUnreachable));
  const bool is_isolated = voter_count < compute_quorum(peers) && !has_kind(peers, Kind::kServing);
  return now - own.service_time >= (is_isolated ? kIsolationTimeout : kQuorumTimeout);
}

bool is_ahead_of_quorum(const RunningMember& own, const Peers& peers) {
  return has_kind(peers, Kind::kServing) &&
         std::ranges::all_of(peers,
                             [&own](const PeerState& peer) {
                               return peer.probe.kind != Kind::kServing ||
                                      peer.probe.head.revision() < own.applied_revision;
                             }) &&
         count_kind(peers, Kind::kServing) + count_kind(peers, Kind::kStopped) >=
             compute_quorum(peers);
}

bool has_damaged_head(const Result<metadata::Head>& own_head, const Peers& peers) {
  if (!own_head) return own_head.error().code == EBADMSG && has_kind(peers, Kind::kServing);
  return is_quorum(peers, [&own_head](const PeerState& peer) {
    const metadata::Head& head = peer.probe.head;
    // A manager that commits only in this member's diverged database raises its sequence.
    const bool is_diverged =
        head.revision() > own_head->revision() && head.revision_key() == own_head->revision_key();
    return peer.probe.kind == Kind::kServing &&
           (is_diverged ||
            (head.sequence() > own_head->sequence() && head.revision() >= own_head->revision()));
  });
}

bool is_contained_in_history(const LogSummary& log, const metadata::Head& head) {
  const Revision revision = log.last_revision;
  const auto& skipped_ranges = head.skipped_revisions();
  // The head records only the latest skipped ranges.
  const bool is_recorded = skipped_ranges.empty() || revision + 1 >= skipped_ranges[0].begin();
  return !are_keys_in_conflict(log.revision_key, head.revision_key()) && revision != 0 &&
         revision <= head.revision() && is_recorded && !contains_value(skipped_ranges, revision) &&
         !contains_value(head.replaced_revisions(), revision);
}

}  // namespace seamfs
