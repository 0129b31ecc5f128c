#include "manager/service/control_service.h"

#include <spdlog/spdlog.h>

#include <sys/stat.h>

#include "manager/service/files/protection.h"
#include "manager/service/storage/keys.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"
#include "shared/protocol/extended_attributes.h"

namespace seamfs {
namespace {

using wire::ManagerRequest;
using wire::NamespaceRequest;

template <typename Table, typename Record>
Status load_into(Table& table, void (Table::*load)(const Record&), const KeyValue& stored) {
  const auto record = parse_record<Record>(stored.key, stored.value);
  SEAMFS_RETURN_IF_ERROR(record);
  (table.*load)(*record);
  return {};
}

// The client's check may have used an earlier owner. Any writer may remove the set-ID bits.
Status check_attribute_owner(const NamespaceRequest& call, const wire::Inode& inode) {
  const NamespaceRequest::SetAttributes& changes = call.set_attributes();
  const uint32_t protected_bits = ALLPERMS & ~(inode.mode() & kSetIdBits);
  const bool needs_ownership =
      changes.has_uid() || changes.has_gid() ||
      (changes.has_mode() && ((changes.mode() ^ inode.mode()) & protected_bits) != 0);
  if (!needs_ownership || can_act_as_owner(call, inode)) return {};
  return make_error(EPERM, "inode={} belongs to uid={}", inode.id(), inode.uid());
}

void apply_attributes(const NamespaceRequest::SetAttributes& attributes, int64_t now_ns,
                      wire::Inode& inode) {
  if (attributes.has_mode()) {
    inode.set_mode((inode.mode() & S_IFMT) | (attributes.mode() & ALLPERMS));
  }
  if (attributes.set_id_removal() != NamespaceRequest::SetAttributes::KEEP_BITS &&
      !S_ISDIR(inode.mode())) {
    const bool keeps_group_bit =
        attributes.set_id_removal() == NamespaceRequest::SetAttributes::REMOVE_EXECUTABLE_BITS &&
        (inode.mode() & S_IXGRP) == 0;
    inode.set_mode(inode.mode() & ~(keeps_group_bit ? S_ISUID : kSetIdBits));
  }
  if (attributes.has_uid()) inode.set_uid(attributes.uid());
  if (attributes.has_gid()) inode.set_gid(attributes.gid());
  if (attributes.has_access_time_ns()) inode.set_access_time_ns(attributes.access_time_ns());
  if (attributes.has_modification_time_ns()) {
    inode.set_modification_time_ns(attributes.modification_time_ns());
    inode.set_data_time_baseline_ns(attributes.data_time_baseline_ns());
    if (inode.modification_time_ns() > now_ns) {
      inode.set_future_modification_time_ns(inode.modification_time_ns());
    }
  }
  inode.set_change_time_ns(now_ns);
}

}  // namespace

Status ControlService::load_record(const KeyValue& record) {
  const std::string& key = record.key;
  if (key.starts_with(keys::kAuthorization)) {
    return load_into(authorizations_, &AuthorizationTable::load_authorization, record);
  }
  if (key.starts_with(keys::kChangingFile)) {
    return load_into(quota_meter_, &QuotaMeter::load_file, record);
  }
  if (key.starts_with(keys::kGroup)) {
    return load_into(placement_, &PlacementController::load_group, record);
  }
  if (key.starts_with(keys::kLossLimit)) return load_into(losses_, &LossTable::load_limit, record);
  if (key.starts_with(keys::kMissedTruncation)) {
    return load_into(suspensions_, &SuspensionTable::load_truncation, record);
  }
  if (key.starts_with(keys::kSkippedRevisions)) {
    return load_into(revision_archive_, &SkippedRevisionArchive::load_range, record);
  }
  if (key.starts_with(keys::kStripeSet)) {
    return load_into(placement_, &PlacementController::load_stripe_set, record);
  }
  if (key.starts_with(keys::kOpenTrash)) {
    return load_into(trash_, &TrashTable::load_open_entry, record);
  }
  if (key.starts_with(keys::kOrphan)) {
    return load_into(inodes_, &InodeTable::load_orphan, record);
  }
  if (key.starts_with(keys::kProject)) {
    return load_into(inodes_.get_projects(), &ProjectTable::load_project, record);
  }
  if (key.starts_with(keys::kReservation)) {
    return load_into(reservations_, &ReservationTable::load_reservation, record);
  }
  if (key == keys::kReservedSpace) {
    return load_into(reservations_, &ReservationTable::load_reserved_space, record);
  }
  if (key.starts_with(keys::kResult)) {
    return load_into(results_, &ResultTable::load_result, record);
  }
  if (key.starts_with(keys::kSeal)) {
    return load_into(truncations_, &TruncationTable::load_seal, record);
  }
  if (key.starts_with(keys::kServer)) {
    return load_into(servers_, &ServerRegistry::load_server, record);
  }
  if (key.starts_with(keys::kSession)) {
    return load_into(session_service_, &SessionService::load_session, record);
  }
  if (key.starts_with(keys::kTombstone)) {
    return load_into(inodes_, &InodeTable::load_tombstones, record);
  }
  if (key.starts_with(keys::kTruncation)) {
    return load_into(truncations_, &TruncationTable::load_truncation, record);
  }
  return make_error(EIO, "corrupt metadata: unknown key={}", quote_bytes(key));
}

void ControlService::start(bool is_warm) {
  inodes_.create_root_if_absent();
  inodes_.get_projects().compute_totals();
  inode_leases_.start(sessions_.list_renewed_sessions(add_drift_margin(kInodeLeaseValidity)));
  if (is_warm) {
    sessions_.resume_timers();
  } else {
    witnesses_.handle_cold_start();
  }
  writers_.load_silent_writers();
}

Status ControlService::execute_request(const Request& request) {
  if (request.peer.certificate.is_read_only &&
      state_.map.is_writable_session(request.message.session())) {
    return make_error(ESHUTDOWN, "session={} is not read-only", request.message.session());
  }
  if (!state_.map.may_use_session(request.peer.certificate.name, request.message.session())) {
    return make_error(ESHUTDOWN, "session={} is of another certificate", request.message.session());
  }
  const ManagerRequest& message = request.message;
  wire::ManagerResponse response;
  switch (message.body_case()) {
    case ManagerRequest::kOpenSession:
      return session_service_.open_session(request);
    case ManagerRequest::kRenewSession:
      SEAMFS_RETURN_IF_ERROR(session_service_.renew_session(request));
      inode_leases_.record_renewal(request);
      writers_.record_report(message.session(), message.renew_session().data_path().writes());
      return {};
    case ManagerRequest::kInodeReleases:
      if (sessions_.check_request(request)) inode_leases_.release_leases(request);
      return {};
    case ManagerRequest::kDeclareFiles:
      return declare_files(request);
    case ManagerRequest::kNamespaceRequest:
      return execute_namespace_request(request);
    case ManagerRequest::kHeartbeat:
      witnesses_.record_heartbeat(message.heartbeat());
      return registration_.handle_heartbeat(request);
    case ManagerRequest::kFailureReport:
    case ManagerRequest::kPerformanceReport:
    case ManagerRequest::kInSync:
    case ManagerRequest::kGroupReport:
    case ManagerRequest::kStripeReport:
    case ManagerRequest::kTruncation:
    case ManagerRequest::kSessionReport:
      execute_server_report(request);
      return {};
    case ManagerRequest::kCloseSession:
      writers_.record_report(message.session(), message.close_session().writes());
      session_service_.close_session(message.session());
      inode_leases_.close_session(message.session());
      break;
    case ManagerRequest::kRevokeCertificate:
      SEAMFS_RETURN_IF_ERROR(revoke_certificate(request));
      break;
    case ManagerRequest::kAcceptLoss: {
      SEAMFS_RETURN_IF_ERROR(status_reporter_.check_loss_acceptance());
      const bool is_repair_blocked =
          std::ranges::any_of(stripe_repairs_.list_degraded_sets(),
                              [](const auto& set) { return set.progress().awaits_absent_disk(); });
      auto reply = losses_.accept_loss(is_repair_blocked);
      SEAMFS_RETURN_IF_ERROR(reply);
      stripe_repairs_.accept_loss(*reply);
      placement_.request_plan();
      *response.mutable_accepted_loss() = std::move(*reply);
      break;
    }
    case ManagerRequest::kListSessions: {
      auto list = list_sessions(request);
      SEAMFS_RETURN_IF_ERROR(list);
      *response.mutable_session_list() = std::move(*list);
      break;
    }
    default:
      SEAMFS_RETURN_IF_ERROR(execute_admin_request(message));
  }
  audit_admin_request(state_, message);
  if ((message.has_revoke_certificate() || message.has_set_draining() ||
       message.has_salvage_files()) &&
      SEAMFS_RULE("M7.admin")) {
    state_.respond_after_backup(request.get_caller(), {});
  } else if ((message.has_accept_loss() || message.has_remove_server() ||
              message.has_set_maintenance() || message.has_evict_session()) &&
             SEAMFS_RULE("M7.any_server")) {
    state_.respond_after_any_backup(request.get_caller(), std::move(response));
  } else {
    state_.respond(request.get_caller(), std::move(response));
  }
  return {};
}

Result<wire::SessionList> ControlService::list_sessions(const Request& request) {
  const InodeId inode = request.message.list_sessions().inode();
  const wire::Authorization* authorization = access_.find_authorization(request);
  if (authorization != nullptr && inode != 0) {
    SEAMFS_RETURN_IF_ERROR(inodes_.find_inode(inode));
    SEAMFS_RETURN_IF_ERROR(access_.check_access(*authorization, inode, wire::READ_ACCESS));
  }
  auto list = sessions_.list_sessions(request.message.list_sessions());
  SEAMFS_RETURN_IF_ERROR(list);
  writers_.list_writers(inode, *list);
  if (authorization == nullptr) return list;
  std::set<SessionId> writers;
  for (const wire::WriterStatus& writer : list->writers()) writers.insert(writer.session());
  const auto is_hidden = [&](const wire::SessionList::Entry& entry) {
    return entry.certificate_name() != authorization->certificate_name() &&
           !writers.contains(entry.session().id());
  };
  auto& entries = *list->mutable_entries();
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_hidden), entries.end());
  // They name other files.
  for (wire::SessionList::Entry& entry : entries) entry.mutable_session()->clear_suspensions();
  return list;
}

