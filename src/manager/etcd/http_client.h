#pragma once

#include <memory>
#include <string>

#include "shared/common/result.h"
#include "shared/common/types.h"
#include "shared/rpc/options.h"

namespace seamfs {

// Blocking HTTP requests over mutual TLS 1.3, with persistent connections. Not thread-safe.
class HttpClient {
 public:
  // kGrpc is HTTP/2 with the header fields of a gRPC call.
  enum class Protocol { kHttp1, kGrpc };

  HttpClient(const TlsFiles& tls, Protocol protocol);

  // Sends a POST, or a GET if `body` is empty, and returns the body of a response with status 200.
  // Fails with ECONNREFUSED, ETIMEDOUT, EACCES for a TLS failure, or EIO.
  Result<std::string> send_request(const std::string& address, std::string_view path,
                                   const std::string& body, Duration timeout);
  // Returns a header or trailer field of the last response, or "" if it has none of this name.
  [[nodiscard]] std::string get_response_field(const char* name) const;

 private:
  std::unique_ptr<void, void (*)(void*)> handle_;  // Of libcurl.
  std::shared_ptr<void> headers_;
};

}  // namespace seamfs
