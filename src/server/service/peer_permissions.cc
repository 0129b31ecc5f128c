#include "server/service/peer_permissions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "server/service/request.h"
#include "shared/cluster/access_token.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

using wire::DataRequest;

constexpr size_t kMaxCachedTokens = 16'384;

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

Status AccessVerifier::verify_request(const wire::Authorization& authorization,
                                      const DataRequest& request) {
  if (request.has_report()) return verify_report(authorization, request.report());
  // These concern only what the session holds or has requested.
  if (!has_response(request) || request.has_renewal()) return {};
  return verify_token(authorization, request.inode(), request.layout().access_token(),
                      !is_read_only(request));
}

Status AccessVerifier::verify_report(const wire::Authorization& authorization,
                                     const wire::LeaseReport& report) {
  absl::flat_hash_map<InodeId, uint64_t> tokens;
  for (const wire::LeaseReport::AccessToken& entry : report.access_tokens()) {
    uint64_t& token = tokens[entry.inode()];
    if (!is_write_token(token)) token = entry.token();
  }
  const auto verify_file = [&](InodeId inode, bool is_write) {
    return verify_token(authorization, inode, tokens[inode], is_write);
  };
  for (const wire::Lease& lease : report.leases()) {
    SEAMFS_RETURN_IF_ERROR(verify_file(lease.inode(), lease.is_write()));
  }
  for (const wire::FileLock& lock : report.locks()) {
    SEAMFS_RETURN_IF_ERROR(verify_file(lock.inode(), is_append_lock(lock)));
  }
  return {};
}

Status AccessVerifier::verify_token(const wire::Authorization& authorization, InodeId inode,
                                    uint64_t token, bool is_write) {
  if (!SEAMFS_RULE("M16.token")) return {};
  if (!is_write || is_write_token(token)) {
    const std::tuple entry{authorization.key(), inode, token};
    if (valid_tokens_.contains(entry)) return {};
    if (is_valid_token(authorization, inode, token)) {
      if (valid_tokens_.size() >= kMaxCachedTokens) valid_tokens_.clear();
      valid_tokens_.insert(entry);
      return {};
    }
  }
  return std::unexpected(
      make_access_error(authorization, inode, is_write ? wire::WRITE_ACCESS : wire::READ_ACCESS));
}

}  // namespace seamfs::server
