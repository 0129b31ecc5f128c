#include "shared/common/address.h"

#include <algorithm>
#include <charconv>

namespace seamfs {

Result<HostAndPort> parse_address(std::string_view address) {
  const size_t colon = std::min(address.rfind(':'), address.size());
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits = address.substr(std::min(colon + 1, address.size()));
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (host.empty() || error != std::errc() || end != digits.end() || port == 0) {
    return make_error(EINVAL, "invalid address \"{}\": expected HOST:PORT", address);
  }
  return HostAndPort{std::string(host), port};
}

}  // namespace seamfs
