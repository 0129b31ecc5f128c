#include "shared/cluster/access_token.h"

#include "shared/cluster/file_layout.h"
#include "shared/common/escape.h"

namespace seamfs {

uint64_t sign_access(const wire::Authorization& authorization, InodeId inode, bool is_writable) {
  const uint64_t flags = is_writable ? 3 : 2;
  return compute_signature(authorization.key(), std::to_array({inode, flags})) << 2 | flags;
}

Error make_access_error(const wire::Authorization& authorization, InodeId inode,
                        wire::Access required_access) {
  return {EACCES, fmt::format("certificate {} is not authorized to {} inode={}",
                              quote_bytes(authorization.certificate_name()),
                              required_access == wire::WRITE_ACCESS ? "write" : "read", inode)};
}

}  // namespace seamfs
