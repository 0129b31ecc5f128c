#include "tools/copy/s3/s3_signature.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace seamfs::copy {
namespace {

const uint8_t* get_bytes(const std::string& text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

std::string compute_hmac(const std::string& key, const std::string& text) {
  std::string digest(SHA256_DIGEST_LENGTH, 0);
  HMAC(EVP_sha256(), key.data(), key.size(), get_bytes(text), text.size(),
       reinterpret_cast<uint8_t*>(digest.data()), nullptr);
  return digest;
}

std::string compute_sha256(const std::string& text) {
  std::string digest(SHA256_DIGEST_LENGTH, 0);
  SHA256(get_bytes(text), text.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return digest;
}

}  // namespace

bool is_misordered_by_libcurl(const std::vector<std::string>& headers) {
  return std::ranges::any_of(
      headers, [](const std::string& header) { return header.starts_with("x-amz-copy-source-"); });
}

void sign_request(const S3Config& config, const std::string& method, const std::string& url,
                  std::vector<std::string>& headers) {
  const size_t host_index = url.find("://") + 3;
  const size_t path_index = url.find('/', host_index);
  const std::pair<std::string, std::string> target = absl::StrSplit(url.substr(path_index), '?');
  const std::string time = absl::FormatTime("%Y%m%dT%H%M%SZ", absl::Now(), absl::UTCTimeZone());
  headers.push_back("Host: " + url.substr(host_index, path_index - host_index));
  headers.push_back("x-amz-date: " + time);
  std::map<std::string, std::string> values;
  for (const std::string& header : headers) {
    const size_t index = header.find(": ");
    values[absl::AsciiStrToLower(header.substr(0, index))] = header.substr(index + 2);
  }
  std::string names;
  std::string request = fmt::format("{}\n{}\n{}\n", method, target.first, target.second);
  for (const auto& [name, value] : values) {
    names += (names.empty() ? "" : ";") + name;
    request += fmt::format("{}:{}\n", name, value);
  }
  request += fmt::format("\n{}\nUNSIGNED-PAYLOAD", names);

  const std::string scope = fmt::format("{}/{}/s3/aws4_request", time.substr(0, 8), config.region);
  std::string key = "AWS4" + config.secret_key;
  for (const auto field : absl::StrSplit(scope, '/')) key = compute_hmac(key, std::string(field));
  const std::string signature =
      compute_hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope,
                                    absl::BytesToHexString(compute_sha256(request))));
  headers.push_back(fmt::format(
      "Authorization: AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
      config.access_key, scope, names, absl::BytesToHexString(signature)));
}

}  // namespace seamfs::copy
