#pragma once

#include <nlohmann/json.hpp>

#include "manager/etcd/http_client.h"

namespace seamfs {

using Json = nlohmann::json;

// Blocking JSON requests. Not thread-safe.
class JsonClient {
 public:
  explicit JsonClient(const TlsFiles& tls) : client_(tls, HttpClient::Protocol::kHttp1) {}

  // Sends a POST, or a GET if `body` is null. Fails as HttpClient does.
  Result<Json> send_request(const std::string& address, std::string_view path, const Json& body,
                            Duration timeout);
  [[nodiscard]] std::string get_response_field(const char* name) const {
    return client_.get_response_field(name);
  }

 private:
  HttpClient client_;
};

}  // namespace seamfs