Status ControlService::revoke_certificate(const Request& request) {
  constexpr int kMaxRevokedCount = 1024;  // Every transaction writes the list.
  const uint64_t serial = request.message.revoke_certificate();
  if (state_.map.revoked_certificates.contains(serial)) return {};
  if (serial == 0 || serial == request.peer.certificate.serial) {
    return make_error(EINVAL, "serial={:016x} is zero or that of this command's own certificate",
                      serial);
  }
  if (state_.head.revoked_certificates_size() >= kMaxRevokedCount) {
    return make_error(ENOSPC, "{} certificates are revoked, which is the limit", kMaxRevokedCount);
  }
  spdlog::warn("certificate {:016x} is revoked by {} at {}", serial,
               quote_bytes(request.peer.certificate.name), request.peer.address);
  state_.head.add_revoked_certificates(serial);
  wire::MapUpdate change;
  change.add_revoked_certificates(serial);
  state_.change_map(std::move(change));
  sessions_.evict_certificate(serial);
  return {};
}

void ControlService::check_timeouts() {
  isolation_.update_drained_servers();
  placement_.check_timeouts();
  failures_.check_timeouts();
  writers_.update_states();
  session_service_.check_timeouts();
  losses_.save_changes();
  results_.collect_garbage();
  suspensions_.collect_garbage();
  inode_leases_.erase_expired_entries();
  reservations_.advance_measurement();
  trash_measurer_.advance_measurement();
  overwrite_auditor_.append_events();
  witnesses_.update_witnesses();
  // Silent servers may know of a restore that this store lacks, and a tombstone is final (M9).
  if ((!isolation_.can_judge_peers() ||
       (!witnesses_.is_state_confirmed() && SEAMFS_RULE("M9.witnesses"))) &&
      SEAMFS_RULE("M9.minority")) {
    return;
  }
  trash_purger_.purge_due_files();
  inodes_.collect_garbage();
}

