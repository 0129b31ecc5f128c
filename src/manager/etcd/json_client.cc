#include "manager/etcd/json_client.h"

namespace seamfs {

Result<Json> JsonClient::send_request(const std::string& address, std::string_view path,
                                      const Json& body, Duration timeout) {
  const auto response =
      client_.send_request(address, path, body.is_null() ? "" : body.dump(), timeout);
  SEAMFS_RETURN_IF_ERROR(response);
  Json document = Json::parse(*response, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) return make_error(EIO, "{}{} returned invalid JSON", address, path);
  return document;
}

}  // namespace seamfs
