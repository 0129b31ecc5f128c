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

std::string make_endpoint_address(const std::string& socket_address, uint8_t endpoint_index) {
  if (endpoint_index == 0) return socket_address;
  return fmt::format("{}/{}", socket_address, endpoint_index);
}

EndpointAddress split_endpoint_address(std::string_view address) {
  const size_t slash = address.rfind('/');
  if (slash == std::string_view::npos) return {std::string(address)};
  uint8_t index = 0;
  const auto [end, error] = std::from_chars(address.begin() + slash + 1, address.end(), index);
  if (error != std::errc() || end != address.end()) return {std::string(address)};
  return {std::string(address.substr(0, slash)), index};
}

}  // namespace seamfs