void ControlService::complete_batch() {
  revision_archive_.archive_ranges();
  failures_.apply_reports();
  placement_.update_groups();
  truncations_.advance_truncations();
  reservations_.publish_reserved_space();
  quota_meter_.advance_measurement();
}

void ControlService::execute_server_report(const Request& request) {
  const auto sender = servers_.find_sender(request);
  if (!sender) return;
  const ManagerRequest& message = request.message;
  if (message.has_failure_report()) {
    return failures_.handle_failure_report(*sender, message.failure_report());
  }
  session_service_.handle_keepalives(message.session_report());
  overwrite_auditor_.handle_report(message.session_report());
  if (!state_.map.targets.at(*sender).is_up()) return;
  if (message.has_in_sync()) {
    placement_.handle_in_sync_request(*sender, message.in_sync());
  } else if (message.has_performance_report()) {
    placement_.handle_performance_report(*sender, message.performance_report());
  } else if (message.has_group_report()) {
    losses_.handle_report(*sender, message.group_report());
  } else if (message.has_stripe_report()) {
    if (stripe_repairs_.handle_report(*sender, message.stripe_report())) placement_.request_plan();
  } else if (message.has_truncation()) {
    truncations_.handle_progress(*sender, message.truncation());
  } else {
    session_service_.handle_report(request);
  }
}

