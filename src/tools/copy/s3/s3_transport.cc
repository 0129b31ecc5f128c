#include "tools/copy/s3/s3_transport.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <cstring>
#include <optional>
#include <pugixml.hpp>

#include "shared/common/escape.h"
#include "tools/copy/s3/s3_signature.h"
#include "tools/copy/transfer/rate_limiter.h"

namespace seamfs::copy {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRetryTimeout = std::chrono::seconds(60);
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(5);
constexpr Duration kConfigLifetime = std::chrono::minutes(1);
constexpr long kConnectTimeoutSeconds = 15;
constexpr long kTransferBufferBytes = 512 * kKiB;
constexpr size_t kMaxBodyBytes = kGiB;

// An attempt fails after this long without a byte in either direction. No minimum rate applies,
// because a server that completes an upload sends one byte in many seconds.
Duration get_idle_timeout() {
#ifdef SEAMFS_TEST_HOOKS
  if (const char* text = std::getenv("SEAMFS_S3_IDLE_TIMEOUT_SECONDS")) {
    return std::chrono::seconds(std::stoi(text));
  }
#endif
  return std::chrono::seconds(120);
}

// One attempt of a request.
class Exchange {
 public:
  Exchange(CURL* handle, const S3Request& request) : handle_(handle), request_(request) {}

  // A temporary failure is EAGAIN.
  Result<S3Response> run(const std::string& url, const S3Config& config) {
    curl_slist* headers = make_headers(url, config);
    const absl::Cleanup free_headers = [headers] { curl_slist_free_all(headers); };
    std::array<char, CURL_ERROR_SIZE> message{};
    curl_easy_reset(handle_);
    set_option(CURLOPT_URL, url.c_str());
    set_option(CURLOPT_HTTPHEADER, headers);
    set_option(CURLOPT_ERRORBUFFER, message.data());
    set_connection_options(config);
    set_transfer_options();
    const CURLcode code = curl_easy_perform(handle_);
    set_option(CURLOPT_ERRORBUFFER, nullptr);
    if (code == CURLE_OK) return finish_response();
    if (code == CURLE_ABORTED_BY_CALLBACK) {
      return make_error(EAGAIN, "no byte was transferred for {} s",
                        get_idle_timeout() / std::chrono::seconds(1));
    }
    const bool is_permanent = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_WRITE_ERROR ||
                              code == CURLE_URL_MALFORMAT || code == CURLE_SSL_CACERT_BADFILE;
    return make_error(is_permanent ? EIO : EAGAIN, "{}",
                      message[0] != 0 ? message.data() : curl_easy_strerror(code));
  }

 private:
  void set_option(CURLoption option, auto value) { curl_easy_setopt(handle_, option, value); }
  [[nodiscard]] bool has_body() const {
    return request_.method == "PUT" || request_.method == "POST";
  }

  [[nodiscard]] long get_http_status() const {
    long status = 0;
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
    return status;
  }

  [[nodiscard]] curl_slist* make_headers(const std::string& url, const S3Config& config) const {
    std::vector<std::string> lines = request_.headers;
    // S3 requires this header, which libcurl 7.88 does not add. The signed MD5 covers the body.
    lines.emplace_back("x-amz-content-sha256: UNSIGNED-PAYLOAD");
    // Object Lock requires the MD5 also of an empty object. A part's copy has headers, and no body.
    if (!request_.body.empty() || (request_.method == "PUT" && request_.headers.empty())) {
      lines.push_back("Content-MD5: " + absl::Base64Escape(request_.body_md5));
    }
    if (!config.session_token.empty()) {
      lines.push_back("x-amz-security-token: " + config.session_token);
    }
    // libcurl signs only a request that has no Authorization header.
    if (is_misordered_by_libcurl(lines)) sign_request(config, request_.method, url, lines);
    curl_slist* headers = nullptr;
    for (const std::string& line : lines) headers = curl_slist_append(headers, line.c_str());
    return headers;
  }

