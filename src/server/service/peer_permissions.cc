#include "server/service/peer_permissions.h"

#include <algorithm>

#include "shared/common/escape.h"

namespace seamfs::server {
namespace {

using wire::DataRequest;

bool is_append_lock(const wire::FileLock& lock) { return lock.kind() == wire::FileLock::APPEND; }

bool is_read_only(const DataRequest& request) {
  switch (request.body_case()) {
    case DataRequest::kRead:
    case DataRequest::kLookup:
    case DataRequest::kSize:
    case DataRequest::kListExtents:
    case DataRequest::kBand:
    case DataRequest::kRelease:
    case DataRequest::kLookupRelease:
    case DataRequest::kCallbackReply:
    case DataRequest::kCancel:
    case DataRequest::kRenewal:
      return true;
    case DataRequest::kLease:
      return request.lease().is_shared() && !request.lease().has_reclaimed_generation();
    case DataRequest::kLock:
      return !is_append_lock(request.lock().lock());
    case DataRequest::kReport:
      return std::ranges::none_of(request.report().leases(), &wire::Lease::is_write) &&
             std::ranges::none_of(request.report().locks(), is_append_lock);
    default:
      return false;
  }
}

}  // namespace

Status check_permissions(const ClusterMap& map, const CertificateInfo& certificate,
                         const wire::Envelope& header) {
  if (map.revoked_certificates.contains(certificate.serial)) {
    return make_error(EACCES, "certificate {} is revoked", quote_bytes(certificate.name));
  }
  if (certificate.is_read_only &&
      (!std::ranges::all_of(header.client_batch().requests(), is_read_only) ||
       !std::ranges::all_of(header.fragment_requests().requests(),
                            &wire::FragmentRequest::has_get))) {
    return make_error(EACCES, "certificate {} is read-only", quote_bytes(certificate.name));
  }
  const ServerId sender = get_server_id(header.peer_message().sender().target());
  if (header.has_peer_message() && !is_certificate_of_server(certificate, sender)) {
    return make_error(EACCES, "certificate {} is not that of server={}",
                      quote_bytes(certificate.name), sender);
  }
  return {};
}

}  // namespace seamfs::server
