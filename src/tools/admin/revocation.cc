#include "tools/admin/revocation.h"

#include <charconv>

#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

// An unreachable manager causes only a warning, so that a stolen certificate can be revoked.
Status reject_manager_serial(AdminConnection& admin, uint64_t serial) {
  const std::vector<uint64_t> manager_serials = admin.list_manager_serials();
  for (size_t index = 0; index < manager_serials.size(); ++index) {
    if (manager_serials[index] == 0) {
      fmt::print(stderr,
                 "warning: manager-{} is unreachable. If serial={:016x} is its certificate, the "
                 "revocation has no effect.\n",
                 index, serial);
    } else if (manager_serials[index] == serial) {
      return make_error(EINVAL,
                        "serial={:016x} is the certificate of manager-{}, which cannot be revoked",
                        serial, index);
    }
  }
  return {};
}

Result<uint64_t> find_serial(AdminConnection& admin, const std::string& certificate) {
  uint64_t serial = 0;
  const char* const end = certificate.data() + certificate.size();
  if (certificate.size() == 2 * sizeof(serial) &&
      std::from_chars(certificate.data(), end, serial, 16).ptr == end) {
    SEAMFS_RETURN_IF_ERROR(reject_manager_serial(admin, serial));
    return serial;
  }
  const auto description = read_certificate_file(certificate);
  SEAMFS_RETURN_IF_ERROR(description);
  if (description->role == Role::kManager) {
    return make_error(EINVAL, "{} is a manager's certificate, which cannot be revoked",
                      certificate);
  }
  return description->info.serial;
}

}  // namespace

Result<int> revoke_certificate(AdminConnection& admin, const std::string& certificate) {
  const auto serial = find_serial(admin, certificate);
  SEAMFS_RETURN_IF_ERROR(serial);
  wire::ManagerRequest request;
  request.set_revoke_certificate(*serial);
  SEAMFS_RETURN_IF_ERROR(admin.call(request));
  fmt::print("Certificate {:016x} is revoked, and its sessions end.\n", *serial);
  return 0;
}

}  // namespace seamfs
