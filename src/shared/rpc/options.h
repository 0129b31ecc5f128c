#pragma once

#include <filesystem>
#include <string>

#include "shared/protocol/features.h"

namespace seamfs {

// PEM files.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

struct TransportOptions {
  TlsFiles tls;
  // A data connection leaves TLS after the handshake only if both ends set this to false.
  bool encrypt_payload = true;
  // Threads for data connections, besides the one for timers and control connections. With 0,
  // that thread serves all connections.
  unsigned data_thread_count = 0;
  FeatureOffer features;
};

}  // namespace seamfs
