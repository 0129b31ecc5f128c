#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "shared/common/result.h"

namespace seamfs {

// Typed access to one TOML table. A getter without a default requires its key. A key that no
// getter asks for is an error, so that a misspelled setting is never ignored.
class SettingsReader {
 public:
  using Visitor = std::function<void(SettingsReader&)>;
  struct Bounds {
    int64_t minimum = 0;
    int64_t maximum = 0;
  };

  // Calls `visit` for the file's root table. The error names the file, the line and the key.
  static Status read_file(const std::filesystem::path& path, const Visitor& visit);

  bool get_boolean(const std::string& key, bool default_value);
  int64_t get_integer(const std::string& key, Bounds bounds,
                      std::optional<int64_t> default_value = {});
  std::string get_string(const std::string& key, std::optional<std::string> default_value = {});
  // The list is not empty.
  std::vector<std::string> get_strings(const std::string& key,
                                       std::optional<std::vector<std::string>> default_value = {});
  // HOST:PORT.
  std::string get_address(const std::string& key, std::optional<std::string> default_value = {});
  std::vector<std::string> get_addresses(const std::string& key);
  // A relative path is relative to the file's directory.
  std::filesystem::path get_path(const std::string& key);
  std::vector<std::filesystem::path> get_paths(const std::string& key);

  void read_table(const std::string& key, const Visitor& visit);
  // For [[key]].
  void read_tables(const std::string& key, const Visitor& visit);
  // Records an error about `key`.
  void reject(const std::string& key, const std::string& reason);

 private:
  struct File {
    std::filesystem::path path;
    std::optional<std::string> unknown_key_error;  // Reported first: it explains a missing key.
    std::optional<std::string> value_error;
  };

  SettingsReader(File& file, const toml::table& table) : file_(file), table_(table) {}
  static void visit_table(File& file, const toml::table& table, const Visitor& visit);
  const toml::node* find_node(const std::string& key, bool is_required);
  template <typename T>
  T get_value(const std::string& key, std::optional<T> default_value, const char* type_name);
  void check_address(const std::string& key, const std::string& address);

  File& file_;
  const toml::table& table_;
  std::set<std::string> known_keys_;
};

}  // namespace seamfs
