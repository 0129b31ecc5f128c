#include "tools/command/numbers.h"

#include <charconv>
#include <cmath>
#include <optional>

namespace seamfs {
namespace {

constexpr size_t kMaxFractionDigits = 18;

// Accepts digits only, with a minus sign if T is signed.
template <typename T>
std::optional<T> parse_integer(std::string_view text) {
  T value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

template <typename T>
std::string normalize_integer(const std::string& text) {
  if (const auto value = parse_integer<T>(text)) return std::to_string(*value);
  throw CLI::ValidationError(fmt::format("'{}' is not a decimal integer from {} to {}", text,
                                         std::numeric_limits<T>::min(),
                                         std::numeric_limits<T>::max()));
}

std::string validate_real(const std::string& text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error == std::errc() && end == text.data() + text.size() && std::isfinite(value)) return text;
  throw CLI::ValidationError(fmt::format("'{}' is not a decimal number", text));
}

std::optional<uint64_t> find_unit_bytes(const std::string& unit) {
  if (unit.empty() || unit == "b") return 1;
  uint64_t decimal_bytes = 1;
  uint64_t binary_bytes = 1;
  for (const std::string prefix : {"k", "m", "g", "t", "p", "e"}) {
    decimal_bytes *= 1000;
    binary_bytes *= 1024;
    if (unit == prefix || unit == prefix + "b") return decimal_bytes;
    if (unit == prefix + "i" || unit == prefix + "ib") return binary_bytes;
  }
  return std::nullopt;
}

}  // namespace

void require_decimal_numbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = CLI::detail::trim_copy(option->get_type_name(), "[");
    if (type.starts_with("UINT")) option->transform(normalize_integer<uint64_t>);
    if (type.starts_with("INT")) option->transform(normalize_integer<int64_t>);
    if (type.starts_with("FLOAT")) option->transform(validate_real);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_decimal_numbers(*subcommand);
}

Result<uint64_t> parse_byte_count(const std::string& text) {
  const std::string number = text.substr(0, text.find_first_not_of("0123456789."));
  const size_t point = number.find('.');
  const std::string fraction_digits = point == std::string::npos ? "0" : number.substr(point + 1);
  const auto whole = parse_integer<uint64_t>(number.substr(0, point));
  const auto fraction = parse_integer<uint64_t>(fraction_digits);
  const auto unit_bytes =
      find_unit_bytes(CLI::detail::to_lower(CLI::detail::trim_copy(text.substr(number.size()))));
  if (!whole || !fraction || !unit_bytes || fraction_digits.size() > kMaxFractionDigits ||
      (*fraction != 0 && *unit_bytes == 1)) {
    return make_error(EINVAL, "'{}' is not a size such as 4096, 3.5GB or 512MiB", text);
  }
  __uint128_t byte_count = __uint128_t{*fraction} * *unit_bytes;
  for (size_t digit = 0; digit < fraction_digits.size(); ++digit) byte_count /= 10;
  byte_count += __uint128_t{*whole} * *unit_bytes;
  if (byte_count > UINT64_MAX) return make_error(ERANGE, "'{}' exceeds {} bytes", text, UINT64_MAX);
  return static_cast<uint64_t>(byte_count);
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& value,
                             const std::string& description) {
  const auto convert_to_bytes = [](const std::string& text) {
    const auto byte_count = parse_byte_count(text);
    if (!byte_count) throw CLI::ValidationError(byte_count.error().message);
    return std::to_string(*byte_count);
  };
  return command.add_option(name, value, description)
      ->transform(convert_to_bytes)
      ->type_name("BYTES");
}

}  // namespace seamfs
