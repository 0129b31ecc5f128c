#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/result.h"
#include "shared/common/types.h"
#include "shared/rpc/options.h"

namespace seamfs {

struct EtcdMember {
  std::string name;
  std::string client_address;  // IP:PORT. etcd does not bind to a host name.
  std::string peer_address;    // IP:PORT.
};

struct EtcdOptions {
  uint32_t member_index = 0;  // The member that runs on this host.
  std::vector<EtcdMember> members;
  // From an authority that signs only etcd certificates. The certificate lists the member's IP
  // addresses and allows both server and client authentication.
  TlsFiles tls;
  std::filesystem::path data_directory;
  std::filesystem::path pid_file;
  std::filesystem::path log_file;
  std::string cluster_id;
  std::string executable = "etcd";  // Searched in PATH.
  uint64_t quota_bytes = 8 * kGiB;  // For the used pages of the database. See MemberMonitor.

  [[nodiscard]] const EtcdMember& get_local_member() const { return members[member_index]; }
};

Status validate_options(const EtcdOptions& options);

}  // namespace seamfs