Status ControlService::execute_admin_request(const ManagerRequest& message) {
  switch (message.body_case()) {
    case ManagerRequest::kEvictSession: {
      const SessionId session = message.evict_session().session();
      const Status status = sessions_.evict_session(session, "an operator evicted it");
      return writers_.erase_writers(session) ? Status() : status;
    }
    case ManagerRequest::kSetDraining:
      return placement_.set_draining(message.set_draining());
    case ManagerRequest::kSetMaintenance:
      return failures_.set_maintenance(message.set_maintenance());
    case ManagerRequest::kRemoveServer:
      return failures_.remove_server(message.remove_server().server());
    case ManagerRequest::kSalvageFiles:
      return losses_.salvage_files(message.salvage_files());
    case ManagerRequest::kStartScrub: {
      state_.head.set_scrub_generation(state_.head.scrub_generation() + 1);
      wire::MapUpdate change;
      change.set_scrub_generation(state_.head.scrub_generation());
      state_.change_map(std::move(change));
      return {};
    }
    default:
      return make_error(ENOSYS, "request_id={} has an unknown type", message.request_id());
  }
}

Status ControlService::execute_namespace_request(const Request& request) {
  SEAMFS_RETURN_IF_ERROR(sessions_.check_request(request));
  const Caller caller = request.get_caller();
  const auto saved_reply = results_.find_result(request.message);
  SEAMFS_RETURN_IF_ERROR(saved_reply);
  if (*saved_reply != nullptr) {
    SEAMFS_COVER("manager.saved_result_returned");
    wire::NamespaceReply reply = **saved_reply;
    if (reply.has_inode()) {
      SEAMFS_RETURN_IF_ERROR(access_.prepare_inode(request, *reply.mutable_inode()));
    }
    if (request.message.namespace_request().has_restored_id()) state_.record_restore();
    state_.respond_after_backup(caller, reply);
    return {};
  }
  SEAMFS_RETURN_IF_ERROR(access_.check_call(request));
  const auto is_listed = try_restricted_listing(request);
  SEAMFS_RETURN_IF_ERROR(is_listed);
  if (*is_listed) return {};

  const SessionId session = request.message.session();
  const NamespaceRequest& call = request.message.namespace_request();
  const auto changes = directories_.list_changes(call);
  SEAMFS_RETURN_IF_ERROR(changes);
  // Only the client knows whether it held one of those locks, and then ends its session (P5).
  if (!changes->empty() && suspensions_.has_revoked_locks(session) && SEAMFS_RULE("L12.changes")) {
    return make_error(kLeaseConflict, "session={} may have lost a lock", session);
  }
  SEAMFS_RETURN_IF_ERROR(inode_leases_.check_changes(session, *changes));
  const auto changes_write_once = is_write_once_change(state_, inodes_, call);
  SEAMFS_RETURN_IF_ERROR(changes_write_once);
  if (call.has_truncate() || call.set_protection().has_is_sealed() || *changes_write_once ||
      truncations_.has_call(session, caller.request_id)) {
    quota_meter_.handle_change(call.inode());
    return truncations_.enqueue_truncation(request);
  }
  if (call.has_list_events()) {
    read_events(
        state_, call.list_events().is_trash() ? keys::kTrash : keys::kAudit,
        call.list_events().previous_id(),
        [this, caller, is_admin = call.actor().is_admin()](Result<wire::NamespaceReply> reply) {
          if (reply) reply->set_is_admin(is_admin);
          state_.respond(caller, reply);
        });
    return {};
  }
  if (call.has_read_directory()) {
    return directories_.read_directory(call, [this, caller](Result<wire::NamespaceReply> reply) {
      state_.respond(caller, reply);
    });
  }
  auto reply = execute_namespace_call(call);
  SEAMFS_RETURN_IF_ERROR(reply);
  if (call.has_remove() && reply->inode().link_count() == 0) {
    reservations_.handle_deletion(reply->inode().id(), session);
  }
  if (reply->is_created() || call.has_restored_id())
    quota_meter_.handle_change(reply->inode().id());
  if (call.has_restored_id()) state_.record_restore();
  if (call.has_reserve()) quota_meter_.handle_change(call.inode());
  reply->set_is_admin(call.actor().is_admin());
  if (reply->is_created() || call.has_remove() || call.has_rename() || call.has_set_attributes() ||
      call.has_set_protection() || call.has_restored_id() || call.has_purged_id() ||
      call.has_reserve() || call.has_unreserve() || call.has_set_quota() ||
      call.has_assign_project() || call.has_linked_inode() || call.has_set_extended_attribute() ||
      call.has_set_authorization()) {
    results_.save_result(session, caller.request_id, *reply);
    extend_reply(request, *reply);
    state_.respond_after_backup(caller, *reply);
  } else {
    extend_reply(request, *reply);
    state_.respond(caller, reply);
  }
  return {};
}

