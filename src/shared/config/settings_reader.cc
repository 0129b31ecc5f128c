#include "shared/config/settings_reader.h"

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "shared/common/address.h"
#include "shared/common/escape.h"

namespace seamfs {

Status SettingsReader::read_file(const std::filesystem::path& path, const Visitor& visit) {
  std::ifstream stream(path, std::ios::binary);
  if (!stream || std::filesystem::is_directory(path)) {
    const int code = stream ? EISDIR : errno;
    return make_error(code, "cannot read {}: {}", path.string(), std::strerror(code));
  }
  File file{.path = std::filesystem::absolute(path)};
  try {
    visit_table(file, toml::parse(stream), visit);
  } catch (const toml::parse_error& error) {
    return make_error(EINVAL, "{}:{}: {}", path.string(), error.source().begin.line,
                      error.description());
  }
  if (const auto& message = file.unknown_key_error ? file.unknown_key_error : file.value_error) {
    return make_error(EINVAL, "{}:{}", path.string(), *message);
  }
  return {};
}

void SettingsReader::visit_table(File& file, const toml::table& table, const Visitor& visit) {
  SettingsReader reader(file, table);
  visit(reader);
  for (const auto& [key, node] : table) {
    if (reader.known_keys_.contains(std::string(key.str())) || file.unknown_key_error) continue;
    file.unknown_key_error =
        fmt::format("{}: unknown setting {}; expected one of: {}", key.source().begin.line,
                    quote_bytes(key.str()), fmt::join(reader.known_keys_, ", "));
  }
}

void SettingsReader::reject(const std::string& key, const std::string& reason) {
  if (file_.value_error) return;
  const toml::node* node = table_.contains(key) ? table_.get(key) : &table_;
  file_.value_error =
      fmt::format("{}: setting {} {}", node->source().begin.line, quote_bytes(key), reason);
}

const toml::node* SettingsReader::find_node(const std::string& key, bool is_required) {
  known_keys_.insert(key);
  const toml::node* node = table_.get(key);
  if (node == nullptr && is_required) reject(key, "is missing");
  return node;
}

template <typename T>
T SettingsReader::get_value(const std::string& key, std::optional<T> default_value,
                            const char* type_name) {
  if (const toml::node* node = find_node(key, !default_value)) {
    if (auto value = node->value_exact<T>()) return *value;
    reject(key, fmt::format("must be {}", type_name));
  }
  return default_value.value_or(T{});
}

bool SettingsReader::get_boolean(const std::string& key, bool default_value) {
  return get_value<bool>(key, default_value, "true or false");
}

int64_t SettingsReader::get_integer(const std::string& key, Bounds bounds,
                                    std::optional<int64_t> default_value) {
  const int64_t value = get_value(key, default_value, "an integer");
  if (table_.contains(key) && (value < bounds.minimum || value > bounds.maximum)) {
    reject(key, fmt::format("is {}; expected {} to {}", value, bounds.minimum, bounds.maximum));
    return bounds.minimum;
  }
  return value;
}

std::string SettingsReader::get_string(const std::string& key,
                                       std::optional<std::string> default_value) {
  std::string value = get_value(key, std::move(default_value), "a string in quotes");
  if (table_.contains(key) && value.empty()) reject(key, "is empty");
  return value;
}

std::vector<std::string> SettingsReader::get_strings(
    const std::string& key, std::optional<std::vector<std::string>> default_value) {
  const toml::node* node = find_node(key, !default_value);
  if (node == nullptr) return default_value.value_or(std::vector<std::string>{});
  std::vector<std::string> values;
  if (node->is_array() && node->is_homogeneous(toml::node_type::string)) {
    for (const auto& element : *node->as_array()) values.push_back(element.as_string()->get());
  } else {
    reject(key, R"(must be a list of one or more strings, such as ["a", "b"])");
  }
  return values;
}

void SettingsReader::check_address(const std::string& key, const std::string& address) {
  if (!parse_address(address))
    reject(key, fmt::format("has {}; expected HOST:PORT", quote_bytes(address)));
}

std::string SettingsReader::get_address(const std::string& key,
                                        std::optional<std::string> default_value) {
  std::string address = get_string(key, std::move(default_value));
  if (table_.contains(key)) check_address(key, address);
  return address;
}

std::vector<std::string> SettingsReader::get_addresses(const std::string& key) {
  std::vector<std::string> addresses = get_strings(key);
  for (const auto& address : addresses) check_address(key, address);
  return addresses;
}

std::filesystem::path SettingsReader::get_path(const std::string& key) {
  return file_.path.parent_path() / get_string(key);
}

std::vector<std::filesystem::path> SettingsReader::get_paths(const std::string& key) {
  std::vector<std::filesystem::path> paths;
  for (const auto& path : get_strings(key)) paths.push_back(file_.path.parent_path() / path);
  return paths;
}

void SettingsReader::read_table(const std::string& key, const Visitor& visit) {
  const toml::node* node = find_node(key, true);
  if (node == nullptr) return;
  if (!node->is_table()) return reject(key, fmt::format("must be a table: [{}]", key));
  visit_table(file_, *node->as_table(), visit);
}

void SettingsReader::read_tables(const std::string& key, const Visitor& visit) {
  const toml::node* node = find_node(key, true);
  if (node == nullptr) return;
  if (!node->is_array_of_tables()) return reject(key, fmt::format("must be tables: [[{}]]", key));
  for (const auto& element : *node->as_array()) visit_table(file_, *element.as_table(), visit);
}

}  // namespace seamfs
