#include "shared/config/client_config.h"

#include <sys/utsname.h>
#include <unistd.h>

#include "shared/config/transport_settings.h"

namespace seamfs {

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  utsname system{};
  uname(&system);
  ClientConfig config;
  SEAMFS_RETURN_IF_ERROR(SettingsReader::read_file(path, [&](SettingsReader& settings) {
    ClientOptions& client = config.client;
    client.manager_addresses = settings.get_addresses("managers");
    client.node_name = settings.get_string("node_name", system.nodename);
    client.process_id = getpid();
    client.uid = geteuid();
    client.cache_bytes = settings.get_integer("cache_mib", {kMinCacheBytes / kMiB, 1 << 20},
                                              client.cache_bytes / kMiB) *
                         kMiB;
    client.connect_timeout = std::chrono::seconds(settings.get_integer(
        "connect_timeout_s", {1, 3600}, client.connect_timeout / std::chrono::seconds(1)));
    config.transport = read_transport_options(settings, 0);
  }));
  return config;
}

}  // namespace seamfs