Result<bool> ControlService::try_restricted_listing(const Request& request) {
  const wire::Authorization* authorization = access_.find_authorization(request);
  if (authorization == nullptr) return false;
  const NamespaceRequest& call = request.message.namespace_request();
  auto respond = [this, caller = request.get_caller()](const Result<wire::NamespaceReply>& reply) {
    state_.respond(caller, reply);
  };
  if (call.has_list_events()) {
    access_.read_trash(*authorization, call.list_events().previous_id(), respond);
    return true;
  }
  Result<wire::NamespaceReply> reply;
  if (call.has_list_quotas() || call.has_list_reservations()) {
    reply = access_.filter_listing(*authorization, call,
                                   std::bind_front(&ControlService::execute_namespace_call, this));
  } else if (!call.has_read_directory() ||
             access_.check_access(*authorization, call.inode(), wire::READ_ACCESS)) {
    return false;
  } else {
    reply = access_.list_traversed_entries(*authorization, call);
  }
  SEAMFS_RETURN_IF_ERROR(reply);
  respond(reply);
  return true;
}

void ControlService::extend_reply(const Request& request, wire::NamespaceReply& reply) {
  const SessionId session = request.message.session();
  const NamespaceRequest& call = request.message.namespace_request();
  const InodeId inode = reply.inode().id();
  const bool is_regular = S_ISREG(reply.inode().mode());
  if (call.declares_file() && is_regular && open_files_.try_declare_file(session, inode)) {
    reply.set_is_declared(true);
    handle_declaration(inode);
    reply.set_has_data_leases(!reply.is_created() &&
                              inode_leases_.may_have_data_leases(inode, session));
  }
  // The call has read both records, so only a deleted inode is not found.
  if (const auto record = inode != 0 ? inodes_.find_inode(inode) : make_error(ESTALE, "no inode")) {
    *reply.mutable_inode() = record->inode();
    if (access_.prepare_inode(request, *reply.mutable_inode()).value_or(false)) {
      *reply.mutable_lease() = grant_lease(
          request, *record,
          S_ISDIR(record->inode().mode()) ? call.directory_lease_level() : call.lease_level());
    } else if (S_ISDIR(record->inode().mode())) {
      // A mount needs the last known inode of its root while the managers are absent (P10).
      *reply.mutable_lease() = grant_lease(request, *record, wire::InodeLease::NONE);
    }
  }
  if (!call.has_create() && !call.has_linked_inode() && !call.has_remove() && !call.has_rename())
    return;
  if (const auto directory = inodes_.find_inode(call.inode())) {
    *reply.mutable_directory() = directory->inode();
    *reply.mutable_directory_lease() = grant_lease(request, *directory, wire::InodeLease::NONE);
  }
}

