#include "manager/etcd/http_client.h"

#include <curl/curl.h>

#include <csignal>

namespace seamfs {
namespace {

// Probes visit both addresses of every member in turn. With fewer cached connections than
// addresses, such as libcurl's default of 5, each request would need a TLS handshake.
constexpr long kMaxConnectionCount = 64;

size_t append_response(char* data, size_t size, size_t count, void* response) {
  static_cast<std::string*>(response)->append(data, size * count);
  return size * count;
}

int convert_to_errno(CURLcode code) {
  switch (code) {
    case CURLE_COULDNT_CONNECT:
      return ECONNREFUSED;
    case CURLE_OPERATION_TIMEDOUT:
      return ETIMEDOUT;
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CERTPROBLEM:
    case CURLE_SSL_CACERT_BADFILE:
      return EACCES;
    default:
      return EIO;
  }
}

}  // namespace

HttpClient::HttpClient(const TlsFiles& tls, Protocol protocol)
    : handle_(curl_easy_init(), curl_easy_cleanup) {
  CURL* handle = handle_.get();
  SEAMFS_CHECK(handle != nullptr);
  const bool is_grpc = protocol == Protocol::kGrpc;
  // An empty Expect header saves the round trip for "100 Continue" on large requests.
  const std::shared_ptr<curl_slist> headers(curl_slist_append(nullptr, "Expect:"),
                                            curl_slist_free_all);
  if (is_grpc) {
    curl_slist_append(headers.get(), "Content-Type: application/grpc");
    curl_slist_append(headers.get(), "TE: trailers");
  }
  headers_ = headers;
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_CAINFO, tls.authority.c_str());
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  curl_easy_setopt(handle, CURLOPT_SSLCERT, tls.certificate.c_str());
  curl_easy_setopt(handle, CURLOPT_SSLKEY, tls.key.c_str());
  curl_easy_setopt(handle, CURLOPT_SSLVERSION, static_cast<long>(CURL_SSLVERSION_TLSv1_3));
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION,
                   static_cast<long>(is_grpc ? CURL_HTTP_VERSION_2TLS : CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(handle, CURLOPT_PROXY, "");  // Ignores the proxy environment variables.
  curl_easy_setopt(handle, CURLOPT_MAXCONNECTS, kMaxConnectionCount);
  curl_easy_setopt(handle, CURLOPT_TCP_NODELAY, 1L);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  std::signal(SIGPIPE, SIG_IGN);  // With CURLOPT_NOSIGNAL, libcurl leaves this to its user.
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response);
}

Result<std::string> HttpClient::send_request(const std::string& address, std::string_view path,
                                             const std::string& body, Duration timeout) {
  CURL* handle = handle_.get();
  const std::string url = fmt::format("https://{}{}", address, path);
  std::string response;
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, timeout / std::chrono::milliseconds(1));
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response);
  if (body.empty()) {
    curl_easy_setopt(handle, CURLOPT_HTTPGET, 1L);
  } else {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(body.size()));
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.data());
  }
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    return make_error(convert_to_errno(code), "{}: {}", url, curl_easy_strerror(code));
  }
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  if (status != 200) {
    constexpr size_t kMaxQuotedBytes = 200;
    return make_error(EIO, "{}: status={} body={}", url, status,
                      response.substr(0, std::min(response.find('\n'), kMaxQuotedBytes)));
  }
  return response;
}

std::string HttpClient::get_response_field(const char* name) const {
  curl_header* field = nullptr;
  const CURLHcode code =
      curl_easy_header(handle_.get(), name, 0, CURLH_HEADER | CURLH_TRAILER, -1, &field);
  return code == CURLHE_OK ? field->value : "";
}

}  // namespace seamfs
