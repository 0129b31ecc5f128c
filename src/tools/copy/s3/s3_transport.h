#pragma once

#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "shared/common/types.h"
#include "tools/copy/s3/s3_config.h"

namespace seamfs::copy {

class RateLimiter;

// Returns the 16 bytes of the digest.
std::string compute_md5(std::string_view bytes);
// Applies the URI encoding of Signature Version 4.
std::string encode_uri(std::string_view text, bool keeps_slashes);

struct S3Request {
  std::string method = "GET";
  std::string key;
  // libcurl 7.88 signs the query as it is, so it has to be sorted, and each name needs "=".
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  std::string_view body;
  std::string body_md5;  // Computed if it is empty. The server checks it.
  RateLimiter* limiter = nullptr;
  std::span<std::byte> output;  // Unless empty, a successful response must fill it exactly.
};

struct S3Response {
  std::string body;
  std::string etag;
  uint64_t content_length = 0;
  int64_t modification_time_s = 0;
};

// Sends signed requests to one bucket, over reused connections. Thread-safe.
class S3Transport {
 public:
  S3Transport(std::string bucket, S3Config config);
  S3Transport(const S3Transport&) = delete;
  S3Transport& operator=(const S3Transport&) = delete;
  ~S3Transport();

  [[nodiscard]] const std::string& get_bucket() const { return bucket_; }
  // Retries temporary failures for about a minute. A missing key or upload is ENOENT.
  Result<S3Response> send(S3Request request);

 private:
  // Rereads the files each minute, because temporary credentials expire.
  S3Config get_config();
  void* acquire_handle();
  void release_handle(void* handle);

  const std::string bucket_;
  std::mutex mutex_;
  S3Config config_;
  TimePoint config_time_;
  std::vector<void*> idle_handles_;
};

}  // namespace seamfs::copy