wire::InodeLease ControlService::grant_lease(const Request& request,
                                             const metadata::InodeRecord& record,
                                             LeaseLevel requested_level) {
  const SessionId session = request.message.session();
  const wire::Inode& inode = record.inode();
  if (requested_level >= wire::InodeLease::DATA &&
      (!S_ISREG(inode.mode()) ||
       (open_files_.may_be_open(inode.id(), session) && SEAMFS_RULE("M11.open")))) {
    requested_level = wire::InodeLease::ATTRIBUTES;
  }
  LeaseLevel max_level = wire::InodeLease::DATA;
  if (truncations_.is_pending(inode.id()) && SEAMFS_RULE("M11.truncation")) {
    max_level = truncations_.has_pending_protection_change(inode.id()) ? wire::InodeLease::SET_ID
                                                                       : wire::InodeLease::NAME;
  }
  // A record of format 2 gets its name at its first lookup. A client needs the name to find the
  // lease that its own unlink lowers.
  if (record.name().empty() && inode.link_count() != 0 && inode.id() != kRootInode) {
    max_level = wire::InodeLease::SET_ID;
  }
  wire::InodeLease lease =
      inode_leases_.grant_lease(request, inode.id(), requested_level, max_level,
                                open_files_.get_declared_files(session).contains(inode.id()));
  if (!record.name().empty() && record.other_links().empty()) {
    lease.set_directory(record.directory());
    lease.set_name(record.name());
  }
  return lease;
}

Status ControlService::declare_files(const Request& request) {
  SEAMFS_RETURN_IF_ERROR(sessions_.check_request(request));
  SEAMFS_RETURN_IF_ERROR(access_.check_declaration(request));
  SEAMFS_RETURN_IF_ERROR(open_files_.declare_files(request));
  const wire::DeclareFiles& files = request.message.declare_files();
  for (const InodeId inode : files.opened_inodes()) handle_declaration(inode);
  wire::ManagerResponse response;
  // The pages repeat earlier declarations.
  if (!files.is_last_page() && files.opened_inodes_size() == 1) {
    response.set_has_data_leases(
        inode_leases_.may_have_data_leases(files.opened_inodes(0), request.message.session()));
  }
  state_.respond(request.get_caller(), std::move(response));
  return {};
}

