#include "manager/service/role_check.h"

namespace seamfs {

using wire::ManagerRequest;

Status check_role(const ManagerRequest& request, Role role) {
  switch (request.body_case()) {
    case ManagerRequest::kGetStatus:
    case ManagerRequest::kListSessions:
      return {};
    case ManagerRequest::kOpenSession:
    case ManagerRequest::kRenewSession:
    case ManagerRequest::kCloseSession:
    case ManagerRequest::kDeclareFiles:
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
      if (role == Role::kAdmin) return {};
      return make_error(EACCES, "this request needs the admin certificate (admin.toml)");
  }
}

}  // namespace seamfs
