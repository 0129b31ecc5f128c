#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "common/result.h"
#include "common/types.h"
#include "rpc/options.h"

namespace seamfs {

using Json = nlohmann::json;

// Blocking JSON requests over mutual TLS 1.3, with persistent connections. Not thread-safe.
class JsonClient {
 public:
  explicit JsonClient(const TlsFiles& tls);

  // Sends a POST, or a GET if `body` is null. Fails with ECONNREFUSED, ETIMEDOUT, EACCES for a
  // TLS failure, or EIO.
  Result<Json> send_request(const std::string& address, std::string_view path, const Json& body,
                            Duration timeout);

 private:
  std::unique_ptr<void, void (*)(void*)> handle_;  // Of libcurl.
  std::shared_ptr<void> headers_;
};

}  // namespace seamfs
