#include "tools/copy/s3/s3_config.h"

#include <absl/strings/ascii.h>

#include <cstdlib>
#include <fstream>
#include <map>

#include "shared/common/escape.h"

namespace seamfs::copy {
namespace {

using Settings = std::map<std::string, std::string>;

// Returns the first of the variables that is not empty.
std::string get_variable(std::initializer_list<const char*> names, const std::string& fallback) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != 0) return value;
  }
  return fallback;
}

std::string strip_whitespace(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// Adds the settings of `section` that are absent. Nested ones count as the section's own.
void read_section(const std::string& path, const std::string& section, Settings& settings) {
  std::ifstream file(path);
  bool is_selected = false;
  for (std::string line; std::getline(file, line);) {
    line = strip_whitespace(line);
    if (line.starts_with('[')) {
      is_selected = strip_whitespace(line.substr(1, line.find(']') - 1)) == section;
    } else if (const size_t index = line.find('='); is_selected && index != std::string::npos) {
      settings.emplace(strip_whitespace(line.substr(0, index)),
                       strip_whitespace(line.substr(index + 1)));
    }
  }
}

// A statically linked libcurl does not know where this distribution keeps the trusted certificates.
std::string find_system_ca_bundle() {
  for (const char* path : {"/etc/ssl/certs/ca-certificates.crt",  // Debian, Ubuntu, Arch
                           "/etc/pki/tls/certs/ca-bundle.crt",    // RHEL, Fedora
                           "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
                           "/etc/ssl/ca-bundle.pem",  // SUSE
                           "/etc/ssl/cert.pem"}) {
    if (std::ifstream(path).is_open()) return path;
  }
  return "";
}

}  // namespace

Result<S3Config> load_s3_config() {
  const std::string directory = get_variable({"HOME"}, "") + "/.aws/";
  const std::string profile = get_variable({"AWS_PROFILE"}, "default");
  Settings settings;
  read_section(get_variable({"AWS_SHARED_CREDENTIALS_FILE"}, directory + "credentials"), profile,
               settings);
  read_section(get_variable({"AWS_CONFIG_FILE"}, directory + "config"),
               profile == "default" ? profile : "profile " + profile, settings);
  settings.emplace("region", "us-east-1");
  settings.emplace("ca_bundle", find_system_ca_bundle());
  S3Config config{.endpoint = get_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
                                           settings["endpoint_url"]),
                  .region = get_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}, settings["region"]),
                  .access_key = get_variable({"AWS_ACCESS_KEY_ID"}, ""),
                  .secret_key = get_variable({"AWS_SECRET_ACCESS_KEY"}, ""),
                  .session_token = get_variable({"AWS_SESSION_TOKEN"}, ""),
                  .ca_bundle = get_variable({"AWS_CA_BUNDLE"}, settings["ca_bundle"])};
  if (config.access_key.empty()) {
    config.access_key = settings["aws_access_key_id"];
    config.secret_key = settings["aws_secret_access_key"];
    config.session_token = settings["aws_session_token"];
  }
  if (config.access_key.empty() || config.secret_key.empty()) {
    return make_error(EACCES,
                      "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or add "
                      "them to the profile {} of ~/.aws/credentials",
                      quote_bytes(profile));
  }
  while (config.endpoint.ends_with('/')) config.endpoint.pop_back();
  if (!config.endpoint.empty() && !config.endpoint.starts_with("https://") &&
      !config.endpoint.starts_with("http://")) {
    return make_error(EINVAL, "the S3 endpoint {} does not begin with https:// or http://",
                      quote_bytes(config.endpoint));
  }
  return config;
}

}  // namespace seamfs::copy
