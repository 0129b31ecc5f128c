#include "server/service/session_contacts.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

// Clock rates differ by at most 1%.
constexpr int kRenewalBoundPercent = 103;
// A manager in contact with most servers has replaced this primary by then.
constexpr Duration kMinManagerAbsence = std::chrono::seconds(8);
// A client requests a relay every second, and needs a few to replace a peer that fails too.
constexpr Duration kRelayLifetime = std::chrono::seconds(10);
// Of the session's timeout. The manager's count of a silence may run ahead of this target's.
constexpr int kMinAbsencePercent = 75;

}  // namespace

void SessionContacts::record_message(SessionId session, bool is_suspended) {
  Contact& contact = contacts_[session];
  const Duration idle_time = counted_time_ - contact.message_time;
  if (contact.start_time_ns == 0 || idle_time > get_timeout(session) * kMinAbsencePercent / 100) {
    contact.start_time_ns = runtime_.get_wall_time_ns();
  }
  contact.message_time = counted_time_;
  contact.message_revision = map_.revision;
  contact.is_suspected = false;
  contact.is_suspended = is_suspended;
}

void SessionContacts::suspect_session(SessionId session) {
  // A suspended connection gets no callbacks and can send no report, so it owes no reply.
  if (get_contact(session).is_suspended && get_idle_time(session) <= get_timeout(session)) return;
  contacts_[session].is_suspected = true;
}

void SessionContacts::request_relay(SessionId session, TargetId primary) {
  if (map_.targets.contains(primary)) pending_relays_[primary].insert(session);
}

void SessionContacts::relay_contacts(TargetId primary, wire::PeerHeartbeatReply& reply) {
  if (const auto entry = pending_relays_.extract(primary)) {
    reply.mutable_live_sessions()->Add(entry.mapped().begin(), entry.mapped().end());
  }
}

void SessionContacts::record_relayed_contacts(const wire::PeerHeartbeatReply& reply) {
  for (const SessionId session : reply.live_sessions()) {
    if (map_.sessions.contains(session) && SEAMFS_RULE("L9.relay")) {
      contacts_[session].relay_time = counted_time_;
    }
  }
}

void SessionContacts::erase_session(SessionId session) {
  contacts_.erase(session);
  for (auto& [primary, sessions] : pending_relays_) sessions.erase(session);
}

Duration SessionContacts::renew_session(SessionId session) {
  // The request may have waited for the group since the session's last message.
  record_message(session);
  contacts_[session].renewal_end = runtime_.get_time() + get_renewal_bound(session);
  return get_timeout(session);
}

void SessionContacts::count_interval(Duration interval, bool is_manager_responsive) {
  counted_time_ += interval;
  manager_absence_ = is_manager_responsive ? Duration() : manager_absence_ + interval;
}

Duration SessionContacts::get_renewal_bound(SessionId session) const {
  return get_timeout(session) * kRenewalBoundPercent / 100;
}

bool SessionContacts::has_renewal(SessionId session) const {
  return runtime_.get_time() < get_contact(session).renewal_end;
}

Duration SessionContacts::get_idle_time(SessionId session) const {
  return counted_time_ - get_contact(session).message_time;
}

int64_t SessionContacts::get_contact_start_ns(SessionId session) const {
  return get_contact(session).start_time_ns;
}

bool SessionContacts::is_marked_silent(SessionId session) const {
  const auto entry = map_.sessions.find(session);
  if (entry == map_.sessions.end() || entry->second.silent_revision() == 0) return false;
  // A message can outlive its sender in the network, so it refutes the mark only for a timeout.
  return entry->second.silent_revision() > get_contact(session).message_revision ||
         get_idle_time(session) > get_timeout(session);
}

bool SessionContacts::is_silent(SessionId session) const {
  const Contact contact = get_contact(session);
  const bool is_heard_by_peer =
      contact.relay_time && counted_time_ - *contact.relay_time <= kRelayLifetime;
  const bool is_suspicion_sufficient =
      (manager_absence_ >= kMinManagerAbsence && !is_heard_by_peer) ||
      !SEAMFS_RULE("L14.suspicion");
  return (contact.is_suspected && is_suspicion_sufficient) || is_marked_silent(session);
}

SessionContacts::Contact SessionContacts::get_contact(SessionId session) const {
  const auto contact = contacts_.find(session);
  return contact == contacts_.end() ? Contact{} : contact->second;
}

Duration SessionContacts::get_timeout(SessionId session) const {
  const auto entry = map_.sessions.find(session);
  return std::chrono::milliseconds(entry == map_.sessions.end() ? 0 : entry->second.timeout_ms());
}

}  // namespace seamfs::server
