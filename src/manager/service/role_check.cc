#include "manager/service/role_check.h"

#include "shared/common/escape.h"
#include "shared/protocol/limits.h"

namespace seamfs {
namespace {

using wire::ManagerRequest;

bool needs_admin(const wire::NamespaceRequest& call) {
  const bool lifts_protection = call.has_set_protection() &&
                                !call.set_protection().is_protected() &&
                                !call.set_protection().is_sealed();
  return lifts_protection || call.has_purged_id() || call.has_set_quota() ||
         call.has_assign_project() || call.has_set_authorization() ||
         call.has_list_authorizations() ||
         (call.has_list_events() && !call.list_events().is_trash());
}

Status check_admin(Role role) {
  if (role == Role::kAdmin) return {};
  return make_error(EACCES, "this request needs the admin certificate (admin.toml)");
}

}  // namespace

void authenticate_actor(ManagerRequest& request, Role role, const PeerIdentity& peer) {
  if (!request.has_namespace_request() && role != Role::kAdmin) return;
  wire::Actor& actor = request.has_namespace_request()
                           ? *request.mutable_namespace_request()->mutable_actor()
                           : *request.mutable_actor();
  actor.DiscardUnknownFields();
  actor.set_node_name(actor.node_name().substr(0, kMaxNodeNameBytes));
  actor.set_session(request.session());
  actor.set_is_admin(role == Role::kAdmin);
  actor.set_certificate(peer.certificate.name);
  actor.set_address(peer.address);
}

Status check_role(const ManagerRequest& request, Role role) {
  if (needs_admin(request.namespace_request())) return check_admin(role);
  switch (request.body_case()) {
    case ManagerRequest::kGetStatus:
    case ManagerRequest::kListSessions:
      return {};
    case ManagerRequest::kOpenSession:
    case ManagerRequest::kRenewSession:
    case ManagerRequest::kCloseSession:
    case ManagerRequest::kDeclareFiles:
    case ManagerRequest::kInodeReleases:
    case ManagerRequest::kNamespaceRequest:
      if (role == Role::kClient || role == Role::kAdmin) return {};
      return make_error(EACCES, "this request needs a client certificate (client.toml)");
    case ManagerRequest::kHeartbeat:
    case ManagerRequest::kFailureReport:
    case ManagerRequest::kPerformanceReport:
    case ManagerRequest::kInSync:
    case ManagerRequest::kGroupReport:
    case ManagerRequest::kStripeReport:
    case ManagerRequest::kTruncation:
    case ManagerRequest::kDiskReply:
    case ManagerRequest::kSessionReport:
      if (role == Role::kServer) return {};
      return make_error(EACCES, "this request needs a server certificate");
    default:
      return check_admin(role);
  }
}

Status check_certificate(const ManagerRequest& request, const CertificateInfo& certificate) {
  if (request.has_heartbeat() &&
      !is_certificate_of_server(certificate, request.heartbeat().server())) {
    return make_error(EACCES, "certificate {} is not that of server={}",
                      quote_bytes(certificate.name), request.heartbeat().server());
  }
  const wire::NamespaceRequest& call = request.namespace_request();
  if (certificate.is_read_only && request.has_namespace_request() && !call.has_lookup() &&
      !call.has_get_inode() && !call.has_revoke_data_leases() && !call.has_read_directory() &&
      !call.has_get_capacity() && !call.has_list_events() && !call.has_list_reservations() &&
      !call.has_list_quotas()) {
    return make_error(EROFS, "certificate {} is read-only", quote_bytes(certificate.name));
  }
  return {};
}

}  // namespace seamfs
