#include "manager/etcd/options.h"

#include <unistd.h>

#include <cstring>

namespace seamfs {

Status validate_options(const EtcdOptions& options) {
  if (options.member_index >= options.members.size()) {
    return make_error(EINVAL, "member_index={} is not below the number of etcd members, {}",
                      options.member_index, options.members.size());
  }
  for (const auto* path : {&options.tls.authority, &options.tls.certificate, &options.tls.key}) {
    if (access(path->c_str(), R_OK) != 0) {
      return make_error(errno, "cannot read {}: {}", path->string(), std::strerror(errno));
    }
  }
  return {};
}

}  // namespace seamfs
