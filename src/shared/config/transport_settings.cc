#include "shared/config/transport_settings.h"

namespace seamfs {

TlsFiles read_tls_files(SettingsReader& settings, const std::string& key) {
  TlsFiles files;
  settings.read_table(key, [&](SettingsReader& table) {
    files = {table.get_path("authority"), table.get_path("certificate"), table.get_path("key")};
  });
  return files;
}

TransportOptions read_transport_options(SettingsReader& settings, unsigned default_thread_count) {
  return {.tls = read_tls_files(settings, "tls"),
          .encrypt_payload = settings.get_boolean("encrypt_payload", true),
          .data_thread_count = static_cast<unsigned>(
              settings.get_integer("network_threads", {0, 64}, default_thread_count))};
}

}  // namespace seamfs
