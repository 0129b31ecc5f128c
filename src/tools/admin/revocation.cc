#include "tools/admin/revocation.h"

#include <charconv>

#include "shared/rpc/certificates.h"

namespace seamfs {
namespace {

Result<uint64_t> find_serial(const std::string& certificate) {
  uint64_t serial = 0;
  const char* const end = certificate.data() + certificate.size();
  if (certificate.size() == 2 * sizeof(serial) &&
      std::from_chars(certificate.data(), end, serial, 16).ptr == end) {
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
  const auto serial = find_serial(certificate);
  SEAMFS_RETURN_IF_ERROR(serial);
  wire::ManagerRequest request;
  request.set_revoke_certificate(*serial);
  SEAMFS_RETURN_IF_ERROR(admin.call(request));
  fmt::print("Certificate {:016x} is revoked, and its sessions end.\n", *serial);
  return 0;
}

}  // namespace seamfs
