#pragma once

#include "shared/config/settings_reader.h"
#include "shared/rpc/options.h"

namespace seamfs {

// Reads `key` as a table with the paths authority, certificate and key.
TlsFiles read_tls_files(SettingsReader& settings, const std::string& key);
// Reads [tls], encrypt_payload and network_threads.
TransportOptions read_transport_options(SettingsReader& settings, unsigned default_thread_count);

}  // namespace seamfs
