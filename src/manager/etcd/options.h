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
  std::string client_address;  // HOST:PORT.
  std::string peer_address;    // HOST:PORT.
};

struct EtcdOptions {
  uint32_t member_index = 0;  // The member that runs on this host.
  std::vector<EtcdMember> members;
  // From an authority that signs only etcd certificates. The certificate lists the member's
  // hosts and allows both server and client authentication.
  TlsFiles tls;
  std::filesystem::path data_directory;
  std::filesystem::path pid_file;
  std::filesystem::path log_file;
  std::string cluster_id;
  std::string executable = "etcd";  // Searched in PATH.
  uint64_t quota_bytes = 8 * kGiB;  // For the used pages of the database. See MemberMonitor.
  // The IP address that the member binds if its host is a name, which etcd cannot bind.
  std::string listen_host = "0.0.0.0";

  // Returns the IP:PORT to bind for one of the local member's addresses.
  [[nodiscard]] std::string get_listen_address(const std::string& address) const;
  [[nodiscard]] const EtcdMember& get_local_member() const { return members[member_index]; }
};

Status validate_options(const EtcdOptions& options);

}  // namespace seamfs
