#include "manager/etcd/options.h"

#include <arpa/inet.h>
#include <unistd.h>

#include <cstring>

#include "shared/common/address.h"

namespace seamfs {

std::string EtcdOptions::get_listen_address(const std::string& address) const {
  const auto parsed = parse_address(address);
  if (in_addr ip_address{}; !parsed || inet_pton(AF_INET, parsed->host.c_str(), &ip_address) == 1) {
    return address;
  }
  return fmt::format("{}:{}", listen_host, parsed->port);
}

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