void ControlService::handle_declaration(InodeId inode) {
  quota_meter_.handle_declaration(inode);
  empty_files_.handle_declaration(inode);
}

Result<wire::NamespaceReply> ControlService::execute_namespace_call(const NamespaceRequest& call) {
  wire::NamespaceReply reply;
  switch (call.body_case()) {
    case NamespaceRequest::kLookup:
      return directories_.look_up(call);
    case NamespaceRequest::kCreate:
      return directories_.create(call);
    case NamespaceRequest::kLinkedInode:
      return directories_.link(call);
    case NamespaceRequest::kRemove:
      return directories_.remove(call);
    case NamespaceRequest::kRename:
      return directories_.rename(call);
    case NamespaceRequest::kRestoredId:
      return directories_.restore(call);
    case NamespaceRequest::kPurgedId: {
      const auto entry = trash_.find_entry(call.purged_id());
      SEAMFS_RETURN_IF_ERROR(entry);
      trash_.purge_file(*entry, &call.actor(), {});
      return reply;
    }
    case NamespaceRequest::kGetInode:
    case NamespaceRequest::kSetProtection:
    case NamespaceRequest::kSetAttributes:
    case NamespaceRequest::kSetExtendedAttribute:
      return execute_inode_call(call);
    case NamespaceRequest::kRevokeDataLeases:
      return reply;
    case NamespaceRequest::kGetCapacity:
      return quotas_.get_capacity(call);
    case NamespaceRequest::kSetQuota:
      return quotas_.set_quota(call);
    case NamespaceRequest::kAssignProject:
      return quotas_.assign_project(call);
    case NamespaceRequest::kListQuotas:
      return quotas_.list_quotas(call);
    case NamespaceRequest::kSetAuthorization:
      return authorizations_.set_authorization(call);
    case NamespaceRequest::kListAuthorizations:
      return authorizations_.list_authorizations(call);
    case NamespaceRequest::kReserve:
      return reservations_.reserve_space(call);
    case NamespaceRequest::kUnreserve:
      return reservations_.unreserve_space(call);
    case NamespaceRequest::kListReservations:
      return reservations_.list_reservations(call);
    default:
      return make_error(ENOSYS, "the namespace call on inode={} has an unknown type", call.inode());
  }
}

Result<wire::NamespaceReply> ControlService::execute_inode_call(const NamespaceRequest& call) {
  auto record = inodes_.find_inode(call.inode());
  SEAMFS_RETURN_IF_ERROR(record);
  if (call.has_set_protection())
    SEAMFS_RETURN_IF_ERROR(set_protection(state_, inodes_, call, *record));
  if (call.has_set_attributes()) {
    SEAMFS_RETURN_IF_ERROR(check_unsealed(*record));
    SEAMFS_RETURN_IF_ERROR(check_attribute_owner(call, record->inode()));
    apply_attributes(call.set_attributes(), state_.context.runtime.get_wall_time_ns(),
                     *record->mutable_inode());
    inodes_.save_inode(*record);
  }
  if (call.has_set_extended_attribute()) {
    const ExtendedAttributeChange& change = call.set_extended_attribute();
    SEAMFS_RETURN_IF_ERROR(check_unsealed(*record));
    if (change.has_value()) SEAMFS_RETURN_IF_ERROR(inodes_.check_store_space());
    SEAMFS_RETURN_IF_ERROR(apply_extended_attribute_change(change, *record->mutable_inode()));
    record->mutable_inode()->set_change_time_ns(state_.context.runtime.get_wall_time_ns());
    inodes_.save_inode(*record);
  }
  wire::NamespaceReply reply;
  *reply.mutable_inode() = record->inode();
  return reply;
}

}  // namespace seamfs
