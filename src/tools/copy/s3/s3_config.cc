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

// Adds the settings of `section` that are absent. One that is indented below "NAME =" gets the name
// "NAME.SETTING". Returns false if the file has no such section.
bool read_section(const std::string& path, const std::string& section, Settings& settings) {
  std::ifstream file(path);
  bool is_selected = false;
  bool has_section = false;
  std::string parent_prefix;
  size_t parent_indentation = 0;
  for (std::string line; std::getline(file, line);) {
    const size_t indentation = line.find_first_not_of(" \t");
    line = strip_whitespace(line);
    const size_t index = line.find('=');
    if (line.starts_with('[')) {
      is_selected = strip_whitespace(line.substr(1, line.find(']') - 1)) == section;
      has_section |= is_selected;
      parent_prefix.clear();
    } else if (is_selected && index != std::string::npos && line[0] != '#' && line[0] != ';') {
      const std::string name = strip_whitespace(line.substr(0, index));
      const std::string value = strip_whitespace(line.substr(index + 1));
      if (indentation <= parent_indentation) parent_prefix.clear();
      settings.emplace(parent_prefix + name, value);
      if (value.empty() && parent_prefix.empty()) {
        parent_prefix = name + ".";
        parent_indentation = indentation;
      }
    }
  }
  return has_section;
}

// Returns the endpoint that the profile with `settings` has for S3, or "".
Result<std::string> find_profile_endpoint(const std::string& config_path, Settings& settings) {
  Settings services;
  if (const std::string& name = settings["services"];
      !name.empty() && !read_section(config_path, "services " + name, services)) {
    return make_error(EINVAL, "the profile names services={}, which {} does not define",
                      quote_bytes(name), quote_bytes(config_path));
  }
  for (const std::string& endpoint : {services["s3.endpoint_url"], settings["s3.endpoint_url"]}) {
    if (!endpoint.empty()) return endpoint;
  }
  return settings["endpoint_url"];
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
  const std::string config_path = get_variable({"AWS_CONFIG_FILE"}, directory + "config");
  read_section(config_path, "profile " + profile, settings);
  if (profile == "default") read_section(config_path, profile, settings);
  Result<std::string> endpoint = get_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "");
  if (endpoint->empty()) endpoint = find_profile_endpoint(config_path, settings);
  SEAMFS_RETURN_IF_ERROR(endpoint);
  if (settings.contains("s3.region")) settings.emplace("region", settings["s3.region"]);
  settings.emplace("region", "us-east-1");
  settings.emplace("ca_bundle", find_system_ca_bundle());
  S3Config config{.endpoint = *endpoint,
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