  void set_connection_options(const S3Config& config) {
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config.region).c_str());
    set_option(CURLOPT_USERNAME, config.access_key.c_str());
    set_option(CURLOPT_PASSWORD, config.secret_key.c_str());
    if (!config.ca_bundle.empty()) set_option(CURLOPT_CAINFO, config.ca_bundle.c_str());
    set_option(CURLOPT_USERAGENT, "seamfs/" SEAMFS_VERSION);
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_PATH_AS_IS, 1L);
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_TCP_KEEPALIVE, 1L);
    set_option(CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    set_option(CURLOPT_NOPROGRESS, 0L);
    set_option(CURLOPT_XFERINFOFUNCTION, &check_progress);
    set_option(CURLOPT_XFERINFODATA, this);
  }

  void set_transfer_options() {
    set_option(CURLOPT_FILETIME, 1L);
    set_option(CURLOPT_BUFFERSIZE, kTransferBufferBytes);
    set_option(CURLOPT_WRITEFUNCTION, &receive_bytes);
    set_option(CURLOPT_WRITEDATA, this);
    if (request_.method == "HEAD") set_option(CURLOPT_NOBODY, 1L);
    set_option(CURLOPT_CUSTOMREQUEST, request_.method.c_str());
    if (!has_body()) return;
    set_option(CURLOPT_UPLOAD, 1L);
    set_option(CURLOPT_EXPECT_100_TIMEOUT_MS, 1L);  // Waiting would cost a round trip.
    set_option(CURLOPT_UPLOAD_BUFFERSIZE, kTransferBufferBytes);
    set_option(CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(request_.body.size()));
    set_option(CURLOPT_READFUNCTION, &send_bytes);
    set_option(CURLOPT_READDATA, this);
  }

  // libcurl calls this at least about once a second. A result other than 0 aborts the attempt.
  static int check_progress(Exchange* exchange, curl_off_t /*download_size*/,
                            curl_off_t downloaded_bytes, curl_off_t /*upload_size*/,
                            curl_off_t uploaded_bytes) {
    const curl_off_t byte_count = downloaded_bytes + uploaded_bytes;
    if (std::exchange(exchange->transferred_bytes_, byte_count) != byte_count) {
      exchange->progress_time_ = Clock::now();
    }
    return Clock::now() - exchange->progress_time_ > exchange->idle_timeout_ ? 1 : 0;
  }

  static size_t send_bytes(char* buffer, size_t /*one*/, size_t capacity, Exchange* exchange) {
    RateLimiter* limiter = exchange->request_.limiter;
    if (limiter != nullptr && limiter->is_enabled()) capacity = std::min(capacity, 16 * kKiB);
    const size_t length = exchange->request_.body.copy(buffer, capacity, exchange->sent_bytes_);
    exchange->sent_bytes_ += length;
    if (limiter != nullptr) limiter->wait_for_bytes(length);
    return length;
  }

  static size_t receive_bytes(char* bytes, size_t /*one*/, size_t length, Exchange* exchange) {
    const std::span<std::byte> output = exchange->request_.output;
    if (output.empty() || exchange->get_http_status() >= 300) {
      if (exchange->response_.body.size() + length > kMaxBodyBytes) return 0;
      exchange->response_.body.append(bytes, length);
    } else {
      if (length > output.size() - exchange->received_bytes_) return 0;
      std::memcpy(output.data() + exchange->received_bytes_, bytes, length);
      exchange->received_bytes_ += length;
    }
    return length;
  }

  Result<S3Response> finish_response() {
    const long status = get_http_status();
    // A copy or the completion of an upload can fail after the status 200.
    if (status >= 300 || has_body()) {
      pugi::xml_document document;
      document.load_buffer(response_.body.data(), response_.body.size());
      const pugi::xml_node error = document.child("Error");
      if (status >= 300 || !error.empty()) {
        const std::string_view name = error.child_value("Code");
        return make_error(convert_status(status, name), "HTTP {} {} {}", status, name,
                          error.child_value("Message"));
      }
    }
    if (received_bytes_ != request_.output.size()) {
      return make_error(EIO, "received {} bytes, expected {}", received_bytes_,
                        request_.output.size());
    }
    if (curl_header* header = nullptr;
        curl_easy_header(handle_, "ETag", 0, CURLH_HEADER, -1, &header) == CURLHE_OK) {
      response_.etag = header->value;
    }
    curl_off_t value = 0;
    curl_easy_getinfo(handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &value);
    response_.content_length = std::max<curl_off_t>(value, 0);
    curl_easy_getinfo(handle_, CURLINFO_FILETIME_T, &value);
    response_.modification_time_s = std::max<curl_off_t>(value, 0);
    return std::move(response_);
  }

  static int convert_status(long status, std::string_view name) {
    if (status == 404 && name != "NoSuchBucket") return ENOENT;
    if (status == 401 || status == 403) return EACCES;
    if (status == 412) return ESTALE;
    if (status == 507) return ENOSPC;
    const bool is_temporary = status < 300 || (status >= 500 && status != 501) || status == 408 ||
                              status == 429 || name == "RequestTimeout" || name == "BadDigest";
    return is_temporary ? EAGAIN : EIO;
  }

  CURL* handle_;
  const S3Request& request_;
  S3Response response_;
  size_t sent_bytes_ = 0;
  size_t received_bytes_ = 0;
  const Duration idle_timeout_ = get_idle_timeout();
  curl_off_t transferred_bytes_ = 0;
  TimePoint progress_time_ = Clock::now();
};

