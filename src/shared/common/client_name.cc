#include "shared/common/client_name.h"

#include <regex>

#include "shared/common/escape.h"

namespace seamfs {

Status validate_client_name(const std::string& name) {
  constexpr size_t kMaxClientNameBytes = 60;
  static const std::regex kValidName(
      R"((?!(admin|authority|cluster)$|(server|manager|etcd)-\d+$)\w[\w.-]*)");
  if (name.size() <= kMaxClientNameBytes && std::regex_match(name, kValidName)) return {};
  return make_error(EINVAL,
                    "client name {} is reserved, or is not 1 to {} letters, digits, dots, dashes "
                    "and underscores",
                    quote_bytes(name), kMaxClientNameBytes);
}

}  // namespace seamfs
