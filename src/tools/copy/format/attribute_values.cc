#include "tools/copy/format/attribute_values.h"

#include <unistd.h>

#include "client/api/permissions.h"
#include "shared/common/escape.h"

namespace seamfs::copy {
namespace {

constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;

// The names are stored in manifests. Only those of extended attributes contain a dot.
std::map<std::string, std::string> list_values(const Attributes& attributes) {
  auto values = attributes.extended_attributes;
  values["uid"] = std::to_string(attributes.uid);
  values["gid"] = std::to_string(attributes.gid);
  values["mode"] = fmt::format("{:04o}", attributes.mode & ALLPERMS & ~kSetIdBits);
  values["set-id"] = fmt::format("{:04o}", attributes.mode & kSetIdBits);
  for (const std::string& name : list_protections(attributes)) values[name] = "";
  return values;
}

}  // namespace

AttributeNames list_matching_attributes(const Attributes& actual, const Attributes& expected) {
  AttributeNames names;
  const auto actual_values = list_values(actual);
  for (const auto& [name, value] : list_values(expected)) {
    const auto entry = actual_values.find(name);
    if (entry != actual_values.end() && entry->second == value) names.insert(name);
  }
  return names;
}

AttributeNames list_protections(const Attributes& attributes) {
  AttributeNames names;
  if (attributes.is_protected) names.insert("protection");
  if (attributes.is_write_once) names.insert("write-once protection");
  if (attributes.is_sealed) names.insert("seal");
  return names;
}

AttributeNames list_user_attributes(const Attributes& attributes) {
  AttributeNames names;
  for (const auto& [name, value] : attributes.extended_attributes) {
    if (name.starts_with("user.")) names.insert(name);
  }
  return names;
}

AttributeNames list_settable_attributes(const Attributes& attributes) {
  AttributeNames names = list_protections(attributes);
  if (is_root_user()) {
    for (const auto& [name, value] : list_values(attributes)) names.insert(name);
    return names;
  }
  names.merge(list_user_attributes(attributes));
  names.insert("mode");
  if (is_group_member(attributes.gid)) names.insert("gid");
  if (attributes.uid == geteuid() && attributes.gid == getegid()) names.insert("set-id");
  return names;
}

Status check_attributes(const Attributes& actual, const Attributes& expected,
                        const AttributeNames& names) {
  const auto actual_values = list_values(actual);
  for (const auto& [name, value] : list_values(expected)) {
    const auto entry = actual_values.find(name);
    const bool is_absent = entry == actual_values.end();
    if (!names.contains(name) || (!is_absent && entry->second == value)) continue;
    if (name.contains('.')) {
      return make_error(EBADMSG, "its extended attribute {} {}", quote_bytes(name),
                        is_absent ? "is missing" : "differs from the manifest");
    }
    if (is_absent) return make_error(EBADMSG, "it lacks its {}", name);
    return make_error(EBADMSG, "it has {}={}, expected {}", name, entry->second, value);
  }
  return {};
}

}  // namespace seamfs::copy