std::string make_url(const S3Config& config, const std::string& bucket, const S3Request& request) {
  std::string url = config.endpoint + "/" + bucket;
  if (config.endpoint.empty()) {
    // The certificate of AWS covers no bucket name with a dot.
    url = bucket.contains('.')
              ? fmt::format("https://s3.{}.amazonaws.com/{}", config.region, bucket)
              : fmt::format("https://{}.s3.{}.amazonaws.com", bucket, config.region);
  }
  url += "/" + encode_uri(request.key, /*keeps_slashes=*/true);
  for (char separator = '?'; const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_uri(value, false));
  }
  return url;
}

}  // namespace

std::string compute_md5(std::string_view bytes) {
  std::string digest(16, 0);
  SEAMFS_CHECK(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<uint8_t*>(digest.data()),
                          nullptr, EVP_md5(), nullptr) == 1);
  return digest;
}

std::string encode_uri(std::string_view text, bool keeps_slashes) {
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || std::string_view("-._~").contains(character) ||
        (character == '/' && keeps_slashes)) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

S3Transport::S3Transport(std::string bucket, S3Config config)
    : bucket_(std::move(bucket)), config_(std::move(config)), config_time_(Clock::now()) {
  SEAMFS_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

S3Transport::~S3Transport() {
  for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
  curl_global_cleanup();
}

Result<S3Response> S3Transport::send(S3Request request) {
  if (request.body_md5.empty()) request.body_md5 = compute_md5(request.body);
  CURL* handle = acquire_handle();
  const absl::Cleanup release = [&] { release_handle(handle); };
  std::optional<TimePoint> deadline;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const S3Config config = get_config();
    auto response = Exchange(handle, request).run(make_url(config, bucket_, request), config);
    if (response) return response;
    const int code = response.error().code;
    if (!deadline) deadline = Clock::now() + kRetryTimeout;
    if (code != EAGAIN || Clock::now() > *deadline) {
      return make_error(code == EAGAIN ? EIO : code, "{} {}: {}", request.method,
                        quote_bytes(fmt::format("s3://{}/{}", bucket_, request.key)),
                        response.error().message);
    }
    std::this_thread::sleep_for(delay);
  }
}

S3Config S3Transport::get_config() {
  const std::lock_guard lock(mutex_);
  if (Clock::now() > config_time_ + kConfigLifetime) {
    config_time_ = Clock::now();
    // Only the credentials may change while a copy is in progress.
    if (auto config = load_s3_config(); config && config->endpoint == config_.endpoint) {
      config_ = std::move(*config);
    }
  }
  return config_;
}

void* S3Transport::acquire_handle() {
  const std::lock_guard lock(mutex_);
  if (idle_handles_.empty()) idle_handles_.push_back(curl_easy_init());
  CURL* handle = idle_handles_.back();
  SEAMFS_CHECK(handle != nullptr);
  idle_handles_.pop_back();
  return handle;
}

void S3Transport::release_handle(void* handle) {
  const std::lock_guard lock(mutex_);
  idle_handles_.push_back(handle);
}

}  // namespace seamfs::copy
