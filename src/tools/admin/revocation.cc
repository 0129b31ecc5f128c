#include "tools/admin/revocation.h"

#include <algorithm>
#include <charconv>

#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

struct Serial {
  uint64_t value = 0;
  bool may_be_of_manager = false;  // Its revocation may then have no effect.
};

// A manager may be unreachable or have had an earlier certificate, so only a session that uses the
// serial number proves that it is not a manager's.
Result<Serial> check_serial(AdminConnection& admin, uint64_t serial) {
  const std::vector<uint64_t> manager_serials = admin.list_manager_serials();
  const auto manager = std::ranges::find(manager_serials, serial);
  if (serial != 0 && manager != manager_serials.end()) {
    return make_error(EINVAL,
                      "serial={:016x} is the certificate of manager-{}, which cannot be revoked",
                      serial, manager - manager_serials.begin());
  }
  wire::ManagerRequest request;
  request.mutable_list_sessions();
  const auto response = admin.call(request);
  SEAMFS_RETURN_IF_ERROR(response);
  return Serial{serial, std::ranges::count(response->session_list().entries(), serial,
                                           &wire::SessionList::Entry::certificate_serial) == 0};
}

Result<Serial> find_serial(AdminConnection& admin, const std::string& certificate) {
  uint64_t serial = 0;
  const char* const end = certificate.data() + certificate.size();
  if (certificate.size() == 2 * sizeof(serial) &&
      std::from_chars(certificate.data(), end, serial, 16).ptr == end) {
    return check_serial(admin, serial);
  }
  const auto description = read_certificate_file(certificate);
  SEAMFS_RETURN_IF_ERROR(description);
  if (description->role == Role::kManager) {
    return make_error(EINVAL, "{} is a manager's certificate, which cannot be revoked",
                      certificate);
  }
  return Serial{description->info.serial};
}

}  // namespace

Result<int> revoke_certificate(AdminConnection& admin, const std::string& certificate) {
  const auto serial = find_serial(admin, certificate);
  SEAMFS_RETURN_IF_ERROR(serial);
  wire::ManagerRequest request;
  request.set_revoke_certificate(serial->value);
  SEAMFS_RETURN_IF_ERROR(admin.apply_durable_change(request));
  if (serial->may_be_of_manager) {
    return make_error(ENOENT,
                      "serial={:016x} is now on the revocation list, but no session uses it. If it "
                      "is mistyped or a manager's, that has no effect: repeat the command with the "
                      "certificate's seamfs.pem to confirm it",
                      serial->value);
  }
  fmt::print("Certificate {:016x} is revoked, and its sessions end.\n", serial->value);
  return 0;
}

}  // namespace seamfs
