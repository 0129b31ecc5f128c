#pragma once

#include <optional>
#include <set>

#include "tools/copy/s3/s3_transport.h"

namespace seamfs::copy {

struct S3Part {
  std::string etag;
  uint64_t size = 0;
};

using S3Parts = std::map<uint64_t, S3Part>;  // By index, from 0.

struct S3Upload {
  std::string key;
  std::string id;
};

// The names after a prefix up to the next slash. An object whose key is the prefix is "".
struct S3Listing {
  std::set<std::string> object_names;
  std::set<std::string> prefix_names;  // A slash follows these.
};

// The operations of the S3 API on one bucket. Thread-safe.
class S3Bucket {
 public:
  S3Bucket(std::string name, S3Config config) : transport_(std::move(name), std::move(config)) {}

  [[nodiscard]] const std::string& get_name() const { return transport_.get_bucket(); }

  Result<std::optional<S3Response>> head_object(const std::string& key);
  Result<std::optional<std::string>> get_object(const std::string& key);
  // Unless `etag` is empty, fails with ESTALE if the object has another one.
  Status read_range(const std::string& key, uint64_t offset, std::span<std::byte> output,
                    const std::string& etag = "");
  Status put_object(const std::string& key, std::string_view bytes, RateLimiter* limiter = nullptr);
  Status delete_object(const std::string& key);
  Result<S3Listing> list_objects(const std::string& prefix, bool stops_at_first = false);
  // Returns both kinds of names of list_objects().
  Result<std::vector<std::string>> list_names(const std::string& prefix,
                                              bool stops_at_first = false);

  Result<S3Upload> create_upload(const std::string& key);
  Result<S3Part> upload_part(const S3Upload& upload, uint64_t index, std::string_view bytes,
                             RateLimiter* limiter = nullptr, std::string md5 = "");
  // Copies `range` of the object `key`, or all of it if `is_whole`.
  Result<S3Part> copy_part(const S3Upload& upload, uint64_t index, const std::string& key,
                           ByteRange range, bool is_whole);
  Result<S3Parts> list_parts(const S3Upload& upload);
  Status complete_upload(const S3Upload& upload, const S3Parts& parts);
  Status abort_upload(const S3Upload& upload);

 private:
  S3Transport transport_;
};

}  // namespace seamfs::copy
